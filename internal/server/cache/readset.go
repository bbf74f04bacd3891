package cache

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/readset/readset/internal/cluster/kv"
)

const spanHeaderBytes = 4 // the lengths of Start and End

// ReadSet is the spans that a run read, in order and with repetitions. It has no pointers, and two
// runs that read the same spans have equal bytes.
type ReadSet []byte

// NewReadSet returns a read set of one span.
func NewReadSet(span kv.Span) ReadSet { return ReadSet(nil).appendSpan(span) }

func (r ReadSet) appendSpan(span kv.Span) ReadSet {
	r = binary.LittleEndian.AppendUint32(r, uint32(len(span.Start))|uint32(len(span.End))<<16)
	return append(append(r, span.Start...), span.End...)
}

// SplitFirst returns the first span of a non-empty read set, and the remaining ones.
func (r ReadSet) SplitFirst() (kv.Span, ReadSet) {
	lengths := binary.LittleEndian.Uint32(r)
	middle := spanHeaderBytes + int(lengths&0xffff)
	end := middle + int(lengths>>16)
	return kv.Span{Start: r[spanHeaderBytes:middle:middle], End: r[middle:end:end]}, r[end:]
}

// Spans iterates over the spans, which share the memory of the read set.
func (r ReadSet) Spans() iter.Seq[kv.Span] {
	return func(yield func(kv.Span) bool) {
		for rest := r; len(rest) > 0; {
			var span kv.Span
			if span, rest = rest.SplitFirst(); !yield(span) {
				return
			}
		}
	}
}

// OverlapsAny reports whether the read set has a key in ranges, which are sorted and disjoint.
func (r ReadSet) OverlapsAny(ranges []kv.Span) bool {
	for span := range r.Spans() {
		if kv.SpanSet(ranges).Overlaps(span) {
			return true
		}
	}
	return false
}

// HasScanOf reports whether a span of the read set starts where a scan of readRange does.
func (r ReadSet) HasScanOf(readRange kv.ReadRange) bool {
	for span := range r.Spans() {
		if readRange.Reverse && bytes.Equal(span.End, readRange.Span.End) || !readRange.Reverse && bytes.Equal(span.Start, readRange.Span.Start) {
			return true
		}
	}
	return false
}

// IsNarrowingOf reports whether each span of r is the span of wider at the same position, or a range
// within it.
func (r ReadSet) IsNarrowingOf(wider ReadSet) bool {
	for len(r) > 0 && len(wider) > 0 {
		span, rest := r.SplitFirst()
		other, otherRest := wider.SplitFirst()
		if span.IsPoint() || other.IsPoint() {
			if !bytes.HasPrefix(wider, r[:len(r)-len(rest)]) {
				return false
			}
		} else if !other.Covers(span) {
			return false
		} else if bytes.Equal(rest, otherRest) {
			return true
		}
		r, wider = rest, otherRest
	}
	return len(r) == len(wider)
}

// Subtract returns the spans of r that are not spans of other.
func (r ReadSet) Subtract(other ReadSet) (remaining ReadSet) {
	excluded := map[string]bool{}
	for len(other) > 0 {
		_, rest := other.SplitFirst()
		excluded[string(other[:len(other)-len(rest)])], other = true, rest
	}
	for len(r) > 0 {
		span, rest := r.SplitFirst()
		if !excluded[string(r[:len(r)-len(rest)])] {
			remaining = remaining.appendSpan(span)
		}
		r = rest
	}
	return remaining
}

// SkipResolved returns the read set from its first span whose frontier is below timestamp. The
// result is empty if there is none.
func (r ReadSet) SkipResolved(frontier kv.Frontier, timestamp kv.Timestamp) ReadSet {
	if frontier.GetMinimum() >= timestamp {
		return nil
	}
	for len(r) > 0 {
		span, rest := r.SplitFirst()
		if !frontier.IsResolved(span, timestamp) {
			break
		}
		r = rest
	}
	return r
}
