package scheduler

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/batch"
	"github.com/readset/readset/internal/kv"
)

const (
	// minHerdSize is the number of queries from which a pass, and not the feed's task, schedules those of one write.
	minHerdSize = 256
	// scheduleChunkSize is the number of queries that a pass looks up at a time.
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
	passTime time.Duration // when the last began
	deferred []herdChange  // for the next
}

// herdChange is a change and the queries that it has marked.
type herdChange struct {
	change
	ids []uint32
}

// chooseHerd returns the herd that the queries formed before, if any. Repeated writes then share one
// queue. With a queue each, the queries that ran first would run again before the last had run once.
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

// scheduleHerd has a pass schedule the marked queries. It requires s.mutex, and retains no argument.
func (s *Scheduler) scheduleHerd(marked change, ids []uint32) {
	h := s.chooseHerd(ids)
	stamp := new(marked.stamp)
	h.previous.Store(cmp.Or(h.newest.Load(), stamp))
	h.newest.Store(stamp)
	marked.key = bytes.Clone(marked.key)
	// Of many writes to one row, only the first, for the metrics, and the newest are kept.
	if last := len(h.deferred) - 1; last > 0 && slices.Equal(h.deferred[last].ids, ids) {
		marked.firstTimestamp = cmp.Or(h.deferred[last].firstTimestamp, h.deferred[last].stamp.Timestamp)
		h.deferred[last].change = marked
		return
	}
	if h.deferred = append(h.deferred, herdChange{marked, slices.Clone(ids)}); len(h.deferred) > 1 {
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
	changes := h.deferred
	h.passTime, h.deferred = s.host.Now(), nil
	s.host.Go(func() {
		for _, marked := range changes {
			for _, next := range s.listByLabel(marked.ids) {
				// The id may have passed to another query meanwhile.
				if q := next.query; q.cell.changedAt.Load() >= marked.stamp.Timestamp {
					q.mutex.Lock()
					q.herd = h
					s.scheduleChange(q, marked.change, cause{&h.flow, herdPass, true})
					q.mutex.Unlock()
				}
			}
		}
	})
}

type labeledQuery struct {
	query *query
	label kv.Timestamp
}

// listByLabel returns the queries that still exist, the one that has waited longest for a run first.
func (s *Scheduler) listByLabel(ids []uint32) []labeledQuery {
	queries := make([]labeledQuery, 0, len(ids))
	for chunk := range slices.Chunk(ids, scheduleChunkSize) {
		s.mutex.Lock()
		for _, id := range chunk {
			if q := s.queries[id]; q != nil {
				queries = append(queries, labeledQuery{query: q})
			}
		}
		s.mutex.Unlock()
	}
	for index := range queries {
		queries[index].label = queries[index].query.getLabel()
	}
	slices.SortStableFunc(queries, func(a, b labeledQuery) int { return cmp.Compare(a.label, b.label) })
	return queries
}
