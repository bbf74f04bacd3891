package scheduler

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// minHerdSize is the number of readers of a key from which a pass, and not the feed's task, schedules them.
	minHerdSize = 256
	// scheduleChunkSize is the number of queries that a pass schedules at a time.
	scheduleChunkSize = 512
	// maxPassTime is what a pass may take after its throttling, before its results are stale.
	maxPassTime = staleDelay - maxThrottleDelay
)

// herd is the cause of the re-runs of many queries that one write invalidated. While its flow is in debt, it starts a pass at
// most once in maxThrottleDelay, so repeated writes coalesce instead of taking every idle processor.
type herd struct {
	flow batch.Flow
	size int
	// newest is the stamp of the last write, and previous that of the one before. A re-run prefers the first of them that
	// its frontiers have reached, although the pass for that write may not have begun.
	newest, previous atomic.Pointer[kv.Stamp]

	// Scheduler.mutex guards these.
	passTime time.Duration  // when the last began
	deferred []labeledQuery // for the next
}

// chooseHerd returns the herd that the readers of a key formed before, if any. Repeated writes then share one
// queue. With a queue each, the queries that ran first would run again before the last had run once.
// ids includes those that a later commit or another key has marked, or else each remainder would be a new herd without debt.
// It requires s.mutex.
func (s *Scheduler) chooseHerd(ids []uint32) *herd {
	size := len(ids)
	for _, index := range []int{0, size / 2, size - 1} {
		q := s.queries[ids[index]]
		q.mutex.Lock()
		previous := q.herd
		q.mutex.Unlock()
		if previous != nil && previous.size <= 2*size && size <= 2*previous.size {
			return previous
		}
	}
	return &herd{size: size, flow: batch.Flow{MaxDelay: maxPassTime}}
}

// scheduleHerd has a pass of h schedule the marked queries. It requires s.mutex, and retains neither the key nor ids.
func (s *Scheduler) scheduleHerd(h *herd, marked change, ids []uint32) {
	if stamp, newest := new(marked.stamp), h.newest.Load(); newest == nil || stamp.Timestamp > newest.Timestamp {
		h.previous.Store(cmp.Or(newest, stamp))
		h.newest.Store(stamp)
	}
	marked.key = bytes.Clone(marked.key)
	isPassScheduled := len(h.deferred) > 0
	for _, id := range ids {
		switch cell := s.cells.getCell(id); {
		case cell.firstDeferred == nil:
			cell.firstDeferred, cell.lastDeferred = &marked, &marked
			h.deferred = append(h.deferred, labeledQuery{query: s.queries[id]})
		case marked.stamp.Timestamp < cell.firstDeferred.stamp.Timestamp:
			cell.firstDeferred = &marked
		case marked.stamp.Timestamp > cell.lastDeferred.stamp.Timestamp:
			cell.lastDeferred = &marked
		}
	}
	if isPassScheduled || len(h.deferred) == 0 {
		return
	}
	if delay := min(s.pool.GetDebt(&h.flow)-throttleAllowance, h.passTime+maxThrottleDelay-s.host.Now()); delay > 0 {
		s.host.AfterFunc(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.startPass(h)
		})
	} else {
		s.startPass(h)
	}
}

// startPass requires s.mutex. A pass is no job of the pool: monitorStaleness does not see a query until it is scheduled.
func (s *Scheduler) startPass(h *herd) {
	queries := h.deferred
	h.passTime, h.deferred = s.host.Now(), nil
	s.host.Go(func() {
		sortByLabel(queries)
		for chunk := range slices.Chunk(queries, scheduleChunkSize) {
			s.mutex.Lock()
			for _, next := range chunk {
				s.scheduleDeferredChanges(next.query, h)
			}
			s.mutex.Unlock()
		}
	})
}

// scheduleDeferredChanges requires s.mutex.
func (s *Scheduler) scheduleDeferredChanges(q *query, h *herd) {
	if q.isRemoved.Load() {
		return // its cell may have passed to another query
	}
	first, last := *q.cell.firstDeferred, *q.cell.lastDeferred
	q.cell.firstDeferred, q.cell.lastDeferred = nil, nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.herd = h
	reason := cause{&h.flow, herdPass, true}
	if s.scheduleChange(q, first, reason); last.stamp != first.stamp {
		last.firstTimestamp = first.stamp.Timestamp + 1
		s.scheduleChange(q, last, reason)
	}
}

type labeledQuery struct {
	query *query
	label kv.Timestamp
}

// sortByLabel puts first the query that has waited longest for a run.
func sortByLabel(queries []labeledQuery) {
	for index := range queries {
		queries[index].label = queries[index].query.getLabel()
	}
	slices.SortStableFunc(queries, func(a, b labeledQuery) int { return cmp.Compare(a.label, b.label) })
}
