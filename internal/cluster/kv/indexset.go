package kv

// IndexSlotCount is the number of values of the byte that follows TablePrefix. Each index has a slot of its own, up to 128 indexes.
const IndexSlotCount = 256

// IndexSet is a set of index slots. Its zero value is empty.
type IndexSet [IndexSlotCount / 8]byte

// DecodeIndexSet returns the empty set unless encoded is a result of IndexSet.Encode.
func DecodeIndexSet(encoded []byte) (set IndexSet) {
	if len(encoded) == len(set) {
		copy(set[:], encoded)
	}
	return set
}

// Encode returns nil for the empty set.
func (s IndexSet) Encode() []byte {
	if s == (IndexSet{}) {
		return nil
	}
	return s[:]
}

// Add adds slot.
func (s *IndexSet) Add(slot byte) { s[slot/8] |= 1 << (slot % 8) }

// Contains reports whether the set has slot.
func (s *IndexSet) Contains(slot byte) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

// Overlaps reports whether the sets share a slot.
func (s *IndexSet) Overlaps(other *IndexSet) bool {
	for index := range s {
		if s[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// FindIndexSlot returns the slot in which both bounds of span lie, if there is such a slot.
func FindIndexSlot(span Span) (slot byte, isFound bool) {
	start, end := span.Start, span.End
	if len(start) < 2 || start[0] != TablePrefix {
		return 0, false
	}
	return start[1], span.IsPoint() || len(end) >= 2 && end[0] == TablePrefix && end[1] == start[1]
}
