package keygroup

import "github.com/readset/readset/internal/base/memory"

// minSlotCount is a power of two.
const minSlotCount = 16

// hashMultiset counts hashes, by linear probing. Unlike a map, it lets a caller prefetch the one cache line of a lookup.
// It never shrinks, and costs 16 to 32 bytes for each distinct hash at the peak.
type hashMultiset struct {
	slots     []hashCount
	usedCount int
}

// hashCount is a free slot if count is 0.
type hashCount struct{ hash, count uint32 }

func (m *hashMultiset) getMask() uint32 { return uint32(len(m.slots) - 1) }

func (m *hashMultiset) prefetch(hash uint32) {
	if m.usedCount > 0 {
		memory.Prefetch(&m.slots[hash&m.getMask()])
	}
}

// findIndex returns the slot of hash, or else the free slot for it. It requires an earlier add.
func (m *hashMultiset) findIndex(hash uint32) uint32 {
	index := hash & m.getMask()
	for m.slots[index].count > 0 && m.slots[index].hash != hash {
		index = (index + 1) & m.getMask()
	}
	return index
}

func (m *hashMultiset) contains(hash uint32) bool {
	return m.usedCount > 0 && m.slots[m.findIndex(hash)].count > 0
}

func (m *hashMultiset) add(hash uint32) {
	if 2*m.usedCount >= len(m.slots) {
		previous := m.slots
		m.slots = make([]hashCount, max(minSlotCount, 2*len(previous)))
		for _, slot := range previous {
			if slot.count > 0 {
				m.slots[m.findIndex(slot.hash)] = slot
			}
		}
	}
	slot := &m.slots[m.findIndex(hash)]
	if slot.count == 0 {
		m.usedCount++
	}
	*slot = hashCount{hash, slot.count + 1}
}

// remove undoes one add of hash.
func (m *hashMultiset) remove(hash uint32) {
	index := m.findIndex(hash)
	if m.slots[index].count--; m.slots[index].count > 0 {
		return
	}
	m.usedCount--
	// The slots up to the next free slot may have been probed through this slot.
	for index = (index + 1) & m.getMask(); m.slots[index].count > 0; index = (index + 1) & m.getMask() {
		moved := m.slots[index]
		m.slots[index].count = 0
		m.slots[m.findIndex(moved.hash)] = moved
	}
}
