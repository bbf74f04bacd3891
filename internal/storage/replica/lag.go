package replica

import "time"

// maxLagCheckCount is the number of checks within which a follower that is caught up acknowledges an entry.
const maxLagCheckCount = int(time.Second / heartbeatInterval)

// followerLag is a leader's measurement of how long a follower takes to reach an index of its log.
type followerLag struct {
	isCaughtUp  bool
	targetIndex uint64
	checkCount  int // since targetIndex was the last index
}

// checkLag takes the index up to which a follower has acknowledged the log.
func (r *Replica) checkLag(m *member, matchIndex uint64) {
	lag, lastIndex := m.lag, r.Log.GetLastIndex()
	lag.checkCount++
	isInTime := lag.checkCount <= maxLagCheckCount
	if m.hasResponded && matchIndex >= max(lag.targetIndex, 1) {
		lag = followerLag{isCaughtUp: isInTime || matchIndex == lastIndex, targetIndex: lastIndex}
	} else if !isInTime {
		lag.isCaughtUp = false
	}
	if lag.isCaughtUp != m.lag.isCaughtUp {
		r.Machine.ObserveMembership()
	}
	m.lag = lag
}

// ListLaggingVoters returns the stores of the voters with which this leader could not commit promptly: they are down, have
// not answered since their store or this term started, are over a second behind, or may still count a removed voter.
func (r *Replica) ListLaggingVoters() (storeIDs []uint64) {
	for _, m := range r.members {
		if !m.IsLearner && m.peer != nil && (!m.isLive() || !m.lag.isCaughtUp || !r.IsRemovalSettled()) {
			storeIDs = append(storeIDs, m.StoreId)
		}
	}
	return storeIDs
}

// HasLiveLaggingFollower reports whether a member whose store is live has not answered yet, or is over a second behind.
func (r *Replica) HasLiveLaggingFollower() bool {
	return r.findMemberFunc(func(m member) bool { return m.peer != nil && m.isLive() && !m.lag.isCaughtUp }) != nil
}
