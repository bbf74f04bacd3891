package region

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// version1Fixture is the output of testdata/write_version1.go: an engine before and after version 1 applied some
// entries, and what it then said of each transaction.
type version1Fixture struct {
	Before, After []kv.Pair
	Entries       []struct {
		RegionID uint64
		Data     []byte
	}
	Transactions map[uint64]*wire.TransactionState
}

// removeConvertedPairs leaves what both versions store alike.
func removeConvertedPairs(pairs []kv.Pair) []kv.Pair {
	var kept []kv.Pair
	for _, pair := range pairs {
		switch {
		case !keys.RegionStates.Contains(pair.Key) || keys.GetStateKind(pair.Key) == keys.SystemState:
			kept = append(kept, pair)
		case keys.GetStateKind(pair.Key) == keys.RegionState:
			state := &format.RegionState{}
			disk.Decode(pair.Key, pair.Value, state)
			// Equal differences are equal estimates of the size.
			state = &format.RegionState{Region: state.Region, Floors: state.Floors, MeasuredByteCount: state.MeasuredByteCount - state.MeasuredAtWrittenByteCount}
			value, err := state.MarshalVT()
			disk.Check(err)
			kept = append(kept, kv.Pair{Key: pair.Key, Value: value})
		}
	}
	return kept
}

func TestStateAndLogOfVersion1GiveTheSameResults(t *testing.T) {
	var fixture version1Fixture
	text, err := os.ReadFile("testdata/version1.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &fixture))
	for restartIndex := range len(fixture.Entries) + 1 {
		d := newDisk(nil)
		for _, pair := range fixture.Before {
			d.Set(pair.Key, pair.Value)
		}
		states := []*State{wire.SystemRegionID: Load(d, wire.SystemRegionID), testRegionID: Load(d, testRegionID)}
		require.EqualValues(t, 1007, states[testRegionID].Applied.MaxLegacyRequestMillis, "a stored prepare may still commit")
		restart := func() {
			for _, state := range states[wire.SystemRegionID:] {
				state.WriteCheckpoint()
				states[state.Region.Id] = Load(d, state.Region.Id)
			}
		}
		for index, entry := range fixture.Entries {
			if index == restartIndex {
				restart()
			}
			state, proposal := states[entry.RegionID], &format.Proposal{}
			require.NoError(t, proposal.UnmarshalVT(entry.Data))
			require.True(t, proposal.UpgradeLegacy())
			require.EqualValues(t, 1, proposal.Term)
			applyCommand(state, proposal.Commands[0])
			state.ObserveLegacyPrepare(proposal.Commands[0].GetPrepare())
			state.ObserveLegacyEntry()
		}
		restart()

		pairs, data := listPairs(d, kv.KeySpace), states[testRegionID]
		require.Equal(t, describePairs(removeConvertedPairs(fixture.After)), describePairs(removeConvertedPairs(pairs)))
		for _, pair := range listPairs(d, keys.RegionStates) {
			require.NotContains(t, []keys.StateKind{keys.LegacyPrepare, keys.LegacyOutcome}, keys.GetStateKind(pair.Key))
		}
		for nonce, expected := range fixture.Transactions {
			require.Equal(t, expected, data.FindTransaction(kv.TransactionID{SnapshotTimestamp: 100 + nonce, Nonce: nonce}), "transaction %d", nonce)
		}
		require.EqualValues(t, 1010, data.Applied.MaxLegacyRequestMillis)
		require.EqualValues(t, 7000+maxLegacyClockSkew.Milliseconds(), states[wire.SystemRegionID].NewClusterInfo(1, "").MaxLegacyRequestMillis)

		// A prepare in doubt keeps its locks and participants, and a commit waits for those of the other region.
		prepare := data.ListPrepares()[0].Parts[0]
		require.Equal(t, []kv.Span{{Start: []byte("c"), End: []byte("e\x07")}}, slices.Collect(kv.PackedSpans(prepare.Reads).All()))
		require.Equal(t, []kv.Pair{{Key: []byte("b\x07"), Value: []byte{}}, {Key: []byte("c\x07"), Value: []byte("v\x07")}}, slices.Collect(kv.PackedPairs(prepare.Writes).All()))
		require.Equal(t, []*format.Participant{{RegionId: 2, StoreIds: []uint64{11, 12}}, {RegionId: 5, StoreIds: []uint64{13}}}, prepare.Participants)
		require.Equal(t, kv.Priority{Timestamp: 7, Nonce: 7}, prepare.Priority.ToKV())
		data.ApplyCollect(&format.Collect{Floors: &format.Floors{Transaction: 1000}})
		data.DropOutcomes(func(regionID uint64, _ kv.Timestamp) kv.Timestamp {
			return map[uint64]kv.Timestamp{2: 1000, 5: 249}[regionID]
		}, nil)
		require.EqualValues(t, 250, data.FindTransaction(kv.TransactionID{SnapshotTimestamp: 102, Nonce: 2}).Timestamp)
	}
}

func describePairs(pairs []kv.Pair) map[string]string {
	described := map[string]string{}
	for _, pair := range pairs {
		described[string(pair.Key)] = string(pair.Value)
	}
	return described
}
