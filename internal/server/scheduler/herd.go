package scheduler

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
)

const (
	// scheduleChunkSize is the number of queries that a pass schedules while it holds Scheduler.mutex.
	scheduleChunkSize = 512

	// A herd refreshes a query at most once in intervalPerQuery for each query of the herd, which is about the time of a run and
	// its push. Repeated writes thus keep about one processor busy, and not all. maxPassInterval leaves over half of staleDelay
	// to the refreshes. journal/herd-passes.md has the measurements.
	intervalPerQuery = 100 * time.Microsecond
	maxPassInterval  = 600 * time.Millisecond
	// intervalPerMember is the same for the subscribers of one result, from minThrottledMemberCount on.
	intervalPerMember       = 20 * time.Microsecond
	minThrottledMemberCount = 2048
	// lateIntervalDivisor shortens the interval of a query that is still queued from the last pass. Its herd needs the whole
	// interval for the refreshes, so waiting would add to its delay and leave no processor idle.
	lateIntervalDivisor = 8
)

// herdPass schedules marked queries of a herd, so that the feed's task touches only their cells. It is no job of the pool:
// monitorStaleness does not see a query until it is scheduled.
type herdPass struct {
	scheduler *Scheduler
	class     batch.Class
	interval  time.Duration // between two refreshes of one query
	queries   []*query
}

// scheduleHerd has passes schedule the marked queries of a herd of herdSize. It requires s.mutex, and retains neither the key nor ids.
func (s *Scheduler) scheduleHerd(herdSize int, marked change, ids []uint32) {
	var due, throttled []*query
	var delay time.Duration // of throttled
	now := s.host.Now()
	marked.key = bytes.Clone(marked.key)
	for _, id := range ids {
		cell := s.cells.getCell(id)
		switch dueTime := max(cell.nextPassTime, time.Duration(cell.nextFanOutTime.Load())); {
		case cell.firstDeferred == nil && dueTime <= now:
			cell.firstDeferred, cell.lastDeferred = &marked, &marked
			due = append(due, s.queries[id])
		case cell.firstDeferred == nil:
			cell.firstDeferred, cell.lastDeferred = &marked, &marked
			throttled, delay = append(throttled, s.queries[id]), max(delay, dueTime-now)
		case marked.stamp.Timestamp < cell.firstDeferred.stamp.Timestamp:
			cell.firstDeferred = &marked
		case marked.stamp.Timestamp > cell.lastDeferred.stamp.Timestamp:
			cell.lastDeferred = &marked
		}
	}
	class, interval := batch.ChooseUpdateClass(herdSize), min(time.Duration(herdSize)*intervalPerQuery, maxPassInterval)
	if len(due) > 0 {
		s.host.Go(herdPass{s, class, interval, due}.run)
	}
	if len(throttled) > 0 {
		s.host.AfterFunc(delay, herdPass{s, class, interval, throttled}.run)
	}
}

// throttleFanOut delays the next refresh of a query whose result goes to recipientCount members.
func (s *Scheduler) throttleFanOut(q *query, recipientCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if recipientCount >= minThrottledMemberCount && !q.isRemoved.Load() {
		q.cell.nextFanOutTime.Store(int64(s.host.Now() + min(time.Duration(recipientCount)*intervalPerMember, maxPassInterval)))
	}
}

// isFanOutThrottled reports whether a commit has to wait for the interval of throttleFanOut.
func (s *Scheduler) isFanOutThrottled(cell *queryCell) bool {
	nextTime := time.Duration(cell.nextFanOutTime.Load())
	return nextTime != 0 && nextTime > s.host.Now()
}

func (p herdPass) run() {
	const prefetchDistance = 4
	s, startTime := p.scheduler, p.scheduler.host.Now()
	patches := &patchQueue{scheduler: s, route: batch.Route{Class: p.class, Cause: &s.patches}, startTime: startTime}
	for chunk := range slices.Chunk(p.queries, scheduleChunkSize) {
		patchable := chunk[:0]
		s.mutex.Lock()
		for index, q := range chunk {
			memory.Prefetch(chunk[min(index+prefetchDistance, len(chunk)-1)])
			if p.scheduleQuery(q, startTime) {
				patchable = append(patchable, q)
			}
		}
		s.mutex.Unlock()
		patches.addQueries(patchable)
	}
}

// scheduleQuery reports whether the caller has to add q to a patchQueue. It requires Scheduler.mutex.
func (p herdPass) scheduleQuery(q *query, startTime time.Duration) bool {
	if q.isRemoved.Load() {
		return false // its cell may have passed to another query
	}
	first, last := *q.cell.firstDeferred, *q.cell.lastDeferred
	q.cell.firstDeferred, q.cell.lastDeferred = nil, nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.throttle != nil && p.scheduler.deferChange(q, last, p.class) {
		q.cell.nextPassTime = startTime + p.interval
		return false
	}
	isNew := q.recordChange(first)
	if last.stamp != first.stamp {
		last.firstTimestamp = first.stamp.Timestamp + 1
		isNew = q.recordChange(last)
	}
	if !isNew {
		return false
	}
	q.cell.nextPassTime = startTime + p.interval
	if q.state != idle && !q.isServed {
		q.cell.nextPassTime = startTime + p.interval/lateIntervalDivisor
	}
	if q.state != idle || len(q.trace) == 0 {
		p.scheduler.raiseTarget(q, last.stamp, p.class)
		return false
	}
	q.cell.isPending.Store(true)
	return q.raiseTarget(last.stamp, p.class, startTime)
}
