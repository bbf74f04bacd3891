package cache

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	stampTimeout    = time.Second
	stampRetryDelay = 20 * time.Millisecond
)

// Listener observes the feed after the cache has applied it. The calls of each method are serialized.
type Listener interface {
	// ObserveIntents is called before the frontier that covers intents is published. Those of one transaction are mostly
	// adjacent, and one may be reported more than once. That of a cached key is reported with its value, unless it aborts.
	ObserveIntents(intents []kv.Intent)
	// FinishUpdate follows ObserveIntents, once that frontier is published.
	FinishUpdate()
	// ObserveReset reports that any key in spans, which are sorted and disjoint ranges, may have changed
	// at any timestamp up to stamp. It is called after FindChange has begun to report that too, and
	// before the frontier of spans advances. It does not delay the feed.
	ObserveReset(spans []kv.Span, stamp kv.Stamp)
	// ObserveFrontier is called after frontier is published. It must not block.
	ObserveFrontier(frontier kv.Frontier)
}

// SetListener sets the one listener of the cache.
func (c *Cache) SetListener(listener Listener) { c.listener.Store(&listener) }

func (c *Cache) startFollowing() {
	stamp, ok := c.awaitFreshStamp()
	if !ok {
		return
	}
	c.mutex.Lock()
	c.log.start(stamp)
	c.mutex.Unlock()
	c.store.SetFeedFilter(&c.followed)
	c.store.Follow(stamp.Timestamp, c.observeUpdate)
}

// awaitFreshStamp fails only if the cache is closed.
func (c *Cache) awaitFreshStamp() (kv.Stamp, bool) {
	for !c.isClosed.Load() {
		stamp, err := c.store.GetFreshStamp(stampTimeout)
		if err == nil {
			return stamp, true
		}
		c.logger.Debug("change feed is waiting for a timestamp", "error", err)
		host.Sleep(c.host, stampRetryDelay)
	}
	return kv.Stamp{}, false
}

func (c *Cache) observeUpdate(update *kv.FeedUpdate) {
	if c.applyUpdate(update) {
		c.host.Go(c.applyResets)
	}
}

// applyUpdate reports whether a task has to call applyResets.
func (c *Cache) applyUpdate(update *kv.FeedUpdate) (needsTask bool) {
	if len(update.Intents)+len(update.Commits)+len(update.Values) > 0 {
		c.applyWrites(update)
	}
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			c.intents = append(c.intents, kv.Intent{Stamp: commit.Stamp, Key: write.Key})
		}
	}
	// A listener set after this load registers its read sets later, and finds changes in the log.
	if listener := c.listener.Load(); listener != nil && len(c.intents) > 0 {
		(*listener).ObserveIntents(c.intents)
		defer (*listener).FinishUpdate()
	}
	clear(c.intents)
	c.intents = c.intents[:0]
	delivered := c.fetches.applyTo(update.Frontier)
	c.frontierMutex.Lock()
	defer c.frontierMutex.Unlock()
	needsTask = len(update.Resets) > 0 && c.queueReset(update.Resets)
	c.delivered = delivered
	c.publishFrontier()
	if update.Stamp != *c.appliedStamp.Load() {
		c.appliedStamp.Store(new(update.Stamp))
	}
	return needsTask
}

// GetRecentStamp returns a snapshot for a run whose reads will be validated. It prefers the position of the feed, since cached
// keys cannot answer a later one yet.
func (c *Cache) GetRecentStamp() kv.Stamp {
	applied, newest := *c.appliedStamp.Load(), c.store.GetNewestStamp()
	if applied.CatalogVersion != newest.CatalogVersion || applied.Timestamp == 0 || applied.Timestamp < kv.SubtractDuration(newest.Timestamp, resolveTimeout) {
		return newest
	}
	return applied
}

// publishFrontier requires c.frontierMutex.
func (c *Cache) publishFrontier() {
	frontier := c.delivered
	for _, held := range [...]*reset{c.activeReset, c.nextReset} {
		if held != nil {
			frontier = &heldFrontier{frontier, *held}
		}
	}
	c.frontier.Store(&frontier)
	if listener := c.listener.Load(); listener != nil {
		(*listener).ObserveFrontier(frontier)
	}
	for _, waiter := range c.frontierWaiters {
		waiter.Notify()
	}
	c.frontierWaiters = c.frontierWaiters[:0]
}

func (c *Cache) applyWrites(update *kv.FeedUpdate) {
	now := c.host.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for intents := range slices.Chunk(update.Intents, maxLookupCount) {
		c.applyIntents(intents, update.FetchValue, now)
	}
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			c.applyWrite(commit.Stamp, write, now)
		}
	}
	for _, fetched := range update.Values {
		c.metrics.fetchSeconds.Observe((now - c.fetches.remove(fetched.Intent)).Seconds())
		if fetched.Outcome != kv.IntentAborted {
			c.intents = append(c.intents, fetched.Intent)
		}
		switch fetched.Outcome {
		case kv.IntentCommitted:
			c.applyWrite(fetched.Stamp, kv.Pair{Key: fetched.Key, Value: fetched.Value}, now)
		case kv.IntentUnknown:
			c.uncacheKey(fetched.Intent, now)
		}
	}
	c.log.discardOldCommits(now)
	c.enforceMemoryLimit()
}

// applyIntents takes up to maxLookupCount intents, whose cache misses overlap.
func (c *Cache) applyIntents(intents []kv.Intent, fetchValue func(kv.Intent), now time.Duration) {
	var hashes [maxLookupCount]keyHashes
	for index, intent := range intents {
		hashes[index] = c.hashChains(intent.Key)
		memory.Prefetch(c.points.getInitialSlot(hashes[index].key))
		c.segments.filter.Prefetch(hashes[index].groups)
		c.log.prefetchHeads(hashes[index])
	}
	for index, intent := range intents {
		state := valueSkipped
		if c.isCached(intent.Key, hashes[index]) {
			state = valueRequested
			c.fetches.add(intent, hashes[index].key, now)
			fetchValue(intent)
		} else {
			c.intents = append(c.intents, intent)
		}
		c.log.appendWrite(loggedWrite{Pair: kv.Pair{Key: intent.Key}, stamp: intent.Stamp, state: state}, hashes[index], now)
	}
}

func (c *Cache) isCached(key []byte, hashes keyHashes) bool {
	found, _ := c.points.findSlot(key, hashes.key)
	return found != nil || c.segments.filter.MayContainInRange(hashes.groups) && c.segments.findContaining(key) != nil
}

func (c *Cache) applyWrite(stamp kv.Stamp, write kv.Pair, now time.Duration) {
	hashes := c.hashChains(write.Key)
	c.log.appendWrite(loggedWrite{Pair: write, stamp: stamp, state: valueKnown}, hashes, now)
	c.writePoint(stamp, write, hashes.key)
	if c.segments.filter.MayContainInRange(hashes.groups) {
		c.writeSegment(stamp, write)
	}
}

// uncacheKey treats an intent as if the key had not been cached.
func (c *Cache) uncacheKey(intent kv.Intent, now time.Duration) {
	hash := c.hashKey(intent.Key)
	c.log.appendWrite(loggedWrite{Pair: kv.Pair{Key: intent.Key}, stamp: intent.Stamp, state: valueSkipped}, c.hashChains(intent.Key), now)
	if found, _ := c.points.findSlot(intent.Key, hash); found != nil {
		c.points.removeKey(intent.Key, hash)
	}
	if found := c.segments.findContaining(intent.Key); found != nil {
		c.segments.replaceRange(found.span, nil, 0)
	}
}

func (c *Cache) writePoint(stamp kv.Stamp, write kv.Pair, hash uint64) {
	found, e := c.points.findSlot(write.Key, hash)
	switch {
	case found == nil || !c.draftWrite(e, kv.Span{Start: write.Key}, stamp, write):
	case c.draft.isOversized():
		c.points.removeKey(write.Key, hash)
	default:
		found.usage.expireUnlessRead()
		c.points.putEntry(newEntry(c.draft.validity, c.draft.versions), hash, 0)
	}
}

func (c *Cache) writeSegment(stamp kv.Stamp, write kv.Pair) {
	found := c.segments.findSegment(write.Key, false)
	switch {
	case found == nil || !c.draftWrite(found.entry.load(), found.span, stamp, write):
	case c.draft.isOversized():
		c.segments.replaceRange(found.span, nil, 0)
	case len(write.Value) == 0 && c.draft.isEmpty():
		found.usage.expireUnlessRead()
		c.segments.replaceRange(c.mergeEmptyNeighbors(found.span), &c.draft, 0)
	default:
		c.segments.updateSegment(found, &c.draft)
	}
}

// draftWrite sets c.draft to the entry of span with write applied, and reports whether it differs.
func (c *Cache) draftWrite(e entry, span kv.Span, stamp kv.Stamp, write kv.Pair) bool {
	c.draft.loadEntry(e)
	if !c.draft.addVersion(version{write.Key, write.Value, stamp.Timestamp}) {
		return false
	}
	c.draft.compactHistory(span, c.GetFrontier())
	return true
}

func toRange(span kv.Span) kv.Span {
	if span.IsPoint() {
		span.End = kv.GetSuccessor(span.Start)
	}
	return span
}
