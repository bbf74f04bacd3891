package scheduler

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/interval"
)

const (
	// readTimeout bounds all the storage waits of one run.
	readTimeout = 10 * time.Second
	// expensiveRunTime is the duration above which a query moves to the expensive pool.
	expensiveRunTime  = 50 * time.Millisecond
	storageRetryDelay = 50 * time.Millisecond
	minFailureDelay   = 250 * time.Millisecond
	maxFailureDelay   = 10 * time.Second
	// fanOutChunkSize is the number of sinks that one job calls.
	fanOutChunkSize = 64
	// maxRetainedIntervalCount bounds the buffer that a worker keeps between runs.
	maxRetainedIntervalCount = 1 << 14
)

// refresh is one attempt to give a query a new label. It holds copies of the query's fields, for
// use without Scheduler.mutex.
type refresh struct {
	query           *query
	identity        function.Identity
	stamp           kv.Stamp
	readSet         cache.ReadSet
	previous        labeledResult
	functionVersion uint64
	needsRun        bool
	// mayWaitForFrontier is false if the frontiers of readSet have reached stamp, or for a probe.
	mayWaitForFrontier bool
	newerStamps        [2]kv.Stamp // preferred to stamp, in this order
}

// runJob refreshes the query, by running it or by relabeling its result.
func (q *query) runJob(w *worker) {
	s := q.scheduler
	r, ok := s.beginRefresh(q, w)
	if !ok {
		return
	}
	if unresolved := r.chooseStamp(s.cache.GetFrontier()); len(unresolved) > 0 {
		s.awaitFrontier(q, unresolved)
		return
	}
	callee, arguments, err := s.resolveFunction(q.invocation, r.stamp)
	if err != nil {
		s.failRefresh(&r, err, false)
		return
	}
	if !r.needsRun && callee.Version() == r.functionVersion {
		s.relabelResult(&r)
		return
	}
	r.functionVersion = callee.Version()
	w.profile.Store(q.profile)
	startTime := s.host.Now()
	outcome, err := w.runFunction(callee, arguments, r.identity, cache.Options{At: r.stamp, IsQuery: true, Previous: r.readSet})
	runTime := s.host.Now() - startTime
	w.profile.Store(nil)
	if unresolved, ok := errors.AsType[*cache.UnresolvedError](err); ok {
		s.metrics.abortedRuns.Inc()
		s.awaitFrontier(q, cache.NewReadSet(unresolved.Span))
	} else if err != nil {
		s.failRefresh(&r, err, runTime > expensiveRunTime)
	} else {
		s.publishRun(&r, w, &outcome, runTime)
	}
}

func (s *Scheduler) beginRefresh(q *query, w *worker) (refresh, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q.state != queued || q.isRemoved.Load() {
		return refresh{}, false
	}
	if q.current.result == nil && w.pool == s.pool && q.profile.isExpensive.Load() {
		s.expensivePool.submit(&q.profile.expensiveCause, q)
		return refresh{}, false
	}
	r := refresh{
		query:              q,
		identity:           q.chooseIdentity(),
		stamp:              q.pinned,
		readSet:            q.readSet,
		previous:           q.current,
		functionVersion:    q.functionVersion,
		needsRun:           q.needsRun(),
		mayWaitForFrontier: !q.isResolved,
		newerStamps:        [2]kv.Stamp{chooseNewer(q.target, s.recent), s.recent},
	}
	if r.needsRun && (q.isProbing || len(r.readSet) == 0) {
		// No read set predicts which frontiers the run needs.
		r.stamp, r.newerStamps, r.mayWaitForFrontier = chooseNewer(r.stamp, s.recent), [2]kv.Stamp{}, false
	}
	q.state, q.isProbing, q.isResolved = running, false, false
	return r, true
}

// chooseStamp raises r.stamp to the newest candidate that the read set has reached, which coalesces
// commits. It returns the spans that have not even reached the pinned stamp.
func (r *refresh) chooseStamp(frontier kv.Frontier) cache.ReadSet {
	for _, stamp := range r.newerStamps {
		if stamp.Timestamp > r.stamp.Timestamp && len(r.readSet.SkipResolved(frontier, stamp.Timestamp)) == 0 {
			r.stamp = stamp
			return nil
		}
	}
	if !r.mayWaitForFrontier {
		return nil
	}
	return r.readSet.SkipResolved(frontier, r.stamp.Timestamp)
}

// awaitFrontier parks a running query until spans reach its pinned stamp.
func (s *Scheduler) awaitFrontier(q *query, spans cache.ReadSet) {
	s.mutex.Lock()
	// A frontier published since the caller's check has already been reported to ObserveFrontier.
	pinned := q.pinned
	if spans = spans.SkipResolved(s.cache.GetFrontier(), pinned.Timestamp); len(spans) > 0 {
		s.parkQuery(q, spans)
	} else {
		s.enqueueQuery(q)
	}
	s.mutex.Unlock()
	s.requestProgress(pinned)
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
	s.mutex.Lock()
	if q.isRemoved.Load() || q.needsRun() {
		s.enqueueQuery(q)
		s.mutex.Unlock()
		return
	}
	labeled := labeledResult{q.current.result, q.current.since, r.stamp}
	if r.stamp.CatalogVersion != q.current.label.CatalogVersion {
		labeled.since = r.stamp.Timestamp // other code may have been in force in between
	}
	recipients := s.setResult(q, labeled, false)
	s.mutex.Unlock()
	s.metrics.relabels.Inc()
	s.fanOut(q, recipients, labeled, change{})
}

// change is a commit above the label that a run found in the log.
type change struct {
	stamp kv.Stamp
	key   []byte
}

func (s *Scheduler) publishRun(r *refresh, w *worker, outcome *function.Outcome, runTime time.Duration) {
	q := r.query
	labeled := labeledResult{r.previous.result, r.stamp.Timestamp, r.stamp}
	if labeled.result == nil || !labeled.result.isEqual(outcome) {
		labeled.result = &Result{Value: outcome.Value, Thrown: outcome.Thrown}
		if thrown := outcome.Thrown; thrown != nil && thrown.Detail != "" {
			s.logger.Debug("query threw", "function", q.profile.name, "error", thrown.Message, "detail", thrown.Detail)
		}
	}
	// An equal read set stays registered, so no commit can have been missed.
	isNewReadSet := !bytes.Equal(r.readSet, w.snapshot.GetReadSet())
	if isNewReadSet {
		r.readSet = slices.Clone(w.snapshot.GetReadSet())
		w.intervals.Reset()
		for span := range r.readSet.Spans() {
			w.intervals.Add(span)
		}
	}
	s.metrics.recordRun(runTime, r.previous.result == nil)

	s.mutex.Lock()
	if q.isRemoved.Load() {
		s.mutex.Unlock()
		return
	}
	q.functionVersion = r.functionVersion
	q.recordRunTime(runTime, w.hasBlocked)
	if isNewReadSet {
		q.readSet = r.readSet
		s.index.Replace(q.id, &w.intervals)
		if s.resizeQuery(q, q.memberCount, w.intervals.Len()); q.intervalCount > maxRetainedIntervalCount {
			w.intervals = interval.ReadSet{}
		}
	}
	var matching []*Subscription
	isRegrouped := !slices.Equal(outcome.ClaimsRead, q.claimNames)
	if isRegrouped {
		matching = s.regroupMembers(q, outcome.ClaimsRead, r.identity, r.stamp)
	}
	recipients := s.setResult(q, labeled, true)
	s.mutex.Unlock()
	if isRegrouped {
		recipients = matching
	}

	var missed change
	if isNewReadSet {
		missed.stamp, missed.key = s.cache.FindChange(r.readSet, r.stamp.Timestamp)
	}
	s.fanOut(q, recipients, labeled, missed)
}

func (q *query) recordRunTime(runTime time.Duration, hasBlocked bool) {
	q.runCount++
	q.runTime += runTime
	q.profile.runCount++
	q.profile.runTime += runTime
	// The duration of a run that waited for storage does not show its cost.
	if isExpensive := runTime > expensiveRunTime; !isExpensive || !hasBlocked {
		q.isExpensive = isExpensive
		if q.profile.isExpensive.Load() != isExpensive {
			q.profile.isExpensive.Store(isExpensive)
		}
	}
}

// setResult returns the subscriptions to which labeled is to be offered. It requires s.mutex.
func (s *Scheduler) setResult(q *query, labeled labeledResult, isFromRun bool) []*Subscription {
	recipients, label := q.waiting, labeled.label.Timestamp
	if label > q.current.label.Timestamp && (isFromRun || q.needsBroadcast) {
		recipients, q.needsBroadcast = q.members, false
	}
	var stillWaiting []*Subscription
	for _, u := range q.waiting {
		if u.isWaiting = u.requiredLabel > label; u.isWaiting {
			stillWaiting = append(stillWaiting, u)
		}
	}
	q.current, q.waiting, q.failureCount, q.pendingSince = labeled, stillWaiting, 0, s.host.Now()
	return recipients
}

// fanOut delivers labeled and then ends the refresh. A large audience is split among the workers.
func (s *Scheduler) fanOut(q *query, recipients []*Subscription, labeled labeledResult, missed change) {
	if len(recipients) <= fanOutChunkSize {
		for _, u := range recipients {
			u.deliverResult(labeled)
		}
		s.endRefresh(q, missed)
		return
	}
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(recipients)))
	reason := &cause{}
	for chunk := range slices.Chunk(recipients, fanOutChunkSize) {
		s.pool.submit(reason, jobFunc(func(*worker) {
			for _, u := range chunk {
				u.deliverResult(labeled)
			}
			if remainingCount.Add(-int64(len(chunk))) == 0 {
				s.endRefresh(q, missed)
			}
		}))
	}
}

func (s *Scheduler) endRefresh(q *query, missed change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	label := q.current.label
	if q.firstChangedAt != 0 && q.firstChangedAt <= label.Timestamp {
		s.metrics.recordPush(s.host.WallClock(), q.firstChangedAt)
		q.firstChangedAt = 0
	}
	if missed.stamp.Timestamp != 0 {
		s.markChanged(q, missed.stamp, missed.key, &cause{}, false)
	}
	if s.observeStamp(label); label.CatalogVersion != s.newest.CatalogVersion {
		q.target = chooseNewer(q.target, s.newest)
	}
	if q.target.Timestamp > label.Timestamp || len(q.waiting) > 0 {
		s.pinTarget(q)
		s.enqueueQuery(q)
	} else {
		q.state, q.cause = idle, nil
	}
}

// failRefresh retries the query after a delay. Storage errors appear to subscribers as staleness.
func (s *Scheduler) failRefresh(r *refresh, err error, wasExpensive bool) {
	q := r.query
	failure, isReported := errors.AsType[*function.Error](err)
	isReported = isReported && !failure.Code.IsRetryable()
	delay := storageRetryDelay
	var recipients []*Subscription
	s.mutex.Lock()
	if isReported {
		delay = min(minFailureDelay<<min(q.failureCount, 16), maxFailureDelay)
		recipients, q.needsBroadcast = q.members, true
		q.isExpensive = q.isExpensive || wasExpensive
		q.failureCount++
	}
	isFirstFailure := q.failureCount == 1
	s.mutex.Unlock()
	if isReported {
		s.metrics.failedRuns.Inc()
		if isFirstFailure {
			s.logger.Warn("query failed", "function", q.profile.name, "error", failure.Message, "detail", failure.Detail)
		}
	} else {
		s.logger.Debug("query could not read", "function", q.profile.name, "error", err)
	}
	// A failed run does not report the claims that it read. Other identities get a second run.
	for _, u := range recipients {
		if !isFirstFailure || maps.Equal(u.request.Identity, r.identity) {
			u.deliverError(failure, false)
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q.isRemoved.Load() {
		return
	}
	if r.stamp.CatalogVersion != s.newest.CatalogVersion {
		delay = storageRetryDelay
	}
	q.state = backingOff
	q.retryTimer = s.host.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		q.target = chooseNewer(q.target, s.newest)
		s.pinTarget(q)
		s.enqueueQuery(q)
	})
}
