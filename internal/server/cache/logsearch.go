package cache

import (
	"bytes"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keygroup"
)

// maxStepsPerChunk is the number of steps along a chain that cost as much as a binary search of a chunk.
const maxStepsPerChunk = 16

// logSearch finds the writes above since that were logged before it began, and perhaps later ones.
type logSearch struct {
	log   *commitLog
	state *logState
	since kv.Timestamp
	// firstNumber starts a chunk, and no earlier write is above since.
	firstNumber uint64
}

func (l *commitLog) beginSearch(since kv.Timestamp) logSearch {
	state := l.state.Load()
	index := sort.Search(len(state.chunks), func(index int) bool { return state.chunks[index].earlierNewest > since })
	return logSearch{l, state, since, state.firstNumber + uint64(max(index-1, 0))*chunkLength}
}

// findWrites returns the logged writes above since to span. They are all there are, unless the floor is then above since.
func (c *Cache) findWrites(span kv.Span, since kv.Timestamp) []*loggedWrite {
	search := c.log.beginSearch(since)
	return c.appendWrites(nil, &search, span)
}

func (c *Cache) appendWrites(found []*loggedWrite, search *logSearch, span kv.Span) []*loggedWrite {
	if floor := c.followed.follow(span); floor.Timestamp > search.since {
		// Two writes without a key stand for the last and the first that may have been skipped.
		found = append(found, &loggedWrite{stamp: floor, state: valueSkipped}, &loggedWrite{stamp: kv.Stamp{Timestamp: search.since + 1}, state: valueSkipped})
	}
	if span.IsPoint() {
		found, _ = search.walkChain(found, span, keyLevel, c.hashKey(span.Start))
		return found
	}
	if level, hash, isGrouped := keygroup.FindGroup(span); isGrouped {
		if extended, isComplete := search.walkChain(found, span, level, hash); isComplete {
			return extended
		}
	}
	return search.searchChunks(found, span)
}

// walkChain appends the writes to span in one chain. It gives up on a group with so many writes that searchChunks is faster.
func (s *logSearch) walkChain(found []*loggedWrite, span kv.Span, level keygroup.Level, hash uint64) (_ []*loggedWrite, isComplete bool) {
	number := s.log.getHead(level, hash).Load()
	if number >= s.state.getEndNumber() {
		s.state = s.log.state.Load()
		s.firstNumber = max(s.firstNumber, s.state.firstNumber)
	}
	maxStepCount := chunkLength + (s.state.getEndNumber()-s.firstNumber)/chunkLength*maxStepsPerChunk
	for stepCount := uint64(0); number >= s.firstNumber; stepCount++ {
		if stepCount > maxStepCount && level != keyLevel {
			return found, false
		}
		write := &s.state.chunks[(number-s.state.firstNumber)/chunkLength].writes[number%chunkLength]
		if write.stamp.Timestamp > s.since && span.Contains(write.Key) {
			found = append(found, write)
		}
		if write.distances[level] == 0 {
			break
		}
		number -= uint64(write.distances[level])
	}
	return found, true
}

// searchChunks appends the writes to the range span. It scans the chunk that grows, and sorts each other chunk at its first search.
func (s *logSearch) searchChunks(found []*loggedWrite, span kv.Span) []*loggedWrite {
	chunks := s.state.chunks[(s.firstNumber-s.state.firstNumber)/chunkLength:]
	if len(chunks) == 0 {
		return found
	}
	for _, chunk := range chunks[:len(chunks)-1] {
		sorted := chunk.getSorted()
		index := sort.Search(len(sorted), func(index int) bool { return bytes.Compare(sorted[index].Key, span.Start) >= 0 })
		for ; index < len(sorted) && span.Contains(sorted[index].Key); index++ {
			if sorted[index].stamp.Timestamp > s.since {
				found = append(found, sorted[index])
			}
		}
	}
	last := chunks[len(chunks)-1]
	for index := range last.length.Load() {
		if write := &last.writes[index]; write.stamp.Timestamp > s.since && span.Contains(write.Key) {
			found = append(found, write)
		}
	}
	return found
}

// getSorted returns the writes by key. It requires that the chunk no longer grows.
func (c *logChunk) getSorted() []*loggedWrite {
	c.sortOnce.Do(func() {
		c.sorted = make([]*loggedWrite, c.length.Load())
		for index := range c.sorted {
			c.sorted[index] = &c.writes[index]
		}
		slices.SortFunc(c.sorted, func(a, b *loggedWrite) int { return bytes.Compare(a.Key, b.Key) })
	})
	return c.sorted
}
