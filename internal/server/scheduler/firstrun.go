package scheduler

import (
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// templateUpdateInterval is the number of a function's first runs that load keys, for each that updates its templates.
const templateUpdateInterval = 16

// firstRun is a run without a previous read set, which is likely to miss the cache. It ends at each miss, and is repeated as a new
// job once the cache has the keys. Its query stays in the state running meanwhile.
type firstRun struct {
	refresh
	callee    function.Function
	arguments []byte
	load      cache.Load
	permit    batch.Permit
}

// feedSpan is in no region, so its frontier is the position of the feed.
var feedSpan = kv.Span{Start: kv.MaxKey}

// loadPredictedReads reports whether a first run has to wait before its first attempt, for the feed or for a load.
func (s *Scheduler) loadPredictedReads(r *refresh, w *worker, callee function.Function, arguments []byte) bool {
	ranges := r.query.profile.predictReads(arguments, r.identity)
	if len(ranges) > 0 && !r.isProbe && !s.cache.GetFrontier().IsResolved(feedSpan, r.stamp.Timestamp) {
		r.wasAborted = true // as it would be at its first read
		s.awaitFrontier(r, cache.NewReadSet(feedSpan))
		return true
	}
	if !s.loader.Prepare(&w.load, r.stamp, ranges) {
		return false
	}
	s.suspendRun(nil, r, w, callee, arguments)
	return true
}

// suspendRun keeps a run until its load is done. suspended is nil at its first load, which is w.load.
func (s *Scheduler) suspendRun(suspended *firstRun, r *refresh, w *worker, callee function.Function, arguments []byte) {
	if suspended == nil {
		suspended = &firstRun{refresh: *r, callee: callee, arguments: arguments, load: w.load, permit: w.AcquirePermit()}
		suspended.load.Continuation = batch.RoutedJob{Route: w.GetContinuationRoute(), Job: suspended}
		w.load = cache.Load{}
	} else {
		suspended.permit = suspended.permit.Renew()
	}
	s.loader.Start(&suspended.load)
}

// RunJob implements batch.Job.
func (f *firstRun) RunJob(owner *batch.Worker) {
	s := f.query.scheduler
	if f.query.isRemoved.Load() {
		f.permit.Release(false)
		return
	}
	s.runQuery(&f.refresh, s.getWorker(owner), f.callee, f.arguments, &patchedRun{}, f)
}

// finish follows the attempt that has read readSet to its end.
func (f *firstRun) finish(readSet cache.ReadSet) {
	if p := f.query.profile; p.loadedRunCount.Add(1)%templateUpdateInterval == 1 {
		p.updateTemplates(f, readSet)
	}
}
