package scheduler

import (
	"cmp"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
)

// The state transitions of a query. They all require its mutex.

// scheduleChange makes q re-run for a change that is already recorded in q.cell.changedAt. If canPark,
// it checks the frontiers of an idle query instead of leaving that to a worker.
func (s *Scheduler) scheduleChange(q *query, marked change, reason *cause, canPark bool) {
	timestamp := marked.stamp.Timestamp
	if timestamp <= q.current.label.Timestamp {
		return
	}
	q.lastChange = Change{Timestamp: timestamp, Key: append(q.lastChange.Key[:0], marked.key...)}
	q.firstChangedAt = cmp.Or(q.firstChangedAt, timestamp)
	if q.state != idle || !canPark {
		s.raiseTarget(q, marked.stamp, reason)
		return
	}
	q.target, q.cause, q.isResolved = chooseNewer(q.target, marked.stamp), reason, true
	s.pinTarget(q)
	s.parkQuery(q, q.readSet)
}

// raiseTarget makes the label of q reach stamp.
func (s *Scheduler) raiseTarget(q *query, stamp kv.Stamp, reason *cause) {
	q.target = chooseNewer(q.target, stamp)
	switch {
	case q.state == idle:
		q.cause = reason
		s.pinTarget(q)
		s.enqueueQuery(q)
	case q.cause.isBackground && !reason.isBackground:
		// A commit must not wait behind a deploy or a mass reconnect. Of two queue entries, the
		// later one finds nothing to do.
		if q.cause = reason; q.state == queued {
			s.enqueueQuery(q)
		}
	case q.state == running && !reason.isBackground:
		q.cause = reason
	}
}

func (s *Scheduler) pinTarget(q *query) {
	q.pinned = chooseNewer(q.target, q.current.label)
	if q.state == idle {
		q.pendingSince = s.host.Now()
		q.cell.isPending.Store(true)
	}
}

// parkQuery queues q once the frontiers of spans have reached q.pinned.
func (s *Scheduler) parkQuery(q *query, spans cache.ReadSet) {
	q.state, q.unresolved, q.parkTime = parked, spans, s.host.Now()
	s.parkMutex.Lock()
	// A frontier that is published after this load is followed by a check of the list.
	isReady := q.advanceUnresolved(s.cache.GetFrontier())
	if !isReady {
		s.parked = append(s.parked, q)
	}
	s.parkMutex.Unlock()
	if isReady {
		s.enqueueQuery(q)
	}
}

func (s *Scheduler) enqueueQuery(q *query) {
	q.state = queued
	switch {
	case q.isRemoved.Load():
	case q.slowRunCount >= minSlowRunCount:
		s.expensivePool.submit(&q.profile.rerunCause, q)
	case q.isProbing:
		s.pool.submit(&s.probeCause, q)
	case q.cause.isBulk:
		s.bulkPool.submit(q.cause, q)
	default:
		s.pool.submit(q.cause, q)
	}
}

// skipBackoff retries a failed query now.
func (s *Scheduler) skipBackoff(q *query) {
	if q.state == backingOff && q.retryTimer.Stop() {
		s.pinTarget(q)
		s.enqueueQuery(q)
	}
}
