package scheduler

import (
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// throttle applies Request.MinInterval to a query, whose members all have the same interval. The query's mutex guards it.
//
// A commit within the interval only raises queryCell.changedAt, which keeps labels exact and progress held. At the end of the
// interval the query is scheduled as if for a new commit, so its delay counts from then. A member that waits for a label gets
// a refresh at once, and the other members get that result at the end of the interval.
type throttle struct {
	nextPushTime time.Duration
	// deferred is the newest commit that has waited for the end of an interval.
	deferred      kv.Stamp
	deferredClass batch.Class
	// isPushOwed means that only the waiting members have got the current result.
	isPushOwed bool
	timer      host.Timer // nil unless it is pending
}

// deferChange reports whether q, which has a throttle, is scheduled for marked only at the end of its interval.
func (s *Scheduler) deferChange(q *query, marked change, class batch.Class) bool {
	if q.state == idle && q.throttle.timer == nil && s.host.Now() >= q.throttle.nextPushTime {
		return false
	}
	if marked.stamp.Timestamp > q.throttle.deferred.Timestamp {
		q.throttle.deferred, q.throttle.deferredClass = marked.stamp, class
	}
	s.armThrottle(q)
	return true
}

// armThrottle starts the timer of an idle query that has a change or a push left.
func (s *Scheduler) armThrottle(q *query) {
	t := q.throttle
	if t.timer != nil || q.state != idle || q.isRemoved.Load() || !t.isPushOwed && t.deferred.Timestamp <= q.current.label.Timestamp {
		return
	}
	t.timer = s.host.AfterFunc(max(0, t.nextPushTime-s.host.Now()), func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		s.endInterval(q)
	})
}

func (s *Scheduler) endInterval(q *query) {
	t := q.throttle
	t.timer = nil
	switch newest := chooseNewer(t.deferred, s.store.GetNewestStamp()); {
	case q.isRemoved.Load() || s.isClosed.Load():
	case q.state != idle || s.host.Now() < t.nextPushTime:
		s.armThrottle(q) // or else the end of the refresh does
	case t.deferred.Timestamp > q.current.label.Timestamp:
		q.recordChange(change{stamp: newest})
		s.raiseTarget(q, newest, t.deferredClass)
	case t.isPushOwed:
		s.raiseTarget(q, newest, batch.Update)
	}
}

// admitPush takes whether a result would go to all members, and reports whether it does.
func (t *throttle) admitPush(q *query, isForAll bool, now time.Duration) bool {
	isDue := now >= t.nextPushTime || q.needsBroadcast || len(q.waiting) >= q.memberCount
	isForAll = isForAll || t.isPushOwed
	t.isPushOwed = isForAll && !isDue
	if isForAll && isDue {
		t.nextPushTime = now + q.minInterval
	}
	return isForAll && isDue
}

// stopTimer does nothing for a nil throttle.
func (t *throttle) stopTimer() {
	if t != nil && t.timer != nil {
		t.timer.Stop()
	}
}
