package scheduler

import (
	"cmp"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

const (
	// The re-runs of a query that changes all the time start throttleFactor times their cost apart, once that adds up to more than
	// throttleAllowance. Its changes coalesce meanwhile. It is delayed by at most maxThrottleDelay.
	throttleFactor    = 3
	throttleAllowance = 250 * time.Millisecond
	maxThrottleDelay  = 500 * time.Millisecond
	// pushCost is about the time of one write to a socket.
	pushCost = 10 * time.Microsecond
	// After minSlowRunCount runs in a row above slowRunTime, a query is charged to a caller. A single one may only have been
	// descheduled.
	slowRunTime     = 50 * time.Millisecond
	minSlowRunCount = 2
)

// cause is the reason for a refresh, and the flow that pays for it.
type cause struct {
	flow          *batch.Flow
	urgency       urgency
	isLowPriority bool // it is one of very many
}

type urgency uint8

// A query that has several causes runs for the most urgent.
const (
	served     urgency = iota // a run has started since
	background                // the push deadline does not depend on it
	herdPass
	prompt
)

// newCause returns the cause of the few refreshes that one commit or request needs.
func newCause() cause { return cause{flow: &batch.Flow{MaxDelay: maxPassTime}, urgency: prompt} }

// The state transitions of a query. They all require its mutex.

// scheduleChange makes q re-run for a change that is already recorded in q.cell.changedAt.
func (s *Scheduler) scheduleChange(q *query, marked change, reason cause) {
	if timestamp := marked.stamp.Timestamp; timestamp > q.current.label.Timestamp {
		if timestamp >= q.lastChange.Timestamp {
			q.lastChange = Change{Timestamp: timestamp, Key: append(q.lastChange.Key[:0], marked.key...)}
		}
		first := max(cmp.Or(marked.firstTimestamp, timestamp), q.current.label.Timestamp+1)
		if q.firstChangedAt = chooseEarlier(q.firstChangedAt, first); timestamp > q.changedBeforeRun {
			q.nextChangedAt = chooseEarlier(q.nextChangedAt, first)
		}
		s.raiseTarget(q, marked.stamp, reason)
	}
}

// raiseTarget makes the label of q reach stamp. Of two queue entries, the later one finds nothing to do.
func (s *Scheduler) raiseTarget(q *query, stamp kv.Stamp, reason cause) {
	q.target = chooseNewer(q.target, stamp)
	switch {
	case q.state == idle:
		q.cause = reason
		s.pinTarget(q)
		s.enqueueQuery(q)
	case reason.urgency > q.cause.urgency:
		if q.cause = reason; q.state == queued {
			s.enqueueQuery(q)
		}
	case q.state == queued && reason.flow.IsNewWork && reason.flow != q.cause.flow:
		s.pool.AddTo(reason.flow, q) // a subscriber does not wait for the backlog of another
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
	case q.needsThrottling && q.needsRun() && s.startThrottling(q):
	case q.slowRunCount >= minSlowRunCount && q.needsRun():
		q.beginCharge()
		q.level = batch.MaxLevel
		for _, flow := range q.charged.getFlows() {
			s.pool.AddAdmitted(flow, q)
		}
	case q.cause.flow.IsNewWork && !q.isProbing:
		q.level = batch.MaxLevel
		s.pool.AddTo(q.cause.flow, q)
	default:
		s.enqueueAtLevel(q)
	}
}

// enqueueAtLevel queues q in a flow that all callers share.
func (s *Scheduler) enqueueAtLevel(q *query) {
	flow := q.cause.flow
	if q.isProbing {
		flow = s.recovery.flow
	}
	if q.needsRun() {
		q.beginCharge()
	}
	q.level = q.charged.getLevel()
	s.pool.AddToLevel(flow, q.level, q)
}

// chargeRerun sets how long the next re-run of q is delayed.
func (q *query) chargeRerun(runTime time.Duration, recipientCount int, now time.Duration) {
	cost := runTime + time.Duration(recipientCount)*pushCost
	q.throttleEndTime = min(max(q.throttleEndTime, now-throttleAllowance)+throttleFactor*cost, now+maxThrottleDelay)
	q.needsThrottling = q.throttleEndTime > now
}

// startThrottling reports false if the delay has passed.
func (s *Scheduler) startThrottling(q *query) bool {
	delay := q.throttleEndTime - s.host.Now()
	if q.needsThrottling = false; delay <= 0 {
		return false
	}
	q.state = throttled
	s.host.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		s.enqueueQuery(q)
	})
	return true
}

// skipBackoff retries a failed query now, and one that has yet to fail below its target as soon as it does.
func (s *Scheduler) skipBackoff(q *query) {
	q.minBackoffTimestamp = q.target.Timestamp
	if q.state == backingOff && q.retryTimer.Stop() {
		s.pinTarget(q)
		s.enqueueQuery(q)
	}
}
