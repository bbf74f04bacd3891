package cache

import (
	"bytes"
	"sync/atomic"
)

const (
	shardCount   = 256
	minSlotCount = 8
	slotBytes    = 16

	maxTouchCount      = 32
	maxTouchProbeCount = 4
	maxTouchBytes      = 512
	cacheLineBytes     = 64
)

// pointTable maps single keys to entries, by linear probing. Readers take no lock; writers hold
// Cache.mutex. A reader that races with a removal may miss a present key, and repeats the lookup
// under the mutex before it reads storage. Shards bound the cost of one resize or sweep step.
type pointTable struct {
	shards     [shardCount]atomic.Pointer[[]slot]
	usedCounts [shardCount]int
	count      int
	byteCount  int
}

type slot struct {
	entry atomicEntry // its versions all have the slot's key, and the last one is at the base
	tag   atomic.Uint32
	usage usage
}

// The low bits of a hash select the shard, and the high half is the tag and the home slot.
func getTag(hash uint64) uint32 { return uint32(hash >> 32) }

func (t *pointTable) getSlots(shard uint64) []slot {
	if slots := t.shards[shard].Load(); slots != nil {
		return *slots
	}
	return nil
}

// findSlot returns nil if key is not cached.
func (t *pointTable) findSlot(key []byte, hash uint64) (*slot, entry) {
	slots, tag := t.getSlots(hash%shardCount), getTag(hash)
	for probe := range slots {
		candidate := &slots[(int(tag)+probe)&(len(slots)-1)]
		if candidate.entry.firstByte.Load() == nil {
			break
		}
		if candidate.tag.Load() != tag {
			continue
		}
		if e := candidate.entry.load(); e != nil && bytes.Equal(e.getKey(0), key) {
			return candidate, e
		}
	}
	return nil, nil
}

// touchEntries loads the memory that looking up hashes will need, and returns a value that depends
// on it. Each loop issues loads that do not depend on each other, so their cache misses overlap.
// A lookup alone waits for its slot, then for its entry, then for each line of the row.
func (t *pointTable) touchEntries(hashes []uint64) (sum byte) {
	var homes [maxTouchCount][]slot
	for index, hash := range hashes {
		slots := t.getSlots(hash % shardCount)
		homes[index] = slots[int(getTag(hash))&max(len(slots)-1, 0):]
	}
	for _, home := range homes[:len(hashes)] {
		if len(home) > 0 {
			sum += byte(home[0].tag.Load())
		}
	}
	var candidates [maxTouchCount]*byte
	for index, hash := range hashes {
		for probe := range min(len(homes[index]), maxTouchProbeCount) {
			if candidate := &homes[index][probe]; candidate.tag.Load() == getTag(hash) {
				candidates[index] = candidate.entry.firstByte.Load()
				break
			}
		}
	}
	for _, firstByte := range candidates[:len(hashes)] {
		if firstByte != nil {
			sum += *firstByte
		}
	}
	for _, firstByte := range candidates[:len(hashes)] {
		e := expandEntry(firstByte)
		for offset := min(len(e), maxTouchBytes) - 1; offset > 0; offset -= cacheLineBytes {
			sum += e[offset]
		}
	}
	return sum
}

// touchShard is touchEntries for the keys of all entries of a shard.
func (t *pointTable) touchShard(shard uint64) (sum byte) {
	slots := t.getSlots(shard)
	var occupied [maxTouchCount]*byte
	count := 0
	for index := range slots {
		if occupied[count] = slots[index].entry.firstByte.Load(); occupied[count] != nil {
			count++
		}
		if count == len(occupied) || index == len(slots)-1 {
			for _, firstByte := range occupied[:count] {
				sum += *firstByte
			}
			count = 0
		}
	}
	return sum
}

// putEntry inserts e, or replaces the entry with the same key.
func (t *pointTable) putEntry(e entry, hash uint64, level usageLevel) {
	t.byteCount += len(e)
	if existing, old := t.findSlot(e.getKey(0), hash); existing != nil {
		t.byteCount -= len(old)
		existing.entry.store(e)
		existing.usage.raise(level)
		return
	}
	shard := hash % shardCount
	t.count++
	t.usedCounts[shard]++
	if slotCount := len(t.getSlots(shard)); t.usedCounts[shard] > slotCount*3/4 {
		t.resizeShard(shard, max(minSlotCount, 2*slotCount))
	}
	insertSlot(t.getSlots(shard), e, getTag(hash), level)
}

func insertSlot(slots []slot, e entry, tag uint32, level usageLevel) {
	index := int(tag) & (len(slots) - 1)
	for slots[index].entry.firstByte.Load() != nil {
		index = (index + 1) & (len(slots) - 1)
	}
	slots[index].set(e, tag, level)
}

func (s *slot) set(e entry, tag uint32, level usageLevel) {
	s.tag.Store(tag)
	s.usage.level.Store(level)
	s.entry.store(e)
}

func (t *pointTable) resizeShard(shard uint64, slotCount int) {
	old, resized := t.getSlots(shard), make([]slot, slotCount)
	for index := range old {
		if e := old[index].entry.load(); e != nil {
			insertSlot(resized, e, old[index].tag.Load(), old[index].usage.level.Load())
		}
	}
	t.shards[shard].Store(&resized)
}

// removeKey removes the entry of key, which must be cached.
func (t *pointTable) removeKey(key []byte, hash uint64) {
	target, _ := t.findSlot(key, hash)
	t.removeMatching(hash%shardCount, func(candidate *slot) bool { return candidate == target })
}

// removeMatching calls isRemoved once for each occupied slot of shard, and removes those entries.
func (t *pointTable) removeMatching(shard uint64, isRemoved func(*slot) bool) {
	slots := t.getSlots(shard)
	mask := len(slots) - 1
	// Start after an empty slot, so that each probe sequence is visited from its beginning.
	start := 0
	for start < len(slots) && slots[start].entry.firstByte.Load() != nil {
		start++
	}
	hasGap := false
	for step := range slots {
		current := &slots[(start+step)&mask]
		switch {
		case current.entry.firstByte.Load() == nil:
			hasGap = false
		case isRemoved(current):
			t.count--
			t.usedCounts[shard]--
			t.byteCount -= len(current.entry.load())
			current.entry.store(nil)
			hasGap = true
		case hasGap:
			e := current.entry.load()
			current.entry.store(nil)
			insertSlot(slots, e, current.tag.Load(), current.usage.level.Load())
		}
	}
}

// getMemoryBytes charges each entry for two slots, the average at the table's load factors.
func (t *pointTable) getMemoryBytes() int { return t.byteCount + 2*slotBytes*t.count }
