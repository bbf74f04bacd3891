package scheduler

import (
	"cmp"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
)

// maxInlineCheckCount bounds the queries per feed update whose frontiers the feed task checks
// itself, which saves waking a worker too early. Workers check the rest of a herd in parallel.
const maxInlineCheckCount = 64

// feedListener is the cache.Listener of a Scheduler.
type feedListener Scheduler

func (l *feedListener) ObserveChanges(changes cache.Changes) {
	s := (*Scheduler)(l)
	var reason *cause
	var stamp, newestMatched kv.Stamp
	var key []byte
	var matchCount, totalMatchCount int
	markMatched := func(id uint32) {
		if reason == nil {
			reason = &cause{}
			newestMatched = chooseNewer(newestMatched, stamp)
		}
		matchCount++
		totalMatchCount++
		s.markChanged(s.queries[id], stamp, key, reason, totalMatchCount <= maxInlineCheckCount)
	}

	s.mutex.Lock()
	stamp = changes.ResetStamp
	for _, span := range changes.Resets {
		s.index.MatchSpan(span, markMatched)
	}
	for _, commit := range changes.Commits {
		reason, stamp = nil, commit.Stamp
		s.observeStamp(stamp)
		for _, write := range commit.Writes {
			key, matchCount = write.Key, 0
			if s.index.Match(key, markMatched); matchCount > 0 {
				s.recentWrites.add(key, stamp.Timestamp, matchCount)
			}
		}
	}
	s.mutex.Unlock()
	s.requestProgress(newestMatched)
}

func (l *feedListener) ObserveFrontier(frontier kv.Frontier) {
	s := (*Scheduler)(l)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := s.parked[:0]
	for _, q := range s.parked {
		if q.advanceUnresolved(frontier) {
			s.enqueueQuery(q)
		} else {
			remaining = append(remaining, q)
		}
	}
	clear(s.parked[len(remaining):])
	s.parked = remaining
}

// advanceUnresolved reports whether a parked query has nothing left to wait for.
func (q *query) advanceUnresolved(frontier kv.Frontier) bool {
	q.unresolved = q.unresolved.SkipResolved(frontier, q.pinned.Timestamp)
	return len(q.unresolved) == 0 || q.isRemoved.Load()
}

// The methods below require Scheduler.mutex.

// observeStamp makes every query check its function when the catalog version changes.
func (s *Scheduler) observeStamp(stamp kv.Stamp) {
	if stamp.Timestamp <= s.newest.Timestamp {
		return
	}
	isDeployed := stamp.CatalogVersion != s.newest.CatalogVersion
	s.newest = stamp
	if !isDeployed {
		return
	}
	reason := &cause{isBackground: true}
	for _, q := range s.queries {
		if q != nil {
			s.raiseTarget(q, stamp, reason)
			s.skipBackoff(q)
		}
	}
}

// markChanged records that a commit at stamp wrote key, which is in the read set of q. If
// isBeforeFrontier, a call of ObserveFrontier follows.
func (s *Scheduler) markChanged(q *query, stamp kv.Stamp, key []byte, reason *cause, isBeforeFrontier bool) {
	if stamp.Timestamp <= max(q.changedAt, q.current.label.Timestamp) {
		return
	}
	q.changedAt, q.changedKey = stamp.Timestamp, append(q.changedKey[:0], key...)
	q.firstChangedAt = cmp.Or(q.firstChangedAt, stamp.Timestamp)
	if q.state == idle && isBeforeFrontier {
		q.target, q.cause = chooseNewer(q.target, stamp), reason
		s.pinTarget(q)
		s.parkQuery(q, q.readSet)
		q.isResolved = true
		return
	}
	s.raiseTarget(q, stamp, reason)
}

// raiseTarget makes the label of q reach stamp.
func (s *Scheduler) raiseTarget(q *query, stamp kv.Stamp, reason *cause) {
	q.target = chooseNewer(q.target, stamp)
	switch {
	case q.state == idle:
		q.cause = reason
		s.pinTarget(q)
		s.enqueueQuery(q)
	case q.cause.isBackground && !reason.isBackground:
		// A commit must not wait behind a deploy or a mass reconnect. Of two queue entries, the
		// later one finds nothing to do.
		if q.cause = reason; q.state == queued {
			s.enqueueQuery(q)
		}
	case q.state == running && !reason.isBackground:
		q.cause = reason
	}
}

func (s *Scheduler) pinTarget(q *query) {
	q.pinned = chooseNewer(q.target, q.current.label)
	if q.state == idle {
		q.pendingSince = s.host.Now()
	}
}

func (s *Scheduler) parkQuery(q *query, unresolved cache.ReadSet) {
	q.state, q.unresolved, q.parkTime = parked, unresolved, s.host.Now()
	s.parked = append(s.parked, q)
}

func (s *Scheduler) enqueueQuery(q *query) {
	q.state = queued
	switch {
	case q.isRemoved.Load():
	case q.isExpensive:
		s.expensivePool.submit(&q.profile.expensiveCause, q)
	default:
		s.pool.submit(q.cause, q)
	}
}

// skipBackoff retries a failed query now.
func (s *Scheduler) skipBackoff(q *query) {
	if q.state == backingOff && q.retryTimer.Stop() {
		s.pinTarget(q)
		s.enqueueQuery(q)
	}
}
