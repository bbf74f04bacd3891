package cache

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
)

// followedSpans lets a server skip the intents of the indexes that it has never read, and the large transactions, whose intents name
// spans, outside what it has read of an index. Imports and backfills are such commits. Every key is searched in the log before it is
// cached or its readers rely on the feed, and that search reports it here. It is safe for concurrent use.
type followedSpans struct {
	slots [kv.IndexSlotCount]atomic.Pointer[followedBounds] // nil until the first search

	// mutex serializes the changes of slots, and guards the fields below.
	mutex           sync.Mutex
	newestSkipped   [kv.IndexSlotCount]kv.Stamp
	followedIndexes kv.IndexSet // the slots that are not nil
}

// followedBounds is immutable.
type followedBounds struct {
	span kv.Span // a range that covers all searched spans of the slot
	// floor is at or above each skipped transaction that overlaps span.
	floor kv.Stamp
}

var tableSpan = kv.Span{Start: []byte{kv.TablePrefix, 0}, End: []byte{kv.TablePrefix + 1}}

// findSlots returns the slots [first, end) that overlap span.
func findSlots(span kv.Span) (first, end int) {
	if !tableSpan.Overlaps(span) {
		return 0, 0
	}
	span = span.Intersect(tableSpan)
	switch first = int(span.Start[1]); {
	case span.IsPoint():
		return first, first + 1
	case span.End[0] != kv.TablePrefix:
		return first, kv.IndexSlotCount
	case len(span.End) == 2:
		return first, int(span.End[1])
	default:
		return first, int(span.End[1]) + 1
	}
}

// follow ends the skipping of span, and returns a stamp at or above each transaction that was skipped there.
func (f *followedSpans) follow(span kv.Span) (floor kv.Stamp) {
	for index, end := findSlots(span); index < end; index++ {
		bounds := f.slots[index].Load()
		if bounds == nil || !bounds.span.Covers(span) {
			bounds = f.extendSlot(index, span)
		}
		if bounds.floor.Timestamp > floor.Timestamp {
			floor = bounds.floor
		}
	}
	return floor
}

func (f *followedSpans) extendSlot(index int, span kv.Span) *followedBounds {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	span = toRange(span)
	if previous := f.slots[index].Load(); previous != nil {
		if bytes.Compare(previous.span.Start, span.Start) < 0 {
			span.Start = previous.span.Start
		}
		if bytes.Compare(previous.span.End, span.End) > 0 {
			span.End = previous.span.End
		}
	}
	extended := &followedBounds{cloneSpan(span), f.newestSkipped[index]}
	f.slots[index].Store(extended)
	f.followedIndexes.Add(byte(index))
	return extended
}

// followsIndex also reports true for a key outside the tables, whose intents are never skipped.
func (f *followedSpans) followsIndex(key []byte) bool {
	slot, isFound := kv.FindIndexSlot(kv.Span{Start: key})
	return !isFound || f.slots[slot].Load() != nil
}

// GetUnreadIndexes implements kv.FeedFilter.
func (f *followedSpans) GetUnreadIndexes() kv.IndexSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	unread := f.followedIndexes
	for index := range unread {
		unread[index] ^= 0xff
	}
	return unread
}

// SkipIndexes implements kv.FeedFilter.
func (f *followedSpans) SkipIndexes(indexes kv.IndexSet, stamp kv.Stamp) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if indexes.Overlaps(&f.followedIndexes) {
		return false
	}
	for index := range f.newestSkipped {
		if indexes.Contains(byte(index)) {
			f.recordSkip(index, stamp)
		}
	}
	return true
}

func (f *followedSpans) recordSkip(index int, stamp kv.Stamp) {
	if stamp.Timestamp > f.newestSkipped[index].Timestamp {
		f.newestSkipped[index] = stamp
	}
}

// SkipSpan implements kv.FeedFilter.
func (f *followedSpans) SkipSpan(span kv.Span, stamp kv.Stamp) bool {
	if !tableSpan.Covers(span) {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	first, end := findSlots(span)
	for index := first; index < end; index++ {
		if bounds := f.slots[index].Load(); bounds != nil && bounds.span.Overlaps(span) {
			return false
		}
	}
	for index := first; index < end; index++ {
		f.recordSkip(index, stamp)
	}
	return true
}
