package mutation

import (
	"sync"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/watchdog"
)

// A Go function that blocks without a table call keeps its transaction, and its caller is answered at the deadline. The watchdog frees
// the processor of that run, which the function's other calls need. A request that keeps blocking gets a final error, or else
// each of its retries would leave another run.

// maxAbandonedRunCount includes a retry, since old data may have caused the first run to block.
const maxAbandonedRunCount = 2

// abandonedRequests holds the abandoned runs of one function that have not ended.
type abandonedRequests struct {
	watchdog.RunCounts
	mutex    sync.Mutex
	failures map[[16]byte][]*function.Error // of each run, by the hash of its request
}

// findFailure returns nil if the request may run.
func (a *abandonedRequests) findFailure(hash [16]byte) *function.Error {
	if a.GetAbandonedCount() == 0 {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if failures := a.failures[hash]; len(failures) >= maxAbandonedRunCount {
		return failures[0]
	}
	return nil
}

// nativeRun is the watchdog.Owner of one run at a time.
type nativeRun struct {
	watchdog    watchdog.Watchdog
	abandoned   *abandonedRequests
	requestHash [16]byte
	blocker     *timedBlocker
}

// AbandonRun implements watchdog.Owner.
func (r *nativeRun) AbandonRun(failure *function.Error) {
	a := r.abandoned
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.failures == nil {
		a.failures = map[[16]byte][]*function.Error{}
	}
	a.failures[r.requestHash] = append(a.failures[r.requestHash], failure)
}

// PrepareYield implements watchdog.Owner. A run that holds much memory keeps its processor, so that the pool's caps bound such runs.
func (r *nativeRun) PrepareYield() bool { return !r.blocker.snapshot.HasMemoryReservation() }

// beginNativeRun precedes a run of callee, which endNativeRun follows.
func (e *execution) beginNativeRun(callee function.Native, blocker *timedBlocker) *nativeRun {
	run, isReused := e.executor.unusedRuns.Get().(*nativeRun)
	if !isReused {
		run = &nativeRun{}
		run.watchdog.Monitor, run.watchdog.Owner = e.executor.cpuMonitor, run
	}
	run.abandoned, run.requestHash, run.blocker = &e.executor.getClass(e.request.Function).abandoned, e.member.request.Hash, blocker
	if failure := run.abandoned.findFailure(run.requestHash); failure != nil {
		e.skipFunction(failure)
	}
	blocker.inner, e.runTimeObserver = &run.watchdog, &run.watchdog
	run.watchdog.BeginRun(blocker.worker, callee, &run.abandoned.RunCounts)
	return run
}

func (e *execution) endNativeRun(run *nativeRun) {
	if isAbandoned := run.watchdog.EndRun(); isAbandoned {
		a := run.abandoned
		a.mutex.Lock()
		a.failures[run.requestHash] = a.failures[run.requestHash][1:]
		if len(a.failures[run.requestHash]) == 0 {
			delete(a.failures, run.requestHash)
		}
		a.mutex.Unlock()
	}
	run.blocker.inner, e.runTimeObserver = run.blocker.worker, nil
	run.blocker = nil
	e.executor.unusedRuns.Put(run)
}
