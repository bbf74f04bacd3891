package scheduler

import (
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/batch"
)

// fanOutChunkSize is the number of sinks that one job calls.
const fanOutChunkSize = 64

// fanOut delivers labeled, and then ends the refresh, through pending if the read set has changed.
// A large audience is split among the workers.
func (s *Scheduler) fanOut(q *query, recipients []*Subscription, labeled labeledResult, pending *registration) {
	if len(recipients) > fanOutChunkSize {
		s.submitChunks(q, recipients, labeled, pending)
		return
	}
	for _, u := range recipients {
		u.deliverResult(labeled)
	}
	if pending != nil {
		s.registerReadSet(pending)
	} else {
		s.endRefresh(q, labeled.label, change{})
	}
}

func (s *Scheduler) submitChunks(q *query, recipients []*Subscription, labeled labeledResult, pending *registration) {
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(recipients)))
	// The query has its label, so monitorStaleness no longer sees how long it was pending.
	label := labeled.label.Timestamp
	lateTimer := s.host.AfterFunc(max(labeled.pendingSince+staleDelay-s.host.Now(), 0), func() { notifyUndelivered(recipients, label) })
	flow := &batch.Flow{}
	for chunk := range slices.Chunk(recipients, fanOutChunkSize) {
		s.pool.AddTo(flow, batch.JobFunc(func(*batch.Worker) {
			q.mutex.Lock()
			isOutdated := q.hasOverdueChange(label, s.overdue.Load())
			q.mutex.Unlock()
			for _, u := range chunk {
				if u.deliverResult(labeled); isOutdated {
					u.deliverStale(nil, label, "the query is waiting for the delivery of its last result")
				}
			}
			if remainingCount.Add(-int64(len(chunk))) == 0 {
				lateTimer.Stop()
				s.fanOut(q, nil, labeled, pending)
			}
		}))
	}
}
