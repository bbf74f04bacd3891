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
	origin   function.Origin // of the next run
	frames   []*frame        // by the depth of a subquery, after the frame of the query
	trace    patch.Trace
	patcher  patch.Patcher
	spans    spanReader // of the patcher

	subqueries        *subqueryTable // of the Scheduler
	preventRepetition func()         // of snapshot, bound once

	// Of the current run:
	stamp       kv.Stamp
	needsPermit bool // once it reads storage
	permit      batch.Permit
	load        cache.Load // of a first run, until its first miss
}

// frame records the run of a query or a subquery.
type frame struct {
	recorder      patch.Recorder
	calls         []subqueryCall
	readSetOffset int // of its first span in the snapshot
}

func (f *frame) begin(snapshot *cache.Snapshot) {
	f.recorder.Begin(snapshot)
	f.calls, f.readSetOffset = nil, len(snapshot.GetReadSet())
}

// takeTrace appends the trace of the run to the empty dst, and returns the calls that it describes.
func (f *frame) takeTrace(dst patch.Trace) (trace patch.Trace, calls []subqueryCall) {
	trace, calls, f.calls = f.recorder.AppendTrace(dst), f.calls, nil
	if len(trace) == 0 {
		return trace, nil
	}
	return trace, calls
}

func (w *worker) getFrame(depth int) *frame {
	for len(w.frames) <= depth {
		w.frames = append(w.frames, &frame{})
	}
	return w.frames[depth]
}

func (s *Scheduler) getWorker(owner *batch.Worker) *worker {
	w, isFound := owner.Scratch.(*worker)
	if !isFound {
		w = &worker{Worker: owner, snapshot: s.cache.NewSnapshot(), subqueries: &s.subqueries}
		w.preventRepetition, owner.Scratch = w.snapshot.PreventRepetition, w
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

// runFunction leaves the read set in w.snapshot, and the trace in the first frame.
func (w *worker) runFunction(callee function.Function, arguments []byte, identity function.Identity, options cache.Options) (function.Outcome, error) {
	options.Timeout, options.Blocker = readTimeout, w
	w.stamp = options.At
	w.snapshot.Begin(options)
	outermost := w.getFrame(0)
	w.call = function.Call{Arguments: arguments, Identity: identity, Snapshot: w.snapshot, ClaimObserver: w, SubqueryCache: w, Recorder: &outermost.recorder, Coroutine: &w.Coroutine, Origin: w.origin}
	outermost.begin(w.snapshot)
	outcome, err := callee.Run(&w.call)
	outermost.recorder.End()
	w.snapshot.End()
	return outcome, cmp.Or(w.snapshot.Err(), err)
}

// ObserveClaim implements function.ClaimObserver. The members that disagree on the claim do not wait for the rest of the run.
func (w *worker) ObserveClaim(name string) {
	if r := &w.running; r.query != nil && !slices.Contains(r.claimNames, name) {
		r.query.scheduler.regroupAfterFailure(r, []string{name})
		r.claimNames = mergeClaimNames(r.claimNames, []string{name})
	}
}
