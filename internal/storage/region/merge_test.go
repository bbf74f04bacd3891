package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// newNeighbors returns the two parts of a split, and the command that freezes the right part.
func newNeighbors(t *testing.T, target *State) (source *State, freeze *format.Command) {
	source = splitState(t, target, [][]byte{[]byte("m")}, nil)[0]
	source.WriteCheckpoint()
	attempt := &format.MergeAttempt{TargetId: target.Region.Id, TargetGeneration: target.Region.Generation, SourceId: source.Region.Id}
	return source, &format.Command{Body: &format.Command_Freeze{Freeze: &format.Freeze{Attempt: attempt, SourceGeneration: source.Region.Generation}}}
}

func absorbState(target, source *State) {
	target.Absorb(source, &format.Merge{MaxJoinedBucketBytes: 100})
	target.WriteCheckpoint()
}

func TestFrozenRegionChangesNothingThatItsTargetAbsorbs(t *testing.T) {
	source, freeze := newNeighbors(t, newState())
	_, failure := applyCommand(source, freeze)
	require.Nil(t, failure)
	source.WriteCheckpoint()
	source = Load(source.disk, source.Region.Id)
	id := format.NewTransactionID(kv.TransactionID{SnapshotTimestamp: 5})
	for _, command := range []*format.Command{
		freeze,
		{Body: &format.Command_Prepare{Prepare: &format.Prepare{Id: id, Timestamp: 6, PartCount: 1}}},
		{Body: &format.Command_Refuse{Refuse: id}},
		{Body: &format.Command_Resolve{Resolve: &format.Resolve{Id: id}}},
		{Body: &format.Command_Collect{Collect: &format.Collect{Floors: &format.Floors{Version: 1}}}},
		{Body: &format.Command_Collect{Collect: &format.Collect{BucketMeasurement: &format.BucketMeasurement{}}}},
		{Body: &format.Command_Collect{Collect: &format.Collect{SweepProgress: &format.SweepProgress{}}}},
		{Body: &format.Command_Split{Split: &format.Split{Generation: source.Region.Generation, Keys: [][]byte{[]byte("n")}}}},
		{Body: &format.Command_Merge{Merge: &format.Merge{Attempt: &format.MergeAttempt{TargetGeneration: source.Region.Generation}}}},
		{Body: &format.Command_AbortMerge{AbortMerge: &format.MergeAttempt{TargetGeneration: source.Region.Generation}}},
	} {
		_, failure = applyCommand(source, command)
		require.NotNil(t, failure, "%v", command)
	}
	require.False(t, source.ApplyMembership(&wire.Region{Generation: source.Region.Generation + 1}))
	otherAttempt := freeze.GetFreeze().Attempt.CloneVT()
	otherAttempt.TargetGeneration--
	applyCommand(source, &format.Command{Body: &format.Command_Thaw{Thaw: otherAttempt}})
	require.NotNil(t, source.Freeze)
	applyCommand(source, &format.Command{Body: &format.Command_Thaw{Thaw: freeze.GetFreeze().Attempt}})
	require.Nil(t, source.Freeze)
}

func TestRegionWithAPrepareDoesNotFreeze(t *testing.T) {
	source, freeze := newNeighbors(t, newState())
	require.Nil(t, source.ApplyPrepare(&format.Prepare{Id: &format.TransactionID{SnapshotTimestamp: 5}, Timestamp: 6, PartCount: 1, Participants: []*format.Participant{{RegionId: 9}}}))
	_, failure := applyCommand(source, freeze)
	require.Equal(t, wire.Failure_CONFLICT, failure.GetCode())
}

func TestMergedStateHasTheHigherFloorsAndJoinsOnlySmallBuckets(t *testing.T) {
	for sourceByteCount, expectedBucketCount := range map[uint64]int{40: 1, 60: 2} {
		target := newState()
		source, _ := newNeighbors(t, target)
		target.Floors = &format.Floors{Transaction: 1, Version: 20, RequestMillis: 3, UnrecordedRequestMillis: 4}
		source.Floors = &format.Floors{Transaction: 10, Version: 2, RequestMillis: 30, UnrecordedRequestMillis: 40}
		source.Region.Generation, source.Applied.MaxCommitTimestamp, source.Applied.MaxLegacyRequestMillis, source.AbsorbedIDs = 9, 50, 60, []uint64{1000}
		target.Buckets[0].MeasuredByteCount, source.Buckets[0].UnmeasuredByteCount = 50, sourceByteCount
		absorbState(target, source)
		merged := Load(target.disk, target.Region.Id)
		floors := merged.Floors
		require.Equal(t, []uint64{10, 20, 61, 40}, []uint64{floors.Transaction, floors.Version, floors.RequestMillis, floors.UnrecordedRequestMillis})
		require.Equal(t, []uint64{10, 50, 50 + sourceByteCount}, []uint64{merged.Region.Generation, merged.Applied.MaxCommitTimestamp, merged.GetByteCount()})
		require.Equal(t, []uint64{source.Region.Id, 1000}, merged.AbsorbedIDs)
		require.Len(t, merged.Buckets, expectedBucketCount)
	}
}

func TestAbsorbedChildNoLongerHoldsBackTheWatermark(t *testing.T) {
	target := newState()
	source, _ := newNeighbors(t, target)
	target.outcomes.add(kv.TransactionID{SnapshotTimestamp: 5}, 6, []*format.Participant{{RegionId: source.Region.Id, IsChild: true}})
	absorbState(target, source)
	target.DropOutcomes(getZeroWatermark, getZeroWatermark)
	resolved, _ := target.LimitWatermark(Watermark{Timestamp: 100})
	require.EqualValues(t, 100, resolved.Timestamp)
}

func TestMergeOutdatesTheLookupsOfTheTarget(t *testing.T) {
	target := newState()
	source, _ := newNeighbors(t, target)
	lookup := target.StartLookup([]*format.RequestRecord{newRecord("n", 5)}, nil)
	absorbState(target, source)
	require.True(t, lookup.IsOutdated)
}

func TestMergeUndoesTheCopiesOfASplit(t *testing.T) {
	const outcomeCount, writtenBytes = 10, 50
	target, _ := newStateWithOutcomes(outcomeCount, 0)
	target.countWrite([]byte("c"), writtenBytes)
	for round := range uint64(5) {
		source, _ := newNeighbors(t, target)
		source.outcomes.add(kv.TransactionID{Nonce: 100 + round}, 100+round, bothRegions)
		absorbState(target, source)
		require.EqualValues(t, outcomeCount+round+1, countCopies([]*State{target}))
		require.LessOrEqual(t, target.Buckets[0].RecentByteCount, uint64(writtenBytes))
	}
}

func TestRepeatedOutcomesOfAnEarlierReleaseAreDropped(t *testing.T) {
	state, _ := newStateWithOutcomes(2, 0)
	for _, nonces := range [][]uint64{{1, 2}, {2, 3}, {3}} {
		inherited := &format.Outcomes{Nonces: nonces, CommitTimestamps: nonces, SnapshotTimestamps: make([]uint64, len(nonces)), IsInherited: true}
		state.outcomes.addChunk(state.outcomes.lastNumber+1, inherited).unsaved = inherited
	}
	state.WriteCheckpoint()
	state = Load(state.disk, testRegionID)
	require.Equal(t, map[kv.TransactionID]kv.Timestamp{{Nonce: 1}: 1, {Nonce: 3}: 3}, state.FindCommits([]kv.TransactionID{{Nonce: 1}, {Nonce: 3}}))
	state.WriteCheckpoint()
	var stored outcomeTable
	state.disk.Scan(keys.GetStateSpan(testRegionID), func(key, value []byte) bool {
		if keys.GetStateKind(key) == keys.Outcomes {
			stored.loadChunk(key, value)
		}
		return true
	})
	require.Equal(t, 3, countCopies([]*State{{outcomes: stored}}))
}

func TestSweepOfTheTargetKeepsTheCountOfTheSourcesWrites(t *testing.T) {
	target := newState()
	source, _ := newNeighbors(t, target)
	source.countWrite([]byte("n"), 30)
	source.ApplyCollect(&format.Collect{SweepProgress: &format.SweepProgress{}})
	absorbState(target, source)
	target.ApplyCollect(&format.Collect{Floors: &format.Floors{Version: 1}, Sweep: true, SweepProgress: &format.SweepProgress{}})
	require.EqualValues(t, 30, target.Buckets[0].AgedByteCount)
}
