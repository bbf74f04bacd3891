package keygroup

import "github.com/readset/readset/internal/cluster/kv"

const (
	indexSlotCount = 1 << 10
	// shardCount bounds the work of one AddRange, since a hashMultiset rehashes all its slots when it grows.
	shardCount = 1 << 6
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

// getShard uses the high bits of hash, since the low bits select a slot.
func (f *Filter) getShard(hash uint32) *hashMultiset { return &f.components[hash/(1<<32/shardCount)] }

// AddRange adds the range span.
func (f *Filter) AddRange(span kv.Span) { f.countRange(span, 1, (*hashMultiset).add) }

// RemoveRange undoes one AddRange of span.
func (f *Filter) RemoveRange(span kv.Span) { f.countRange(span, -1, (*hashMultiset).remove) }

func (f *Filter) countRange(span kv.Span, change int32, changeComponents func(shard *hashMultiset, hash uint32)) {
	level, hash, isGrouped := FindGroup(span)
	if !isGrouped {
		f.ungroupedCount += int(change)
		return
	}
	f.getIndexSlot(HashKey(span.Start)).rangeCounts[level] += change
	if level == ComponentLevel {
		changeComponents(f.getShard(uint32(hash)), uint32(hash))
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
