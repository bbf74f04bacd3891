package keygroup

import "github.com/readset/readset/internal/base/memory"

const (
	// minSlotCount is a power of two.
	minSlotCount = 16
	// A slot holds the low slotHashBits of a hash, and above them a count of up to maxCountInSlot. A free slot is 0.
	slotHashBits   = 24
	slotHashMask   = 1<<slotHashBits - 1
	countUnit      = 1 << slotHashBits
	maxCountInSlot = 1<<(32-slotHashBits) - 1
)

// hashMultiset counts the low slotHashBits of hashes, by linear probing. Unlike a map, it lets a caller prefetch the cache line of a
// lookup. It never shrinks, and costs 5 to 11 bytes for each distinct hash at the peak.
type hashMultiset struct {
	slots     []uint32
	usedCount int
	// excessCounts has what exceeds maxCountInSlot, by hash.
	excessCounts map[uint32]int
}

func (m *hashMultiset) getMask() uint32 { return uint32(len(m.slots) - 1) }

// getFirstSlot returns the slot at which a lookup of hash starts, or nil if there are no slots.
func (m *hashMultiset) getFirstSlot(hash uint32) *uint32 {
	if m.slots == nil {
		return nil
	}
	return &m.slots[hash&m.getMask()]
}

func (m *hashMultiset) prefetch(hash uint32) { memory.Prefetch(m.getFirstSlot(hash)) }

// findIndex returns the slot of hash, or else the free slot for it. It requires an earlier add.
func (m *hashMultiset) findIndex(hash uint32) uint32 {
	mask := m.getMask()
	index := hash & mask
	for m.slots[index] != 0 && (m.slots[index]^hash)&slotHashMask != 0 {
		index = (index + 1) & mask
	}
	return index
}

func (m *hashMultiset) contains(hash uint32) bool {
	return m.usedCount > 0 && m.slots[m.findIndex(hash)] != 0
}

func (m *hashMultiset) add(hash uint32) {
	if 4*m.usedCount >= 3*len(m.slots) && len(m.slots) <= slotHashMask { // the largest table has a slot for every hash
		m.grow()
	}
	hash &= slotHashMask
	switch slot := &m.slots[m.findIndex(hash)]; *slot / countUnit {
	case 0:
		*slot = countUnit | hash
		m.usedCount++
	case maxCountInSlot:
		if m.excessCounts == nil {
			m.excessCounts = map[uint32]int{}
		}
		m.excessCounts[hash]++
	default:
		*slot += countUnit
	}
}

func (m *hashMultiset) grow() {
	previous := m.slots
	m.slots = make([]uint32, max(minSlotCount, 2*len(previous)))
	for _, slot := range previous {
		if slot != 0 {
			m.slots[m.findIndex(slot)] = slot
		}
	}
}

// remove undoes one add of hash.
func (m *hashMultiset) remove(hash uint32) {
	hash &= slotHashMask
	index := m.findIndex(hash)
	switch count := m.slots[index] / countUnit; {
	case count == 1:
		m.freeSlot(index)
	case count < maxCountInSlot || m.excessCounts[hash] == 0:
		m.slots[index] -= countUnit
	case m.excessCounts[hash] == 1:
		delete(m.excessCounts, hash)
	default:
		m.excessCounts[hash]--
	}
}

// freeSlot moves back the later slots whose lookups pass freeIndex.
func (m *hashMultiset) freeSlot(freeIndex uint32) {
	mask := m.getMask()
	m.slots[freeIndex] = 0
	m.usedCount--
	for index := (freeIndex + 1) & mask; m.slots[index] != 0; index = (index + 1) & mask {
		if (index-m.slots[index])&mask >= (index-freeIndex)&mask {
			m.slots[freeIndex], m.slots[index], freeIndex = m.slots[index], 0, index
		}
	}
}
