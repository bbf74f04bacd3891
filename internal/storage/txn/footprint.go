// Package txn holds the concurrency control of a region's leader: which keys a transaction
// occupies, and who waits for whom.
package txn

import (
	"bytes"
	"slices"
	"sort"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// ID is a wire.TransactionID that can be a map key.
type ID struct {
	SnapshotTimestamp kv.Timestamp
	Nonce             uint64
}

// NewID converts an id from its wire form.
func NewID(id *wire.TransactionID) ID { return ID{id.GetSnapshotTimestamp(), id.GetNonce()} }

// SpanSet is a list of sorted, disjoint spans.
type SpanSet []kv.Span

// NewSpanSet sorts and merges spans in place.
func NewSpanSet(spans []kv.Span) SpanSet {
	slices.SortFunc(spans, func(a, b kv.Span) int {
		if order := bytes.Compare(a.Start, b.Start); order != 0 {
			return order
		}
		return bytes.Compare(b.End, a.End) // a range before the point at its start
	})
	merged := spans[:0]
	for _, span := range spans {
		last := len(merged) - 1
		if last < 0 || !merged[last].Contains(span.Start) {
			merged = append(merged, span)
		} else if bytes.Compare(span.End, merged[last].End) > 0 {
			merged[last].End = span.End
		}
	}
	return merged
}

// FindOverlap returns the spans of the set that overlap span.
func (s SpanSet) FindOverlap(span kv.Span) SpanSet {
	isBefore := func(a, b kv.Span) bool { return bytes.Compare(a.Start, b.Start) < 0 && !a.Contains(b.Start) }
	s = s[sort.Search(len(s), func(i int) bool { return !isBefore(s[i], span) }):]
	return s[:sort.Search(len(s), func(i int) bool { return isBefore(span, s[i]) })]
}

// Overlaps reports whether the sets share a key.
func (s SpanSet) Overlaps(other SpanSet) bool {
	if len(s) > len(other) {
		s, other = other, s
	}
	return slices.ContainsFunc(s, func(span kv.Span) bool { return len(other.FindOverlap(span)) > 0 })
}

// Footprint is what a transaction locks in one region.
type Footprint struct {
	Reads       SpanSet // shared
	Writes      SpanSet // exclusive; points only
	RequestHash []byte  // exclusive; nil if another region stores the request's record
}

// NewFootprint returns the footprint of a prepare.
func NewFootprint(prepare *wire.Prepare) Footprint {
	spans := make([]kv.Span, 0, len(prepare.Reads)+len(prepare.Writes))
	for _, span := range prepare.Reads {
		spans = append(spans, span.ToKV())
	}
	for _, write := range prepare.Writes {
		spans = append(spans, kv.Span{Start: write.Key})
	}
	return Footprint{
		Reads:       NewSpanSet(spans[:len(prepare.Reads)]),
		Writes:      NewSpanSet(spans[len(prepare.Reads):]),
		RequestHash: prepare.Record.GetHash(),
	}
}

// ConflictsWith reports whether the two transactions cannot hold their locks at the same time.
func (f *Footprint) ConflictsWith(other *Footprint) bool {
	return f.Writes.Overlaps(other.Writes) || f.Writes.Overlaps(other.Reads) || f.Reads.Overlaps(other.Writes) ||
		len(f.RequestHash) > 0 && bytes.Equal(f.RequestHash, other.RequestHash)
}

// IsInside reports whether span contains every key of the prepare, its record's anchor included.
func IsInside(prepare *wire.Prepare, span kv.Span) bool {
	for _, read := range prepare.Reads {
		if !span.Covers(read.ToKV()) {
			return false
		}
	}
	for _, write := range prepare.Writes {
		if !span.Contains(write.Key) {
			return false
		}
	}
	return prepare.Record == nil || span.Contains(prepare.Record.Anchor)
}
