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
	// maxStepSegmentCount bounds the segments that one hold of Cache.mutex removes, at about 2 µs each.
	maxStepSegmentCount = 2048
	// maxAgedCount bounds one hold of Cache.mutex by enforceMemoryLimit.
	maxAgedCount = 4 * maxStepSegmentCount
)

// usageLevel is the counter of a CLOCK policy, and queryMark. A read raises it to the reader's level. A sweep
// lowers the counter, and evicts the entries that it finds at zero.
type usageLevel = uint32

const (
	counterMask usageLevel = 3
	// queryMark exempts an entry from the idle sweep, however far eviction has lowered its counter.
	queryMark usageLevel = 4
	// usedByTransaction entries are also lowered by the idle sweep, so they last only while in use.
	usedByTransaction usageLevel = 1
	// usedByQuery entries stay until a write, or until memory runs out: a subscription may re-run after hours.
	usedByQuery = queryMark | 2
)

// combineLevels returns the level of an entry that has had both uses.
func combineLevels(a, b usageLevel) usageLevel {
	return (a|b)&queryMark | max(a&counterMask, b&counterMask)
}

type usage struct {
	level atomic.Uint32
}

// raise writes only on a change, so that readers of a hot entry share its cache line.
func (u *usage) raise(level usageLevel) {
	current := u.level.Load()
	if raised := combineLevels(current, level); raised != current {
		u.level.Store(raised)
	}
}

// expireUnlessRead leaves the entry to the idle sweep after a write, since each further write costs a fetch of its value. A query that
// still reads what was written re-runs, and so raises the level again. A write never raises it.
func (u *usage) expireUnlessRead() { u.level.Store(min(u.level.Load()&counterMask, usedByTransaction)) }

// lower decrements the counter, and reports whether the entry is to be evicted, as it is if the counter was at most maxEvictedCounter.
func (u *usage) lower(maxEvictedCounter usageLevel) bool {
	level := u.level.Load()
	if level&counterMask <= maxEvictedCounter {
		return true
	}
	u.level.Store(level - 1)
	return false
}

// lowerIfIdle is lower for the idle sweep.
func (u *usage) lowerIfIdle() bool { return u.level.Load()&queryMark == 0 && u.lower(0) }

// clockHand is the position of a sweep.
type clockHand struct {
	shard      uint64 // the next
	segmentKey []byte
	// pendingCount segments remain of the share of the last shard.
	pendingCount int
}

func (c *Cache) getMemoryBytes() int { return c.points.getMemoryBytes() + c.segments.byteCount }

// GetUsedBytes implements process.Cache.
func (c *Cache) GetUsedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getMemoryBytes()
}

// SetLimitBytes implements process.Cache. It evicts in steps, between which the feed proceeds.
func (c *Cache) SetLimitBytes(limitBytes int) {
	const stepBytes = 512 << 10
	for isDone := false; !isDone; {
		c.mutex.Lock()
		c.maxBytes = max(limitBytes, min(c.maxBytes, c.getMemoryBytes())-stepBytes)
		c.enforceMemoryLimit()
		isDone = c.maxBytes == limitBytes
		c.mutex.Unlock()
	}
}

// enforceMemoryLimit requires c.mutex, which the feed needs. If all entries have been read since the hand passed them, CLOCK would visit
// the whole cache twice before it evicts one. So each maxAgedCount visits make entries with the next higher counter evictable too.
func (c *Cache) enforceMemoryLimit() {
	before := c.points.count + c.segments.count
	for visitedCount := 0; c.getMemoryBytes() > c.maxBytes; {
		maxEvictedCounter := usageLevel(visitedCount / maxAgedCount)
		isEvicted := func(u *usage) bool {
			visitedCount++
			return u.lower(maxEvictedCounter)
		}
		c.advanceHand(&c.evictionHand, func(s *slot) bool { return isEvicted(&s.usage) }, func(s *segment) bool { return isEvicted(&s.usage) })
	}
	if evictedCount := before - c.points.count - c.segments.count; evictedCount > 0 {
		c.metrics.evictions.Add(float64(evictedCount))
	}
}

// advanceHand sweeps one shard of the points and an equal share of the segments. A share above maxStepSegmentCount takes further calls,
// and so do detached segments, which come first.
func (c *Cache) advanceHand(hand *clockHand, isPointEvicted func(*slot) bool, isSegmentEvicted func(*segment) bool) {
	if c.segments.releaseStep() {
		return
	}
	if hand.pendingCount == 0 {
		c.points.removeMatching(hand.shard, isPointEvicted)
		// The shares of one pass sum to the segment count, also when that is below shardCount.
		hand.pendingCount = (c.segments.count + int(hand.shard)) / shardCount
		hand.shard = (hand.shard + 1) % shardCount
	}
	stepCount := min(hand.pendingCount, maxStepSegmentCount)
	hand.segmentKey = c.segments.removeMatching(hand.segmentKey, stepCount, isSegmentEvicted)
	hand.pendingCount -= stepCount
}

func (c *Cache) sweepIdleEntries() {
	var hand clockHand
	for !c.closeSignal.Wait(sweepPeriod / shardCount) {
		c.points.prefetchKeys(hand.shard)
		c.advanceIdleHand(&hand)
		for hand.pendingCount > 0 {
			c.advanceIdleHand(&hand)
		}
		c.packShards()
	}
}

func (c *Cache) advanceIdleHand(hand *clockHand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := hand.shard
	c.advanceHand(hand, func(s *slot) bool {
		if e := s.entry.load(); e.getCount() > 1 {
			c.points.blocks[shard].recordChange(e)
			c.points.byteCount -= c.foldIdleHistory(&s.entry, kv.Span{Start: e.getKey(0)})
		}
		return s.usage.lowerIfIdle()
	}, func(s *segment) bool {
		c.segments.byteCount -= c.foldIdleHistory(&s.entry, s.span)
		return s.usage.lowerIfIdle()
	})
	c.log.discardOldCommits(c.host.Now())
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
