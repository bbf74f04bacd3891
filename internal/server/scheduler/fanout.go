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
	// The query has its label, so monitorStaleness no longer sees that some recipients still wait for it.
	lateTimer := s.host.AfterFunc(max(labeled.pendingSince+staleDelay-s.host.Now(), 0), func() {
		for _, u := range recipients {
			u.deliverStale(nil, labeled.label.Timestamp-1, "the result is waiting for a worker")
		}
	})
	flow := &batch.Flow{}
	for chunk := range slices.Chunk(recipients, fanOutChunkSize) {
		s.pool.AddTo(flow, batch.JobFunc(func(*batch.Worker) {
			for _, u := range chunk {
				u.deliverResult(labeled)
			}
			if remainingCount.Add(-int64(len(chunk))) == 0 {
				lateTimer.Stop()
				s.fanOut(q, nil, labeled, pending)
			}
		}))
	}
}
