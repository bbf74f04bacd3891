package cache

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
)

// PrefetchRanges implements function.Snapshot. It leaves to Scan each span that could make it wait for a lock or a stalled region,
// since the run may never reach that span.
func (s *Snapshot) PrefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error {
	c, timestamp, frontier := s.cache, s.options.At.Timestamp, s.cache.GetFrontier()
	progress := scan{expectedCount: expectedCount}
	var requests []kv.ReadRange
	for _, span := range spans {
		if !s.checkBounds(span) || bytes.Compare(span.Start, span.End) >= 0 {
			continue
		}
		_, cached := c.findLeadingPart(span, reverse, timestamp, s.level)
		if cached == nil && s.isResolved(frontier, span) && !s.isStalled(getLeadingKey(span, reverse).Start) {
			requests = append(requests, kv.ReadRange{Span: cloneSpan(span), Reverse: reverse, Limit: progress.chooseLimit(true), CanSkip: true})
		}
	}
	if len(requests) < 2 || s.err != nil {
		return s.err
	}
	if s.canRequestLoad() {
		s.requestLoad(requests)
		return s.err
	}
	for requestIndex, result := range s.readStorage(requests) {
		if result.IsSkipped {
			continue
		}
		c.mutex.Lock()
		c.installRange(c.draft.loadResult(requests[requestIndex], result, timestamp), s.level)
		c.mutex.Unlock()
	}
	return s.err
}
