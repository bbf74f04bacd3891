package cache

import (
	"bytes"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
)

// logView is an immutable part of the commit log, which is searched for ranges without Cache.mutex. A search costs in proportion to the
// commits of the whole cluster since its run began, so under the mutex, late runs would make the feed and all other runs later.
type logView struct {
	since       kv.Timestamp
	first, last *logChunk     // nil if the view is empty
	lastWrites  []loggedWrite // those that last had
	// skippedCount is the number of writes at the start of first that are not in the view.
	skippedCount int
}

// getView returns a view that has all logged writes above since.
func (l *commitLog) getView(since kv.Timestamp) logView {
	index := sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].newest.Timestamp > since })
	if index == len(l.chunks) {
		return logView{}
	}
	last := l.chunks[len(l.chunks)-1]
	return logView{since: since, first: l.chunks[index], last: last, lastWrites: last.writes}
}

// getSuccessor returns the writes that were logged after those of v, which is not empty. It requires Cache.mutex. It misses writes only
// if the log has discarded all of v, and its floor is then above v.since.
func (v *logView) getSuccessor() logView {
	last := v.last
	for last.next != nil {
		last = last.next
	}
	return logView{since: v.since, first: v.last, last: last, lastWrites: last.writes, skippedCount: len(v.lastWrites)}
}

// visitWrites visits the writes above v.since whose keys are in set.
func (v *logView) visitWrites(set kv.SpanSet, visit func(*loggedWrite)) {
	if len(set) == 0 || v.first == nil {
		return
	}
	scanWrites := func(writes []loggedWrite) {
		for index := range writes {
			if write := &writes[index]; write.stamp.Timestamp > v.since && set.Contains(write.Key) {
				visit(write)
			}
		}
	}
	chunk, skippedCount := v.first, v.skippedCount
	for ; chunk != v.last; chunk, skippedCount = chunk.next, 0 {
		if skippedCount > 0 || len(set) > len(chunk.writes)/8 {
			scanWrites(chunk.writes[skippedCount:])
			continue
		}
		for _, span := range set {
			for _, write := range chunk.getSorted().findWrites(span) {
				if write.stamp.Timestamp > v.since {
					visit(write)
				}
			}
		}
	}
	scanWrites(v.lastWrites[skippedCount:])
}

// collectWrites returns the logged writes above since to span. It requires c.mutex, and releases it meanwhile.
// The result is complete until the caller releases the mutex, unless the floor of the log is above since.
func (c *Cache) collectWrites(span kv.Span, since kv.Timestamp) (found []*loggedWrite) {
	view := c.log.getView(since)
	if view.first == nil {
		return nil
	}
	c.mutex.Unlock()
	set, addWrite := kv.SpanSet{span}, func(write *loggedWrite) { found = append(found, write) }
	view.visitWrites(set, addWrite)
	c.mutex.Lock()
	view = view.getSuccessor()
	view.visitWrites(set, addWrite)
	return found
}

// sortedWrites is ordered by key.
type sortedWrites []*loggedWrite

func (s sortedWrites) findWrites(span kv.Span) sortedWrites {
	start := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Key, span.Start) >= 0 })
	end := start
	for end < len(s) && span.Contains(s[end].Key) {
		end++
	}
	return s[start:end]
}

// getSorted requires that the chunk no longer grows.
func (c *logChunk) getSorted() sortedWrites {
	c.sortOnce.Do(func() {
		c.sorted = make(sortedWrites, len(c.writes))
		for index := range c.writes {
			c.sorted[index] = &c.writes[index]
		}
		slices.SortFunc(c.sorted, func(a, b *loggedWrite) int { return bytes.Compare(a.Key, b.Key) })
	})
	return c.sorted
}
