package cache

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// A mutation often scans a range only to find it empty, as a check for a conflicting row does, and pays a round trip for that.
// In a sparse index, one longer read caches the gaps for many such scans. See journal/claim-round-trips.md.
const (
	gapReadPairCount = 256
	// gapReadInterval bounds the waste in a dense index, whose gaps no later scan reads.
	gapReadInterval = 250 * time.Millisecond
	// maxReplacedSegmentCount bounds the cached segments that one read of gaps replaces, and so its hold of Cache.mutex.
	maxReplacedSegmentCount = 256
)

// gapState describes the scans of one index that missed the cache.
type gapState struct {
	wasLastEmpty bool
	nextReadTime time.Duration
}

// findIndexPrefix returns nil unless key belongs to an index.
func findIndexPrefix(key []byte) []byte {
	if len(key) == 0 || key[0] != kv.TablePrefix {
		return nil
	}
	if _, byteCount := binary.Uvarint(key[1:]); byteCount > 0 {
		return key[:1+byteCount]
	}
	return nil
}

// fetchWithGaps is fetchRange, but may read beyond request. It returns only the part within request.
func (s *Snapshot) fetchWithGaps(request kv.ReadRange, isShared, canWait bool) (kv.Span, entry) {
	prefix := findIndexPrefix(request.Span.Start)
	if !s.options.ReadsGaps || prefix == nil || request.Reverse || !isShared {
		return s.fetchRange(request, nil, isShared, canWait)
	}
	part, content := s.fetchRange(s.cache.extendOverGaps(request, prefix), request.Span.End, isShared, canWait)
	if content == nil {
		return part, nil
	}
	part = part.Intersect(request.Span)
	s.cache.recordMiss(prefix, content.visitPairs(part, false, s.options.At.Timestamp, func(_, _ []byte) bool { return false }))
	return part, content
}

// extendOverGaps extends request within its index, if the last miss there was empty and a read is due.
func (c *Cache) extendOverGaps(request kv.ReadRange, prefix []byte) kv.ReadRange {
	now := c.host.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.gapStates[string(prefix)]
	if !state.wasLastEmpty || now < state.nextReadTime {
		return request
	}
	end := c.findGapsEnd(kv.Span{Start: request.Span.End, End: kv.GetPrefixEnd(prefix)})
	if bytes.Compare(end, request.Span.End) > 0 {
		request.Span.End, request.Limit = end, max(request.Limit, gapReadPairCount)
		c.gapStates[string(prefix)] = gapState{wasLastEmpty: true, nextReadTime: now + gapReadInterval}
	}
	return request
}

// findGapsEnd returns how far a read of gaps may extend in span. It stops at a segment that a query has read. It passes the other
// segments, since every miss adds one, and they would soon divide the index into more gaps than its reads can load. It requires c.mutex.
func (c *Cache) findGapsEnd(span kv.Span) []byte {
	root, key := c.segments.root.Load(), span.Start
	for passedCount := 0; ; passedCount++ {
		next := root.findFirst(key)
		if next == nil || bytes.Compare(next.span.Start, span.End) >= 0 {
			return span.End
		}
		if passedCount == maxReplacedSegmentCount || next.usage.level.Load()&queryMark != 0 {
			return next.span.Start
		}
		key = next.span.End
	}
}

// trimGaps ends c.draft, the content of span, before the first key from gapStart on that has since had a write whose value was
// skipped, and returns its new span. That write would invalidate the whole fill. gapStart may be nil. It requires c.mutex.
func (c *Cache) trimGaps(span kv.Span, gapStart []byte) kv.Span {
	if gapStart == nil || bytes.Compare(gapStart, span.End) >= 0 {
		return span
	}
	for _, write := range c.findWrites(kv.Span{Start: gapStart, End: span.End}, c.draft.base) {
		if write.state == valueSkipped && bytes.Compare(write.Key, span.End) < 0 {
			span.End = slices.MaxFunc([][]byte{write.Key, gapStart}, bytes.Compare) // a write without a key stands for any key
		}
	}
	c.draft.versions = slices.DeleteFunc(c.draft.versions, func(v version) bool { return bytes.Compare(v.key, span.End) >= 0 })
	return span
}

func (c *Cache) recordMiss(prefix []byte, isEmpty bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.gapStates[string(prefix)]; state.wasLastEmpty != isEmpty {
		c.gapStates[string(prefix)] = gapState{isEmpty, state.nextReadTime}
	}
}
