package cache

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// A mutation often scans a range only to find it empty, as a check for a conflicting row does, and pays a round trip for that.
// In a sparse index, one longer read caches the gaps for many such scans. See journal/claim-round-trips.md.
const (
	gapReadPairCount = 256
	// gapReadInterval bounds the waste in a dense index, whose gaps no later scan reads.
	gapReadInterval = 250 * time.Millisecond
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
		return s.fetchRange(request, isShared, canWait)
	}
	part, content := s.fetchRange(s.cache.extendOverGaps(request, prefix), isShared, canWait)
	if content == nil {
		return part, nil
	}
	part = part.Intersect(request.Span)
	s.cache.recordMiss(prefix, content.visitPairs(part, false, s.options.At.Timestamp, func(_, _ []byte) bool { return false }))
	return part, content
}

// extendOverGaps extends request to the next cached segment of its index, if the last miss there was empty and a read is due.
func (c *Cache) extendOverGaps(request kv.ReadRange, prefix []byte) kv.ReadRange {
	now, end := c.host.Now(), kv.GetPrefixEnd(prefix)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.gapStates[string(prefix)]
	if !state.wasLastEmpty || now < state.nextReadTime {
		return request
	}
	if next := c.segments.root.Load().findFirstStart(request.Span.End); next != nil && bytes.Compare(next, end) < 0 {
		end = next
	}
	if bytes.Compare(end, request.Span.End) > 0 {
		request.Span.End, request.Limit = end, max(request.Limit, gapReadPairCount)
		c.gapStates[string(prefix)] = gapState{wasLastEmpty: true, nextReadTime: now + gapReadInterval}
	}
	return request
}

func (c *Cache) recordMiss(prefix []byte, isEmpty bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.gapStates[string(prefix)]; state.wasLastEmpty != isEmpty {
		c.gapStates[string(prefix)] = gapState{isEmpty, state.nextReadTime}
	}
}
