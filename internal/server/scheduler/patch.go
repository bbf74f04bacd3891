package scheduler

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// DefaultPatchCheckInterval is the Config.PatchCheckInterval of a production server. Its checks cost under 1 µs for each patch.
const DefaultPatchCheckInterval = 256

// DefaultInitialPatchCheckCount is the Config.InitialPatchCheckCount of a production server.
const DefaultInitialPatchCheckCount = 256

// After maxObstacleStreak patches of a function in a row have met an obstacle, only one in obstacleProbeInterval is tried,
// except in a herd. A failed patch costs a tenth of a run in Go.
const (
	maxObstacleStreak     = 64
	obstacleProbeInterval = 16
)

// patchProfile is what the scheduler has learned about patching one function.
type patchProfile struct {
	patchCount atomic.Uint64
	// obstacleStreak counts the refreshes since the last patch that have met an obstacle, or have not tried.
	obstacleStreak atomic.Uint64
	// obstacle is a recent reason for a run instead of a patch, or nil.
	obstacle atomic.Pointer[patch.Obstacle]
	// mismatchedVersion is a version of the function that is not patched, since a patch has differed from a run. It may be nil.
	mismatchedVersion atomic.Pointer[uint64]
}

// markKeys follows the raise of changedAt for a write of keys.
func (c *queryCell) markKeys(keys patch.KeyFilter) {
	if c.changedKeys.Load()&uint64(keys) != uint64(keys) {
		c.changedKeys.Or(uint64(keys))
	}
}

// clearKeys empties changedKeys, unless a commit above label has hit the query.
func (c *queryCell) clearKeys(label kv.Timestamp) {
	keys := c.changedKeys.Swap(0)
	if c.changedAt.Load() > label {
		c.changedKeys.Or(keys)
	}
}

// tracedRun is what a patch needs to know of the run of a query or a subquery, apart from its result.
type tracedRun struct {
	readSet       cache.ReadSet
	trace         patch.Trace
	calls         []subqueryCall // empty if trace is
	validUntil    kv.Timestamp
	awaitsInstant bool // see function.Clock; it includes the subqueries
}

// patchedRun is a tracedRun and its result.
type patchedRun struct {
	text []byte
	tracedRun
}

// spanReader is the part of a tracedRun that a patch has yet to read.
type spanReader struct {
	readSet cache.ReadSet
	offset  int
	calls   []subqueryCall
}

// ReadSpan implements patch.SpanReader.
func (r *spanReader) ReadSpan() (span kv.Span, isPresent bool) {
	switch {
	case len(r.calls) > 0 && r.calls[0].offset == r.offset:
		r.offset, r.calls = r.offset+len(r.calls[0].readSet), r.calls[1:]
	case r.offset < len(r.readSet):
		var rest cache.ReadSet
		span, rest = r.readSet[r.offset:].SplitFirst()
		r.offset = len(r.readSet) - len(rest)
	default:
		return span, false
	}
	return span, true
}

// replaceCalls takes calls with new outcomes and the offsets of t.calls, and corrects the offsets.
func (t *tracedRun) replaceCalls(calls []subqueryCall) {
	if !slices.EqualFunc(t.calls, calls, func(a, b subqueryCall) bool { return bytes.Equal(a.readSet, b.readSet) }) {
		readSet, copiedOffset := make(cache.ReadSet, 0, len(t.readSet)), 0
		for index, previous := range t.calls {
			readSet = append(readSet, t.readSet[copiedOffset:previous.offset]...)
			calls[index].offset, copiedOffset = len(readSet), previous.offset+len(previous.readSet)
			readSet = append(readSet, calls[index].readSet...)
		}
		t.readSet = append(readSet, t.readSet[copiedOffset:]...)
	}
	t.calls = calls
}

// patchResult returns the run at r.stamp if the trace of the previous result gives it, and leaves its edits in w.patcher.
// Commits are marked before their frontier is published, so the changed keys are complete once r.isResolved.
func (s *Scheduler) patchResult(r *refresh, w *worker, functionVersion uint64) (_ patchedRun, isPatched bool) {
	q := r.query
	if len(q.trace) == 0 || !r.isResolved || functionVersion != r.functionVersion || r.previous.label.CatalogVersion != r.stamp.CatalogVersion {
		return patchedRun{}, false
	}
	mismatched := q.profile.mismatchedVersion.Load()
	if mismatched != nil && *mismatched == functionVersion {
		return patchedRun{}, false
	}
	if !r.class.IsHerd() && !q.profile.shouldTryPatch() {
		return patchedRun{}, false
	}
	r.changedKeys = patch.KeyFilter(q.cell.changedKeys.Load())
	if q.isRemoved.Load() {
		return patchedRun{}, false // its cell may have passed to another query
	}
	run := patchedRun{r.previous.result.Value, tracedRun{r.readSet, q.trace, q.calls, r.validUntil, q.awaitsInstant}}
	w.patcher.Obstacle = patch.Obstacle{}
	if !s.patchRun(r, w, &run) {
		q.profile.recordObstacle(w.patcher.Obstacle)
		return patchedRun{}, false
	}
	q.profile.endObstacleStreak()
	return run, true
}

// endObstacleStreak writes only on a change, since all workers share the profile.
func (p *patchProfile) endObstacleStreak() {
	if p.obstacleStreak.Load() != 0 {
		p.obstacleStreak.Store(0)
	}
}

// shouldTryPatch is false for most refreshes of a function that looks at the fields that change.
func (p *patchProfile) shouldTryPatch() bool {
	return p.obstacleStreak.Load() < maxObstacleStreak || p.obstacleStreak.Add(1)%obstacleProbeInterval == 0
}

// patchRun advances run from the label of r to r.stamp, or reports false if that needs the function. The new trace shares the
// memory of w.patcher.
func (s *Scheduler) patchRun(r *refresh, w *worker, run *patchedRun) bool {
	changedKeys := r.changedKeys
	if isOutdatedAt(run.validUntil, r.stamp.Timestamp) {
		if run.awaitsInstant {
			return false
		}
		// A write may have moved the expiry. Comparing every read finds the rows that have expired, and the next expiry.
		changedKeys, run.validUntil = patch.AllKeys, 0
	}
	calls, changes := slices.Clone(run.calls), make([]patch.SubqueryChange, len(run.calls))
	for index, previous := range run.calls {
		next := s.refreshSubquery(r, w, previous.subqueryOutcome)
		if next == nil {
			return false
		}
		calls[index].subqueryOutcome, changes[index] = next, patch.SubqueryChange{Before: previous.result, After: next.result}
		run.validUntil, run.awaitsInstant = chooseEarlier(run.validUntil, next.validUntil), run.awaitsInstant || next.awaitsInstant
	}
	w.spans = spanReader{readSet: run.readSet, calls: run.calls}
	text, isPatched := w.patcher.Apply(&patch.Request{
		History: s.cache, From: r.previous.label.Timestamp, To: r.stamp.Timestamp, ChangedKeys: changedKeys,
		RetainedReads: &s.retainedReads, RetainsReads: r.class.IsHerd(), ExtensionTime: s.cache.GetExtensionTime(r.stamp),
		ReadSet: &w.spans, Subqueries: changes, Trace: run.trace, Result: run.text,
	})
	w.spans = spanReader{}
	run.text, run.trace, run.validUntil = text, w.patcher.Trace, chooseEarlier(run.validUntil, w.patcher.ValidUntil)
	run.replaceCalls(calls)
	return isPatched && run.getTraceBytes() <= patch.MaxBytes
}

// recordObstacle samples, since all workers share the profile.
func (p *profile) recordObstacle(obstacle patch.Obstacle) {
	const sampleInterval = 64
	if obstacle.RowKey != nil {
		p.obstacleStreak.Add(1)
	}
	if obstacle.RowKey != nil && (p.obstacle.Load() == nil || p.runCount.Load()%sampleInterval == 0) {
		p.obstacle.Store(&patch.Obstacle{RowKey: bytes.Clone(obstacle.RowKey), ColumnID: obstacle.ColumnID})
	}
}

// countPatch reports whether a run has to check the patch. The first patches of a function are checked, and then one in each
// interval. Its position varies, or data that changes periodically could be right at every check and wrong in between.
func (s *Scheduler) countPatch(q *query) (needsCheck bool) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	s.metrics.patches.Inc()
	patchIndex := q.profile.patchCount.Add(1) - 1
	checkedOffset := (patchIndex / s.patchCheckInterval * fibonacciMultiplier) >> 32
	return patchIndex < s.initialPatchCheckCount || patchIndex%s.patchCheckInterval == checkedOffset%s.patchCheckInterval
}

// checkPatch reports whether the run in w.snapshot agrees with the patched result. Otherwise it turns patching off for the
// function, and runs its queries again.
func (s *Scheduler) checkPatch(r *refresh, w *worker, patched *patchedRun, outcome *function.Outcome) bool {
	s.metrics.patchChecks.Inc()
	if bytes.Equal(patched.text, outcome.Value) && w.snapshot.GetReadSet().IsNarrowingOf(patched.readSet) {
		return true
	}
	mismatched := r.query.profile
	s.metrics.patchMismatches.Inc()
	previous := mismatched.mismatchedVersion.Swap(new(r.functionVersion))
	if previous == nil || *previous != r.functionVersion {
		s.logger.Error("a patched result differs from the result of a run: the function is not deterministic, reads a Field by reflection, or patching has a bug. "+
			"The function is no longer patched, and its queries run again", "function", mismatched.name, "timestamp", r.stamp.Timestamp)
		s.host.Go(func() { s.rerunQueries(mismatched) })
	}
	return false
}

// rerunQueries runs the queries of a function above every stamp at which a patch has begun.
func (s *Scheduler) rerunQueries(mismatched *profile) {
	for !s.isClosed.Load() {
		stamp, err := s.store.GetFreshStamp(staleDelay)
		if err != nil {
			host.Sleep(s.host, storageRetryDelay)
			continue
		}
		s.visitQueries(false, func(q *query) {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if q.profile == mismatched && !q.isRemoved.Load() {
				raiseTimestamp(&q.cell.changedAt, stamp.Timestamp)
				s.scheduleChange(q, change{stamp: stamp}, batch.ChooseUpdateClass(math.MaxInt))
			}
		})
		return
	}
}

// publishPatch keeps the members. Only a new outcome of a subquery changes the read set.
func (s *Scheduler) publishPatch(r *refresh, w *worker, patched *patchedRun) {
	q, previous := r.query, r.previous.result
	labeled := labeledResult{previous, r.stamp.Timestamp, r.stamp, r.pendingSince, r.firstChangedAt}
	if len(w.patcher.Edits) > 0 && !bytes.Equal(patched.text, previous.Value) || previous.isOutgrown(&patched.tracedRun) {
		labeled.result = r.newResult(patched.text, nil, &patched.tracedRun)
		if encoder, isEncoder := previous.Encoding.Load().(PatchEncoder); isEncoder {
			encoder.EncodePatch(previous, labeled.result, w.patcher.Edits)
		}
	}
	var pending *registration
	if !bytes.Equal(patched.readSet, r.readSet) && r.adoptReadSet(patched.readSet, labeled.result != previous) {
		pending = s.registrar.newRegistration(q, r.stamp, r.readSet, nil)
		for index, call := range patched.calls {
			pending.added = append(pending.added, call.getAddedSpans(q.calls[index].readSet)...)
		}
	}
	q.trace, q.calls, q.awaitsInstant = append(q.trace[:0], patched.trace...), patched.calls, patched.awaitsInstant
	q.mutex.Lock()
	recipients := s.setResult(q, labeled, true)
	q.readSet, q.isIndexWider = r.readSet, r.isIndexWider
	s.setValidity(q, patched.validUntil)
	q.mutex.Unlock()
	s.metrics.rerunSeconds.Observe((s.host.Now() - r.pendingSince).Seconds())
	s.fanOut(q, recipients, labeled, pending)
}
