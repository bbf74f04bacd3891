package aggregate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// Storage keeps a deleted delta until garbage collection, and a scan has to skip it. So the keys of deltas start with a generation,
// and a read scans only the generations that the slots of the index name.
//
// A writer reads one slot, and writes under its generation. So once a slot has moved on, no transaction can add to its previous
// generation. That holds for any choice of a slot. The time only keeps the change of a slot from conflicting with writers: they use the
// two slots in turns, and a slot changes when it has been unused for longer than the snapshot of a transaction may last.

const (
	// SlotCount is the number of slots of an index.
	SlotCount = 2
	// SlotPeriod is the length of a slot's turn.
	SlotPeriod      = 25 * time.Second
	minSlotIdleTime = 20 * time.Second
	generationBytes = 4
)

// Slot names the generations that are congruent to its index and may have deltas.
type Slot struct {
	Generation uint32 // receives new deltas
	IsDraining bool   // the previous generation may still have deltas
}

// FindWritableSlot returns the index of the slot for a writer whose snapshot is at timestamp.
func FindWritableSlot(timestamp kv.Timestamp) int {
	return int(timestamp / uint64(SlotPeriod.Microseconds()) % SlotCount)
}

// IsSlotIdle reports whether a change of a slot at timestamp conflicts with no writer.
func IsSlotIdle(slotIndex int, timestamp kv.Timestamp) bool {
	return slotIndex != FindWritableSlot(timestamp) && timestamp%uint64(SlotPeriod.Microseconds()) >= uint64(minSlotIdleTime.Microseconds())
}

// Advance returns the successor of s: a draining slot stops draining, and any other starts a generation.
func (s Slot) Advance() Slot {
	if s.IsDraining {
		return Slot{Generation: s.Generation}
	}
	return Slot{Generation: s.Generation + SlotCount, IsDraining: true}
}

// AppendGenerations appends the generations of s that may have deltas, oldest first.
func (s Slot) AppendGenerations(dst []uint32) []uint32 {
	if s.IsDraining {
		dst = append(dst, s.Generation-SlotCount)
	}
	return append(dst, s.Generation)
}

// Encode returns the stored form of s.
func (s Slot) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, s) // a Slot has a fixed size
	return encoded
}

// GetSlotKey returns the key of a slot.
func (k *Kind) GetSlotKey(slotIndex int) []byte {
	return slices.Concat(k.Prefix, []byte{slotTag, byte(slotIndex)})
}

// ReadSlot returns a slot, which is not stored until it first advances.
func (k *Kind) ReadSlot(get func(key []byte) ([]byte, error), slotIndex int) (Slot, error) {
	stored, err := get(k.GetSlotKey(slotIndex))
	if stored == nil || err != nil {
		return Slot{Generation: uint32(slotIndex)}, err
	}
	if len(stored) != generationBytes+1 {
		return Slot{}, fmt.Errorf("%v: slot %d has %d bytes, expected %d", k, slotIndex, len(stored), generationBytes+1)
	}
	return Slot{binary.BigEndian.Uint32(stored), stored[generationBytes] != 0}, nil
}

// moveSpan returns the span of a generation that corresponds to a span of generation 0. That may end at generation 1.
func (k *Kind) moveSpan(span kv.Span, generation uint32) kv.Span {
	moveKey := func(key []byte) []byte {
		key = slices.Clone(key)
		field := key[len(k.Prefix)+1:]
		binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+generation)
		return key
	}
	return kv.Span{Start: moveKey(span.Start), End: moveKey(span.End)}
}
