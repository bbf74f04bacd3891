package actor

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

// pinDuration is how long placement leaves a manually moved region alone.
const pinDuration = 10 * time.Minute

// describePin returns the fields of wire.RegionReport. A pin names the stores that the operator asked for, and counts only
// while the region is on them. So it never protects the result of a repair, or of a move that failed.
func describePin(state *region.State, now time.Time) (isPinned, isLeaderPin bool) {
	voters, nowMillis := state.Floors.GetPinnedVoters(), uint64(max(0, now.UnixMilli()))
	lacksReplica := func(storeID uint64) bool { return state.Region.FindReplica(storeID) == nil }
	if nowMillis >= state.Floors.GetPinnedUntilMillis() || slices.ContainsFunc(voters.GetStoreIds(), lacksReplica) {
		return false, false
	}
	return true, nowMillis >= voters.GetUntilMillis() || !state.Region.HasMembership(voters.GetStoreIds())
}

// newPin returns the command that precedes a manual operation. An operation whose voters the operator has not chosen keeps the
// expiry of an earlier choice of the same voters.
func newPin(state *region.State, operation *wire.Operation, now time.Time) *format.Collect {
	untilMillis := uint64(now.Add(pinDuration).UnixMilli())
	voters, previous := &format.PinnedVoters{StoreIds: operation.VoterStoreIds}, state.Floors.GetPinnedVoters()
	if !operation.IsLeaderOnly {
		voters.UntilMillis = untilMillis
	} else if state.Region.HasMembership(previous.GetStoreIds()) && state.Region.HasMembership(operation.VoterStoreIds) {
		voters.UntilMillis = previous.UntilMillis
	}
	return &format.Collect{PinnedUntilMillis: &untilMillis, PinnedVoters: voters}
}

func (l *leader) proposePin(operation *wire.Operation) {
	l.proposedPinCount++
	l.proposeCollect(newPin(l.state, operation, l.table.Host.WallClock()), func(*wire.Failure) {
		l.proposedPinCount--
		l.isStatusChanged = true
	})
}
