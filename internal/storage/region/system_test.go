package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

func TestSystemChanges(t *testing.T) {
	state := New(&wire.Region{Id: wire.SystemRegionID, Generation: 1}, &format.SystemState{Ceiling: 100})
	apply := func(request *wire.SystemRequest) wire.Failure_Code {
		before, copied := state.System, state.System.CloneVT()
		failure := state.ApplySystem(format.NewSystemChange(request))
		require.Equal(t, copied, before.CloneVT(), "other tasks may share the old state")
		require.Equal(t, failure != nil, before == state.System)
		return failure.GetCode()
	}
	join := func(id uint64, address string) (states []wire.StoreRecord_State) {
		require.Zero(t, apply(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Id: id, Address: address}}}))
		for _, store := range state.NewClusterInfo(1, "").Stores {
			states = append(states, store.State)
		}
		return states
	}
	setState := func(id uint64) wire.Failure_Code {
		return apply(&wire.SystemRequest{Change: &wire.SystemRequest_SetStoreState{SetStoreState: &wire.StoreRecord{Id: id, State: wire.StoreRecord_DRAINING}}})
	}
	activate := func(expected, version uint64) wire.Failure_Code {
		return apply(&wire.SystemRequest{Change: &wire.SystemRequest_ActivateCatalog{ActivateCatalog: &wire.ActivateCatalog{ExpectedVersion: expected, Version: version}}})
	}
	protect := func(id, expiry uint64) wire.Failure_Code {
		return apply(&wire.SystemRequest{Change: &wire.SystemRequest_ProtectSnapshot{ProtectSnapshot: &wire.SnapshotProtection{Id: id, Expiry: expiry}}})
	}

	join(1, "first")
	require.Equal(t, []wire.StoreRecord_State{wire.StoreRecord_REPLACED, wire.StoreRecord_ACTIVE}, join(2, "first"))
	require.Zero(t, setState(2))
	require.Equal(t, []wire.StoreRecord_State{wire.StoreRecord_REPLACED, wire.StoreRecord_DRAINING}, join(2, "first"))
	require.Equal(t, []wire.StoreRecord_State{wire.StoreRecord_ACTIVE, wire.StoreRecord_DRAINING}, join(1, "second"))
	require.EqualValues(t, 6, state.GetClusterInfoVersion())
	require.Equal(t, wire.Failure_INVALID, setState(3))
	require.Equal(t, wire.Failure_INVALID, apply(&wire.SystemRequest{}))

	require.Zero(t, activate(0, 5))
	require.Zero(t, activate(0, 5), "a repeated request succeeds")
	require.Equal(t, wire.Failure_CATALOG_CHANGED, activate(0, 6))

	for id := range uint64(maxSnapshotProtectionCount) {
		require.Zero(t, protect(id, 150))
	}
	require.Zero(t, protect(0, 300), "a renewal replaces its protection")
	require.Equal(t, wire.Failure_OVERLOADED, protect(1000, 300))
	require.Zero(t, apply(&wire.SystemRequest{Change: &wire.SystemRequest_SkipToTimestamp{SkipToTimestamp: 200}}))
	require.Zero(t, apply(&wire.SystemRequest{Change: &wire.SystemRequest_SkipToTimestamp{SkipToTimestamp: 50}}))
	require.Equal(t, []uint64{200, 200}, []uint64{state.System.Ceiling, state.System.SkippedTo})
	require.Zero(t, protect(1000, 300))
	require.Len(t, state.System.SnapshotProtections, 2)
}
