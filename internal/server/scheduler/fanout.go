package scheduler

import (
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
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
	s.deliverChunk(q, recipients, labeled)
	if pending != nil {
		s.registerReadSet(pending)
	} else {
		s.endRefresh(q, labeled.label, change{})
	}
}

// deliverChunk delivers labeled, which is the current result of q. That ends the staleness of a subscription, so a notice
// follows at once if the next change is already late, or if the label may be older than staleDelay for lack of an oracle.
func (s *Scheduler) deliverChunk(q *query, recipients []*Subscription, labeled labeledResult) {
	label, isOutdated := labeled.label, false
	if len(recipients) > 0 && (q.cell.changedAt.Load() > label.Timestamp || s.deployed.Load().Timestamp > label.Timestamp) {
		q.mutex.Lock()
		isOutdated = s.getTimeLeft(pendingChange{host.Forever, q.getOldestChange()}) <= 0
		q.needsBroadcast = q.needsBroadcast || isOutdated // a deploy may only relabel the result
		q.mutex.Unlock()
	}
	isAgeUnknown := s.isLabelAgeUnknown(label.Timestamp)
	for _, u := range recipients {
		if u.deliverResult(labeled); isOutdated {
			u.deliverStale(nil, label.Timestamp, "the query is waiting for the delivery of its last result")
		} else if isAgeUnknown && s.host.Now()-u.startTime >= staleDelay { // no label is older than its subscription
			q.mutex.Lock()
			q.needsBroadcast = true
			q.mutex.Unlock()
			u.deliverStale(nil, label.Timestamp, oracleHolder)
		}
	}
}

func (s *Scheduler) submitChunks(q *query, recipients []*Subscription, labeled labeledResult, pending *registration) {
	s.throttleFanOut(q, len(recipients))
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(recipients)))
	// The query has its label, so monitorStaleness no longer sees how long it was pending.
	label := labeled.label.Timestamp
	lateTimer := s.host.AfterFunc(max(labeled.pendingSince+staleDelay-s.host.Now(), 0), func() { notifyUndelivered(recipients, label) })
	route := batch.Route{Class: batch.ChooseUpdateClass(len(recipients)), Cause: &s.deliveries}
	for chunk := range slices.Chunk(recipients, fanOutChunkSize) {
		s.pool.AddTo(route, batch.JobFunc(func(*batch.Worker) {
			s.deliverChunk(q, chunk, labeled)
			if remainingCount.Add(-int64(len(chunk))) == 0 {
				lateTimer.Stop()
				s.fanOut(q, nil, labeled, pending)
			}
		}))
	}
}
