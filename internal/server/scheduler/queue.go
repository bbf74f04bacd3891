package scheduler

import (
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

// The functions below pass events to the schedule of a query, and perform what it decides. They all require the query's mutex.

// scheduleChange makes q re-run for a change that is already recorded in q.cell.changedAt.
func (s *Scheduler) scheduleChange(q *query, marked change, class batch.Class) {
	if q.throttle != nil && s.deferChange(q, marked, class) {
		return
	}
	isNew := q.recordChange(marked)
	if isNew {
		s.raiseTarget(q, marked.stamp, class)
	}
}

// raiseTarget makes the label of q reach stamp.
func (s *Scheduler) raiseTarget(q *query, stamp kv.Stamp, class batch.Class) {
	needsEntry := q.raiseTarget(stamp, class, s.host.Now())
	if needsEntry {
		q.cell.isPending.Store(true)
		s.enqueueQuery(q)
	}
}

// parkQuery queues q once the frontiers of spans have reached q.pinned.
func (s *Scheduler) parkQuery(q *query, spans cache.ReadSet) {
	q.unresolved, q.parkTime = spans, s.host.Now()
	s.parkMutex.Lock()
	// A frontier that is published after this load is followed by a check of the list.
	isReady := q.advanceUnresolved(s.cache.GetFrontier())
	if !isReady {
		s.parked = append(s.parked, q)
	}
	s.parkMutex.Unlock()
	if isReady {
		q.requeue(false)
		s.enqueueQuery(q)
	}
}

func (s *Scheduler) enqueueQuery(q *query) {
	if !q.isRemoved.Load() {
		s.pool.AddTo(q.getRoute(), q)
	}
}

func (q *query) getRoute() batch.Route {
	return batch.Route{Class: q.getQueueClass(), Cause: &q.profile.flow, Caller: q.findPayer()}
}

// skipBackoff retries a failed query now, and one that has yet to fail below its target as soon as it does.
func (s *Scheduler) skipBackoff(q *query) {
	q.minBackoffTimestamp = q.target.Timestamp
	if q.state == backingOff && q.retryTimer.Stop() {
		q.restart()
		s.enqueueQuery(q)
	}
}
