package scheduler

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// A run of a Go function that loops or blocks is abandoned at its time limit: its refresh fails, and its worker stays with the run.
// Each retry may leave another such run, so a query that has one is retried more cautiously than after other failures.

const (
	// maxAbandonedCount and maxUnyieldedCount are the abandoned runs of a function, in all and with a processor, at which the queries
	// that have left such runs are no longer retried. The other queries of the function thus keep workers and processors.
	maxAbandonedCount = 128
	maxUnyieldedCount = 2
	// unchangedRetryDelay is the delay of a retry, for each abandoned run of the query, if no commit is known to have changed its
	// inputs. The reads of an abandoned run are unknown, so a change may still have ended the cause.
	unchangedRetryDelay = 5 * time.Second
)

// errAbandoned is the error of a run whose failure has been reported already.
var errAbandoned = errors.New("the run was abandoned")

// abandonedRuns describes the abandoned runs of one query that have not ended. It is immutable.
type abandonedRuns struct {
	count int
	// Of the last run:
	stamp   kv.Stamp
	time    time.Duration
	failure *function.Error
}

// beginWatch reports whether the watchdog has begun to watch a run of callee. It does not if callee is nil, or if it watches a parent.
func (w *worker) beginWatch(callee function.Native) bool {
	if callee == nil || w.isWatched || w.isAbandoned {
		return false
	}
	w.isWatched = true
	w.watchdog.BeginRun(w.Worker, callee, w.runCounts)
	return true
}

func (w *worker) endWatch() { w.isWatched, w.isAbandoned = false, w.watchdog.EndRun() }

// AbandonRun implements watchdog.Owner.
func (w *worker) AbandonRun(failure *function.Error) {
	if w.barrier != nil {
		w.barrier.finish(&function.Outcome{}, failure)
		return
	}
	r := w.running
	q, s := r.query, r.query.scheduler
	next := &abandonedRuns{count: 1, stamp: r.stamp, time: s.host.Now(), failure: failure}
	q.mutex.Lock()
	if q.abandoned != nil {
		next.count += q.abandoned.count
	}
	q.abandoned = next
	q.mutex.Unlock()
	s.failRefresh(&r, failure, nil) // ObserveClaim has handled the claims
}

// PrepareYield implements watchdog.Owner. A run that holds much memory keeps its processor, so that the pool's caps bound such runs.
func (w *worker) PrepareYield() bool { return !w.snapshot.HasMemoryReservation() }

// endAbandonedRun follows the return of a function whose run for q was abandoned.
func (q *query) endAbandonedRun() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	remaining := *q.abandoned
	remaining.count--
	q.abandoned = nil
	if remaining.count > 0 {
		q.abandoned = &remaining
	}
}

// checkAbandonedRuns returns the failure of the query's last abandoned run if the refresh must not start another run.
func (s *Scheduler) checkAbandonedRuns(r *refresh) error {
	last, counts := r.abandoned, &r.query.profile.runCounts
	if last == nil || r.stamp.CatalogVersion != last.stamp.CatalogVersion {
		return nil
	}
	unyieldedCount := counts.GetUnyieldedCount()
	hasCapacity := counts.GetAbandonedCount() < maxAbandonedCount && unyieldedCount < min(maxUnyieldedCount, s.pool.GetProcessorShare())
	hasChanged := r.query.cell.changedAt.Load() > last.stamp.Timestamp
	isDue := unyieldedCount == 0 && s.host.Now()-last.time >= time.Duration(last.count)*unchangedRetryDelay
	if hasCapacity && (hasChanged || isDue) {
		return nil
	}
	return last.failure
}
