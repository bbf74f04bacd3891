package cache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

const manySegmentCount = 8 * maxAgedCount

func formatSegmentSpan(index int) kv.Span {
	return kv.Span{Start: fmt.Appendf(nil, "s%08da", index), End: fmt.Appendf(nil, "s%08db", index)}
}

// newFullCache returns a cache at its limit, with manySegmentCount segments that queries have read.
func newFullCache() *Cache {
	c, _ := newScriptedCache(0)
	for index := range manySegmentCount {
		c.segments.replaceRange(formatSegmentSpan(index), &draft{}, usedByQuery)
	}
	c.maxBytes = c.getMemoryBytes()
	return c
}

func countSegmentsAtLevel(c *Cache, level usageLevel) (count int) {
	c.segments.removeMatching(nil, c.segments.count, func(s *segment) bool {
		if s.usage.level.Load() == level {
			count++
		}
		return false
	})
	return count
}

func TestFirstEvictionVisitsABoundedPartOfTheCache(t *testing.T) {
	c := newFullCache()
	c.maxBytes--
	c.enforceMemoryLimit()
	require.LessOrEqual(t, c.getMemoryBytes(), c.maxBytes)
	require.GreaterOrEqual(t, countSegmentsAtLevel(c, usedByQuery), manySegmentCount-2*maxAgedCount-2*maxStepSegmentCount)
}

func TestIdleSweepKeepsTheEntriesOfQueriesThatEvictionHasAged(t *testing.T) {
	c := newFullCache()
	c.maxBytes--
	c.enforceMemoryLimit()
	segmentCount := c.segments.count
	var hand clockHand
	for range 3 * shardCount {
		c.advanceIdleHand(&hand)
	}
	require.Equal(t, segmentCount, c.segments.count)
}

func TestEvictionPrefersEntriesThatAreNotReadAgain(t *testing.T) {
	const hotInterval = 64
	c := newFullCache()
	missCount := 0
	for index := manySegmentCount; index < 4*manySegmentCount; index++ {
		if hot := formatSegmentSpan(index * hotInterval % manySegmentCount); c.findPair(hot.Start, 0, 0, usedByQuery).Key == nil {
			missCount++
			c.segments.replaceRange(hot, &draft{validity: validity{limit: noLimit}}, usedByQuery)
		}
		coldIndex := index*7919%manySegmentCount | 1
		c.segments.replaceRange(kv.Span{Start: fmt.Appendf(nil, "s%08dc%08da", coldIndex, index), End: fmt.Appendf(nil, "s%08dc%08db", coldIndex, index)}, &draft{}, usedByQuery)
		c.enforceMemoryLimit()
	}
	const hotCount = manySegmentCount / hotInterval // each misses at its first read
	require.Less(t, missCount, 2*hotCount, "a FIFO policy would evict each hot entry three times")
}

func TestRangeIsUncachedInBoundedSteps(t *testing.T) {
	c := newFullCache()
	span := kv.Span{Start: formatSegmentSpan(10).Start, End: formatSegmentSpan(manySegmentCount - 10).Start}
	c.draft = draft{}
	c.installRange(span, usedByQuery)
	require.Equal(t, manySegmentCount-maxStepSegmentCount, c.segments.count)

	_, isDone := c.uncacheLastStep(span)
	require.False(t, isDone)
	require.Equal(t, manySegmentCount-2*maxStepSegmentCount, c.segments.count)

	c.removeSpans([]kv.Span{span}, kv.Stamp{})
	require.Equal(t, 20, c.segments.count)
}
