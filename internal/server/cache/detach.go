package cache

import (
	"bytes"

	"github.com/readset/readset/internal/base/memory"
	"github.com/readset/readset/internal/cluster/kv"
)

// uncacheRange drops the segments of the range span, in a time that does not depend on their number. A reset holds back the frontier
// of span until then.
func (c *Cache) uncacheRange(span kv.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasTask := len(c.segments.detached) > 0
	c.segments.detachRange(span)
	c.segments.releaseStep()
	c.enforceMemoryLimit() // the two ends of a segment that was cut may take more than the whole did
	if !hasTask && len(c.segments.detached) > 0 {
		c.host.Go(c.releaseDetached)
	}
}

func (c *Cache) releaseDetached() {
	for hasReleased := true; hasReleased; {
		c.mutex.Lock()
		hasReleased = c.segments.releaseStep()
		c.mutex.Unlock()
	}
}

// detachRange uncaches the range span. The subtrees within span move to t.detached.
func (t *segmentTree) detachRange(span kv.Span) {
	for _, bound := range [...][]byte{span.Start, span.End} {
		crossing := t.findContaining(bound)
		if crossing != nil && bytes.Compare(crossing.span.Start, bound) < 0 {
			t.replaceRange(crossing.span.Intersect(span), nil, 0)
		}
	}
	root := t.root.Load()
	if root == nil {
		return
	}
	remaining := t.detachItems(root, span)
	if root = nil; len(remaining) > 0 {
		root = remaining[0].child
	}
	for root != nil && root.count == 1 && root.children != nil {
		root = root.children[0].Load()
	}
	t.root.Store(root)
}

// detachItems returns a copy of n without the segments that start in span, as at most one item of its parent.
func (t *segmentTree) detachItems(n *node, span kv.Span) []item {
	start, end := n.countBelow(span.Start, false), n.countBelow(span.End, false)
	if n.children == nil {
		t.releaseSegments(n.firsts[start:end])
		return n.replaceItems(start, end)
	}
	// Only the child that starts before span, and the last child that starts within it, can have segments outside it.
	var remaining []item
	first := max(start-1, 0)
	for index := first; index < end; index++ {
		if child := n.children[index].Load(); index < start || index == end-1 {
			remaining = append(remaining, t.detachItems(child, span)...)
		} else {
			t.detached = append(t.detached, child)
		}
	}
	return n.replaceItems(first, end, remaining...)
}

// releaseStep releases about maxStepSegmentCount segments of t.detached, and reports whether there were any.
func (t *segmentTree) releaseStep() (hasReleased bool) {
	countBefore := t.count
	for len(t.detached) > 0 && countBefore-t.count < maxStepSegmentCount {
		last := len(t.detached) - 1
		n := t.detached[last]
		t.detached[last], t.detached = nil, t.detached[:last]
		if n.children == nil {
			t.releaseSegments(n.firsts[:n.count])
			continue
		}
		for index := range n.count {
			t.detached = append(t.detached, n.children[index].Load())
		}
	}
	return t.count < countBefore
}

// releaseSegments removes segments that have left the tree from its counts and its filter.
func (t *segmentTree) releaseSegments(segments []*segment) {
	memory.PrefetchEach(segments, 1)
	for _, old := range segments {
		t.filter.RemoveRange(old.span)
		t.count--
		t.byteCount -= old.getMemoryBytes()
	}
}
