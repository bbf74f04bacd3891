package scheduler

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/base/batch"
)

// scheduleChunkSize is the number of queries that a pass schedules at a time.
const scheduleChunkSize = 512

// herdPass schedules the marked queries of the herds of one class, so that the feed's task touches only their cells.
// Scheduler.mutex guards it.
type herdPass struct {
	deferred, spare []*query
	isRunning       bool
}

// scheduleHerd has a pass schedule the marked queries. It requires s.mutex, and retains neither the key nor ids.
func (s *Scheduler) scheduleHerd(class batch.Class, marked change, ids []uint32) {
	pass := s.herdPasses[class]
	if pass == nil {
		pass = &herdPass{}
		s.herdPasses[class] = pass
	}
	marked.key = bytes.Clone(marked.key)
	for _, id := range ids {
		switch cell := s.cells.getCell(id); {
		case cell.firstDeferred == nil:
			cell.firstDeferred, cell.lastDeferred = &marked, &marked
			pass.deferred = append(pass.deferred, s.queries[id])
		case marked.stamp.Timestamp < cell.firstDeferred.stamp.Timestamp:
			cell.firstDeferred = &marked
		case marked.stamp.Timestamp > cell.lastDeferred.stamp.Timestamp:
			cell.lastDeferred = &marked
		}
	}
	if !pass.isRunning {
		pass.isRunning = true
		s.host.Go(func() { s.runPass(pass, class) })
	}
}

// runPass is no job of the pool: monitorStaleness does not see a query until it is scheduled.
func (s *Scheduler) runPass(pass *herdPass, class batch.Class) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(pass.deferred) > 0 {
		queries := pass.deferred
		pass.deferred, pass.spare = pass.spare, queries[:0]
		for chunk := range slices.Chunk(queries, scheduleChunkSize) {
			for _, q := range chunk {
				s.scheduleDeferredChanges(q, class)
			}
			s.mutex.Unlock()
			clear(chunk)
			s.mutex.Lock()
		}
	}
	pass.isRunning = false
}

// scheduleDeferredChanges requires s.mutex.
func (s *Scheduler) scheduleDeferredChanges(q *query, class batch.Class) {
	if q.isRemoved.Load() {
		return // its cell may have passed to another query
	}
	first, last := *q.cell.firstDeferred, *q.cell.lastDeferred
	q.cell.firstDeferred, q.cell.lastDeferred = nil, nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.scheduleChange(q, first, class)
	if last.stamp != first.stamp {
		last.firstTimestamp = first.stamp.Timestamp + 1
		s.scheduleChange(q, last, class)
	}
}
