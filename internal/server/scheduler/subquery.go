package scheduler

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// maxSharedSubqueryBytes bounds the memory of an outcome in the subqueryTable.
const maxSharedSubqueryBytes = 512 << 10

// subqueryOutcome is immutable, but for lastDifference. The table and the parents that have used it share it.
type subqueryOutcome struct {
	key      subqueryKey
	identity function.Identity
	outcome  function.Outcome
	result   *patch.Subresult // has outcome.Value
	tracedRun
	// isPatched means that only patches use the outcome. Runs check patches, and so must not depend on them.
	isPatched bool
	byteCount int // estimates the memory of the outcome, and of the outcomes that it refers to
	// lastDifference caches getAddedSpans, since the parents of a herd have the same previous outcome.
	lastDifference atomic.Pointer[spanDifference]
}

type spanDifference struct{ previous, added cache.ReadSet }

type subqueryKey struct {
	name, arguments string
	version         uint64
	depth           int // at another depth, the subquery might reach the limit
	stamp           kv.Stamp
}

// subqueryCall is a call that the trace of its parent describes.
type subqueryCall struct {
	*subqueryOutcome
	offset int // of its spans in the read set of the parent
}

// measureSize sets byteCount, and reports whether the outcome may be shared.
func (o *subqueryOutcome) measureSize() bool {
	const structBytes, readSetCopyCount = 512, 2 // with lastDifference
	resultBytes := (&Result{Value: o.outcome.Value, Thrown: o.outcome.Thrown}).GetRetainedBytes()
	o.byteCount = structBytes + len(o.key.arguments) + readSetCopyCount*len(o.readSet) + o.getTraceBytes() + resultBytes
	return o.byteCount <= maxSharedSubqueryBytes
}

// getAddedSpans returns the spans of the outcome that previous lacks.
func (o *subqueryOutcome) getAddedSpans(previous cache.ReadSet) cache.ReadSet {
	difference := o.lastDifference.Load()
	if difference == nil || !bytes.Equal(difference.previous, previous) {
		difference = &spanDifference{previous, o.readSet.Subtract(previous)}
		o.lastDifference.Store(difference)
	}
	return difference.added
}

func (o *subqueryOutcome) appliesTo(key *subqueryKey, identity function.Identity) bool {
	return o != nil && o.key == *key && !slices.ContainsFunc(o.outcome.ClaimsRead, func(name string) bool { return o.identity[name] != identity[name] })
}

// LoadOrRun implements function.SubqueryCache. Workers that miss at the same time each run the subquery, so none waits for another.
func (w *worker) LoadOrRun(subquery *function.Subquery, identity function.Identity, run func(*patch.Recorder) (function.Outcome, error)) (function.Outcome, error) {
	key := subqueryKey{subquery.Name, string(subquery.Arguments), subquery.Version, subquery.Depth, w.stamp}
	offset, firstSpanIndex := len(w.snapshot.GetReadSet()), w.snapshot.CountSpans()
	shared, hash := w.subqueries.findOutcome(&key, identity)
	if shared != nil && !shared.isPatched {
		w.snapshot.GetClock().AddDependencies(function.Clock{ValidUntil: shared.validUntil, AwaitsInstant: shared.awaitsInstant})
		if err := w.snapshot.AddReadSet(shared.readSet); err != nil {
			return shared.outcome, err
		}
	} else {
		var err error
		isWatched := w.beginWatch(subquery.Native)
		shared, err = w.runSubquery(key, identity, run)
		if isWatched {
			w.endWatch()
		}
		if err != nil || w.snapshot.Err() != nil || subquery.NestingError != nil || !shared.measureSize() {
			return shared.outcome, err
		}
		shared.readSet = slices.Clone(shared.readSet)
		w.subqueries.storeEntry(hash, shared)
	}
	if shared.outcome.Thrown == nil {
		parent := w.getFrame(subquery.Depth - 1)
		parent.recorder.AddSubquery(shared.result, w.snapshot.CountSpans()-firstSpanIndex)
		parent.calls = append(parent.calls, subqueryCall{shared, offset - parent.readSetOffset})
	}
	subquery.Result = shared.result
	return shared.outcome, nil
}

// runSubquery returns an outcome whose read set shares the memory of w.snapshot.
func (w *worker) runSubquery(key subqueryKey, identity function.Identity, run func(*patch.Recorder) (function.Outcome, error)) (*subqueryOutcome, error) {
	clock, frame := w.snapshot.GetClock(), w.getFrame(key.depth)
	defer clock.AddDependencies(*clock) // of the parent, which other parents do not share
	clock.ValidUntil, clock.AwaitsInstant = 0, false
	frame.begin(w.snapshot)
	outcome, err := run(&frame.recorder)
	frame.recorder.End()
	traced := tracedRun{readSet: w.snapshot.GetReadSet()[frame.readSetOffset:], validUntil: clock.ValidUntil, awaitsInstant: clock.AwaitsInstant}
	traced.trace, traced.calls = frame.takeTrace(nil)
	return &subqueryOutcome{key: key, identity: identity, outcome: outcome, result: &patch.Subresult{Text: outcome.Value}, tracedRun: traced}, err
}

// refreshSubquery returns the outcome at r.stamp of a call that had previous at the label of r, or nil if that needs a run.
func (s *Scheduler) refreshSubquery(r *refresh, w *worker, previous *subqueryOutcome) *subqueryOutcome {
	key := previous.key
	key.stamp = r.stamp
	shared, hash := s.subqueries.findOutcome(&key, r.identity)
	if shared != nil {
		// The members of the query may disagree on any other claim.
		hasOtherClaim := slices.ContainsFunc(shared.outcome.ClaimsRead, func(name string) bool { return !slices.Contains(r.claimNames, name) })
		if hasOtherClaim || shared.outcome.Thrown != nil {
			return nil
		}
		return shared
	}
	patched := patchedRun{previous.outcome.Value, previous.tracedRun}
	if !s.patchRun(r, w, &patched) {
		return nil
	}
	hasSameText := len(w.patcher.Edits) == 0
	if hasSameText && patched.validUntil == previous.validUntil && slices.Equal(patched.calls, previous.calls) {
		return previous
	}
	next := &subqueryOutcome{key: key, identity: r.identity, outcome: previous.outcome, result: previous.result, tracedRun: patched.tracedRun, isPatched: true}
	next.trace = slices.Clone(next.trace)
	for _, call := range next.calls {
		next.outcome.ClaimsRead = mergeClaimNames(next.outcome.ClaimsRead, call.outcome.ClaimsRead)
	}
	if !hasSameText {
		next.outcome.Value, next.result = patched.text, &patch.Subresult{Text: patched.text}
	}
	if !next.measureSize() {
		return nil
	}
	s.subqueries.storeEntry(hash, next)
	return next
}
