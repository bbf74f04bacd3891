package cache

import (
	"bytes"
	"sync/atomic"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keygroup"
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

// segmentTree holds disjoint segments. Writers hold Cache.mutex. Readers take no lock, and may miss a range that is being replaced.
type segmentTree struct {
	root      atomic.Pointer[node]
	count     int
	byteCount int
	filter    keygroup.Filter // of the spans; Cache.mutex guards it
	// detached has the subtrees that have left the tree, but whose segments are still in count, byteCount and filter.
	detached []*node
}

// findSegment returns the segment that contains key or, if isBefore, the keys immediately below it.
// It returns nil if there is none.
func (t *segmentTree) findSegment(key []byte, isBefore bool) *segment {
	found := t.root.Load().findLast(key, !isBefore)
	if found == nil {
		return nil
	}
	memory.PrefetchBytes(found.entry.firstByte.Load(), typicalEntryBytes)
	if order := bytes.Compare(key, found.span.End); order > 0 || order == 0 && !isBefore {
		return nil
	}
	memory.PrefetchSlice(found.entry.load(), maxSegmentBytes)
	return found
}

// findContaining is findSegment for a writer that does not need the content.
func (t *segmentTree) findContaining(key []byte) *segment {
	if found := t.root.Load().findLast(key, true); found != nil && bytes.Compare(key, found.span.End) < 0 {
		return found
	}
	return nil
}

// replaceRange makes content the cached form of the range span, or uncaches span if content is nil.
// Segments that overlap span keep their parts outside it.
func (t *segmentTree) replaceRange(span kv.Span, content *draft, level usageLevel) {
	var overlapping []*segment
	for old := t.root.Load().findLast(span.End, false); old != nil && old.span.Overlaps(span); old = t.root.Load().findLast(old.span.Start, false) {
		overlapping = append(overlapping, old)
	}
	for _, old := range overlapping {
		level = combineLevels(level, old.usage.level.Load())
		t.removeSegment(old)
		t.insertPart(old, kv.Span{Start: old.span.Start, End: span.Start})
		t.insertPart(old, kv.Span{Start: span.End, End: old.span.End})
	}
	if content != nil {
		t.insertSplit(span, content.validity, content.versions, level)
	}
}

// findLastStep returns the longest trailing part of the range span that overlaps at most maxStepSegmentCount segments, and whether that
// is all of span.
func (t *segmentTree) findLastStep(span kv.Span) (step kv.Span, isWhole bool) {
	step = kv.Span{Start: span.End, End: span.End}
	for range maxStepSegmentCount {
		previous := t.root.Load().findLast(step.Start, false)
		if previous == nil || bytes.Compare(previous.span.Start, span.Start) <= 0 {
			return span, true
		}
		step.Start = previous.span.Start
	}
	return step, false
}

func (t *segmentTree) insertPart(old *segment, part kv.Span) {
	if bytes.Compare(part.Start, part.End) < 0 {
		e := old.entry.load()
		t.insertSplit(part, e.getValidity(), e.appendVersions(nil, e.seekKey(part.Start), e.seekKey(part.End)), old.usage.level.Load())
	}
}

// insertSplit inserts the content of span as segments of at most maxSegmentBytes.
func (t *segmentTree) insertSplit(span kv.Span, valid validity, versions []version, level usageLevel) {
	if index := findSplitIndex(versions); index > 0 {
		t.insertSplit(kv.Span{Start: span.Start, End: versions[index].key}, valid, versions[:index], level)
		t.insertSplit(kv.Span{Start: versions[index].key, End: span.End}, valid, versions[index:], level)
		return
	}
	added := &segment{span: cloneSpan(span)}
	added.entry.store(newEntry(valid, versions))
	added.usage.raise(level)
	t.root.Store(updateRoot(t.root.Load(), added.span.Start, added))
	t.filter.AddRange(added.span)
	t.count++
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

// updateSegment replaces the content of a segment of the tree after a write.
func (t *segmentTree) updateSegment(target *segment, content *draft) {
	target.usage.expireUnlessRead()
	if findSplitIndex(content.versions) > 0 {
		t.replaceRange(target.span, content, 0)
		return
	}
	updated := newEntry(content.validity, content.versions)
	t.byteCount += len(updated) - len(target.entry.load())
	target.entry.store(updated)
}

// removeMatching tests up to count segments below the key cursor, wrapping around, and returns the
// next cursor.
func (t *segmentTree) removeMatching(cursor []byte, count int, isRemoved func(*segment) bool) []byte {
	for range min(count, t.count) {
		current := t.root.Load().findLast(cursor, false)
		if current == nil {
			current = t.root.Load().findLast(kv.MaxKey, true)
		}
		if cursor = current.span.Start; isRemoved(current) {
			t.removeSegment(current)
		}
	}
	return cursor
}

func (t *segmentTree) removeSegment(old *segment) {
	t.root.Store(updateRoot(t.root.Load(), old.span.Start, nil))
	t.releaseSegments([]*segment{old})
}

// cloneSpan copies both keys of span into one allocation.
func cloneSpan(span kv.Span) kv.Span {
	keys := append(append(make([]byte, 0, len(span.Start)+len(span.End)), span.Start...), span.End...)
	return kv.Span{Start: keys[:len(span.Start):len(span.Start)], End: keys[len(span.Start):]}
}
