package kvclient

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// KeySpace holds every valid key.
var KeySpace = kv.Span{Start: []byte{0}, End: kv.MaxKey}

// detached is the source index of a segment that no stream advances.
const detached = -1

// segment is the keys from start to the start of the next segment. A key in it is resolved at
// floor, or at what its source has resolved for that key, whichever is higher.
type segment struct {
	startPrefix keyPrefix // decides most comparisons without following start
	start       []byte
	floor       kv.Timestamp
	sourceIndex int
	route       *route // the newest announcement that covered the keys, or nil
}

// keyPrefix is the first 24 bytes of a key, padded with zeros. The regions of a table share far more than 8.
type keyPrefix [3]uint64

func newKeyPrefix(key []byte) (prefix keyPrefix) {
	for index := range prefix {
		prefix[index] = kv.GetKeyHead(key[min(8*index, len(key)):])
	}
	return prefix
}

func (p *keyPrefix) compare(other *keyPrefix) int { return slices.Compare(p[:], other[:]) }

// frontier implements kv.Frontier. A frame replaces one source and leaves the segments alone, so
// publishing a frontier costs time proportional to the number of nodes, not of regions.
type frontier struct {
	segments []segment // by start; they tile KeySpace
	sources  []*source // by stream index
	minimum  kv.Timestamp
	// Every key that is not in heldKeys is resolved at unheldMinimum.
	unheldMinimum kv.Timestamp
	heldKeys      keyFilter
}

// findSegment returns the index of the segment that contains key, or of the nearest one.
func (f *frontier) findSegment(key []byte) int {
	prefix := newKeyPrefix(key)
	low, high := 0, len(f.segments) // the answer is in [low, high)
	for high-low > 1 {
		middle := int(uint(low+high) >> 1)
		candidate := &f.segments[middle]
		if order := candidate.startPrefix.compare(&prefix); order < 0 || order == 0 && bytes.Compare(candidate.start, key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// findSegments returns the indexes [first, end) of the segments that overlap span. There is at least one.
func (f *frontier) findSegments(span kv.Span) (first, end int) {
	first = f.findSegment(span.Start)
	if span.IsPoint() || bytes.Compare(span.End, f.getSegmentSpan(first).End) <= 0 {
		return first, first + 1
	}
	last := f.findSegment(span.End)
	if bytes.Equal(f.segments[last].start, span.End) {
		return first, last
	}
	return first, last + 1
}

func (f *frontier) getSegmentSpan(index int) kv.Span {
	if index+1 == len(f.segments) {
		return kv.Span{Start: f.segments[index].start, End: KeySpace.End}
	}
	return kv.Span{Start: f.segments[index].start, End: f.segments[index+1].start}
}

// getSegmentResolved returns the lowest resolved timestamp of the part of span that is in a
// segment, and the hold on that part, if any.
func (f *frontier) getSegmentResolved(index int, span kv.Span) (kv.Timestamp, *wire.Hold) {
	segment := &f.segments[index]
	if segment.sourceIndex == detached {
		return segment.floor, nil
	}
	source := f.sources[segment.sourceIndex]
	if source.holds == nil {
		return max(segment.floor, source.timestamp), nil
	}
	timestamp, hold := source.getResolved(intersectSpans(span, f.getSegmentSpan(index)))
	return max(segment.floor, timestamp), hold
}

// findHolder returns the lowest resolved timestamp in span, with its segment and hold.
func (f *frontier) findHolder(span kv.Span) (lowest kv.Timestamp, segmentIndex int, holder *wire.Hold) {
	first, end := f.findSegments(span)
	lowest = maxTimestamp
	for index := first; index < end; index++ {
		if timestamp, hold := f.getSegmentResolved(index, span); timestamp < lowest {
			lowest, segmentIndex, holder = timestamp, index, hold
		}
	}
	return lowest, segmentIndex, holder
}

// Get implements kv.Frontier.
func (f *frontier) Get(span kv.Span) kv.Timestamp {
	timestamp, _, _ := f.findHolder(span)
	return timestamp
}

// IsResolved implements kv.Frontier.
func (f *frontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return timestamp <= f.unheldMinimum && span.IsPoint() && !f.heldKeys.mayContain(span.Start) || f.Get(span) >= timestamp
}

// GetMinimum implements kv.Frontier.
func (f *frontier) GetMinimum() kv.Timestamp { return f.minimum }

// DescribeHolder implements kv.Frontier.
func (f *frontier) DescribeHolder(span kv.Span) string {
	_, index, hold := f.findHolder(span)
	switch segment := &f.segments[index]; {
	case hold != nil:
		return DescribeHold(hold)
	case segment.route == nil:
		return "a region whose leader is unknown"
	case segment.sourceIndex == detached:
		return fmt.Sprintf("region %d, which has no leader or is catching up", segment.route.region.Id)
	default:
		return fmt.Sprintf("region %d, last led by %s", segment.route.region.Id, segment.route.stream.address)
	}
}

// DescribeHold names the region or transaction behind a hold.
func DescribeHold(hold *wire.Hold) string {
	switch hold.Reason {
	case wire.Hold_LOCK:
		return fmt.Sprintf("transaction %d-%016x in region %d",
			hold.TransactionId.GetSnapshotTimestamp(), hold.TransactionId.GetNonce(), hold.RegionId)
	case wire.Hold_SPLIT:
		return fmt.Sprintf("region %d, which is splitting", hold.RegionId)
	default:
		return fmt.Sprintf("region %d, whose leader has no quorum", hold.RegionId)
	}
}

// intersectSpans returns the part of span inside bounds, a range that overlaps it.
func intersectSpans(span, bounds kv.Span) kv.Span {
	if span.IsPoint() {
		return span
	}
	if bytes.Compare(span.Start, bounds.Start) < 0 {
		span.Start = bounds.Start
	}
	if bytes.Compare(span.End, bounds.End) > 0 {
		span.End = bounds.End
	}
	return span
}
