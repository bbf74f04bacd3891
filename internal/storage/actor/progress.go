package actor

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/replica"
)

// Followers have no election timer while their leader's store is alive. Two checks replace a leader that makes no progress on
// such a store, whatever the cause. Both run outside the actors, and wake none while all is well.
const (
	// ProgressCheckInterval is the period of Table.CheckProgress.
	ProgressCheckInterval = 100 * time.Millisecond
	// LeaderCheckInterval is the period of Table.CheckLeaders.
	LeaderCheckInterval = 500 * time.Millisecond
	// maxLeaderBlockedTime is how long a leader may stay in one call of its handler.
	maxLeaderBlockedTime = 800 * time.Millisecond
	// maxBlockedTime applies to any region. A follower may wait for the ingestion of a snapshot, and delays no request.
	maxBlockedTime = 5 * time.Second
)

// CheckProgress starts an election in each region whose local leader is blocked in its handler, and so cannot hand over. It returns
// the longest time for which any region has been blocked, and whether the cause seems to be the store, as it is with hasSlowRead.
// Time is counted in calls, so a pause of the process adds none. One task calls it.
func (t *Table) CheckProgress(hasSlowRead bool) (blockedTime time.Duration, isStoreBlocked bool) {
	var blocked []*actor
	hasBlockedLeader := false
	for _, a := range t.listActors() {
		if stepCount := a.handlerStepCount.Load(); stepCount%2 == 0 || stepCount != a.checkedStepCount {
			a.checkedStepCount, a.blockedTime = stepCount, 0
			continue
		}
		a.blockedTime += ProgressCheckInterval
		blocked, blockedTime = append(blocked, a), max(blockedTime, a.blockedTime)
		hasBlockedLeader = hasBlockedLeader || a.isLeader.Load() && a.blockedTime >= maxLeaderBlockedTime
	}
	isStoreBlocked = hasSlowRead || hasBlockedLeader && len(blocked) > 1 || blockedTime >= maxBlockedTime
	for _, a := range blocked {
		if status := a.status.Load(); a.isLeader.Load() && (isStoreBlocked || a.blockedTime >= maxLeaderBlockedTime) && status != nil && status.Report != nil {
			replica.Resign(t.Peers, status.Report.Region, status.ReplicaID, status.Report.Term)
		}
	}
	return blockedTime, isStoreBlocked
}

// CheckLeaders asks each store whether it still leads the regions in which a local replica follows it.
func (t *Table) CheckLeaders() {
	regionIDs := map[*peer.Peer][]uint64{}
	for _, a := range t.listActors() {
		if leader := a.leaderPeer.Load(); leader != nil {
			regionIDs[leader] = append(regionIDs[leader], a.regionID)
		}
	}
	t.Peers.SetFollowedRegions(regionIDs)
}

// receiveLeaderChecks takes the questions of a peer's CheckLeaders, and its answers to the local one.
func (t *Table) receiveLeaderChecks(from *peer.Peer, batch *wire.PeerBatch) {
	for _, regionID := range batch.FollowedRegionIds {
		if a := t.findActor(regionID); a == nil || !a.isLeader.Load() {
			t.Peers.QueueUnledRegion(from, regionID)
		}
	}
	for _, regionID := range batch.UnledRegionIds {
		if a := t.findActor(regionID); a != nil {
			a.mailbox.PostUnlessFull(event{call: func() {
				if a.replica != nil && a.replica.LeaderPeer == from {
					a.observePeer(peer.Change{Peer: from, HasLostLeaderships: true})
				}
			}}, maxMailboxLength)
		}
	}
}

func (a *actor) publishRole(isLeader bool, leaderPeer *peer.Peer) {
	a.isLeader.Store(isLeader)
	a.leaderPeer.Store(leaderPeer)
}
