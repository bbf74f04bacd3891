package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Each replica truncates its own Raft log, by size and by age. A log serves only replicas that lag,
// and a snapshot can always replace it.

// maxLogBytes bounds a region's log, however far a replica lags.
const maxLogBytes = 256 << 20

// logAge remembers how far a replica had applied its log at an earlier time.
type logAge struct {
	time         time.Duration
	appliedIndex uint64
}

// truncateLog halves a log that has outgrown its region.
func (r *replica) truncateLog() {
	byteCount := r.log.GetByteCount()
	if byteCount < min(maxLogBytes, max(2*r.node.tuning.MinLogBytes, int(r.state.GetByteCount()/8))) {
		return
	}
	halfIndex := (r.log.State.TruncatedIndex + r.log.GetLastIndex() + 1) / 2
	if halfIndex <= r.getAppliedIndex() && (byteCount >= maxLogBytes || !r.hasFollowerBehind(halfIndex)) {
		r.log.Truncate(halfIndex)
	}
}

// expireLog deletes the entries that were applied at least Tuning.LogRetention ago. It keeps them
// while a member is down, so that a restart needs no snapshot.
func (r *replica) expireLog() {
	n, aged := r.node, r.logAge
	if n.now-aged.time < n.tuning.LogRetention {
		return
	}
	r.logAge = logAge{n.now, r.getAppliedIndex()}
	if !slices.ContainsFunc(r.members, func(m member) bool { return !m.isLive() }) && !r.hasFollowerBehind(aged.appliedIndex) {
		r.log.Truncate(aged.appliedIndex)
	}
}

// hasFollowerBehind reports whether r leads a live follower that lacks entries up to index.
func (r *replica) hasFollowerBehind(index uint64) (isBehind bool) {
	if r.role == raft.StateLeader && index > r.log.State.TruncatedIndex {
		r.visitFollowers(func(m *member, progress *tracker.Progress) {
			isBehind = isBehind || m.isLive() && max(progress.Match, progress.PendingSnapshot) < index
		})
	}
	return isBehind
}
