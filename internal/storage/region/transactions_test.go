package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/wire"
)

func TestLateResolveDoesNotUndoACollectedDelete(t *testing.T) {
	const putTimestamp, deleteTimestamp, floor = 10, 20, 100
	d, key := disk.New(engine.NewMemory(host.NewSystem(), nil)), []byte("key")
	state := Create(d, &wire.RegionState{Region: &wire.Region{Id: 2, Generation: 1, Start: []byte{0}, End: kv.MaxKey}}, nil, nil)
	put := &wire.Prepare{
		Id: &wire.TransactionID{Nonce: 1}, Writes: []*wire.Pair{{Key: key, Value: []byte("value")}},
		Participants: []*wire.Participant{{RegionId: 2}, {RegionId: 3}},
	}
	deletion := &wire.Prepare{Id: &wire.TransactionID{SnapshotTimestamp: putTimestamp}, Writes: []*wire.Pair{{Key: key}}}
	for _, prepared := range []*wire.PreparedTransaction{{Prepare: put, Timestamp: putTimestamp}, {Prepare: deletion, Timestamp: deleteTimestamp}} {
		_, failure := state.ApplyPrepare(prepared)
		require.Nil(t, failure)
	}

	collect := &wire.Collect{Floors: &wire.Floors{Version: floor}}
	state.ApplyCollect(collect)
	garbage, err := mvcc.FindGarbage(d.Flush(), state.Region.GetSpan(), state.Floors.GetVersion(), 100)
	require.NoError(t, err)
	for _, engineKey := range garbage.EngineKeys {
		d.Delete(engineKey)
	}
	state.ApplyResolve(&wire.Resolve{Id: put.Id, CommitTimestamp: putTimestamp})

	results, err := mvcc.ReadAll(d.Flush(), floor, []kv.ReadRange{{Span: state.Region.GetSpan()}}, 1<<10)
	require.NoError(t, err)
	require.Empty(t, results[0].Pairs)
	state.ApplyCollect(collect)
	require.EqualValues(t, floor, state.Floors.GetVersion())
}

func TestCollectDropsNamedCommitsAndScansForAbortsOncePerFloor(t *testing.T) {
	d := disk.New(engine.NewMemory(host.NewSystem(), nil))
	state := Create(d, &wire.RegionState{Region: &wire.Region{Id: 2, Generation: 1, Start: []byte{0}, End: kv.MaxKey}}, nil, nil)
	newID := func(timestamp kv.Timestamp) *wire.TransactionID {
		return &wire.TransactionID{SnapshotTimestamp: timestamp}
	}
	requireSnapshots := func(expected ...kv.Timestamp) {
		for _, checked := range []*State{state, Load(d, 2)} {
			var actual []kv.Timestamp
			for id := range checked.Outcomes {
				actual = append(actual, id.SnapshotTimestamp)
			}
			require.ElementsMatch(t, expected, actual)
		}
	}
	for _, timestamp := range []kv.Timestamp{1, 2, 10} {
		state.saveOutcome(&wire.TransactionOutcome{Id: newID(timestamp), CommitTimestamp: 20})
	}
	state.ApplyRefuse(newID(3))
	state.ApplyRefuse(newID(11))
	state.ApplyCollect(&wire.Collect{Floors: &wire.Floors{Transaction: 10}})
	requireSnapshots(1, 2, 10, 11)

	state.saveOutcome(&wire.TransactionOutcome{Id: newID(4)}) // a prepare that is aborted late
	state.ApplyCollect(&wire.Collect{Floors: &wire.Floors{Transaction: 10}, ResolvedIds: []*wire.TransactionID{newID(1), newID(10)}})
	requireSnapshots(2, 4, 10, 11)

	state.ApplyCollect(&wire.Collect{Floors: &wire.Floors{Transaction: 11}})
	requireSnapshots(2, 10, 11)
}
