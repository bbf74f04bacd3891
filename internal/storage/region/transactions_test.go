package region

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

const testRegionID, otherRegionID = 2, 3

var bothRegions = []*format.Participant{{RegionId: testRegionID}, {RegionId: otherRegionID}}

func newDisk(image *engine.Image) *disk.Disk {
	return disk.New(engine.NewMemory(host.NewSystem(), image))
}

// newState returns a region with the keys b to y, and its first checkpoint.
func newState() *State {
	state := New(&wire.Region{Id: testRegionID, Generation: 1, Start: []byte("b"), End: []byte("z")}, nil)
	state.SetDisk(newDisk(nil))
	state.WriteCheckpoint()
	return state
}

// applyCommand applies command as a log entry of its own.
func applyCommand(state *State, command *format.Command) (created []*State, failure *wire.Failure) {
	created, failure = state.ApplyCommand(command)
	state.Applied.Index++
	return created, failure
}

func listPairs(d *disk.Disk, span kv.Span) (pairs []kv.Pair) {
	d.Scan(span, func(key, value []byte) bool {
		pairs = append(pairs, kv.Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	return pairs
}

func TestLateResolveDoesNotUndoACollectedDelete(t *testing.T) {
	const putTimestamp, deleteTimestamp, floor = 10, 20, 100
	state, key := newState(), []byte("key")
	put := &format.Prepare{
		Id: &format.TransactionID{Nonce: 1}, Timestamp: putTimestamp, Writes: kv.PackPairs([]kv.Pair{{Key: key, Value: []byte("value")}}),
		Participants: bothRegions, PartCount: 1,
	}
	deletion := &format.Prepare{Id: &format.TransactionID{SnapshotTimestamp: putTimestamp}, Timestamp: deleteTimestamp, Writes: kv.PackPairs([]kv.Pair{{Key: key}})}
	require.Nil(t, state.ApplyPrepare(put))
	require.Nil(t, state.ApplyPrepare(deletion))

	collect := &format.Collect{Floors: &format.Floors{Version: floor}, PassesPrepares: true}
	state.ApplyCollect(collect)
	garbage, err := mvcc.FindGarbage(state.disk.Flush(), state.Region.GetSpan(), state.Floors.GetVersion(), 100, state.GetRetainedKeys())
	require.NoError(t, err)
	for _, engineKey := range garbage.EngineKeys {
		state.disk.Delete(engineKey)
	}
	state.ApplyResolve(&format.Resolve{Id: put.Id, CommitTimestamp: putTimestamp})

	results, err := mvcc.ReadAll(state.disk.Flush(), floor, []kv.ReadRange{{Span: state.Region.GetSpan()}}, 1<<10)
	require.NoError(t, err)
	require.Empty(t, results[0].Pairs)
	state.ApplyCollect(collect)
	require.EqualValues(t, floor, state.Floors.GetVersion())
}

func TestOutcomesAreDroppedBelowTheFloorOnceEveryParticipantHasResolved(t *testing.T) {
	state := newState()
	addChunk := func(snapshotTimestamp, commitTimestamp kv.Timestamp, participants []*format.Participant) {
		state.outcomes.add(kv.TransactionID{SnapshotTimestamp: snapshotTimestamp}, commitTimestamp, participants)
		state.WriteCheckpoint()
	}
	requireSnapshotsAfterDrop := func(floor, ownWatermark, otherWatermark kv.Timestamp, expected ...kv.Timestamp) {
		t.Helper()
		state.ApplyCollect(&format.Collect{Floors: &format.Floors{Transaction: floor}})
		state.DropOutcomes(func(id uint64, _ kv.Timestamp) kv.Timestamp {
			return map[uint64]kv.Timestamp{testRegionID: ownWatermark, otherRegionID: otherWatermark}[id]
		}, nil)
		state.WriteCheckpoint()
		for _, checked := range []*State{state, Load(state.disk, testRegionID)} {
			var actual []kv.Timestamp
			for timestamp := range kv.Timestamp(20) {
				if _, isFound := checked.outcomes.find(kv.TransactionID{SnapshotTimestamp: timestamp}); isFound {
					actual = append(actual, timestamp)
				}
			}
			require.Equal(t, expected, actual)
			require.Equal(t, len(expected) > 0, checked.HasOutcomes())
			require.Equal(t, len(expected) > 0 && slices.Max(expected) >= floor, checked.HasOutcomesAboveFloor())
		}
	}
	addChunk(1, 20, bothRegions)
	addChunk(2, 30, bothRegions)
	addChunk(3, 0, nil)
	addChunk(10, 20, bothRegions)
	addChunk(11, 0, nil)
	requireSnapshotsAfterDrop(10, 0, 0, 1, 2, 10, 11)
	requireSnapshotsAfterDrop(10, 100, 19, 1, 2, 10, 11)
	requireSnapshotsAfterDrop(10, 20, 100, 2, 10, 11)
	state.ApplyRefuse(kv.TransactionID{SnapshotTimestamp: 4}) // below the floor, it may follow a dropped commit
	requireSnapshotsAfterDrop(11, 29, 29, 2, 11)
	requireSnapshotsAfterDrop(12, 30, 30)
	require.Len(t, listPairs(state.disk, keys.GetStateSpan(testRegionID)), 2)
}

func TestOutcomesAreStoredInBoundedChunks(t *testing.T) {
	const outcomeCount = 2*maxChunkOutcomeCount + 1
	state := newState()
	for number := range uint64(outcomeCount) {
		state.outcomes.add(kv.TransactionID{SnapshotTimestamp: outcomeCount - number, Nonce: number}, number, bothRegions)
	}
	state.WriteCheckpoint()
	state = Load(state.disk, testRegionID)
	require.Len(t, state.outcomes.chunks, 3)
	for number := range uint64(outcomeCount) {
		commitTimestamp, isFound := state.outcomes.find(kv.TransactionID{SnapshotTimestamp: outcomeCount - number, Nonce: number})
		require.True(t, isFound && commitTimestamp == number, "outcome %d", number)
	}
}

func TestCorruptStateStopsTheNode(t *testing.T) {
	for _, damage := range []func(*disk.Disk){
		func(d *disk.Disk) { d.Set(keys.GetState(testRegionID, 'x'), nil) },
		func(d *disk.Disk) { d.Set(keys.GetState(testRegionID, keys.AppliedState), []byte{0xff}) },
		func(d *disk.Disk) { d.Put(keys.GetOutcomes(testRegionID, 1), &format.Outcomes{Nonces: []uint64{1}}) },
	} {
		var err error
		func() {
			defer disk.Recover(&err)
			d := newState().disk
			damage(d)
			Load(d, testRegionID)
		}()
		require.ErrorContains(t, err, "corrupt")
	}
}

func TestMembershipChangeAppliesOnlyToItsGeneration(t *testing.T) {
	state := newState()
	next := &wire.Region{Id: testRegionID, Generation: 2, Replicas: []*wire.Replica{{Id: 1, StoreId: 7}, {Id: 2, StoreId: 8, IsLearner: true}}}
	require.True(t, state.ApplyMembership(next))
	require.False(t, state.ApplyMembership(&wire.Region{Id: testRegionID, Generation: 2}))
	_, failure := state.ApplySplit(&format.Split{Generation: 1, Keys: [][]byte{[]byte("m")}})
	require.Equal(t, wire.Failure_WRONG_REGION, failure.GetCode())
	state.WriteCheckpoint()
	members := GetConfState(Load(state.disk, testRegionID).Region)
	require.Equal(t, [][]uint64{{1}, {2}}, [][]uint64{members.Voters, members.Learners})
	require.Nil(t, Load(state.disk, otherRegionID))
}

// newStateWithOutcomes returns a region with outcomeCount commits whose nonces and timestamps count from 1, and keyCount split keys.
func newStateWithOutcomes(outcomeCount uint64, keyCount int) (state *State, splitKeys [][]byte) {
	state = newState()
	for number := uint64(1); number <= outcomeCount; number++ {
		state.outcomes.add(kv.TransactionID{Nonce: number}, number, bothRegions)
	}
	for index := range keyCount {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "b%04d", index))
	}
	return state, splitKeys
}

func splitState(t *testing.T, state *State, splitKeys [][]byte, retained *format.RetainedOutcomes) []*State {
	children, failure := state.ApplySplit(&format.Split{Generation: state.Region.Generation, FirstRegionId: 100 * state.Region.Id, Keys: splitKeys, RetainedOutcomes: retained})
	require.Nil(t, failure)
	return children
}

func getZeroWatermark(uint64, kv.Timestamp) kv.Timestamp { return 0 }

func countCopies(children []*State) (copyCount int) {
	for _, child := range children {
		for _, chunk := range child.outcomes.chunks {
			copyCount += len(chunk.getOutcomes().Nonces)
		}
	}
	return copyCount
}

func TestSplitCopiesABoundedNumberOfOutcomes(t *testing.T) {
	state, splitKeys := newStateWithOutcomes(3*maxChunkOutcomeCount, 100)
	children := splitState(t, state, splitKeys, nil)
	for _, child := range children {
		require.NotEmpty(t, child.FindCommits([]kv.TransactionID{{Nonce: 1}}), "the oldest outcome")
	}
	require.LessOrEqual(t, countCopies(children), maxCopiedOutcomeCount)
}

func TestSplitWithManyKeysCopiesEveryCommitInBoundedSteps(t *testing.T) {
	state, splitKeys := newStateWithOutcomes(maxChunkOutcomeCount, 500)
	for len(splitKeys) > 0 {
		retained := state.DescribeRetainedOutcomes(getZeroWatermark, getZeroWatermark)
		stepKeys := state.LimitSplitKeys(splitKeys, retained)
		children := splitState(t, state, stepKeys, retained)
		for _, child := range children {
			require.Len(t, child.FindCommits([]kv.TransactionID{{Nonce: 1}, {Nonce: maxChunkOutcomeCount}}), 2)
		}
		require.LessOrEqual(t, countCopies(children), maxCopiedOutcomeCount)
		splitKeys = splitKeys[:len(splitKeys)-len(stepKeys)]
	}
}

func TestInheritedCommitsGetNoIndexAndPassToTheNextChild(t *testing.T) {
	state, splitKeys := newStateWithOutcomes(1, 2)
	state.ApplyRefuse(kv.TransactionID{Nonce: 2})
	for _, key := range splitKeys {
		child := splitState(t, state, [][]byte{key}, state.DescribeRetainedOutcomes(getZeroWatermark, getZeroWatermark))[0]
		child.SetDisk(state.disk)
		child.WriteCheckpoint()
		state = Load(state.disk, child.Region.Id)
		require.Empty(t, state.outcomes.chunks[0].commitTimestamps)
		require.Equal(t, map[kv.TransactionID]kv.Timestamp{{Nonce: 1}: 1}, state.FindCommits([]kv.TransactionID{{Nonce: 1}, {Nonce: 2}, {Nonce: 3}}))
	}
}

func TestFollowerCopiesOnlyTheCommitsThatItsLeaderRetains(t *testing.T) {
	leader, splitKeys := newStateWithOutcomes(0, 1)
	follower := newState()
	var ids []kv.TransactionID
	for second := range uint64(4) {
		ids = append(ids, kv.TransactionID{SnapshotTimestamp: second*timestampsPerSecond + 1})
		follower.outcomes.add(ids[second], 1, bothRegions)
	}
	overdueID, preparedID, recentID := ids[0], ids[2], ids[3] // the leader has dropped ids[1]
	leader.outcomes.add(overdueID, 1, bothRegions)
	leader.WriteCheckpoint()
	leader.Prepares[preparedID], leader.Floors = &Prepared{}, &format.Floors{Transaction: recentID.SnapshotTimestamp}
	child := splitState(t, follower, splitKeys, leader.DescribeRetainedOutcomes(getZeroWatermark, getZeroWatermark))[0]
	require.Equal(t, map[kv.TransactionID]kv.Timestamp{overdueID: 1, preparedID: 1, recentID: 1}, child.FindCommits(ids))
}

func TestSplitOmitsOnlyCommitsThatEveryParticipantHasResolved(t *testing.T) {
	const commitTimestamp = 10
	partialList := append(slices.Clone(bothRegions), &format.Participant{RegionId: wire.UnlistedRegionID})
	for name, test := range map[string]struct {
		participants                                   []*format.Participant
		ownWatermark, otherWatermark, settledWatermark kv.Timestamp
		isAddedLater, isCopied                         bool
	}{
		"resolved":               {participants: bothRegions, ownWatermark: 10, otherWatermark: 10},
		"unresolved":             {participants: bothRegions, ownWatermark: 10, otherWatermark: 9, isCopied: true},
		"settled partial list":   {participants: partialList, ownWatermark: 10, otherWatermark: 10, settledWatermark: 10},
		"unsettled partial list": {participants: partialList, ownWatermark: 10, otherWatermark: 10, settledWatermark: 9, isCopied: true},
		"committed later":        {participants: bothRegions, ownWatermark: 9, otherWatermark: 9, isAddedLater: true, isCopied: true},
	} {
		state, splitKeys := newStateWithOutcomes(0, 1)
		id := kv.TransactionID{Nonce: 1}
		if !test.isAddedLater {
			state.outcomes.add(id, commitTimestamp, test.participants)
		}
		watermarks := map[uint64]kv.Timestamp{testRegionID: test.ownWatermark, otherRegionID: test.otherWatermark}
		retained := state.DescribeRetainedOutcomes(
			func(regionID uint64, _ kv.Timestamp) kv.Timestamp { return watermarks[regionID] },
			func(uint64, kv.Timestamp) kv.Timestamp { return test.settledWatermark })
		if test.isAddedLater {
			state.outcomes.add(id, commitTimestamp, test.participants)
		}
		child := splitState(t, state, splitKeys, retained)[0]
		require.Equal(t, test.isCopied, len(child.FindCommits([]kv.TransactionID{id})) == 1, name)
	}
}
