package cache

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/kv"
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
	other.loadEntry(neighbor.entry.load())
	base, raised := c.draft.base, neighbor.span
	if other.base > base {
		base, raised = other.base, span
	}
	if !other.isEmpty() || c.GetFrontier().Get(raised) < base {
		return false
	}
	c.draft.base, c.draft.versions = base, slices.Insert(c.draft.versions, index, other.versions...)
	return true
}
