package cache

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// reset is a set of spans whose commits may have been missed. Uncaching them visits every point, and
// finding their readers visits every read set, so a background task does both. Meanwhile the published
// frontier of the spans stays where it was, and that of all other keys advances.
type reset struct {
	spans kv.SpanSet // ranges
	// previous is a frontier from before the first missed commit.
	previous kv.Frontier
}

// heldFrontier is delivered, except in the spans of a reset.
type heldFrontier struct {
	delivered kv.Frontier
	reset
}

func (f *heldFrontier) Get(span kv.Span) kv.Timestamp {
	if f.spans.Overlaps(span) {
		return min(f.previous.Get(span), f.delivered.Get(span))
	}
	return f.delivered.Get(span)
}

func (f *heldFrontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return f.delivered.IsResolved(span, timestamp) && (!f.spans.Overlaps(span) || f.previous.IsResolved(span, timestamp))
}

func (f *heldFrontier) GetMinimum() kv.Timestamp {
	return min(f.previous.GetMinimum(), f.delivered.GetMinimum())
}

func (f *heldFrontier) DescribeHolder(span kv.Span) string {
	if f.Get(span) < f.delivered.Get(span) {
		return "a reset of the change feed, which this server is applying"
	}
	return f.delivered.DescribeHolder(span)
}

// queueReset adds spans to the next reset, whose frontier may thereby fall back to that of its first
// spans. It reports whether no task is applying resets yet, and requires c.frontierMutex.
func (c *Cache) queueReset(spans []kv.Span) (needsTask bool) {
	needsTask = c.activeReset == nil && c.nextReset == nil
	if c.nextReset == nil {
		c.nextReset = &reset{previous: c.delivered}
	}
	merged := slices.Clone(c.nextReset.spans) // a published frontier shares them
	for _, span := range spans {
		merged = append(merged, toRange(span))
	}
	c.nextReset.spans = kv.NewSpanSet(merged)
	return needsTask
}

// applyResets runs until no reset is queued.
func (c *Cache) applyResets() {
	for spans := c.advanceReset(); spans != nil; spans = c.advanceReset() {
		// A missed commit is bounded only by a stamp requested after its reset.
		stamp, ok := c.awaitFreshStamp()
		if !ok {
			return
		}
		c.metrics.resets.Inc()
		c.logger.Info("change feed was reset", "span_count", len(spans), "first_span", spans[0].String())
		c.removeSpans(spans, stamp)
		if listener := c.listener.Load(); listener != nil {
			(*listener).ObserveReset(spans, stamp)
		}
	}
}

// advanceReset releases the frontier of the active reset, and returns the spans of the next one, or nil.
func (c *Cache) advanceReset() []kv.Span {
	c.frontierMutex.Lock()
	defer c.frontierMutex.Unlock()
	c.activeReset, c.nextReset = c.nextReset, nil
	if c.publishFrontier(); c.activeReset == nil {
		return nil
	}
	return c.activeReset.spans
}

// removeSpans uncaches spans, and holds c.mutex for one span of the segments or one shard of the points at a time. Raising the floor
// first keeps a fill from before the reset out of the parts that are done.
func (c *Cache) removeSpans(spans []kv.Span, resetStamp kv.Stamp) {
	c.mutex.Lock()
	c.log.raiseFloor(resetStamp)
	c.mutex.Unlock()
	for _, span := range spans {
		c.uncacheRange(span)
	}
	for shard := range uint64(shardCount) {
		c.points.prefetchKeys(shard)
		c.mutex.Lock()
		c.points.removeMatching(shard, func(s *slot) bool { return kv.SpanSet(spans).Contains(s.entry.load().getKey(0)) })
		c.mutex.Unlock()
	}
}
