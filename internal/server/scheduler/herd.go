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
)

// herd is the cause of the re-runs of many queries that one write invalidated. While its flow is in debt, it starts a pass at
// most once in maxThrottleDelay, so repeated writes coalesce instead of taking every idle processor.
type herd struct {
	flow batch.Flow
	size int
	// newest is the stamp of the last write. A re-run prefers it, although the pass for that write may not have begun.
	newest atomic.Pointer[kv.Stamp]
	// nextIndex follows the query that was queued last. A pass starts there, so that the queries keep their cyclic order.
	nextIndex atomic.Int64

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
	return &herd{size: size, flow: batch.Flow{UsesIdleProcessors: true}}
}

// scheduleHerd has a pass schedule the marked queries. It requires s.mutex, and retains no argument.
func (s *Scheduler) scheduleHerd(marked change, ids []uint32) {
	h := s.chooseHerd(ids)
	h.newest.Store(new(marked.stamp))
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
			startIndex := int(h.nextIndex.Load()) % len(marked.ids)
			s.scheduleRange(h, marked, startIndex, len(marked.ids))
			s.scheduleRange(h, marked, 0, startIndex)
		}
	})
}

// scheduleRange schedules the queries of marked.ids[startIndex:endIndex].
func (s *Scheduler) scheduleRange(h *herd, marked herdChange, startIndex, endIndex int) {
	index := startIndex
	var queries []*query
	for ids := range slices.Chunk(marked.ids[startIndex:endIndex], scheduleChunkSize) {
		queries = queries[:0]
		s.mutex.Lock()
		for _, id := range ids {
			queries = append(queries, s.queries[id])
		}
		s.mutex.Unlock()
		for _, q := range queries {
			// The id may have passed to another query meanwhile.
			if index++; q != nil && q.cell.changedAt.Load() >= marked.stamp.Timestamp {
				q.mutex.Lock()
				wasIdle := q.state == idle
				q.herd = h
				if s.scheduleChange(q, marked.change, cause{&h.flow, herdPass, true}); wasIdle && q.state != idle {
					h.nextIndex.Store(int64(index))
				}
				q.mutex.Unlock()
			}
		}
	}
}
