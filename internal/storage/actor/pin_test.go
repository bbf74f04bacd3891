package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/region"
)

func newDescriptor(storeIDs ...uint64) *wire.Region {
	descriptor := &wire.Region{Id: 2, Start: []byte("a"), End: []byte("z"), Generation: 1}
	for _, storeID := range storeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{Id: storeID, StoreId: storeID})
	}
	return descriptor
}

func TestPinCoversOnlyTheChosenVotersForItsDuration(t *testing.T) {
	startTime, state := time.UnixMilli(1e12), region.New(newDescriptor(1, 2, 3), nil)
	requirePin := func(elapsed time.Duration, isPinned, hasPinnedVoters bool) {
		t.Helper()
		report := &wire.RegionReport{}
		report.IsPinned, report.IsLeaderPin = describePin(state, startTime.Add(elapsed))
		require.Equal(t, []bool{isPinned, hasPinnedVoters}, []bool{report.IsPinned, report.HasPinnedVoters()})
	}
	move := func(elapsed time.Duration, isLeaderOnly bool, storeIDs ...uint64) {
		state.ApplyCollect(newPin(state, &wire.Operation{VoterStoreIds: storeIDs, IsLeaderOnly: isLeaderOnly}, startTime.Add(elapsed)))
	}
	requirePin(0, false, false)
	move(0, false, 1, 2, 4)
	requirePin(0, false, false)
	state.Region = newDescriptor(4, 2, 1)
	requirePin(0, true, true)

	move(pinDuration/2, true, 1, 2, 4)
	requirePin(pinDuration-time.Second, true, true)
	requirePin(pinDuration, true, false)
	requirePin(pinDuration*3/2, false, false)

	state.Region = newDescriptor(1, 2, 5) // a repair
	requirePin(pinDuration/2, false, false)
	move(pinDuration/2, true, 1, 2, 5)
	requirePin(pinDuration/2, true, false)
}
