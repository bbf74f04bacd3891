package scheduler

import (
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

// The functions below pass events to the schedule of a query, and perform what it decides. They all require the query's mutex.

// scheduleChange makes q re-run for a change that is already recorded in q.cell.changedAt.
func (s *Scheduler) scheduleChange(q *query, marked change, reason cause) {
	isNew := q.recordChange(marked)
	if isNew {
		s.raiseTarget(q, marked.stamp, reason)
	}
}

// raiseTarget makes the label of q reach stamp.
func (s *Scheduler) raiseTarget(q *query, stamp kv.Stamp, reason cause) {
	needsEntry := q.raiseTarget(stamp, reason, s.host.Now())
	if needsEntry {
		q.cell.isPending.Store(true)
		s.enqueueQuery(q)
	} else if q.state == queued && reason.flow.IsNewWork && reason.flow != q.cause.flow {
		s.pool.AddTo(reason.flow, q) // a subscriber does not wait for the backlog of another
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
		q.state = queued
		s.enqueueQuery(q)
	})
	return true
}

// skipBackoff retries a failed query now, and one that has yet to fail below its target as soon as it does.
func (s *Scheduler) skipBackoff(q *query) {
	q.minBackoffTimestamp = q.target.Timestamp
	if q.state == backingOff && q.retryTimer.Stop() {
		q.restart()
		s.enqueueQuery(q)
	}
}
