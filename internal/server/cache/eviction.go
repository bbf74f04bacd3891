package cache

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// sweepPeriod is the duration of one pass of the idle sweep over the whole cache.
	sweepPeriod = time.Minute
	// idleHistoryMicroseconds is how far behind the frontier the idle sweep leaves superseded versions.
	idleHistoryMicroseconds = 10_000_000
)

// usageLevel is the counter of a CLOCK policy. A read raises it to the reader's level. A sweep
// lowers it, and evicts the entries that it finds at zero.
type usageLevel = uint32

const (
	// usedByTransaction entries are also lowered by the idle sweep, so they last only while in use.
	usedByTransaction usageLevel = 1
	// usedByQuery entries stay until memory runs out: a subscription may re-run after hours.
	usedByQuery usageLevel = 2
)

type usage struct {
	level atomic.Uint32
}

// raise writes only on a change, so that readers of a hot entry share its cache line.
func (u *usage) raise(level usageLevel) {
	if u.level.Load() < level {
		u.level.Store(level)
	}
}

// expireUnlessRead leaves the entry to the idle sweep after a write. A query that still reads what
// was written re-runs, and so raises the level again.
func (u *usage) expireUnlessRead() { u.level.Store(usedByTransaction) }

// lower decrements a level of at most maxLevel, and reports whether the entry is to be evicted.
func (u *usage) lower(maxLevel usageLevel) bool {
	level := u.level.Load()
	if level > 0 && level <= maxLevel {
		u.level.Store(level - 1)
	}
	return level == 0
}

// clockHand is the position of a sweep.
type clockHand struct {
	shard      uint64
	segmentKey []byte
}

func (c *Cache) getMemoryBytes() int { return c.points.getMemoryBytes() + c.segments.byteCount }

// enforceMemoryLimit requires c.mutex.
func (c *Cache) enforceMemoryLimit() {
	before := c.points.count + c.segments.count
	for c.getMemoryBytes() > c.maxBytes {
		c.advanceHand(&c.evictionHand,
			func(s *slot) bool { return s.usage.lower(usedByQuery) }, func(s *segment) bool { return s.usage.lower(usedByQuery) })
	}
	if evictedCount := before - c.points.count - c.segments.count; evictedCount > 0 {
		c.metrics.evictions.Add(float64(evictedCount))
	}
}

// advanceHand sweeps one shard of the points and an equal share of the segments.
func (c *Cache) advanceHand(hand *clockHand, isPointEvicted func(*slot) bool, isSegmentEvicted func(*segment) bool) {
	c.points.removeMatching(hand.shard, isPointEvicted)
	// The shares of one pass sum to the segment count, also when that is below shardCount.
	share := (c.segments.count + int(hand.shard)) / shardCount
	hand.segmentKey = c.segments.removeMatching(hand.segmentKey, share, isSegmentEvicted)
	hand.shard = (hand.shard + 1) % shardCount
}

func (c *Cache) sweepIdleEntries() {
	var hand clockHand
	for !c.closeSignal.Wait(sweepPeriod / shardCount) {
		c.points.prefetchKeys(hand.shard)
		c.mutex.Lock()
		c.advanceHand(&hand, func(s *slot) bool {
			if e := s.entry.load(); e.getCount() > 1 {
				c.points.blocks[hand.shard].recordChange(e)
				c.points.byteCount -= c.foldIdleHistory(&s.entry, kv.Span{Start: e.getKey(0)})
			}
			return s.usage.lower(usedByTransaction)
		}, func(s *segment) bool {
			c.segments.byteCount -= c.foldIdleHistory(&s.entry, s.span)
			return s.usage.lower(usedByTransaction)
		})
		c.log.discardOldCommits(c.host.Now())
		c.mutex.Unlock()
		c.packShards()
	}
}

// foldIdleHistory drops the superseded versions of an entry, and returns the bytes freed. A write keeps
// the version that it replaces, so every row that was ever written would otherwise be cached twice.
func (c *Cache) foldIdleHistory(target *atomicEntry, span kv.Span) int {
	e, frontier := target.load(), c.GetFrontier()
	c.draft.loadEntry(e)
	c.draft.foldHistory(span, max(frontier.GetMinimum(), idleHistoryMicroseconds)-idleHistoryMicroseconds, frontier)
	if len(c.draft.versions) == e.getCount() {
		return 0
	}
	folded := newEntry(c.draft.validity, c.draft.versions)
	target.store(folded)
	return len(e) - len(folded)
}
