package kv

import (
	"bytes"
	"slices"
	"sort"
)

// SpanSet is a list of sorted, disjoint spans.
type SpanSet []Span

// NewSpanSet sorts and merges spans in place.
func NewSpanSet(spans []Span) SpanSet {
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	merged := spans[:0]
	for _, span := range spans {
		if len(merged) == 0 || !merged[len(merged)-1].Contains(span.Start) {
			merged = append(merged, span)
		} else if last := &merged[len(merged)-1]; bytes.Compare(span.End, last.End) > 0 {
			last.End = span.End
		}
	}
	return merged
}

// FindOverlap returns the spans of the set that overlap span.
func (s SpanSet) FindOverlap(span Span) SpanSet {
	isBefore := func(a, b Span) bool { return bytes.Compare(a.Start, b.Start) < 0 && !a.Contains(b.Start) }
	s = s[sort.Search(len(s), func(index int) bool { return !isBefore(s[index], span) }):]
	return s[:sort.Search(len(s), func(index int) bool { return isBefore(span, s[index]) })]
}

// Overlaps reports whether the set has a key of span.
func (s SpanSet) Overlaps(span Span) bool {
	next := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, span.Start) > 0 })
	return next > 0 && s[next-1].Contains(span.Start) || next < len(s) && span.Contains(s[next].Start)
}

// Contains reports whether key is in the set.
func (s SpanSet) Contains(key []byte) bool { return s.Overlaps(Span{Start: key}) }
