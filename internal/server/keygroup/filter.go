package keygroup

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	indexSlotCount = 1 << 10
	// shardCount bounds the work of one AddRange, since a hashMultiset rehashes all its slots when it grows.
	shardCount = 1 << (32 - slotHashBits)
	// changeBatchLength bounds the changes whose slots are prefetched together.
	changeBatchLength = 128
	// probeBytes holds the slots that most changes examine.
	probeBytes = 32
)

// Filter summarizes a multiset of ranges by their groups, and has no false negatives. The zero value is empty. It is not safe
// for concurrent use.
type Filter struct {
	ungroupedCount int
	indexes        [indexSlotCount]indexSlot
	components     [shardCount]hashMultiset // the groups of ComponentLevel
}

// indexSlot describes the indexes with one hash.
type indexSlot struct {
	rangeCounts [LevelCount]int32
	hasHadPoint bool
}

func (f *Filter) getIndexSlot(key Hashes) *indexSlot {
	return &f.indexes[key[IndexLevel]%indexSlotCount]
}

// getShard uses the bits of hash that a hashMultiset ignores.
func (f *Filter) getShard(hash uint32) *hashMultiset { return &f.components[hash>>slotHashBits] }

// RangeChange is the addition or removal of one range.
type RangeChange struct {
	level     Level // LevelCount if no group covers the range
	indexHash uint32
	hash      uint32 // at ComponentLevel
	delta     int32
}

// NewAddition returns the change that adds the range span.
func NewAddition(span kv.Span) RangeChange { return newRangeChange(span, 1) }

// NewRemoval returns the change that undoes one addition of span.
func NewRemoval(span kv.Span) RangeChange { return newRangeChange(span, -1) }

func newRangeChange(span kv.Span, delta int32) RangeChange {
	lengths := measurePrefixes(span.Start)
	change := RangeChange{level: findLevel(span, lengths), indexHash: uint32(xxh3.Hash(span.Start[:lengths[IndexLevel]])), delta: delta}
	if change.level == ComponentLevel {
		change.hash = uint32(xxh3.Hash(span.Start[:lengths[ComponentLevel]]))
	}
	return change
}

// AddRange adds the range span.
func (f *Filter) AddRange(span kv.Span) { f.applyChange(NewAddition(span)) }

// RemoveRange undoes one AddRange of span.
func (f *Filter) RemoveRange(span kv.Span) { f.applyChange(NewRemoval(span)) }

// ApplyChanges applies changes in order. Their cache misses overlap.
func (f *Filter) ApplyChanges(changes []RangeChange) {
	var slots [changeBatchLength]*uint32
	for batch := range slices.Chunk(changes, changeBatchLength) {
		slotCount := 0
		for _, change := range batch {
			if change.level == ComponentLevel {
				slots[slotCount] = f.getShard(change.hash).getFirstSlot(change.hash)
				slotCount++
			}
		}
		memory.PrefetchEach(slots[:slotCount], probeBytes)
		for _, change := range batch {
			f.applyChange(change)
		}
	}
}

func (f *Filter) applyChange(change RangeChange) {
	if change.level == LevelCount {
		f.ungroupedCount += int(change.delta)
		return
	}
	f.indexes[change.indexHash%indexSlotCount].rangeCounts[change.level] += change.delta
	switch {
	case change.level != ComponentLevel:
	case change.delta > 0:
		f.getShard(change.hash).add(change.hash)
	default:
		f.getShard(change.hash).remove(change.hash)
	}
}

// Prefetch starts to load what MayContainInRange reads for key.
func (f *Filter) Prefetch(key Hashes) {
	if f.getIndexSlot(key).rangeCounts[ComponentLevel] > 0 {
		hash := uint32(key[ComponentLevel])
		f.getShard(hash).prefetch(hash)
	}
}

// MayContainInRange returns false only if no range contains key.
func (f *Filter) MayContainInRange(key Hashes) bool {
	counts, hash := f.getIndexSlot(key).rangeCounts, uint32(key[ComponentLevel])
	return f.ungroupedCount > 0 || counts[IndexLevel] > 0 || counts[ComponentLevel] > 0 && f.getShard(hash).contains(hash)
}

// AddPoint adds a single key, which cannot be removed.
func (f *Filter) AddPoint(key Hashes) { f.getIndexSlot(key).hasHadPoint = true }

// MayContainPoint returns false only if AddPoint has had no key of the index of key.
func (f *Filter) MayContainPoint(key Hashes) bool { return f.getIndexSlot(key).hasHadPoint }
