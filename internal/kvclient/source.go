package kvclient

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const maxTimestamp = kv.Timestamp(math.MaxUint64)

// source is what one node's latest frame resolved: everything that the node leads at timestamp,
// but for its holds. It is immutable.
type source struct {
	timestamp kv.Timestamp
	holds     *holdIndex // nil if there are none
}

// holdIndex finds the holds on a span. It is immutable.
type holdIndex struct {
	points []heldSpan // by key; a large transaction holds thousands
	ranges []heldSpan // by start; a node whose peers are slow holds every region
	// maxEnds[i] is the highest end of ranges[:i+1].
	maxEnds [][]byte

	pointKeys        keyFilter
	lowestRangeBound kv.Timestamp
}

// keyFilter is a set of keys with false positives: one bit for each.
type keyFilter [32]uint64

func (f *keyFilter) locateBit(key []byte) (word *uint64, mask uint64) {
	hash := xxh3.Hash(key)
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

func (f *keyFilter) addKey(key []byte) {
	word, mask := f.locateBit(key)
	*word |= mask
}

func (f *keyFilter) addFilter(other *keyFilter) {
	for index, word := range other {
		f[index] |= word
	}
}

func (f *keyFilter) mayContain(key []byte) bool {
	word, mask := f.locateBit(key)
	return *word&mask != 0
}

type heldSpan struct {
	span kv.Span
	hold *wire.Hold
}

func newHoldIndex(holds []*wire.Hold) *holdIndex {
	if len(holds) == 0 {
		return nil
	}
	index := &holdIndex{lowestRangeBound: maxTimestamp}
	for _, hold := range holds {
		for _, span := range hold.Spans {
			if held := (heldSpan{span: span.ToKV(), hold: hold}); held.span.IsPoint() {
				index.points = append(index.points, held)
				index.pointKeys.addKey(held.span.Start)
			} else {
				index.ranges = append(index.ranges, held)
				index.lowestRangeBound = min(index.lowestRangeBound, hold.Bound)
			}
		}
	}
	compareSpans := func(a, b heldSpan) int {
		return cmp.Or(bytes.Compare(a.span.Start, b.span.Start), cmp.Compare(a.hold.Id, b.hold.Id))
	}
	slices.SortFunc(index.points, compareSpans)
	slices.SortFunc(index.ranges, compareSpans)
	var maxEnd []byte
	for _, held := range index.ranges {
		if bytes.Compare(held.span.End, maxEnd) > 0 {
			maxEnd = held.span.End
		}
		index.maxEnds = append(index.maxEnds, maxEnd)
	}
	return index
}

// visitOverlapping calls visit for each held span that shares a key with span.
func (h *holdIndex) visitOverlapping(span kv.Span, visit func(*heldSpan)) {
	if h == nil {
		return
	}
	index := sort.Search(len(h.points), func(index int) bool {
		return bytes.Compare(h.points[index].span.Start, span.Start) >= 0
	})
	for ; index < len(h.points) && span.Contains(h.points[index].span.Start); index++ {
		visit(&h.points[index])
	}
	index = sort.Search(len(h.ranges), func(index int) bool { return bytes.Compare(h.maxEnds[index], span.Start) > 0 })
	for ; index < len(h.ranges); index++ {
		if held := &h.ranges[index]; span.Overlaps(held.span) {
			visit(held)
		} else if bytes.Compare(held.span.Start, span.Start) > 0 {
			break
		}
	}
}

// getResolved returns the lowest resolved timestamp in span, and the hold that determines it, if any.
func (s *source) getResolved(span kv.Span) (kv.Timestamp, *wire.Hold) {
	timestamp, holder := s.timestamp, (*wire.Hold)(nil)
	s.holds.visitOverlapping(span, func(held *heldSpan) {
		if held.hold.Bound < timestamp {
			timestamp, holder = held.hold.Bound, held.hold
		}
	})
	return timestamp, holder
}

// listBoundaries returns the keys inside a range, after its start, at which getResolved may change.
func (s *source) listBoundaries(span kv.Span) [][]byte {
	var keys [][]byte
	s.holds.visitOverlapping(span, func(held *heldSpan) {
		if held.hold.Bound < s.timestamp {
			keys = append(keys, held.span.Start, getEnd(held.span))
		}
	})
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return !span.Contains(key) || bytes.Equal(key, span.Start) })
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// getEnd returns the exclusive upper bound of a point or a range.
func getEnd(span kv.Span) []byte {
	if span.IsPoint() {
		return kv.GetSuccessor(span.Start)
	}
	return span.End
}
