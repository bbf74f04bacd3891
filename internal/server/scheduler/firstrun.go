package scheduler

import (
	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

// firstRun is a run without a previous read set, which is likely to miss the cache. It ends at each miss, and is repeated as a new
// job once the cache has the keys. Its query stays in the state running meanwhile.
type firstRun struct {
	refresh
	callee    function.Function
	arguments []byte
	load      cache.Load
	permit    batch.Permit // from its first miss on
}

// suspendRun keeps a run whose attempt on w has failed with cache.ErrNeedsLoad. suspended is nil at its first miss.
func (s *Scheduler) suspendRun(suspended *firstRun, r *refresh, w *worker, callee function.Function, arguments []byte) {
	if suspended == nil {
		suspended = &firstRun{refresh: *r, callee: callee, arguments: arguments, load: w.load, permit: w.AcquirePermit()}
		route := w.GetContinuationRoute()
		suspended.load.Done = func() { s.pool.AddTo(route, suspended) }
		w.load = cache.Load{}
	}
	s.metrics.repeatedRuns.Inc()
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
