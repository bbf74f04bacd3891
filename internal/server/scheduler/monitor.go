package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	monitorPeriod = 50 * time.Millisecond
	// recentStampDelay is how long Scheduler.recent waits for the slowest frontier.
	recentStampDelay = 250 * time.Millisecond
	// probePeriod is how often a query that is parked on a stalled span runs anyway.
	probePeriod = 500 * time.Millisecond
	// oracleProbePeriod is the resolution of Progress.Time.
	oracleProbePeriod = 100 * time.Millisecond

	// staleDelay and staleCheckPeriod sum to less than the push deadline of 2 s.
	staleDelay       = 1500 * time.Millisecond
	staleCheckPeriod = 250 * time.Millisecond
	sweepChunkSize   = 1024
	// unknownTimestamp is above every frontier.
	unknownTimestamp kv.Timestamp = math.MaxInt64

	oracleHolder = "the timestamp oracle has not answered"
)

// timestampSample is an answer of the oracle. Every higher timestamp was issued after time.
type timestampSample struct {
	timestamp kv.Timestamp
	time      time.Duration
}

// probeOracle keeps Store.GetNewestStamp advancing on an idle server, which reveals a deploy and
// gives stalled frontiers something to fall behind. It asks even while frames advance the stamp, since only
// an answer shows that they are not all delayed.
func (s *Scheduler) probeOracle() {
	for ; !s.isClosed.Load(); host.Sleep(s.host, oracleProbePeriod) {
		startTime := s.host.Now()
		if stamp, err := s.store.GetFreshStamp(staleDelay); err == nil {
			s.lastProbe.Store(&timestampSample{stamp.Timestamp, startTime})
			s.probeSignal.Notify()
		}
	}
}

// monitorParked advances s.recent, and takes over the queries that stay parked, so that a stalled region adds no work to each
// feed update.
func (s *Scheduler) monitorParked() {
	var longParked []*query
	var candidate kv.Stamp
	var candidateTime time.Duration
	for ; !s.isClosed.Load(); host.Sleep(s.host, monitorPeriod) {
		now, newest := s.host.Now(), s.store.GetNewestStamp()
		s.observeCatalog(newest)
		s.catalogCheckedAt.Store(newest.Timestamp)
		if s.cache.GetFrontier().GetMinimum() >= candidate.Timestamp || now-candidateTime >= recentStampDelay {
			s.recent.Store(new(candidate))
			candidate, candidateTime = newest, now
		}
		s.parkMutex.Lock()
		s.parked = slices.DeleteFunc(s.parked, func(q *query) bool {
			if now-q.parkTime < monitorPeriod {
				return false
			}
			longParked = append(longParked, q)
			return true
		})
		s.parkMutex.Unlock()
		longParked = s.checkLongParked(longParked, now)
	}
}

// checkLongParked returns the queries that remain parked.
func (s *Scheduler) checkLongParked(queries []*query, now time.Duration) []*query {
	frontier := s.cache.GetFrontier()
	return slices.DeleteFunc(queries, func(q *query) bool {
		isReady := q.advanceUnresolved(frontier)
		if !isReady && now-q.parkTime < probePeriod {
			return false
		}
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if !isReady && !q.needsRun() && q.target.CatalogVersion == q.current.label.CatalogVersion {
			q.parkTime = now
			return false
		}
		q.requeue(!isReady) // the data or the code has changed, so a probe might no longer read the stalled span
		s.enqueueQuery(q)
		return true
	})
}

// monitorStaleness tells subscribers when their query has been pending for staleDelay, or when a
// span that it read has been unresolved for that long and may be hiding a commit. Without an answer from
// the oracle that is so of every span: a feed that is delayed as a whole looks current.
func (s *Scheduler) monitorStaleness() {
	var samples fifo.Queue[*timestampSample] // all but the first are younger than staleDelay
	for !s.isClosed.Load() {
		startTime := s.host.Now()
		samples.Push(s.lastProbe.Load())
		var overdue kv.Timestamp // a commit at or below it may be older than staleDelay
		for samples.GetLength() > 1 && startTime-samples.GetElements()[1].time >= staleDelay {
			samples.Pop()
		}
		if known := samples.GetElements(); startTime-known[0].time >= staleDelay && len(known) == 1 {
			overdue = unknownTimestamp
		} else if startTime-known[0].time >= staleDelay {
			overdue = known[1].timestamp
		}
		s.overdue.Store(overdue)
		s.subqueries.removeEntriesBelow(samples.GetFirst().timestamp)
		s.retainedReads.removeEntriesBelow(samples.GetFirst().timestamp)
		s.samples.Store(new(slices.Clone(samples.GetElements())))
		isStalled := s.cache.GetFrontier().GetMinimum() <= overdue
		s.visitQueries(!isStalled, func(q *query) { s.checkStaleness(q, startTime, s.cache.GetFrontier(), overdue) })
		s.stampRequests.mutex.Lock()
		admissions := slices.Concat(s.stampRequests.serving, s.stampRequests.admissions)
		s.stampRequests.mutex.Unlock()
		notifyLateStarts(admissions, startTime, "the subscription is waiting for a timestamp or the catalog")
		// Checking every read set during a stall takes at most half of a core.
		host.Sleep(s.host, max(staleCheckPeriod, s.host.Now()-startTime))
	}
}

// isLabelAgeUnknown reports whether monitorStaleness lacked an answer of the oracle at its last check, and no answer since then
// shows that every commit above label is younger than staleDelay.
func (s *Scheduler) isLabelAgeUnknown(label kv.Timestamp) bool {
	if s.overdue.Load() != unknownTimestamp {
		return false
	}
	probe := s.lastProbe.Load()
	return label < probe.timestamp || s.host.Now()-probe.time >= staleDelay
}

// getTimeLeft returns the time until pending may be older than staleDelay.
func (s *Scheduler) getTimeLeft(pending pendingChange) time.Duration {
	now := s.host.Now()
	return min(s.getChangeTime(pending), now) + staleDelay - now
}

// getChangeTime returns a time at or before that of pending.
func (s *Scheduler) getChangeTime(pending pendingChange) time.Duration {
	since := pending.since
	if pending.commitTimestamp != math.MaxUint64 {
		samples := *s.samples.Load()
		for len(samples) > 1 && samples[1].timestamp < pending.commitTimestamp {
			samples = samples[1:]
		}
		since = min(since, samples[0].time)
	}
	return since
}

// checkStaleness notifies the members of q if it cannot advance, and gives them a label once it can
// again. Asking for that label earlier would let a lagging frontier end and restart the staleness of
// every subscription in turn.
func (s *Scheduler) checkStaleness(q *query, now time.Duration, frontier kv.Frontier, overdue kv.Timestamp) {
	q.mutex.Lock()
	label, readSet, waiting := q.current.label.Timestamp, q.readSet, q.waiting
	// Without an answer of the oracle, even a query that has read nothing may have missed an instant or a deploy.
	isLate := overdue == unknownTimestamp || q.state != idle && (now-q.pendingSince >= staleDelay || q.getOldestChange() <= overdue)
	var undelivered []*Subscription
	if q.state == running && q.firstChangedAt != 0 && q.firstChangedAt <= min(label, overdue) {
		undelivered = q.members
	}
	q.mutex.Unlock()
	notifyUndelivered(undelivered, label)
	unresolved := readSet.SkipResolved(frontier, overdue+1)

	var recipients []*Subscription
	q.mutex.Lock()
	switch {
	case q.current.label.Timestamp != label || q.isRemoved.Load():
	case len(unresolved) == 0 && !isLate:
		if q.needsBroadcast && q.state == idle {
			s.raiseTarget(q, s.store.GetNewestStamp(), batch.Background)
		}
	case q.areMembersNotified:
		recipients = q.waiting
	default:
		// A result that is being delivered may still end the staleness of a member.
		recipients, q.needsBroadcast, q.areMembersNotified = q.members, true, q.state != running
		q.cell.isPending.Store(true)
	}
	q.mutex.Unlock()
	holder := s.addTimeAdvice("the query is waiting for a worker or for storage")
	if len(recipients) == 0 {
		notifyLateStarts(waiting, now, holder)
		return
	}
	switch {
	case overdue == unknownTimestamp:
		holder = oracleHolder
	case len(unresolved) > 0:
		span, _ := unresolved.SplitFirst()
		holder = frontier.DescribeHolder(span)
	case frontier.GetMinimum() <= overdue:
		holder = frontier.DescribeHolder(kv.KeySpace)
	}
	for _, u := range recipients {
		u.deliverStale(q, label, holder)
	}
}

// getOldestChange returns a lower bound of the commits and deploys above the label of q that await a push, or
// math.MaxUint64. It requires q.mutex.
func (q *query) getOldestChange() kv.Timestamp {
	return cmp.Or(chooseEarlier(q.getFirstChangeAbove(q.current.label.Timestamp), q.scheduler.getFirstDeployAbove(&q.current)), math.MaxUint64)
}

// notifyUndelivered tells the subscriptions that have yet to get a label which their query has.
func notifyUndelivered(subscriptions []*Subscription, label kv.Timestamp) {
	for _, u := range subscriptions {
		u.deliverStale(nil, label-1, "the result is waiting for a worker")
	}
}

// notifyLateStarts tells the subscriptions that have no first result after staleDelay, over all the queues that they have passed.
func notifyLateStarts(subscriptions []*Subscription, now time.Duration, holder string) {
	for _, u := range subscriptions {
		if now-u.startTime >= staleDelay {
			u.deliverStale(nil, 0, holder)
		}
	}
}

// visitQueries calls visit for each query, or each pending one, with no lock held. It may miss
// those added meanwhile.
func (s *Scheduler) visitQueries(isPendingOnly bool, visit func(*query)) {
	s.visitCells(func(cell *queryCell) bool { return !isPendingOnly || cell.isPending.Load() }, visit)
}

// visitCells is visitQueries for the queries whose cell satisfies isSelected, which is called without a lock.
func (s *Scheduler) visitCells(isSelected func(*queryCell) bool, visit func(*query)) {
	s.mutex.Lock()
	cells, endID := s.cells, uint32(len(s.queries))
	s.mutex.Unlock()
	var ids []uint32
	var chunk []*query
	for id := uint32(0); id < endID; ids, chunk = ids[:0], chunk[:0] {
		for ; id < endID && len(ids) < sweepChunkSize; id++ {
			if isSelected(cells.getCell(id)) {
				ids = append(ids, id)
			}
		}
		s.mutex.Lock()
		for _, selectedID := range ids {
			if q := s.queries[selectedID]; q != nil {
				chunk = append(chunk, q)
			}
		}
		s.mutex.Unlock()
		for _, q := range chunk {
			visit(q)
		}
	}
}
