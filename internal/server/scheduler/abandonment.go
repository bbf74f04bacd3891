package scheduler

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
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
	// undelayedRunCount is the number of abandoned runs that do not add to that delay for a new caller, at a later timestamp, of a
	// query without a result. Such a query has no read set that would show a change.
	undelayedRunCount = 16
)

// errRunRefused is part of the error of a refresh that must not start a run, and whose outcome is therefore unknown.
var errRunRefused = errors.New("the run was refused")

// errAbandoned is the error of a run whose failure has been reported already.
var errAbandoned = errors.New("the run was abandoned")

// abandonedRun is a run that has not ended. It is immutable.
type abandonedRun struct {
	invocationKey string   // formatKey without claims
	claimNames    []string // that it has read
	key           string   // formatKey with those
	stamp         kv.Stamp
	time          time.Duration
	failure       *function.Error
}

// getErrorAt returns the error of a refresh at timestamp that the run blocks. A run at another timestamp might succeed.
func (a *abandonedRun) getErrorAt(timestamp kv.Timestamp, functionName string) error {
	if timestamp == a.stamp.Timestamp {
		return a.failure
	}
	return fmt.Errorf("%w: %w", errRunRefused, function.NewError(errorcode.Overloaded,
		"%s cannot run now, because an earlier run with these arguments exceeded the time limit and has not ended", functionName))
}

// abandonedRuns holds those of one function, except where a later run has succeeded. They outlive their queries, or else each
// repeated call would leave another.
type abandonedRuns struct {
	mutex           sync.Mutex
	byInvocationKey map[string][]*abandonedRun // oldest first
}

func (a *abandonedRuns) addRun(run *abandonedRun) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byInvocationKey == nil {
		a.byInvocationKey = map[string][]*abandonedRun{}
	}
	a.byInvocationKey[run.invocationKey] = append(a.byInvocationKey[run.invocationKey], run)
}

func (a *abandonedRuns) removeRuns(runs ...*abandonedRun) {
	for _, run := range runs {
		a.mutex.Lock()
		a.byInvocationKey[run.invocationKey] = slices.DeleteFunc(a.byInvocationKey[run.invocationKey], func(other *abandonedRun) bool { return other == run })
		if len(a.byInvocationKey[run.invocationKey]) == 0 {
			delete(a.byInvocationKey, run.invocationKey)
		}
		a.mutex.Unlock()
	}
}

// listAbandonedRuns returns those with the arguments and the claims of the refresh, oldest first.
func (r *refresh) listAbandonedRuns() (runs []*abandonedRun) {
	q := r.query
	if q.profile.runCounts.GetAbandonedCount() == 0 {
		return nil
	}
	a := &q.profile.abandoned
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, run := range a.byInvocationKey[q.formatKey(nil, nil)] {
		if run.key == q.formatKey(run.claimNames, r.identity) {
			runs = append(runs, run)
		}
	}
	return runs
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
	w.abandonedRun = &abandonedRun{q.formatKey(nil, nil), r.claimNames, q.formatKey(r.claimNames, r.identity), r.stamp, s.host.Now(), failure}
	q.profile.abandoned.addRun(w.abandonedRun)
	s.failRefresh(&r, failure, nil) // ObserveClaim has handled the claims
}

// PrepareYield implements watchdog.Owner. A run that holds much memory keeps its processor, so that the pool's caps bound such runs.
func (w *worker) PrepareYield() bool { return !w.snapshot.HasMemoryReservation() }

// findBlockingRun returns the last of runs, which are those of the refresh, if that must not start another. Otherwise it returns nil.
func (s *Scheduler) findBlockingRun(r *refresh, runs []*abandonedRun) *abandonedRun {
	if len(runs) == 0 || r.stamp.CatalogVersion != runs[len(runs)-1].stamp.CatalogVersion {
		return nil
	}
	last, counts := runs[len(runs)-1], &r.query.profile.runCounts
	unyieldedCount := counts.GetUnyieldedCount()
	hasCapacity := counts.GetAbandonedCount() < maxAbandonedCount && unyieldedCount < min(maxUnyieldedCount, s.pool.GetProcessorShare())
	hasChanged := r.query.cell.changedAt.Load() > last.stamp.Timestamp
	delayedCount := len(runs)
	r.query.mutex.Lock()
	hasNewCaller := r.query.failureCount == 0 || r.query.minBackoffTimestamp > last.stamp.Timestamp
	if r.previous.result == nil && hasNewCaller && r.stamp.Timestamp != last.stamp.Timestamp {
		delayedCount -= undelayedRunCount
	}
	r.query.mutex.Unlock()
	// Beside a loop, a query saves its last retry for a change, unless it has no read set that would show one.
	isDue := (unyieldedCount == 0 || len(r.readSet) == 0) && s.host.Now()-last.time >= time.Duration(delayedCount)*unchangedRetryDelay
	if hasCapacity && (hasChanged || isDue) {
		return nil
	}
	return last
}
