package scheduler

import (
	"container/list"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// A detached query has lost its last member with that member's socket. It stays in the index, so commits mark it as before, but
// it is not refreshed. A member that returns thus needs no first run and no registration. See journal/detached-queries.md.

const (
	// detachedLifetime covers the reconnects of all clients of a busy server.
	detachedLifetime = 20 * time.Second
	// detachedCheckPeriod is how long detached queries may keep memory that clients have taken since.
	detachedCheckPeriod = 100 * time.Millisecond
	// queryBytes is the memory of a query and of the encoding of its result, apart from the arguments and the result.
	queryBytes = 1536
)

type detachedQuery struct {
	query     *query
	deadline  time.Duration
	byteCount int
}

// detachedQueries is guarded by Scheduler.mutex.
type detachedQueries struct {
	getLimitBytes func() int // nil detaches no query
	entries       list.List  // of detachedQuery, oldest first
	byteCount     int
	hasTask       bool // expireDetachedQueries is running
}

// Detach is Close for a subscriber that has lost its connection, and is likely to resume.
func (u *Subscription) Detach() {
	u.isDetached.Store(true)
	u.Close()
}

// Detach is Subscription.Detach for each member.
func (g *Group) Detach() {
	for _, member := range g.members {
		member.subscription.isDetached.Store(true)
	}
	g.Close()
}

// detachQuery keeps q, which has no members, unless it reports false. It requires Scheduler.mutex and q.mutex.
func (s *Scheduler) detachQuery(q *query) bool {
	detached := &s.detached
	// A run must end with its last member, and a backoff or a throttle has a timer.
	if detached.getLimitBytes == nil || q.current.result == nil || q.state == running || q.state == backingOff || q.throttle != nil {
		return false
	}
	byteCount := queryBytes + len(q.arguments) + len(q.key) + q.current.result.GetRetainedBytes()
	if detached.byteCount+byteCount > detached.getLimitBytes() {
		return false
	}
	q.members, q.waiting = nil, nil
	q.detachedEntry = detached.entries.PushBack(detachedQuery{q, s.host.Now() + detachedLifetime, byteCount})
	detached.byteCount += byteCount
	if !detached.hasTask {
		detached.hasTask = true
		s.host.Go(s.expireDetachedQueries)
	}
	return true
}

// attachQuery precedes the request of a label for the new member of a detached query. That member needs a label at or above stamp, and has
// not waited for the earlier commits. It requires Scheduler.mutex and q.mutex.
func (s *Scheduler) attachQuery(q *query, stamp kv.Stamp) {
	s.detached.removeEntry(q)
	q.pendingSince = s.host.Now()
	if q.firstChangedAt != 0 && q.firstChangedAt <= stamp.Timestamp {
		q.firstChangedAt = 0
		if q.cell.changedAt.Load() > stamp.Timestamp {
			q.firstChangedAt = stamp.Timestamp + 1
		}
	}
	if q.state == queued { // beginRefresh has dropped its jobs
		q.state, q.isProbing = idle, false
	}
}

// removeEntry requires q.mutex.
func (d *detachedQueries) removeEntry(q *query) {
	d.byteCount -= d.entries.Remove(q.detachedEntry).(detachedQuery).byteCount
	q.detachedEntry = nil
}

// expireDetachedQueries runs while any query is detached.
func (s *Scheduler) expireDetachedQueries() {
	for hasEntries := true; hasEntries && !s.isClosed.Load(); {
		host.Sleep(s.host, detachedCheckPeriod)
		for removedCount := removalChunkSize; hasEntries && removedCount == removalChunkSize; {
			removedCount, hasEntries = s.removeExpiredQueries()
		}
	}
}

// removeExpiredQueries removes up to removalChunkSize detached queries that are too old, or exceed the memory that is free.
func (s *Scheduler) removeExpiredQueries() (removedCount int, hasEntries bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	detached, now := &s.detached, s.host.Now()
	for ; removedCount < removalChunkSize && detached.entries.Len() > 0; removedCount++ {
		oldest := detached.entries.Front().Value.(detachedQuery)
		if now < oldest.deadline && detached.byteCount <= detached.getLimitBytes() {
			break
		}
		oldest.query.mutex.Lock()
		detached.removeEntry(oldest.query)
		s.removeQuery(oldest.query)
		oldest.query.mutex.Unlock()
	}
	detached.hasTask = detached.entries.Len() > 0
	return removedCount, detached.hasTask
}
