package cache

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/kv"
)

const (
	// maxSegmentBytes bounds the bytes that one write copies, unless a single key is larger.
	maxSegmentBytes      = 4 << 10
	segmentOverheadBytes = 144
)

// segment is a cached key range. Its span never changes.
type segment struct {
	span  kv.Span
	entry atomicEntry
	usage usage
}

func (s *segment) getMemoryBytes() int {
	return segmentOverheadBytes + len(s.span.Start) + len(s.span.End) + len(s.entry.load())
}

// segmentItem is a segment in the tree, or a search key. The first 16 bytes of start are inline and
// decide most comparisons, each of which would otherwise be a cache miss.
type segmentItem struct {
	high, low uint64
	start     []byte
	segment   *segment
}

func newSegmentItem(start []byte, cached *segment) segmentItem {
	var prefix [16]byte
	copy(prefix[:], start)
	return segmentItem{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), start, cached}
}

func isItemLess(a, b segmentItem) bool {
	if a.high != b.high {
		return a.high < b.high
	}
	if a.low != b.low {
		return a.low < b.low
	}
	return bytes.Compare(a.start, b.start) < 0
}

// segmentTree holds disjoint segments. Writers hold Cache.mutex, and also mutex while they add or
// remove segments.
type segmentTree struct {
	mutex     sync.RWMutex
	byStart   *btree.BTreeG[segmentItem]
	byteCount int
}

func newSegmentTree() *segmentTree {
	return &segmentTree{byStart: btree.NewBTreeGOptions(isItemLess, btree.Options{NoLocks: true})}
}

// findSegment returns the segment that contains key, or nil.
func (t *segmentTree) findSegment(key []byte) *segment {
	var found *segment
	t.mutex.RLock()
	t.byStart.Descend(newSegmentItem(key, nil), func(item segmentItem) bool {
		found = item.segment
		return false
	})
	t.mutex.RUnlock()
	if found == nil || bytes.Compare(key, found.span.End) >= 0 {
		return nil
	}
	return found
}

// findSegmentBefore returns the segment that contains the keys immediately below end, or nil.
func (t *segmentTree) findSegmentBefore(end []byte) *segment {
	var found *segment
	t.mutex.RLock()
	t.byStart.Descend(newSegmentItem(end, nil), func(item segmentItem) bool {
		if bytes.Equal(item.start, end) {
			return true
		}
		found = item.segment
		return false
	})
	t.mutex.RUnlock()
	if found == nil || bytes.Compare(end, found.span.End) > 0 {
		return nil
	}
	return found
}

// replaceRange makes content the cached form of the range span, or uncaches span if content is nil.
// Segments that overlap span keep their parts outside it.
func (t *segmentTree) replaceRange(span kv.Span, content *draft, level usageLevel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var overlapping []*segment
	t.byStart.Descend(newSegmentItem(span.End, nil), func(item segmentItem) bool {
		if item.segment.span.Overlaps(span) {
			overlapping = append(overlapping, item.segment)
		}
		return bytes.Compare(item.start, span.Start) > 0
	})
	for _, old := range overlapping {
		level = max(level, old.usage.level.Load())
		t.removeLocked(old)
		t.insertPart(old, kv.Span{Start: old.span.Start, End: span.Start})
		t.insertPart(old, kv.Span{Start: span.End, End: old.span.End})
	}
	if content != nil {
		t.insertSplit(span, content.base, content.versions, level)
	}
}

func (t *segmentTree) insertPart(old *segment, part kv.Span) {
	if bytes.Compare(part.Start, part.End) < 0 {
		e := old.entry.load()
		t.insertSplit(part, e.getBase(), e.appendVersions(nil, e.seekKey(part.Start), e.seekKey(part.End)), old.usage.level.Load())
	}
}

// insertSplit inserts the content of span as segments of at most maxSegmentBytes.
func (t *segmentTree) insertSplit(span kv.Span, base kv.Timestamp, versions []version, level usageLevel) {
	if index := findSplitIndex(versions); index > 0 {
		t.insertSplit(kv.Span{Start: span.Start, End: versions[index].key}, base, versions[:index], level)
		t.insertSplit(kv.Span{Start: versions[index].key, End: span.End}, base, versions[index:], level)
		return
	}
	added := &segment{span: cloneSpan(span)}
	added.entry.store(newEntry(base, versions))
	added.usage.raise(level)
	t.byStart.Set(newSegmentItem(added.span.Start, added))
	t.byteCount += added.getMemoryBytes()
}

// findSplitIndex returns a key boundary near the middle, or 0 if versions form one segment.
func findSplitIndex(versions []version) int {
	if sumSizes(versions) <= maxSegmentBytes {
		return 0
	}
	index := len(versions) / 2
	for index > 0 && bytes.Equal(versions[index-1].key, versions[index].key) {
		index--
	}
	if index > 0 {
		return index
	}
	for index < len(versions) && bytes.Equal(versions[0].key, versions[index].key) {
		index++
	}
	return index % len(versions)
}

// updateSegment replaces the content of a segment of the tree.
func (t *segmentTree) updateSegment(target *segment, content *draft) {
	if findSplitIndex(content.versions) > 0 {
		// An append-only range would otherwise fill the cache with parts that no query reads.
		target.usage.expireUnlessRead()
		t.replaceRange(target.span, content, usedByTransaction)
		return
	}
	updated := newEntry(content.base, content.versions)
	t.byteCount += len(updated) - len(target.entry.load())
	target.entry.store(updated)
}

// removeMatching tests up to count segments from the key cursor on, and returns the next cursor.
func (t *segmentTree) removeMatching(cursor []byte, count int, isRemoved func(*segment) bool) []byte {
	var removed []*segment
	var next []byte
	t.byStart.Ascend(newSegmentItem(cursor, nil), func(item segmentItem) bool {
		if count--; count < 0 {
			next = item.start
			return false
		}
		if isRemoved(item.segment) {
			removed = append(removed, item.segment)
		}
		return true
	})
	if len(removed) > 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, old := range removed {
			t.removeLocked(old)
		}
	}
	return next
}

func (t *segmentTree) removeLocked(old *segment) {
	t.byStart.Delete(newSegmentItem(old.span.Start, nil))
	t.byteCount -= old.getMemoryBytes()
}

// cloneSpan copies both keys of span into one allocation.
func cloneSpan(span kv.Span) kv.Span {
	keys := append(append(make([]byte, 0, len(span.Start)+len(span.End)), span.Start...), span.End...)
	return kv.Span{Start: keys[:len(span.Start):len(span.Start)], End: keys[len(span.Start):]}
}
