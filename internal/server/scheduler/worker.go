package scheduler

import (
	"cmp"
	"slices"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// worker is the memory that the runs of one batch.Worker reuse. It is the cache.Blocker of each.
type worker struct {
	running refresh // a copy of the refresh whose function runs, or zero
	*batch.Worker
	snapshot *cache.Snapshot
	call     function.Call
	recorder patch.Recorder
	trace    patch.Trace
	patcher  patch.Patcher

	subqueries *subqueryTable // of the Scheduler

	// Of the current run:
	stamp       kv.Stamp
	needsPermit bool // once it reads storage
	permit      batch.Permit
}

func (s *Scheduler) getWorker(owner *batch.Worker) *worker {
	w, isFound := owner.Scratch.(*worker)
	if !isFound {
		w = &worker{Worker: owner, snapshot: s.cache.NewSnapshot(), subqueries: &s.subqueries}
		owner.Scratch = w
	}
	return w
}

// BeginBlocking implements cache.Blocker.
func (w *worker) BeginBlocking() {
	if w.needsPermit {
		w.permit, w.needsPermit = w.AcquirePermit(), false
	}
	w.Worker.BeginBlocking()
}

// runFunction leaves the read set in w.snapshot.
func (w *worker) runFunction(callee function.Function, arguments []byte, identity function.Identity, options cache.Options) (function.Outcome, error) {
	options.Timeout, options.Blocker = readTimeout, w
	w.needsPermit, w.permit = options.IsQuery && options.Previous == nil, batch.Permit{}
	w.stamp = options.At
	w.snapshot.Begin(options)
	w.call = function.Call{Arguments: arguments, Identity: identity, Snapshot: w.snapshot, ClaimObserver: w, SubqueryCache: w, Recorder: &w.recorder, Coroutine: &w.Coroutine}
	w.recorder.Begin(w.snapshot)
	outcome, err := callee.Run(&w.call)
	w.recorder.End()
	w.snapshot.End()
	w.permit.Release(err == nil && w.snapshot.Err() == nil)
	return outcome, cmp.Or(w.snapshot.Err(), err)
}

// ObserveClaim implements function.ClaimObserver. The members that disagree on the claim do not wait for the rest of the run.
func (w *worker) ObserveClaim(name string) {
	if r := &w.running; r.query != nil && !slices.Contains(r.claimNames, name) {
		r.query.scheduler.regroupAfterFailure(r, []string{name})
		r.claimNames = mergeClaimNames(r.claimNames, []string{name})
	}
}
