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
	maxBacklogBytes = 64 << 20
)

// KeySpace is the span of all keys.
var KeySpace = kv.Span{Start: []byte{0}, End: kv.MaxKey}

// Listener observes the feed after the cache has applied it. Calls are serialized and hold no lock.
type Listener interface {
	// ObserveChanges is called before the frontier that covers changes is published.
	ObserveChanges(changes Changes)
	// ObserveFrontier is called after frontier is published.
	ObserveFrontier(frontier kv.Frontier)
}

// Changes is the content of a feed update.
type Changes struct {
	Commits []kv.Commit
	// Any key in Resets may have changed at any timestamp up to ResetStamp.
	Resets     []kv.Span
	ResetStamp kv.Stamp
}

// backlog merges the updates that arrive while the stamp of a reset is being requested.
type backlog struct {
	isActive  bool
	update    kv.FeedUpdate
	byteCount int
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

// observeUpdate applies an update at once, unless it is or follows a reset. A reset is bounded only
// by a stamp requested after it, and no later frontier may be published before that is known.
func (c *Cache) observeUpdate(update *kv.FeedUpdate) {
	c.backlogMutex.Lock()
	if !c.backlog.isActive && len(update.Resets) == 0 {
		c.backlogMutex.Unlock()
		c.applyUpdate(Changes{Commits: update.Commits}, update.Frontier)
		return
	}
	defer c.backlogMutex.Unlock()
	pending := &c.backlog.update
	pending.Resets = append(pending.Resets, update.Resets...)
	pending.Commits = append(pending.Commits, update.Commits...)
	pending.Frontier = update.Frontier
	c.backlog.byteCount += len(update.Resets) * writeOverheadBytes
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			c.backlog.byteCount += getWriteBytes(write)
		}
	}
	if c.backlog.byteCount > maxBacklogBytes {
		pending.Resets, pending.Commits, c.backlog.byteCount = []kv.Span{KeySpace}, nil, 0
	}
	if !c.backlog.isActive {
		c.backlog.isActive = true
		c.host.Go(c.drainBacklog)
	}
}

func (c *Cache) drainBacklog() {
	for {
		c.backlogMutex.Lock()
		update := c.backlog.update
		c.backlog = backlog{isActive: update.Frontier != nil}
		c.backlogMutex.Unlock()
		if update.Frontier == nil {
			return
		}
		changes := Changes{Commits: update.Commits, Resets: MergeSpans(update.Resets)}
		if len(changes.Resets) > 0 {
			var ok bool
			if changes.ResetStamp, ok = c.awaitFreshStamp(); !ok {
				return
			}
			c.metrics.resets.Inc()
			c.logger.Info("change feed was reset", "span_count", len(changes.Resets), "first_span", changes.Resets[0].String())
		}
		c.applyUpdate(changes, update.Frontier)
	}
}

func (c *Cache) applyUpdate(changes Changes, frontier kv.Frontier) {
	listener := c.listener.Load()
	if len(changes.Commits) > 0 || len(changes.Resets) > 0 {
		c.applyChanges(changes)
		// A listener set after this load registers its read sets later, and finds changes in the log.
		if listener = c.listener.Load(); listener != nil {
			(*listener).ObserveChanges(changes)
		}
	}
	c.frontier.Store(&frontier)
	if listener != nil {
		(*listener).ObserveFrontier(frontier)
	}
}

func (c *Cache) applyChanges(changes Changes) {
	if len(changes.Resets) > 0 {
		c.removeSpans(changes.Resets, changes.ResetStamp)
	}
	now := c.host.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, commit := range changes.Commits {
		for _, write := range commit.Writes[:min(len(commit.Writes), maxLookupCount)] {
			hash := c.hashKey(write.Key)
			memory.Prefetch(c.points.getHomeSlot(hash))
			memory.Prefetch(&c.log.newestWrites[hash%keyFilterSize])
		}
	}
	for _, commit := range changes.Commits {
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

// removeSpans uncaches spans, which are sorted and disjoint. Points are unordered, so it visits all
// of them, and holds c.mutex for one shard at a time. Raising the floor first keeps a fill from
// before the reset out of the shards that are done.
func (c *Cache) removeSpans(spans []kv.Span, resetStamp kv.Stamp) {
	c.mutex.Lock()
	c.log.raiseFloor(resetStamp)
	for _, span := range spans {
		c.segments.replaceRange(toRange(span), nil, 0)
	}
	c.mutex.Unlock()
	for shard := range uint64(shardCount) {
		c.points.prefetchKeys(shard)
		c.mutex.Lock()
		c.points.removeMatching(shard, func(s *slot) bool { return containsKey(spans, s.entry.load().getKey(0)) })
		c.mutex.Unlock()
	}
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
