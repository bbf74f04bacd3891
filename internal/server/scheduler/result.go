package scheduler

import (
	"cmp"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

// resultState is the last result of a query, and the commits that have changed its inputs since.
type resultState struct {
	// current.result is nil before the first run.
	current         labeledResult
	functionVersion uint64
	hasSubqueries   bool          // so any deploy may change the result
	readSet         cache.ReadSet // immutable; the index covers it by the end of the refresh
	isIndexWider    bool          // some of the ranges in the index exceed the ranges of readSet
	intervalCount   int           // changes only under Scheduler.mutex too

	lastChange Change   // without its Interval
	keyMemory  [48]byte // for a short lastChange.Key
	// firstChangedAt is the oldest commit that awaits a push, or 0.
	firstChangedAt kv.Timestamp
	// changedBeforeRun is cell.changedAt when the last refresh began, and nextChangedAt the first commit above that, or 0.
	changedBeforeRun, nextChangedAt kv.Timestamp

	runCount uint64
	runTime  time.Duration
}

// recordChange reports false if the current result already includes marked.
func (r *resultState) recordChange(marked change) bool {
	timestamp, label := marked.stamp.Timestamp, r.current.label.Timestamp
	if timestamp <= label {
		return false
	}
	if timestamp >= r.lastChange.Timestamp {
		if r.lastChange.Key == nil {
			r.lastChange.Key = r.keyMemory[:0]
		}
		r.lastChange = Change{Timestamp: timestamp, Key: append(r.lastChange.Key[:0], marked.key...)}
	}
	first := max(cmp.Or(marked.firstTimestamp, timestamp), label+1)
	r.firstChangedAt = chooseEarlier(r.firstChangedAt, first)
	if timestamp > r.changedBeforeRun {
		r.nextChangedAt = chooseEarlier(r.nextChangedAt, first)
	}
	return true
}

// setResult returns the subscriptions to which labeled is to be offered. It requires q.mutex.
func (s *Scheduler) setResult(q *query, labeled labeledResult, isFromRun bool) []*Subscription {
	label, now := labeled.label.Timestamp, s.host.Now()
	isForAll := label > q.current.label.Timestamp && (isFromRun || q.needsBroadcast)
	if q.throttle != nil {
		isForAll = q.throttle.admitPush(q, isForAll, now)
	}
	recipients := q.takeRecipients(label, isForAll)
	q.current = labeled
	if q.wasOversized {
		q.profile.oversized.reset()
	}
	q.recordLabel(labeled.label, now)
	return recipients
}

// recordPush requires q.mutex.
func (s *Scheduler) recordPush(q *query, label kv.Stamp) {
	if q.firstChangedAt != 0 && q.firstChangedAt <= label.Timestamp {
		s.metrics.recordPush(s.host.WallClock().Add(-kv.GetClockLag(s.store)), q.firstChangedAt)
		q.firstChangedAt = q.getFirstChangeAbove(label.Timestamp)
	}
}

// getFirstChangeAbove returns a lower bound of the commits above label that await a push, or 0. It requires q.mutex.
func (q *query) getFirstChangeAbove(label kv.Timestamp) kv.Timestamp {
	switch {
	case q.firstChangedAt == 0 || q.firstChangedAt > label:
		return q.firstChangedAt
	case q.changedBeforeRun > label:
		return label + 1
	case q.nextChangedAt != 0 && q.cell.changedAt.Load() > label:
		return max(q.nextChangedAt, label+1)
	}
	return 0
}
