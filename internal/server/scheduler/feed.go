package scheduler

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/memory"
)

// maxInlineCount bounds the queries per feed update that the feed task schedules itself, which saves
// waking a worker before their frontiers arrive. Workers schedule the rest.
const maxInlineCount = 256

// raiseTimestamp reports whether cell was below timestamp.
func raiseTimestamp(cell *atomic.Uint64, timestamp kv.Timestamp) bool {
	for current := cell.Load(); current < timestamp; current = cell.Load() {
		if cell.CompareAndSwap(current, timestamp) {
			return true
		}
	}
	return false
}

// change is a commit that wrote key, or a reset if key is nil.
type change struct {
	stamp kv.Stamp
	key   []byte
}

// feedListener is the cache.Listener of a Scheduler. Its own fields are scratch space.
type feedListener struct {
	*Scheduler
	keys      [][]byte
	markedIDs []uint32
	ready     []*query
	inline    []markedQuery
}

// markedQuery is a query that the feed task schedules itself.
type markedQuery struct {
	id     uint32
	marked change
	reason *cause
}

// ObserveIntents marks every matching query before it returns, and so before the frontier moves.
func (l *feedListener) ObserveIntents(intents []kv.Intent) {
	for _, intent := range intents {
		l.keys = append(l.keys, intent.Key)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var stamp kv.Stamp
	var reason *cause
	for index, ids := range l.index.MatchKeys(l.keys) {
		if stamp != intents[index].Stamp {
			stamp, reason = intents[index].Stamp, nil
		}
		for _, id := range ids {
			if raiseTimestamp(&l.cells.getCell(id).changedAt, stamp.Timestamp) {
				l.markedIDs = append(l.markedIDs, id)
			}
		}
		l.recentWrites.add(l.keys[index], stamp.Timestamp, len(ids))
		reason = l.scheduleMarked(change{stamp, l.keys[index]}, reason)
	}
	clear(l.keys)
	l.keys = l.keys[:0]
	l.scheduleInline()
}

// scheduleMarked consumes l.markedIDs. It returns reason, which it creates if it is nil and needed.
func (l *feedListener) scheduleMarked(marked change, reason *cause) *cause {
	if len(l.markedIDs) == 0 {
		return reason
	}
	if len(l.inline)+len(l.markedIDs) <= maxInlineCount {
		if reason == nil {
			reason = &cause{}
		}
		for _, id := range l.markedIDs {
			memory.Prefetch(&l.queries[id])
			l.inline = append(l.inline, markedQuery{id, marked, reason})
		}
	} else {
		l.scheduleHerd(marked, l.markedIDs)
	}
	l.markedIDs = l.markedIDs[:0]
	return reason
}

// scheduleInline consumes l.inline. Its first loops overlap the cache misses of all the queries.
func (l *feedListener) scheduleInline() {
	for _, next := range l.inline {
		memory.Prefetch(l.queries[next.id])
	}
	for _, next := range l.inline {
		q := l.queries[next.id]
		q.mutex.Lock()
		memory.PrefetchSlice(q.readSet, 1)
		memory.PrefetchSlice(q.lastChange.Key, 1)
		q.mutex.Unlock()
	}
	for _, next := range l.inline {
		q := l.queries[next.id]
		q.mutex.Lock()
		l.scheduleChange(q, next.marked, next.reason, true)
		q.mutex.Unlock()
	}
	clear(l.inline)
	l.inline = l.inline[:0]
}

// ObserveReset marks the queries that read any of spans. One that replaces its read set meanwhile finds the
// reset in the log.
func (l *feedListener) ObserveReset(spans []kv.Span, stamp kv.Stamp) {
	reason, frontier, resolved := &cause{}, l.cache.GetFrontier(), stamp.Timestamp-1
	for _, span := range spans {
		resolved = min(resolved, frontier.Get(span))
	}
	l.visitQueries(false, func(q *query) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if !q.isRemoved.Load() && q.readSet.OverlapsAny(spans) {
			raiseTimestamp(&q.cell.changedAt, stamp.Timestamp)
			if label := q.current.label.Timestamp; label < stamp.Timestamp {
				q.firstChangedAt = cmp.Or(q.firstChangedAt, max(resolved, label)+1) // the earliest commit that may have been missed
			}
			l.scheduleChange(q, change{stamp: stamp}, reason, true)
		}
	})
}

// ObserveFrontier queues the parked queries that have nothing left to wait for.
func (l *feedListener) ObserveFrontier(frontier kv.Frontier) {
	l.parkMutex.Lock()
	l.parked = slices.DeleteFunc(l.parked, func(q *query) bool {
		isReady := q.advanceUnresolved(frontier)
		if isReady {
			l.ready = append(l.ready, q)
		}
		return isReady
	})
	l.parkMutex.Unlock()
	for _, q := range l.ready {
		q.mutex.Lock()
		l.enqueueQuery(q)
		q.mutex.Unlock()
	}
	clear(l.ready)
	l.ready = l.ready[:0]
}

// advanceUnresolved reports whether a parked query has nothing left to wait for.
func (q *query) advanceUnresolved(frontier kv.Frontier) bool {
	q.unresolved = q.unresolved.SkipResolved(frontier, q.pinned.Timestamp)
	return len(q.unresolved) == 0 || q.isRemoved.Load()
}

// observeCatalog makes every query check its function if stamp has a new catalog version.
func (s *Scheduler) observeCatalog(stamp kv.Stamp) {
	isDeployed := func() bool {
		deployed := s.deployed.Load()
		return stamp.CatalogVersion != deployed.CatalogVersion && stamp.Timestamp > deployed.Timestamp
	}
	if !isDeployed() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isDeployed() {
		return
	}
	s.deployed.Store(new(stamp))
	reason := &cause{isBackground: true, isBulk: true}
	for _, q := range s.queries {
		if q != nil {
			q.mutex.Lock()
			s.raiseTarget(q, stamp, reason)
			s.skipBackoff(q)
			q.mutex.Unlock()
		}
	}
}
