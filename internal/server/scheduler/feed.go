package scheduler

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/patch"
)

// chooseEarlier returns the lower timestamp that is not 0, if any.
func chooseEarlier(a, b kv.Timestamp) kv.Timestamp { return min(cmp.Or(a, b), cmp.Or(b, a)) }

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
	// firstTimestamp, if not 0, is that of the oldest of the earlier commits that this one stands for.
	firstTimestamp kv.Timestamp
}

// feedListener is the cache.Listener of a Scheduler. Its own fields are scratch space.
type feedListener struct {
	*Scheduler
	keys      [][]byte
	markedIDs []uint32
	ready     []*query
	marked    []markedQuery
	// markCount is the number of queries that the commit at stamp has marked so far. A large commit spans several updates.
	stamp     kv.Stamp
	markCount int
}

// markedQuery is a query that the feed task schedules itself.
type markedQuery struct {
	*query
	change
	class batch.Class
}

// ObserveIntents marks every matching query before it returns, and so before the frontier moves.
func (l *feedListener) ObserveIntents(intents []kv.Intent) {
	for _, intent := range intents {
		l.keys = append(l.keys, intent.Key)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, ids := range l.index.MatchKeys(l.keys) {
		stamp := intents[index].Stamp
		if stamp != l.stamp {
			l.stamp, l.markCount = stamp, 0
		}
		l.markedIDs = l.markedIDs[:0]
		written := patch.NewKeyFilter(l.keys[index])
		for _, id := range ids {
			// The commit of a cached key is reported with its value, and so may follow a newer one. The query is late by its age.
			if changedAt := &l.cells.getCell(id).changedAt; raiseTimestamp(changedAt, stamp.Timestamp) || changedAt.Load() > stamp.Timestamp {
				l.markedIDs = append(l.markedIDs, id)
			}
			l.cells.getCell(id).markKeys(written)
		}
		l.recentWrites.add(l.keys[index], stamp.Timestamp, len(ids))
		l.markCount += len(l.markedIDs)
		// All readers of the key count, or else those that did not read an earlier key of the commit would overtake the others.
		herdSize := max(l.markCount, len(ids))
		class := batch.ChooseUpdateClass(herdSize)
		if class.IsHerd() && len(l.markedIDs) > 0 {
			l.scheduleHerd(herdSize, change{stamp: stamp, key: l.keys[index]}, l.markedIDs)
			continue
		}
		for position, id := range l.markedIDs {
			if l.isFanOutThrottled(l.cells.getCell(id)) {
				l.scheduleHerd(herdSize, change{stamp: stamp, key: l.keys[index]}, l.markedIDs[position:position+1])
				continue
			}
			memory.Prefetch(l.queries[id])
			l.marked = append(l.marked, markedQuery{l.queries[id], change{stamp: stamp, key: l.keys[index]}, class})
		}
	}
	clear(l.keys)
	l.keys = l.keys[:0]
}

// FinishUpdate queues the marked queries, which can run now that their frontier is published.
func (l *feedListener) FinishUpdate() {
	for _, next := range l.marked {
		next.mutex.Lock()
		l.scheduleChange(next.query, next.change, next.class)
		next.mutex.Unlock()
	}
	clear(l.marked)
	l.marked = l.marked[:0]
}

// ObserveReset marks the queries that read any of spans. One that replaces its read set meanwhile finds the
// reset in the log.
func (l *feedListener) ObserveReset(spans []kv.Span, stamp kv.Stamp) {
	class, frontier, resolved := batch.ChooseUpdateClass(math.MaxInt), l.cache.GetFrontier(), stamp.Timestamp-1
	for _, span := range spans {
		resolved = min(resolved, frontier.Get(span))
	}
	l.visitQueries(false, func(q *query) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if !q.isRemoved.Load() && q.readSet.OverlapsAny(spans) {
			raiseTimestamp(&q.cell.changedAt, stamp.Timestamp)
			q.cell.markKeys(patch.AllKeys)
			l.scheduleChange(q, change{stamp: stamp, firstTimestamp: resolved + 1}, class) // from the earliest commit that may have been missed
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
		q.requeue(false)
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

// maxDeployCount exceeds the deploys that fit in staleDelay.
const maxDeployCount = 32

// deploy is a change of the catalog version at a timestamp from minTimestamp to that of firstStamp.
type deploy struct {
	minTimestamp kv.Timestamp
	firstStamp   kv.Stamp
}

// getFirstDeployAbove returns a lower bound of the known deploys that labeled lacks, or 0.
func (s *Scheduler) getFirstDeployAbove(labeled *labeledResult) kv.Timestamp {
	for _, known := range *s.deploys.Load() {
		if label := labeled.label; labeled.result != nil && known.firstStamp.Timestamp > label.Timestamp && known.firstStamp.CatalogVersion != label.CatalogVersion {
			return max(known.minTimestamp, label.Timestamp+1)
		}
	}
	return 0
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
	deploys := *s.deploys.Load()
	s.deploys.Store(new(append(slices.Clone(deploys[max(0, len(deploys)+1-maxDeployCount):]), deploy{s.catalogCheckedAt.Load() + 1, stamp})))
	s.deployed.Store(new(stamp))
	for _, q := range s.queries {
		if q != nil {
			q.mutex.Lock()
			s.raiseTarget(q, stamp, batch.Background)
			s.skipBackoff(q)
			q.mutex.Unlock()
		}
	}
}
