package kvclient

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// route is one announcement of a region's leader. Until it is withdrawn, it owns every segment of
// the region. A frontier reads only the fields that do not change.
type route struct {
	region         *wire.Region
	term           uint64
	stream         *stream
	announcementID uint64

	isWithdrawn bool
}

// isOlder orders overlapping announcements.
func (r *route) isOlder(other *route) bool {
	if r.region.Generation != other.region.Generation {
		return r.region.Generation < other.region.Generation
	}
	return r.term < other.term
}

// spanTable is the working copy of the frontier, which is also the routing table.
//
// No key's resolved timestamp ever falls: before a source stops counting for a segment, or takes a
// hold below what it has resolved, raiseFloors copies its values into the floors.
type spanTable struct {
	frontier

	isShared        bool // a published frontier has the same segments array
	summaries       []sourceSummary
	detachedMinimum kv.Timestamp // the lowest floor of the detached segments
}

// sourceSummary caches what the last publish found in the segments of one source.
type sourceSummary struct {
	hasSegments bool
	maxFloor    kv.Timestamp
	source      *source // for which minimum was computed
	minimum     kv.Timestamp
}

func newSpanTable() spanTable {
	return spanTable{frontier: frontier{segments: []segment{{start: KeySpace.Start, sourceIndex: detached}}}}
}

// addSource returns the index of a new source.
func (t *spanTable) addSource() int {
	t.sources = append(t.sources, &source{})
	t.summaries = append(t.summaries, sourceSummary{})
	return len(t.sources) - 1
}

// findRoute returns the newest route that was announced for key, or nil.
func (t *spanTable) findRoute(key []byte) *route {
	return t.segments[t.findSegment(key)].route
}

// areRoutesResolved reports whether every key has a leader that has resolved it at timestamp.
func (t *spanTable) areRoutesResolved(timestamp kv.Timestamp) bool {
	for index, segment := range t.segments {
		if getIfUsable(segment.route) == nil {
			return false
		}
		if resolved, _ := t.sources[segment.route.stream.index].getResolved(t.getSegmentSpan(index)); resolved < timestamp {
			return false
		}
	}
	return true
}

// unshareSegments must precede every change of the segments.
func (t *spanTable) unshareSegments() {
	if t.isShared {
		t.segments, t.isShared = slices.Clone(t.segments), false
	}
}

// setAllFloors starts the frontier at timestamp. No segment may be attached yet.
func (t *spanTable) setAllFloors(timestamp kv.Timestamp) {
	t.unshareSegments()
	for index := range t.segments {
		t.segments[index].floor = timestamp
	}
}

// addRoute withdraws the routes that added overlaps, unless one of them is newer. It reports
// whether added took their place.
func (t *spanTable) addRoute(added *route) bool {
	span := added.region.GetSpan()
	first, end := t.findSegments(span)
	var replaced []*route
	for _, segment := range t.segments[first:end] {
		if segment.route == nil {
			continue
		}
		if added.isOlder(segment.route) {
			added.isWithdrawn = true
			return false
		}
		replaced = append(replaced, segment.route)
	}
	for _, old := range replaced {
		t.withdrawRoute(old)
	}
	t.splitSegment(span.Start)
	t.splitSegment(span.End)
	t.updateSegments(span, func(segment *segment) { segment.route = added })
	return true
}

// attachRoute lets the route's stream advance its segments.
func (t *spanTable) attachRoute(attached *route) {
	t.updateSegments(attached.region.GetSpan(), func(segment *segment) { segment.sourceIndex = attached.stream.index })
}

// withdrawRoute leaves the route's keys resolved where they are.
func (t *spanTable) withdrawRoute(withdrawn *route) {
	if withdrawn.isWithdrawn {
		return
	}
	withdrawn.isWithdrawn = true
	t.raiseFloors(withdrawn.region.GetSpan())
	t.updateSegments(withdrawn.region.GetSpan(), func(segment *segment) { segment.sourceIndex = detached })
}

func (t *spanTable) updateSegments(span kv.Span, update func(*segment)) {
	t.unshareSegments()
	first, end := t.findSegments(span)
	for index := first; index < end; index++ {
		update(&t.segments[index])
	}
}

// splitSegment makes a segment start at key.
func (t *spanTable) splitSegment(key []byte) {
	index := t.findSegment(key)
	if right := t.segments[index]; KeySpace.Contains(key) && !bytes.Equal(right.start, key) {
		right.start, right.startPrefix = key, newKeyPrefix(key)
		t.unshareSegments()
		t.segments = slices.Insert(t.segments, index+1, right)
	}
}

// raiseFloors makes the floor of every key in span its resolved timestamp. Segments are split at
// holds, so that a locked key does not hold back its neighbors.
func (t *spanTable) raiseFloors(span kv.Span) {
	t.unshareSegments()
	first, end := t.findSegments(span)
	var pieces []segment
	for index := first; index < end; index++ {
		whole := t.segments[index]
		if whole.sourceIndex == detached {
			pieces = append(pieces, whole)
			continue
		}
		source := t.sources[whole.sourceIndex]
		for _, start := range append([][]byte{whole.start}, source.listBoundaries(t.getSegmentSpan(index))...) {
			piece := whole
			resolved, _ := source.getResolved(kv.Span{Start: start})
			piece.start, piece.startPrefix, piece.floor = start, newKeyPrefix(start), max(whole.floor, resolved)
			pieces = append(pieces, piece)
		}
	}
	t.segments = slices.Replace(t.segments, first, end, pieces...)
}

// publishFrontier returns an immutable copy of the frontier.
func (t *spanTable) publishFrontier() *frontier {
	if !t.isShared {
		t.mergeSegments()
		t.summarizeSegments()
		t.isShared = true
	}
	published := &frontier{segments: t.segments, sources: slices.Clone(t.sources), minimum: t.detachedMinimum, unheldMinimum: t.detachedMinimum}
	for index := range t.summaries {
		summary := &t.summaries[index]
		if !summary.hasSegments {
			continue
		}
		if summary.source != t.sources[index] {
			summary.source, summary.minimum = t.sources[index], t.computeSourceMinimum(index)
		}
		published.minimum = min(published.minimum, summary.minimum)
		published.unheldMinimum = min(published.unheldMinimum, summary.source.timestamp)
		if holds := summary.source.holds; holds != nil {
			published.unheldMinimum = min(published.unheldMinimum, holds.lowestRangeBound)
			published.heldKeys.addFilter(&holds.pointKeys)
		}
	}
	return published
}

// mergeSegments joins the neighbors of one route whose floors no longer make a difference.
func (t *spanTable) mergeSegments() {
	getSourceResolved := func(index int) kv.Timestamp {
		if t.segments[index].sourceIndex == detached {
			return 0
		}
		resolved, _ := t.sources[t.segments[index].sourceIndex].getResolved(t.getSegmentSpan(index))
		return resolved
	}
	// leftResolved is carried along, since computing it again visits every held key of the left segment.
	merged, leftResolved := t.segments[:1], getSourceResolved(0)
	for index := 1; index < len(t.segments); index++ {
		left, right, rightResolved := &merged[len(merged)-1], t.segments[index], getSourceResolved(index)
		leftResolved = min(leftResolved, rightResolved)
		if left.route != right.route || left.floor != right.floor && leftResolved < max(left.floor, right.floor) {
			merged, leftResolved = append(merged, right), rightResolved
		}
	}
	t.segments = merged
}

func (t *spanTable) summarizeSegments() {
	clear(t.summaries)
	t.detachedMinimum = maxTimestamp
	for index := range t.segments {
		if segment := &t.segments[index]; segment.sourceIndex == detached {
			t.detachedMinimum = min(t.detachedMinimum, segment.floor)
		} else {
			summary := &t.summaries[segment.sourceIndex]
			summary.hasSegments, summary.maxFloor = true, max(summary.maxFloor, segment.floor)
		}
	}
}

// computeSourceMinimum returns the lowest resolved timestamp in the segments of one source.
func (t *spanTable) computeSourceMinimum(sourceIndex int) kv.Timestamp {
	minimum := maxTimestamp
	includeSpan := func(span kv.Span) {
		first, end := t.findSegments(span)
		for index := first; index < end; index++ {
			if t.segments[index].sourceIndex == sourceIndex {
				resolved, _ := t.getSegmentResolved(index, span)
				minimum = min(minimum, resolved)
			}
		}
	}
	source := t.sources[sourceIndex]
	if source.timestamp < t.summaries[sourceIndex].maxFloor {
		includeSpan(KeySpace) // only until a new leader passes its predecessor
		return minimum
	}
	minimum = source.timestamp
	source.holds.visitOverlapping(KeySpace, func(held *heldSpan) {
		if held.hold.Bound < minimum {
			includeSpan(held.span)
		}
	})
	return minimum
}
