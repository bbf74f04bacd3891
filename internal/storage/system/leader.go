// Package system holds the state machines that manage a cluster: the leader of the system region, the directory from
// which that plans placement, and each store's reporter.
package system

import (
	"cmp"
	"math"
	"slices"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
)

// UpdateInterval makes Leader.Update due with every tick of the store.
const UpdateInterval = peer.TickInterval / 2

// minRelayedStoreCount is the size from which a cluster has relays by default. They save the oracle most of its packets, but add a
// round trip to each timestamp, which a smaller cluster need not pay (journal/oracle-relays.md).
const minRelayedStoreCount = 100

// Leader is the leader of the system region during one term. It runs the oracle, and describes the cluster. It is not
// safe for concurrent use.
type Leader struct {
	Host              host.Host
	Oracle            *oracle.Server
	Peers             *peer.Table
	State             *region.State
	Term              uint64
	Address           string
	Propose           func(change *format.SystemChange, onApplied func(*wire.Failure))
	MaxIntentBytes    int  // see oracle.Settings
	RelayCount        int  // see actor.Tuning.OracleRelayCount
	FollowsClockSteps bool // see actor.Tuning
	// Announce gets each new description of the cluster.
	Announce func(*wire.ClusterInfo)

	isRaisingCeiling, hasRaisedCeiling bool
	isRecordingLead                    bool
	oracleTerms                        wire.OracleTerms // nil until they end with the leader's own
	announcedVersion                   uint64
	pendingStateChangeCount            int // of the SetStoreState changes that are proposed and not applied
}

// Update follows every change of the state. voters are the stores of the region's voters, with nil for the local one.
func (l *Leader) Update(voters []*peer.Peer) {
	system := l.State.System
	if system.IsFormed {
		settings := oracle.Settings{
			Ceiling: system.Ceiling, SkippedTo: system.SkippedTo, CatalogVersion: system.CatalogVersion, Clock: l.getQuorumClock(voters),
			MaxIntentBytes: l.MaxIntentBytes, IsClockGuarded: system.IsClockGuarded, FollowsClockSteps: l.FollowsClockSteps,
			MeasuredTime: l.getMeasuredTime(voters),
		}
		settings.Terms = l.oracleTerms
		for _, replica := range l.State.Region.Replicas {
			if !replica.IsLearner {
				settings.VoterReplicaIDs = append(settings.VoterReplicaIDs, replica.Id)
			}
		}
		ceiling := l.Oracle.Update(settings)
		if timestamp := l.Oracle.FindUnrecordedLead(); timestamp != 0 && !l.isRecordingLead {
			l.isRecordingLead = true
			l.Propose(&format.SystemChange{Change: &format.SystemChange_SkipToTimestamp{SkipToTimestamp: timestamp}}, func(*wire.Failure) { l.isRecordingLead = false })
		}
		// Under a higher ceiling, timestamps would follow a step before its skip is recorded.
		if ceiling != 0 && !l.isRaisingCeiling && !l.isRecordingLead {
			l.raiseCeiling(ceiling)
		}
	}
	// Requesters turn to a leader when they hear of it, so it first needs room below its ceiling.
	if version := l.State.GetClusterInfoVersion(); version != l.announcedVersion && (l.hasRaisedCeiling || !system.IsFormed) {
		l.announcedVersion = version
		info := l.State.NewClusterInfo(l.Term, l.Address)
		info.RelayCount = uint32(chooseRelayCount(info, l.RelayCount))
		l.Announce(info)
	}
}

// raiseCeiling also records the leader's term, which so precedes its first timestamp.
func (l *Leader) raiseCeiling(ceiling kv.Timestamp) {
	change := &format.SystemChange{Change: &format.SystemChange_RaiseCeiling{RaiseCeiling: ceiling}}
	if l.oracleTerms == nil && clusterversion.Decode(l.State.System.ActiveVersion) >= clusterversion.OracleTerms {
		change.OracleTermId = l.Peers.GetBootID() + l.Term
	}
	l.isRaisingCeiling = true
	l.Propose(change, func(*wire.Failure) {
		l.isRaisingCeiling, l.hasRaisedCeiling = false, true
		if change.OracleTermId != 0 {
			l.oracleTerms = format.OracleTermsToWire(l.State.System.OracleTerms)
		}
	})
}

// chooseRelayCount applies actor.Tuning.OracleRelayCount. By default the oracle and each relay have equally many requesters.
func chooseRelayCount(info *wire.ClusterInfo, configuredCount int) int {
	switch storeCount := info.CountActiveStores(); {
	case info.GetClusterVersion() < clusterversion.Relays:
		return 0
	case configuredCount == 0 && storeCount >= minRelayedStoreCount:
		return int(math.Sqrt(float64(storeCount)))
	}
	return max(configuredCount, 0)
}

// getQuorumClock returns the latest time of day that a quorum of the voters has reached, so that a
// minority's clocks cannot move timestamps.
func (l *Leader) getQuorumClock(voters []*peer.Peer) kv.Timestamp {
	clocks := make([]kv.Timestamp, len(voters))
	for index, voter := range voters {
		if voter == nil {
			clocks[index] = kv.Timestamp(max(0, l.Host.WallClock().UnixMicro()))
		} else {
			clocks[index] = voter.EstimateWallClock(l.Host.Now())
		}
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

// getMeasuredTime returns oracle.Settings.MeasuredTime. One voter suffices, since timestamps also stay below the quorum's clock.
func (l *Leader) getMeasuredTime(voters []*peer.Peer) kv.Timestamp {
	now := l.Host.Now()
	measurements := append(make([]peer.Measurement, 0, len(voters)+1), l.Peers.GetMeasuredTime(now))
	for _, voter := range voters {
		if voter != nil {
			measurements = append(measurements, l.Peers.GetPeerMeasuredTime(voter, now))
		}
	}
	system := l.State.System
	maxStandingTimestamp := oracle.GetMaxRecordedLead(system.SkippedTo)
	if measuredTime := peer.SelectMeasuredTime(measurements, maxStandingTimestamp); measuredTime != 0 {
		return measuredTime
	}
	// All voters have rebooted. Another store has measured the stop if it heard the oracle until that began.
	return peer.SelectMeasuredTime(l.Peers.ListPeerMeasurements(kv.SubtractDuration(system.Ceiling, oracle.MaxClockError), now), maxStandingTimestamp)
}

// ReceiveRequest proposes a change. Update must come before its answer leaves.
func (l *Leader) ReceiveRequest(request *wire.SystemRequest, reply func(*wire.Message)) {
	if join := request.GetJoin(); join != nil && (join.Id == 0 || join.Address == "") {
		reply(wire.NewFailure(wire.Failure_INVALID, "a store needs an id and an address to join, and has %016x and %q", join.Id, join.Address).ToMessage())
		return
	}
	if state := cmp.Or(request.GetJoin(), request.GetSetStoreState()).GetState(); wire.StoreRecord_State_name[int32(state)] == "" {
		reply(wire.NewFailure(wire.Failure_INVALID, "%d is not a state of a store", state).ToMessage())
		return
	}
	if activation := request.GetActivateCatalog(); activation != nil && !activation.IsExplicit {
		reply(wire.NewFailure(wire.Failure_INVALID, "a process of an earlier release cannot deploy or restore; upgrade it, or deploy through an upgraded server").ToMessage())
		return
	}
	if version := max(request.GetRequireVersion(), request.GetActivateVersion()); version > uint32(clusterversion.Latest) {
		reply(wire.NewFailure(wire.Failure_INVALID, "cluster version %d exceeds the latest, which is %d", version, clusterversion.Latest).ToMessage())
		return
	}
	if activation := request.GetActivateCatalog(); activation.GetIsExact() && activation.ExpectedVersion == l.State.System.CatalogVersion {
		if !l.hasRaisedCeiling || !l.Oracle.BeginExactActivation(activation.ExpectedVersion, activation.Version) {
			reply(wire.NewFailure(wire.Failure_TOO_LATE, "catalog version %d cannot start at that timestamp", activation.Version).ToMessage())
			return
		}
		// The next leader must also start above the version. An earlier ceiling has recorded this term.
		l.Propose(&format.SystemChange{Change: &format.SystemChange_RaiseCeiling{RaiseCeiling: activation.Version}}, func(*wire.Failure) {})
	}
	change := format.NewSystemChange(request)
	// A replaced store may have missed a change of its state. The entry carries the state, so that every release applies the same.
	if join := change.GetJoin(); join != nil {
		if l.pendingStateChangeCount > 0 {
			reply(wire.NewFailure(wire.Failure_CONFLICT, "store %016x cannot join while the state of a store is changing", join.Id).ToMessage())
			return
		}
		if state, isFound := l.State.FindAssignedState(join.Id); isFound {
			join.State = state
		}
	}
	isStateChange := change.GetSetStoreState() != nil
	if isStateChange {
		l.pendingStateChangeCount++
	}
	l.Propose(change, func(failure *wire.Failure) {
		if isStateChange {
			l.pendingStateChangeCount--
		}
		var firstRegionID uint64
		if count := request.GetAllocateRegionIds(); count > 0 {
			firstRegionID = l.State.System.NextRegionId - uint64(count)
		}
		reply(wire.NewDone(firstRegionID, failure))
	})
}
