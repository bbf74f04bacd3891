package interval

import (
	"bytes"
	"iter"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

const minSlotCount = 128

// ReadSet collects the distinct spans that one run of a query reads. The zero value is empty and
// ready for use. Building one needs no access to an Index, so encoding and hashing happen outside
// the lock that guards the index.
type ReadSet struct {
	data    []byte // the encoded spans, in order of first addition
	entries []readSetEntry
	slots   []uint32 // linear-probing table of entry index + 1, at most half full
}

type readSetEntry struct {
	hash       uint64
	start, end uint32 // offsets into data
}

// Reset empties the read set and keeps its memory.
func (r *ReadSet) Reset() {
	r.data, r.entries, r.slots = r.data[:0], r.entries[:0], r.slots[:0]
}

// Add copies span into the read set, unless it is a duplicate or an empty range.
func (r *ReadSet) Add(span kv.Span) {
	if !span.IsPoint() && bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	if 2*len(r.entries) >= len(r.slots) {
		r.growSlots()
	}
	start := len(r.data)
	r.data = appendSpan(r.data, span)
	encoded := encodedSpan(r.data[start:])
	hash := encoded.hash()
	slot := r.findSlot(encoded, hash)
	if *slot != 0 {
		r.data = r.data[:start]
		return
	}
	r.entries = append(r.entries, readSetEntry{hash, uint32(start), uint32(len(r.data))})
	*slot = uint32(len(r.entries))
}

// Len returns the number of distinct spans.
func (r *ReadSet) Len() int { return len(r.entries) }

// Spans iterates over the distinct spans. Each is valid only until the next.
func (r *ReadSet) Spans() iter.Seq[kv.Span] {
	return func(yield func(kv.Span) bool) {
		var endBuffer []byte
		for index := range r.entries {
			if !yield(r.getSpan(index).decode(&endBuffer)) {
				return
			}
		}
	}
}

// prefetch starts to load a read set of usual size, which another core may have built.
func (r *ReadSet) prefetch() {
	const maxByteCount = 4096
	memory.PrefetchSlice(r.entries, maxByteCount)
	memory.PrefetchSlice(r.slots, maxByteCount)
	memory.PrefetchSlice(r.data, maxByteCount)
}

func (r *ReadSet) getSpan(index int) encodedSpan {
	return r.data[r.entries[index].start:r.entries[index].end]
}

// findIndex returns the position of span, or -1.
func (r *ReadSet) findIndex(span encodedSpan) int {
	if len(r.entries) == 0 {
		return -1
	}
	return int(*r.findSlot(span, span.hash())) - 1
}

// findSlot returns the slot that holds span, or the empty slot where it belongs.
func (r *ReadSet) findSlot(span encodedSpan, hash uint64) *uint32 {
	for probe := hash; ; probe++ {
		slot := &r.slots[probe&uint64(len(r.slots)-1)]
		if *slot == 0 || r.entries[*slot-1].hash == hash && bytes.Equal(r.getSpan(int(*slot-1)), span) {
			return slot
		}
	}
}

func (r *ReadSet) growSlots() {
	r.slots = append(r.slots[:0], make([]uint32, max(2*len(r.slots), minSlotCount))...)
	for index, entry := range r.entries {
		*r.findSlot(r.getSpan(index), entry.hash) = uint32(index + 1)
	}
}
