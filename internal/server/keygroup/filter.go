package keygroup

import "github.com/readset/readset/internal/cluster/kv"

const indexSlotCount = 1 << 10

// Filter summarizes a multiset of ranges by their groups, and has no false negatives. The zero value is empty. It is not safe
// for concurrent use.
type Filter struct {
	ungroupedCount int
	indexes        [indexSlotCount]indexSlot
	components     hashMultiset // the groups of ComponentLevel
}

// indexSlot describes the indexes with one hash.
type indexSlot struct {
	rangeCounts [LevelCount]int32
	hasHadPoint bool
}

func (f *Filter) getIndexSlot(key Hashes) *indexSlot {
	return &f.indexes[key[IndexLevel]%indexSlotCount]
}

// AddRange adds the range span.
func (f *Filter) AddRange(span kv.Span) { f.countRange(span, 1, f.components.add) }

// RemoveRange undoes one AddRange of span.
func (f *Filter) RemoveRange(span kv.Span) { f.countRange(span, -1, f.components.remove) }

func (f *Filter) countRange(span kv.Span, change int32, changeComponents func(hash uint32)) {
	level, hash, isGrouped := FindGroup(span)
	if !isGrouped {
		f.ungroupedCount += int(change)
		return
	}
	f.getIndexSlot(HashKey(span.Start)).rangeCounts[level] += change
	if level == ComponentLevel {
		changeComponents(uint32(hash))
	}
}

// Prefetch starts to load what MayContainInRange reads for key.
func (f *Filter) Prefetch(key Hashes) {
	if f.getIndexSlot(key).rangeCounts[ComponentLevel] > 0 {
		f.components.prefetch(uint32(key[ComponentLevel]))
	}
}

// MayContainInRange returns false only if no range contains key.
func (f *Filter) MayContainInRange(key Hashes) bool {
	counts := f.getIndexSlot(key).rangeCounts
	return f.ungroupedCount > 0 || counts[IndexLevel] > 0 || counts[ComponentLevel] > 0 && f.components.contains(uint32(key[ComponentLevel]))
}

// AddPoint adds a single key, which cannot be removed.
func (f *Filter) AddPoint(key Hashes) { f.getIndexSlot(key).hasHadPoint = true }

// MayContainPoint returns false only if AddPoint has had no key of the index of key.
func (f *Filter) MayContainPoint(key Hashes) bool { return f.getIndexSlot(key).hasHadPoint }
