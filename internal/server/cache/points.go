package cache

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/readset/readset/internal/base/memory"
)

const (
	shardCount   = 256
	minSlotCount = 8
	slotBytes    = 16
)

// pointTable maps single keys to entries, by linear probing. Readers take no lock; writers hold
// Cache.mutex. A reader that races with a removal may miss a present key, and repeats the lookup
// under the mutex before it reads storage. Shards bound the cost of one resize or sweep step.
type pointTable struct {
	shards     [shardCount]atomicSlots
	usedCounts [shardCount]int
	blocks     [shardCount]blockUsage
	count      int
	byteCount  int
}

// atomicSlots is a slice without the cache miss of a separate header. It only grows, and length is
// stored last and loaded first, so a racing reader may see a prefix of the slots but never more.
type atomicSlots struct {
	first  atomic.Pointer[slot]
	length atomic.Int64
}

type slot struct {
	entry atomicEntry // its versions all have the slot's key, and the last one is at the base
	tag   atomic.Uint32
	usage usage
}

// The low bits of a hash select the shard, and the high half is the tag and the initial slot.
func getTag(hash uint64) uint32 { return uint32(hash >> 32) }

func (t *pointTable) getSlots(shard uint64) []slot {
	length := t.shards[shard].length.Load()
	return unsafe.Slice(t.shards[shard].first.Load(), length)
}

// getInitialSlot returns the first slot that a lookup of hash probes, or nil.
func (t *pointTable) getInitialSlot(hash uint64) *slot {
	if slots := t.getSlots(hash % shardCount); len(slots) > 0 {
		return &slots[int(getTag(hash))&(len(slots)-1)]
	}
	return nil
}

// findTag returns the slot that probably holds the key with this hash, or nil. It reads no entry.
func (t *pointTable) findTag(hash uint64) *slot {
	slots, tag := t.getSlots(hash%shardCount), getTag(hash)
	for probe := range slots {
		candidate := &slots[(int(tag)+probe)&(len(slots)-1)]
		if candidate.tag.Load() == tag {
			return candidate
		}
		if candidate.entry.firstByte.Load() == nil {
			break
		}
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

// prefetchKeys prefetches the keys of all entries of a shard.
func (t *pointTable) prefetchKeys(shard uint64) {
	slots := t.getSlots(shard)
	for index := range slots {
		if firstByte := slots[index].entry.firstByte.Load(); firstByte != nil {
			memory.Prefetch(firstByte)
		}
	}
}

// putEntry inserts e, or replaces the entry with the same key.
func (t *pointTable) putEntry(e entry, hash uint64, level usageLevel) {
	shard := hash % shardCount
	t.byteCount += len(e)
	t.blocks[shard].recordChange(e)
	if existing, old := t.findSlot(e.getKey(0), hash); existing != nil {
		t.byteCount -= len(old)
		t.blocks[shard].recordChange(old)
		existing.entry.store(e)
		existing.usage.raise(level)
		return
	}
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
	t.shards[shard].first.Store(&resized[0])
	t.shards[shard].length.Store(int64(slotCount))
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
			t.blocks[shard].recordChange(current.entry.load())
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
