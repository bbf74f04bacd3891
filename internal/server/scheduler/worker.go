package scheduler

import (
	"cmp"
	"slices"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/watchdog"
)

// worker is the memory that the runs of one batch.Worker reuse. It is the cache.Blocker of each.
type worker struct {
	running refresh     // a copy of the refresh whose function runs, or zero
	barrier *barrierRun // whose function runs, or nil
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

	watchdog watchdog.Watchdog

	// Of the current run:
	runCounts    *watchdog.RunCounts // of the query's function
	isAbandoned  bool
	abandonedRun *abandonedRun // if isAbandoned, unless it is for a barrier
	isWatched    bool
	stamp        kv.Stamp
	needsPermit  bool // once it reads storage
	permit       batch.Permit
	load         cache.Load // of a first run, until its first miss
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
		w.watchdog.Monitor, w.watchdog.Owner = s.cpuMonitor, w
	}
	return w
}

// BeginBlocking implements cache.Blocker.
func (w *worker) BeginBlocking() {
	if w.needsPermit {
		w.permit, w.needsPermit = w.AcquirePermit(), false
	}
	if w.isWatched {
		w.watchdog.BeginBlocking()
	} else {
		w.Worker.BeginBlocking()
	}
}

// EndBlocking implements cache.Blocker.
func (w *worker) EndBlocking() {
	if w.isWatched {
		w.watchdog.EndBlocking()
	} else {
		w.Worker.EndBlocking()
	}
}

// runFunction leaves the read set in w.snapshot, and the trace in the first frame. After errAbandoned, AbandonRun has ended the
// work that the run was for.
func (w *worker) runFunction(counts *watchdog.RunCounts, callee function.Function, arguments []byte, identity function.Identity, options cache.Options) (function.Outcome, error) {
	options.Timeout, options.Blocker = readTimeout, w
	w.stamp, w.runCounts, w.isAbandoned = options.At, counts, false
	w.snapshot.Begin(options)
	outermost := w.getFrame(0)
	w.call = function.Call{Arguments: arguments, Identity: identity, Snapshot: w.snapshot, ClaimObserver: w, SubqueryCache: w, Recorder: &outermost.recorder, Coroutine: &w.Coroutine, RunTimeObserver: &w.watchdog, Origin: w.origin}
	outermost.begin(w.snapshot)
	native, _ := callee.(function.Native)
	isWatched := w.beginWatch(native)
	outcome, err := callee.Run(&w.call)
	if isWatched {
		w.endWatch()
	}
	outermost.recorder.End()
	w.snapshot.End()
	if w.isAbandoned {
		return function.Outcome{}, errAbandoned
	}
	return outcome, cmp.Or(w.snapshot.Err(), err)
}

// ObserveClaim implements function.ClaimObserver. The members that disagree on the claim do not wait for the rest of the run.
func (w *worker) ObserveClaim(name string) {
	if r := &w.running; r.query != nil && !w.isAbandoned && !slices.Contains(r.claimNames, name) {
		w.watchdog.CallUnlessAbandoned(func() {
			r.query.scheduler.regroupAfterFailure(r, []string{name})
			r.claimNames = mergeClaimNames(r.claimNames, []string{name})
		})
	}
}
