package scheduler

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
)

const (
	monitorPeriod = 50 * time.Millisecond
	// recentStampDelay is how long Scheduler.recent waits for the slowest frontier.
	recentStampDelay = 250 * time.Millisecond
	// probePeriod is how often a query that is parked on a stalled span runs anyway.
	probePeriod       = 500 * time.Millisecond
	oracleProbePeriod = 250 * time.Millisecond

	// staleDelay and staleCheckPeriod sum to less than the push deadline of 2 s.
	staleDelay       = 1500 * time.Millisecond
	staleCheckPeriod = 250 * time.Millisecond
	sweepChunkSize   = 256

	// The queueing delays at which work is refused. Existing subscriptions come first.
	maxPushDelayForSubscriptions = 500 * time.Millisecond
	maxPushDelayForMutations     = time.Second
	maxAdmissionDelay            = time.Second
)

// load is the last measurement of the worker queues, as durations.
type load struct {
	pushDelay, admissionDelay atomic.Int64
}

// AdmitMutation returns a retryable *function.Error while re-runs are too far behind.
func (s *Scheduler) AdmitMutation() error {
	if delay := time.Duration(s.load.pushDelay.Load()); delay > maxPushDelayForMutations {
		return s.refuse(refusedMutation, "pushes are %v behind; mutations are refused above %v", delay.Round(time.Millisecond), maxPushDelayForMutations)
	}
	return nil
}

func (s *Scheduler) admitSubscription() error {
	if delay := time.Duration(s.load.pushDelay.Load()); delay > maxPushDelayForSubscriptions {
		return s.refuse(refusedSubscription, "pushes are %v behind; queries are refused above %v", delay.Round(time.Millisecond), maxPushDelayForSubscriptions)
	}
	if delay := time.Duration(s.load.admissionDelay.Load()); delay > maxAdmissionDelay {
		return s.refuse(refusedSubscription, "new queries wait %v; more are refused above %v", delay.Round(time.Millisecond), maxAdmissionDelay)
	}
	return nil
}

func (s *Scheduler) refuse(kind string, format string, arguments ...any) error {
	s.metrics.refusals.WithLabelValues(kind).Inc()
	return function.NewError(function.CodeOverloaded, format, arguments...)
}

// probeOracle keeps Store.GetNewestStamp advancing on an idle server, which reveals a deploy and
// gives stalled frontiers something to fall behind.
func (s *Scheduler) probeOracle() {
	var previous kv.Stamp
	for ; !s.isClosed.Load(); host.Sleep(s.host, oracleProbePeriod) {
		if s.cache.GetFrontier().GetMinimum() < previous.Timestamp {
			s.store.RequestProgress(cache.KeySpace, previous)
		}
		if stamp, err := s.store.GetFreshStamp(staleDelay); err == nil {
			previous = stamp
		}
	}
}

// monitorQueues measures the load, advances s.recent, and takes over the queries that stay parked,
// so that a stalled region adds no work to each feed update.
func (s *Scheduler) monitorQueues() {
	var longParked []*query
	var candidate kv.Stamp
	var candidateTime time.Duration
	for ; !s.isClosed.Load(); host.Sleep(s.host, monitorPeriod) {
		pushDelay, admissionDelay := s.pool.measureDelays(&s.admissionCause)
		s.load.pushDelay.Store(int64(pushDelay))
		s.load.admissionDelay.Store(int64(admissionDelay))

		now, newest := s.host.Now(), s.store.GetNewestStamp()
		s.mutex.Lock()
		s.observeStamp(newest)
		if s.cache.GetFrontier().GetMinimum() >= candidate.Timestamp || now-candidateTime >= recentStampDelay {
			s.recent, candidate, candidateTime = candidate, s.newest, now
		}
		s.parked = slices.DeleteFunc(s.parked, func(q *query) bool {
			if now-q.parkTime < monitorPeriod {
				return false
			}
			longParked = append(longParked, q)
			return true
		})
		s.mutex.Unlock()
		longParked = s.checkLongParked(longParked, now)
	}
}

// checkLongParked returns the queries that remain parked.
func (s *Scheduler) checkLongParked(queries []*query, now time.Duration) []*query {
	frontier := s.cache.GetFrontier()
	var newestPinned kv.Stamp
	queries = slices.DeleteFunc(queries, func(q *query) bool {
		isReady := q.advanceUnresolved(frontier)
		if !isReady && now-q.parkTime < probePeriod {
			newestPinned = chooseNewer(newestPinned, q.pinned)
			return false
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !isReady && !q.needsRun() {
			q.parkTime = now
			return false
		}
		if !isReady {
			// The data has changed, so a run might no longer read the stalled span.
			q.isProbing, q.isResolved = true, false
		}
		s.enqueueQuery(q)
		return true
	})
	if newestPinned.Timestamp != 0 {
		s.store.RequestProgress(cache.KeySpace, newestPinned)
	}
	return queries
}

// monitorStaleness tells subscribers when their query has been pending for staleDelay, or when a
// span that it read has been unresolved for that long and may be hiding a commit.
func (s *Scheduler) monitorStaleness() {
	type sample struct {
		timestamp kv.Timestamp
		time      time.Duration
	}
	var samples fifo[sample]
	var overdue kv.Timestamp // was the newest timestamp at least staleDelay ago
	for !s.isClosed.Load() {
		startTime := s.host.Now()
		samples.push(sample{s.store.GetNewestStamp().Timestamp, startTime})
		for startTime-samples.getElements()[0].time >= staleDelay {
			overdue = samples.pop().timestamp
		}
		for firstID := 0; s.sweepQueries(firstID, overdue); {
			firstID += sweepChunkSize
		}
		// Checking every read set during a stall takes at most half of a core.
		host.Sleep(s.host, max(staleCheckPeriod, s.host.Now()-startTime))
	}
}

// sweepQueries checks one chunk of the queries, and reports whether there are more.
func (s *Scheduler) sweepQueries(firstID int, overdue kv.Timestamp) bool {
	type suspect struct {
		query   *query
		readSet cache.ReadSet
		label   kv.Timestamp
		isLate  bool
	}
	var suspects []suspect
	now, frontier := s.host.Now(), s.cache.GetFrontier()
	isStalled := overdue != 0 && frontier.GetMinimum() <= overdue
	s.mutex.Lock()
	endID := min(firstID+sweepChunkSize, len(s.queries))
	hasMore := endID < len(s.queries)
	for _, q := range s.queries[firstID:endID] {
		if q == nil {
			continue
		}
		label := q.current.label.Timestamp
		if q.needsBroadcast && q.state == idle && s.newest.Timestamp > label {
			s.raiseTarget(q, s.newest, &s.admissionCause)
		}
		isLate := q.state != idle && now-q.pendingSince >= staleDelay
		if (isLate || isStalled) && (!q.needsBroadcast || len(q.waiting) > 0) {
			suspects = append(suspects, suspect{q, q.readSet, label, isLate})
		}
	}
	s.mutex.Unlock()

	for _, checked := range suspects {
		if unresolved := checked.readSet.SkipResolved(frontier, overdue+1); len(unresolved) > 0 {
			span, _ := unresolved.SplitFirst()
			s.reportStale(checked.query, checked.label, frontier.DescribeHolder(span))
		} else if checked.isLate && isStalled {
			s.reportStale(checked.query, checked.label, frontier.DescribeHolder(cache.KeySpace))
		} else if checked.isLate {
			s.reportStale(checked.query, checked.label, "the query is waiting for a worker or for storage")
		}
	}
	return hasMore
}

// reportStale notifies the members of q, unless it has advanced beyond label.
func (s *Scheduler) reportStale(q *query, label kv.Timestamp, holder string) {
	s.mutex.Lock()
	var recipients []*Subscription
	if q.current.label.Timestamp == label && !q.isRemoved.Load() {
		recipients, q.needsBroadcast = q.members, true
		if s.newest.Timestamp > label {
			s.raiseTarget(q, s.newest, &s.admissionCause)
		}
	}
	s.mutex.Unlock()
	for _, u := range recipients {
		u.deliverStale(label, holder)
	}
}
