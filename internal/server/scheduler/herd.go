package scheduler

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/batch"
)

const (
	// minHerdSize is the number of queries from which workers, and not the feed's task, schedule those of one write.
	minHerdSize = 256
	// scheduleChunkSize is the number of queries that one job schedules.
	scheduleChunkSize = 512
)

// herd is the cause of the re-runs of many queries that one write invalidated. While its flow is in debt, it starts a pass at
// most once in maxRestTime, so repeated writes coalesce instead of taking every spare processor.
type herd struct {
	flow batch.Flow
	size int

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
	return &herd{size: size}
}

// scheduleHerd has workers schedule the marked queries. It requires s.mutex, and retains no argument.
func (s *Scheduler) scheduleHerd(marked change, ids []uint32) {
	h := s.chooseHerd(ids)
	marked.key = bytes.Clone(marked.key)
	// Of many writes to one row, only the first, for the metrics, and the newest are kept.
	if last := len(h.deferred) - 1; last > 0 && slices.Equal(h.deferred[last].ids, ids) {
		h.deferred[last].change = marked
		return
	}
	if h.deferred = append(h.deferred, herdChange{marked, slices.Clone(ids)}); len(h.deferred) > 1 {
		return
	}
	if delay := min(s.pool.GetDebt(&h.flow)-restAllowance, h.passTime+maxRestTime-s.host.Now()); delay > 0 {
		s.host.AfterFunc(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.startPass(h)
		})
	} else {
		s.startPass(h)
	}
}

// startPass requires s.mutex.
func (s *Scheduler) startPass(h *herd) {
	h.passTime = s.host.Now()
	flow := &batch.Flow{}
	for _, deferred := range h.deferred {
		for ids := range slices.Chunk(deferred.ids, scheduleChunkSize) {
			s.pool.AddTo(flow, batch.JobFunc(func(*batch.Worker) { s.scheduleChunk(ids, deferred.change, h) }))
		}
	}
	h.deferred = nil
}

func (s *Scheduler) scheduleChunk(ids []uint32, marked change, queue *herd) {
	queries := make([]*query, len(ids))
	s.mutex.Lock()
	for index, id := range ids {
		queries[index] = s.queries[id]
	}
	s.mutex.Unlock()
	for _, q := range queries {
		// The id may have passed to another query meanwhile.
		if q != nil && q.cell.changedAt.Load() >= marked.stamp.Timestamp {
			q.mutex.Lock()
			q.herd = queue
			s.scheduleChange(q, marked, cause{&queue.flow, herdPass, true})
			q.mutex.Unlock()
		}
	}
}
