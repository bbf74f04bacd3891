package scheduler

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
)

// readTimeout is how long a run waits without an answer from storage, and in all once its query has no members.
const readTimeout = 10 * time.Second

// refresh is one attempt to give a query a new label. It holds copies of the query's fields, for
// use without its mutex.
type refresh struct {
	attempt
	query           *query
	identity        function.Identity
	readSet         cache.ReadSet
	isIndexWider    bool
	previous        labeledResult
	pendingSince    time.Duration
	firstChangedAt  kv.Timestamp
	validUntil      kv.Timestamp
	changedKeys     patch.KeyFilter // set by patchResult
	functionVersion uint64
	needsRun        bool
	hasSubqueries   bool
	claimNames      []string
	isResolved      bool        // the frontiers of readSet have reached stamp
	newerStamps     [2]kv.Stamp // preferred to stamp, in this order
}

// RunJob implements batch.Job.
func (q *query) RunJob(owner *batch.Worker) {
	memory.Prefetch(q)
	q.scheduler.refreshQuery(q, q.scheduler.getWorker(owner), true)
}

// refreshQuery runs q, or patches or relabels its result. If q needs a run and canRun is false, it gets a job of its own, and
// refreshQuery returns false.
func (s *Scheduler) refreshQuery(q *query, w *worker, canRun bool) bool {
	r, ok := s.beginRefresh(q)
	if !ok {
		return true
	}
	if unresolved := r.chooseStamp(s.cache.GetFrontier()); len(unresolved) > 0 {
		s.awaitFrontier(&r, unresolved)
		return true
	}
	callee, arguments, err := s.resolveFunction(q.invocation, r.stamp)
	if err != nil {
		s.failRefresh(&r, err, nil)
		return true
	}
	hasSameCode := callee.Version() == r.functionVersion && (!r.hasSubqueries || r.stamp.CatalogVersion == r.previous.label.CatalogVersion)
	if !r.needsRun && hasSameCode && !isOutdatedAt(r.validUntil, r.stamp.Timestamp) && kv.CheckValidity(s.store, r.validUntil) == nil {
		if r.isProbe {
			s.awaitFrontier(&r, nil)
		} else {
			s.relabelResult(&r)
		}
		return true
	}
	if previous := r.previous.result; previous != nil {
		memory.PrefetchSlice(previous.Value, maxPrefetchBytes)
	}
	patched, isPatched := s.patchResult(&r, w, callee.Version())
	isPatched = isPatched && kv.CheckValidity(s.store, patched.validUntil) == nil
	q.isCheckDue = isPatched && (q.isCheckDue || s.countPatch(q))
	switch {
	case isPatched && !q.isCheckDue:
		s.publishPatch(&r, w, &patched)
	case canRun:
		q.isCheckDue = false
		s.runQuery(&r, w, callee, arguments, &patched, nil)
	default:
		s.awaitFrontier(&r, nil)
		return isPatched
	}
	return true
}

// runQuery ends a refresh by a run. The run checks patched, unless that is zero. suspended is nil unless it repeats an attempt.
func (s *Scheduler) runQuery(r *refresh, w *worker, callee function.Function, arguments []byte, patched *patchedRun, suspended *firstRun) {
	q := r.query
	abandoned := r.listAbandonedRuns()
	if suspended == nil {
		if blocking := s.findBlockingRun(r, abandoned); blocking != nil {
			s.failRefresh(r, blocking.getErrorAt(r.stamp.Timestamp, q.profile.name), blocking.claimNames)
			return
		}
	}
	r.functionVersion = callee.Version()
	startTime := s.host.Now()
	isStalled := s.isStalled
	if r.wasAborted {
		isStalled = s.cache.IsHeld // on a long round trip the whole feed stands still during every read
	}
	w.origin = function.Origin{Logger: s.logger, Function: q.profile.name, OnLog: w.preventRepetition}
	options := cache.Options{At: r.stamp, IsQuery: true, Previous: r.readSet, IsPreviousResolved: r.isResolved, IsStalled: isStalled, IsAbandoned: &q.isRemoved}
	if suspended != nil {
		options.Load, w.permit = &suspended.load, suspended.permit
	} else if r.previous.result == nil {
		if s.loadPredictedReads(r, w, callee, arguments) {
			return
		}
		options.Load, w.needsPermit = &w.load, true
	} else {
		w.needsPermit = r.class.IsNewWork() // such as the resumes of detached queries, whose rows may have left the cache
	}
	w.running = *r
	outcome, err := w.runFunction(&q.profile.runCounts, callee, arguments, r.identity, options)
	permit := w.permit
	r.claimNames, w.running, w.permit, w.needsPermit = w.running.claimNames, refresh{}, batch.Permit{}, false
	if errors.Is(err, cache.ErrNeedsLoad) {
		s.metrics.repeatedRuns.Inc()
		s.suspendRun(suspended, r, w, callee, arguments)
		return
	}
	permit.Release(err == nil)
	if errors.Is(err, errAbandoned) {
		q.profile.abandoned.removeRuns(w.abandonedRun)
		return
	}
	if err == nil {
		q.profile.abandoned.removeRuns(abandoned...)
		err = kv.CheckValidity(s.store, w.snapshot.GetClock().ValidUntil)
	}
	if suspended != nil && err == nil && outcome.Thrown == nil {
		suspended.finish(w.snapshot.GetReadSet())
	}
	runTime := s.host.Now() - startTime
	q.profile.meter.Record(&w.call, &outcome, err, runTime)
	if errors.Is(err, kv.ErrSnapshotTooOld) && runTime > readTimeout {
		err = function.NewError(errorcode.LimitExceeded, "%s read from storage for %v, until its snapshot was no longer retained", q.profile.name, runTime.Round(time.Second))
	}
	if unresolved, ok := errors.AsType[*cache.UnresolvedError](err); ok {
		s.abortRun(r, unresolved.Span, outcome.ClaimsRead)
	} else if stalled, ok := errors.AsType[*cache.StalledError](err); ok {
		r.stamp = chooseNewer(r.stamp, s.store.GetNewestStamp())
		s.abortRun(r, stalled.Span, outcome.ClaimsRead)
	} else if err != nil {
		if failure, ok := errors.AsType[*function.Error](err); ok && failure.Code == errorcode.Overloaded && (r.wasOversized || failure.BackgroundFailure != nil) {
			s.registerFailedReads(r, w.snapshot.GetReadSet())
		}
		s.failRefresh(r, err, outcome.ClaimsRead)
	} else if patched.text != nil && s.checkPatch(r, w, patched, &outcome) {
		s.publishPatch(r, w, patched) // so that later checks cover the patched trace too
	} else {
		s.publishRun(r, w, &outcome, runTime)
	}
}

func (s *Scheduler) beginRefresh(q *query) (refresh, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.state != queued || q.isRemoved.Load() || q.detachedEntry != nil {
		return refresh{}, false
	}
	q.prefetchInputs()
	q.chooseCaller()
	recent := *s.recent.Load()
	if q.throttle != nil && s.host.Now() < q.throttle.nextPushTime {
		// Within the interval, only a waiting member causes a refresh. A result above its group's barrier would start the next barrier.
		recent = q.target
	}
	r := refresh{
		query:           q,
		identity:        q.identity,
		attempt:         q.begin(),
		readSet:         q.readSet,
		isIndexWider:    q.isIndexWider,
		previous:        q.current,
		pendingSince:    q.pendingSince,
		firstChangedAt:  q.firstChangedAt,
		validUntil:      q.validUntil,
		functionVersion: q.functionVersion,
		hasSubqueries:   q.hasSubqueries,
		needsRun:        q.needsRun(),
		claimNames:      q.claimNames,
		newerStamps:     [2]kv.Stamp{chooseNewer(q.target, recent), recent},
	}
	if r.isProbe {
		r.stamp, r.newerStamps = chooseNewer(r.stamp, recent), [2]kv.Stamp{}
	}
	q.changedBeforeRun, q.nextChangedAt = q.cell.changedAt.Load(), 0
	return r, true
}

// chooseStamp raises r.stamp to the newest candidate that the read set has reached, which coalesces
// commits. It returns the spans that have not even reached the pinned stamp.
func (r *refresh) chooseStamp(frontier kv.Frontier) cache.ReadSet {
	for _, stamp := range r.newerStamps {
		// After an abort, readSet does not predict the run. Choosing a newer stamp for it each time
		// would starve a query whose new spans have a slower frontier.
		if stamp.Timestamp <= r.stamp.Timestamp || r.wasAborted && frontier.GetMinimum() < stamp.Timestamp {
			continue
		}
		if len(r.readSet.SkipResolved(frontier, stamp.Timestamp)) == 0 {
			r.stamp, r.isResolved = stamp, true
			return nil
		}
	}
	if r.isProbe {
		return nil
	}
	unresolved := r.readSet.SkipResolved(frontier, r.stamp.Timestamp)
	r.isResolved = len(unresolved) == 0
	return unresolved
}

// abortRun parks only the members whose claims lead to span.
func (s *Scheduler) abortRun(r *refresh, span kv.Span, claimsRead []string) {
	s.regroupAfterFailure(r, claimsRead)
	s.metrics.abortedRuns.Inc()
	r.wasAborted = true
	s.awaitFrontier(r, cache.NewReadSet(span))
}

// awaitFrontier parks a running query until spans reach the stamp of the refresh, which it pins.
// After a probe, the query resumes its earlier wait instead.
func (s *Scheduler) awaitFrontier(r *refresh, spans cache.ReadSet) {
	q := r.query
	q.mutex.Lock()
	if r.isProbe {
		spans = q.unresolved
	}
	q.park(r.attempt)
	s.parkQuery(q, spans)
	q.mutex.Unlock()
}

// resolveFunction returns the function in force at stamp, and arguments that are valid for it.
func (s *Scheduler) resolveFunction(called invocation, stamp kv.Stamp) (function.Function, []byte, error) {
	program, err := s.catalog.GetProgram(stamp)
	if err != nil {
		return nil, nil, err
	}
	callee, err := function.FindCallable(program, called.profile.name, function.Query, called.isAdmin)
	if err != nil || callee.Version() == called.argumentsVersion {
		return callee, called.arguments, err
	}
	arguments, err := callee.CanonicalizeArguments(called.arguments)
	return callee, arguments, err
}

// relabelResult requires that the frontiers of the read set were seen at r.stamp before the call.
func (s *Scheduler) relabelResult(r *refresh) {
	q := r.query
	q.mutex.Lock()
	if q.isRemoved.Load() || q.needsRun() {
		q.requeue(false)
		s.enqueueQuery(q)
		q.mutex.Unlock()
		return
	}
	labeled := labeledResult{q.current.result, q.current.since, r.stamp, r.pendingSince, r.firstChangedAt}
	if r.stamp.CatalogVersion != q.current.label.CatalogVersion {
		labeled.since = r.stamp.Timestamp // other code may have been in force in between
	}
	recipients := s.setResult(q, labeled, false)
	q.mutex.Unlock()
	s.metrics.relabels.Inc()
	s.fanOut(q, recipients, labeled, nil)
}

func (s *Scheduler) publishRun(r *refresh, w *worker, outcome *function.Outcome, runTime time.Duration) {
	q := r.query
	labeled := labeledResult{r.previous.result, r.stamp.Timestamp, r.stamp, r.pendingSince, r.firstChangedAt}
	if r.stamp.CatalogVersion != r.previous.label.CatalogVersion {
		labeled.firstChangedAt = chooseEarlier(r.firstChangedAt, s.getFirstDeployAbove(&r.previous))
	}
	w.trace, q.calls = w.getFrame(0).takeTrace(w.trace[:0])
	q.awaitsInstant = w.snapshot.GetClock().AwaitsInstant
	if !bytes.Equal(q.trace, w.trace) {
		q.trace = append(patch.Trace(nil), w.trace...)
	}
	traced := tracedRun{readSet: w.snapshot.GetReadSet(), trace: q.trace, calls: q.calls}
	if labeled.result == nil || !labeled.result.isEqual(outcome) || labeled.result.isOutgrown(&traced) {
		labeled.result = r.newResult(outcome.Value, outcome.Thrown, &traced)
		s.thrownLog.Write(s.logger, q.profile.name, outcome.Thrown)
	}
	s.metrics.recordRun(runTime, r.previous.result == nil)

	var pending *registration
	if r.adoptReadSet(w.snapshot.GetReadSet(), labeled.result != r.previous.result) {
		pending = s.registrar.newRegistration(q, r.stamp, r.readSet, w.snapshot.GetAddedSpans())
	}
	var recipients []*Subscription
	if slices.Equal(outcome.ClaimsRead, r.claimNames) {
		q.mutex.Lock()
		recipients = s.setResult(q, labeled, true)
	} else {
		s.mutex.Lock()
		q.mutex.Lock()
		if !q.isRemoved.Load() {
			recipients = s.regroupMembers(q, outcome.ClaimsRead, r.identity, r.stamp)
			s.setResult(q, labeled, true)
		}
		s.mutex.Unlock()
	}
	if r.previous.result != nil && q.functionVersion != r.functionVersion && q.lastChange.Timestamp <= r.stamp.Timestamp {
		q.lastChange = Change{Timestamp: r.stamp.Timestamp, IsDeploy: true}
	}
	q.functionVersion, q.readSet, q.isIndexWider = r.functionVersion, r.readSet, r.isIndexWider
	q.hasSubqueries = outcome.HasSubqueries
	s.setValidity(q, w.snapshot.GetClock().ValidUntil)
	q.recordRunTime(runTime)
	q.mutex.Unlock()

	if r.previous.result != nil {
		s.metrics.rerunSeconds.Observe((s.host.Now() - r.pendingSince).Seconds())
	}
	s.fanOut(q, recipients, labeled, pending)
}

func (r *refresh) newResult(value []byte, thrown *function.Error, traced *tracedRun) *Result {
	isLowPriority := r.class.IsHerd() || r.class == batch.Background
	return &Result{Value: value, Thrown: thrown, IsLowPriority: isLowPriority, runBytes: traced.getRetainedBytes()}
}

// adoptReadSet replaces r.readSet, and reports whether it has to be registered. A query for the newest
// rows of a range narrows that range with each insert. The index keeps the wider one, until a run
// leaves the result unchanged and so may have been caused by the difference.
func (r *refresh) adoptReadSet(readSet cache.ReadSet, hasResultChanged bool) bool {
	needsRegistration := false
	if !bytes.Equal(readSet, r.readSet) {
		needsRegistration = !readSet.IsNarrowingOf(r.readSet)
		r.readSet, r.isIndexWider = slices.Clone(readSet), true
	}
	needsRegistration = needsRegistration || r.isIndexWider && !hasResultChanged
	r.isIndexWider = r.isIndexWider && !needsRegistration
	return needsRegistration
}

func (q *query) recordRunTime(runTime time.Duration) {
	q.runCount++
	q.runTime += runTime
	q.profile.runCount.Add(1)
	q.profile.runNanoseconds.Add(int64(runTime))
}

// endRefresh makes q idle, or queues it again. missed is a commit above label that q was not
// registered for, if any.
func (s *Scheduler) endRefresh(q *query, label kv.Stamp, missed change) {
	s.observeCatalog(label)
	if overdue := s.overdue.Load(); label.Timestamp <= overdue && overdue != unknownTimestamp {
		// The label has ended the staleness of the members, although it is old.
		defer func() { s.checkStaleness(q, s.host.Now(), s.cache.GetFrontier(), overdue) }()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRemoved.Load() {
		return
	}
	s.recordPush(q, label)
	isPushOwed := q.throttle != nil && q.throttle.isPushOwed
	if !isPushOwed {
		q.cell.settledLabel.Store(label.Timestamp)
	}
	q.cell.clearKeys(label.Timestamp)
	s.scheduleMissedChange(q, label, missed)
	if deployed := s.deployed.Load(); label.CatalogVersion != deployed.CatalogVersion {
		q.target = chooseNewer(q.target, *deployed)
	}
	q.finish(label.Timestamp, len(q.waiting) > 0)
	if q.state == queued {
		s.enqueueQuery(q)
	} else {
		q.cell.isPending.Store(q.needsBroadcast || isPushOwed)
	}
	if q.throttle != nil {
		s.armThrottle(q)
	}
}

// scheduleMissedChange records a commit above label that q was not registered for, if there is one. It requires q.mutex.
func (s *Scheduler) scheduleMissedChange(q *query, label kv.Stamp, missed change) {
	if missed.stamp.Timestamp != 0 {
		raiseTimestamp(&q.cell.changedAt, missed.stamp.Timestamp)
		q.cell.markKeys(patch.AllKeys)
		missed.firstTimestamp = label.Timestamp + 1 // missed is only the newest
		s.scheduleChange(q, missed, batch.Update)
	}
}
