package cache

import (
	"bytes"

	"github.com/readset/readset/internal/base/memory"
)

const (
	maxLookupCount = 64
	// typicalEntryBytes is prefetched before the size of an entry is known.
	typicalEntryBytes = 256
)

// lookup is one key of a batch. A nil key is skipped.
type lookup struct {
	key, value []byte
	isHit      bool
}

// lookUpKeys is Cache.findPair for up to maxLookupCount keys. A lookup alone waits for its slot, then
// for its entry. Here each loop takes one step for all keys, so that their cache misses overlap.
func (s *Snapshot) lookUpKeys(lookups []lookup) {
	c, at := s.cache, s.options.At.Timestamp
	var hashes [maxLookupCount]uint64
	for index := range lookups {
		hashes[index] = c.hashKey(lookups[index].key)
		memory.Prefetch(c.points.getInitialSlot(hashes[index]))
	}
	var slots [maxLookupCount]*slot
	for index := range lookups {
		if slots[index] = c.points.findTag(hashes[index]); slots[index] != nil {
			memory.PrefetchBytes(slots[index].entry.firstByte.Load(), typicalEntryBytes)
		}
	}
	for index := range lookups {
		current := &lookups[index]
		if found := slots[index]; found != nil {
			if e := found.entry.load(); e != nil && e.isValidAt(at) && bytes.Equal(e.getKey(0), current.key) {
				found.usage.raise(s.level)
				current.value, current.isHit = e.getValue(e.findVersion(at)), true
				continue
			}
		}
		if current.value, current.isHit = nil, false; current.key != nil {
			pair := c.findPair(current.key, hashes[index], at, s.level)
			current.value, current.isHit = pair.Value, pair.Key != nil
		}
	}
}
