package scheduler

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// DefaultPatchCheckInterval is the Config.PatchCheckInterval of a production server. Its checks cost under 1 µs for each patch.
const DefaultPatchCheckInterval = 256

// patchProfile is what the scheduler has learned about patching one function.
type patchProfile struct {
	patchCount atomic.Uint64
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

// patchResult returns the result at r.stamp if the trace of the previous result gives it, and leaves its trace in w.patcher.
// Commits are marked before their frontier is published, so the changed keys are complete once r.isResolved.
func (s *Scheduler) patchResult(r *refresh, w *worker, functionVersion uint64) (result []byte, isPatched bool) {
	q, label := r.query, r.previous.label
	if len(q.trace) == 0 || !r.isResolved || functionVersion != r.functionVersion || label.CatalogVersion != r.stamp.CatalogVersion {
		return nil, false
	}
	if isOutdatedAt(r.validUntil, r.stamp.Timestamp) {
		return nil, false
	}
	if mismatched := q.profile.mismatchedVersion.Load(); mismatched != nil && *mismatched == functionVersion {
		return nil, false
	}
	changedKeys := patch.KeyFilter(q.cell.changedKeys.Load())
	if q.isRemoved.Load() {
		return nil, false // its cell may have passed to another query
	}
	result, isPatched = w.patcher.Apply(&patch.Request{
		History: s.cache, From: label.Timestamp, To: r.stamp.Timestamp, ChangedKeys: changedKeys,
		ReadSet: r.readSet.Spans(), Trace: q.trace, Result: r.previous.result.Value,
	})
	q.profile.recordObstacle(w.patcher.Obstacle)
	return result, isPatched
}

// recordObstacle samples, since all workers share the profile.
func (p *profile) recordObstacle(obstacle patch.Obstacle) {
	const sampleInterval = 64
	if obstacle.RowKey != nil && (p.obstacle.Load() == nil || p.runCount.Load()%sampleInterval == 0) {
		p.obstacle.Store(&patch.Obstacle{RowKey: bytes.Clone(obstacle.RowKey), ColumnID: obstacle.ColumnID})
	}
}

// countPatch reports whether a run has to check the patch. The first patch of a function is checked.
func (s *Scheduler) countPatch(q *query) (needsCheck bool) {
	s.metrics.patches.Inc()
	return (q.profile.patchCount.Add(1)-1)%s.patchCheckInterval == 0
}

// checkPatch reports whether the run in w.snapshot agrees with the patched result. Otherwise it turns patching off for the
// function, and runs its queries again.
func (s *Scheduler) checkPatch(r *refresh, w *worker, patched []byte, outcome *function.Outcome) bool {
	s.metrics.patchChecks.Inc()
	if bytes.Equal(patched, outcome.Value) && w.snapshot.GetReadSet().IsNarrowingOf(r.readSet) {
		return true
	}
	mismatched := r.query.profile
	s.metrics.patchMismatches.Inc()
	previous := mismatched.mismatchedVersion.Swap(new(r.functionVersion))
	if previous == nil || *previous != r.functionVersion {
		s.logger.Error("a patched result differs from the result of a run: the function is not deterministic, or patching has a bug. "+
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

// publishPatch keeps the read set and the members, which a patch does not change.
func (s *Scheduler) publishPatch(r *refresh, w *worker, patched []byte) {
	q, previous := r.query, r.previous.result
	labeled := labeledResult{previous, r.stamp.Timestamp, r.stamp, r.pendingSince, r.firstChangedAt}
	if !bytes.Equal(patched, previous.Value) {
		labeled.result = &Result{Value: patched, IsLowPriority: r.isLowPriority(), readSetBytes: previous.readSetBytes, traceBytes: previous.traceBytes}
	}
	q.trace = append(q.trace[:0], w.patcher.Trace...)
	q.mutex.Lock()
	recipients := s.setResult(q, labeled, true)
	s.setValidity(q, chooseEarlier(r.validUntil, w.patcher.ValidUntil))
	q.mutex.Unlock()
	s.metrics.rerunSeconds.Observe((s.host.Now() - r.pendingSince).Seconds())
	s.fanOut(q, recipients, labeled, nil)
}
