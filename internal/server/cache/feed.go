package cache

import (
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/memory"
)

const (
	stampTimeout    = time.Second
	stampRetryDelay = 20 * time.Millisecond
)

// KeySpace is the span of all keys.
var KeySpace = kv.Span{Start: []byte{0}, End: kv.MaxKey}

// Listener observes the feed after the cache has applied it. The calls of each method are serialized.
type Listener interface {
	// ObserveCommits is called before the frontier that covers commits is published.
	ObserveCommits(commits []kv.Commit)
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
	c.log.floor = stamp
	c.mutex.Unlock()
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
	if len(update.Commits) > 0 {
		c.applyCommits(update.Commits)
		// A listener set after this load registers its read sets later, and finds changes in the log.
		if listener := c.listener.Load(); listener != nil {
			(*listener).ObserveCommits(update.Commits)
		}
	}
	c.frontierMutex.Lock()
	defer c.frontierMutex.Unlock()
	needsTask = len(update.Resets) > 0 && c.queueReset(update.Resets)
	c.delivered = update.Frontier
	c.publishFrontier()
	return needsTask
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
}

func (c *Cache) applyCommits(commits []kv.Commit) {
	now := c.host.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, commit := range commits {
		for _, write := range commit.Writes[:min(len(commit.Writes), maxLookupCount)] {
			hash := c.hashKey(write.Key)
			memory.Prefetch(c.points.getHomeSlot(hash))
			memory.Prefetch(&c.log.newestWrites[hash%keyFilterSize])
		}
	}
	for _, commit := range commits {
		for _, write := range commit.Writes {
			hash := c.hashKey(write.Key)
			c.log.appendWrite(loggedWrite{write, commit.Stamp}, hash, now)
			c.writePoint(commit.Stamp, write, hash)
			c.writeSegment(commit.Stamp, write)
		}
	}
	c.log.discardOldCommits(now)
	c.enforceMemoryLimit()
}

func (c *Cache) writePoint(stamp kv.Stamp, write kv.Pair, hash uint64) {
	found, e := c.points.findSlot(write.Key, hash)
	switch {
	case found == nil || !c.draftWrite(e, kv.Span{Start: write.Key}, stamp, write):
	case c.draft.isOversized():
		c.points.removeKey(write.Key, hash)
	default:
		if len(write.Value) == 0 {
			found.usage.expireUnlessRead()
		}
		c.points.putEntry(newEntry(c.draft.base, c.draft.versions), hash, 0)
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
		c.segments.replaceRange(c.mergeEmptyNeighbors(found.span), &c.draft, usedByTransaction)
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
