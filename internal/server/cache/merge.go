package cache

import (
	"bytes"
	"math"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// mergeEmptyNeighbors extends c.draft, the content of span, over the adjacent segments if neither it
// nor they hold a row, and returns its new span. Otherwise a scan from the head of a queue would visit
// every segment that the queue has passed through, and keep it cached. It requires c.mutex.
func (c *Cache) mergeEmptyNeighbors(span kv.Span) kv.Span {
	if !c.draft.isEmpty() {
		return span
	}
	for {
		if before := c.segments.findSegment(span.Start, true); before != nil && bytes.Equal(before.span.End, span.Start) && c.mergeEmptySegment(before, span, 0) {
			span.Start = before.span.Start
		} else if after := c.segments.findSegment(span.End, false); after != nil && bytes.Equal(after.span.Start, span.End) && c.mergeEmptySegment(after, span, len(c.draft.versions)) {
			span.End = after.span.End
		} else {
			return span
		}
		c.draft.compactHistory(span, c.GetFrontier())
	}
}

// mergeEmptySegment inserts the versions of neighbor into c.draft at index, and reports whether it
// could. The part with the lower base takes the higher one, and then ignores writes at or below that,
// so none of those may still be undelivered.
func (c *Cache) mergeEmptySegment(neighbor *segment, span kv.Span, index int) bool {
	var other draft
	if other.loadEntry(neighbor.entry.load()); !other.isEmpty() {
		return false
	}
	// A result that is split again would be merged again, by each deletion of a large transaction.
	frontier := c.GetFrontier()
	isTooLarge := func() bool {
		return len(other.versions) > 0 && sumSizes(other.versions)+sumSizes(c.draft.versions) > maxSegmentBytes
	}
	if isTooLarge() {
		if other.foldHistory(neighbor.span, math.MaxUint64, frontier); isTooLarge() {
			return false
		}
	}
	base, raised := c.draft.base, neighbor.span
	if other.base > base {
		base, raised = other.base, span
	}
	if frontier.GetMinimum() < base && frontier.Get(raised) < base {
		return false
	}
	c.draft.validity, c.draft.versions = validity{base, min(c.draft.limit, other.limit)}, slices.Insert(c.draft.versions, index, other.versions...)
	return true
}
