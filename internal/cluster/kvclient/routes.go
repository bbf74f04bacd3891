package kvclient

import (
	"bytes"
	"math"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// route is one term of a region's leader, under one descriptor. Until it is withdrawn, it owns every segment of the region.
type route struct {
	*wire.Route
	node        *node
	isWithdrawn bool
}

// isOlder orders overlapping routes.
func (r *route) isOlder(other *route) bool {
	if r.Region.Generation != other.Region.Generation {
		return r.Region.Generation < other.Region.Generation
	}
	return r.Term < other.Term
}

// isUsable reports whether the route, which may be nil, leads to a reachable leader.
func (r *route) isUsable() bool { return r != nil && !r.isWithdrawn && r.node.isReachable }

// routeTable maps keys to the newest route that has covered them.
type routeTable struct {
	segments []segment // by start; they tile kv.KeySpace
	// maxLegacyRequestMillis is the highest of all routes, or infinite while some key has had none.
	maxLegacyRequestMillis uint64
	isComplete             bool // every key has a usable route
}

// segment is the keys from start to the start of the next segment.
type segment struct {
	startPrefix keyPrefix // decides most comparisons without following start
	start       []byte
	route       *route // or nil
	// heldAt is the position of the feed when the route became unusable, or 0 while it is usable.
	heldAt kv.Timestamp
}

// keyPrefix is the first 24 bytes of a key, padded with zeros. The regions of a table share far more than 8.
type keyPrefix [3]uint64

func newKeyPrefix(key []byte) (prefix keyPrefix) {
	for index := range prefix {
		prefix[index] = kv.GetKeyHead(key[min(8*index, len(key)):])
	}
	return prefix
}

func newRouteTable() routeTable {
	return routeTable{segments: []segment{{start: kv.KeySpace.Start}}, maxLegacyRequestMillis: math.MaxUint64}
}

// findSegment returns the index of the segment that contains key, or of the nearest one.
func (t *routeTable) findSegment(key []byte) int {
	prefix := newKeyPrefix(key)
	low, high := 0, len(t.segments) // the answer is in [low, high)
	for high-low > 1 {
		middle := int(uint(low+high) >> 1)
		candidate := &t.segments[middle]
		if order := slices.Compare(candidate.startPrefix[:], prefix[:]); order < 0 || order == 0 && bytes.Compare(candidate.start, key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// findSegments returns the indexes [first, end) of the segments that overlap span. There is at least one.
func (t *routeTable) findSegments(span kv.Span) (first, end int) {
	first = t.findSegment(span.Start)
	if span.IsPoint() || bytes.Compare(span.End, t.getSegmentSpan(first).End) <= 0 {
		return first, first + 1
	}
	last := t.findSegment(span.End)
	if bytes.Equal(t.segments[last].start, span.End) {
		return first, last
	}
	return first, last + 1
}

func (t *routeTable) getSegmentSpan(index int) kv.Span {
	if index+1 == len(t.segments) {
		return kv.Span{Start: t.segments[index].start, End: kv.KeySpace.End}
	}
	return kv.Span{Start: t.segments[index].start, End: t.segments[index+1].start}
}

// findRoute returns the newest route that has covered key, or nil.
func (t *routeTable) findRoute(key []byte) *route { return t.segments[t.findSegment(key)].route }

// findLeader returns the route of the region that contains key, or nil while that has no reachable leader.
func (t *routeTable) findLeader(key []byte) *route {
	if found := t.findRoute(key); found.isUsable() {
		return found
	}
	return nil
}

// findScanStart returns the newest route of the key at which a scan begins, or nil.
func (t *routeTable) findScanStart(readRange kv.ReadRange) *route {
	if !readRange.Reverse {
		return t.findRoute(readRange.Span.Start)
	}
	_, end := t.findSegments(readRange.Span)
	return t.segments[end-1].route
}

// findScanLeader is findLeader for the key at which a scan begins.
func (t *routeTable) findScanLeader(readRange kv.ReadRange) *route {
	if found := t.findScanStart(readRange); found.isUsable() {
		return found
	}
	return nil
}

// addRoute withdraws the routes that added overlaps. If one of them is newer, it withdraws added instead.
func (t *routeTable) addRoute(added *route) {
	span := added.Region.GetSpan()
	first, end := t.findSegments(span)
	isNewer := func(s segment) bool { return s.route != nil && added.isOlder(s.route) }
	added.isWithdrawn = span.IsPoint() || span.IsEmpty() || !kv.KeySpace.Covers(span) || slices.ContainsFunc(t.segments[first:end], isNewer)
	if added.isWithdrawn {
		return
	}
	t.splitSegment(span.Start)
	t.splitSegment(span.End)
	first, end = t.findSegments(span)
	for index := first; index < end; index++ {
		if old := t.segments[index].route; old != nil {
			old.isWithdrawn = true
		}
		t.segments[index].route = added
	}
}

// splitSegment makes a segment start at key.
func (t *routeTable) splitSegment(key []byte) {
	index := t.findSegment(key)
	if right := t.segments[index]; kv.KeySpace.Contains(key) && !bytes.Equal(right.start, key) {
		right.start, right.startPrefix = key, newKeyPrefix(key)
		t.segments = slices.Insert(t.segments, index+1, right)
	}
}

// summarize follows changes of the routes or of their reachability.
func (t *routeTable) summarize() {
	t.maxLegacyRequestMillis, t.isComplete = 0, true
	for index := range t.segments {
		current := t.segments[index].route
		if current == nil {
			t.maxLegacyRequestMillis = math.MaxUint64
		} else {
			t.maxLegacyRequestMillis = max(t.maxLegacyRequestMillis, current.MaxLegacyRequestMillis)
		}
		t.isComplete = t.isComplete && current.isUsable()
	}
	t.joinSegments()
}

// joinSegments follows merges of regions. Segments with different holds stay apart, since no frontier may fall.
func (t *routeTable) joinSegments() {
	t.segments = slices.CompactFunc(t.segments, func(a, b segment) bool { return a.route == b.route && a.heldAt == b.heldAt })
}

// updateHolds sets heldAt to feedPosition in the segments whose route has become unusable, and clears it in the usable segments.
func (t *routeTable) updateHolds(feedPosition kv.Timestamp) {
	for index := range t.segments {
		if s := &t.segments[index]; s.route.isUsable() {
			s.heldAt = 0
		} else if s.heldAt == 0 {
			s.heldAt = feedPosition
		}
	}
	t.joinSegments()
}
