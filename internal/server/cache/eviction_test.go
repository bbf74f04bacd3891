package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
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

func TestRangeIsUncachedAtOnceAndReleasedInBoundedSteps(t *testing.T) {
	c := newFullCache()
	span := kv.Span{Start: formatSegmentSpan(10).Start, End: formatSegmentSpan(manySegmentCount - 10).Start}
	c.draft = draft{}
	c.installRange(span, usedByQuery)
	require.Equal(t, manySegmentCount-maxStepSegmentCount, c.segments.count)

	c.segments.detachRange(span)
	require.Equal(t, formatSegmentSpan(9), c.segments.root.Load().findLast(span.End, false).span)
	for count := manySegmentCount - maxStepSegmentCount; c.segments.releaseStep(); count = c.segments.count {
		require.LessOrEqual(t, count-c.segments.count, maxStepSegmentCount+3*maxItemCount)
	}
	require.Equal(t, 20, c.segments.count)
}

// The frontier of a reset stands still until removeSpans returns.
func TestResetLeavesItsSegmentsToALaterTask(t *testing.T) {
	c := newFullCache()
	c.removeSpans([]kv.Span{kv.KeySpace}, kv.Stamp{})
	require.Nil(t, c.segments.root.Load())
	require.Greater(t, c.segments.count, manySegmentCount-2*maxStepSegmentCount)
	c.releaseDetached()
	require.Zero(t, c.getMemoryBytes())
}

func TestEvictionReleasesDetachedSegmentsBeforeItEvicts(t *testing.T) {
	c := newFullCache()
	c.segments.detachRange(kv.Span{Start: formatSegmentSpan(10).Start, End: kv.MaxKey})
	c.maxBytes /= 1000
	c.enforceMemoryLimit()
	require.NotNil(t, c.segments.findContaining(formatSegmentSpan(9).Start))
	c.maxBytes = 0
	c.enforceMemoryLimit()
	require.Zero(t, c.segments.count)
}

// A server fetches the value of each write to a key that it caches.
func TestWrittenEntriesLeaveTheCacheUnlessAQueryReadsThemAgain(t *testing.T) {
	const writeInterval, writeCount, rowBytes = 3 * time.Second, 99, 200
	for name, isSubscribed := range map[string]bool{"subscribed": true, "unsubscribed": false} {
		t.Run(name, func(t *testing.T) {
			runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
				countRows(t, c, writeRows(store, 100, 101, "first"))
				readCount, fetchCounts := store.GetReadCount(), [2]int{}
				for row := range writeCount {
					time.Sleep(writeInterval)
					for index, written := range []int{row, 100} { // an append to the range, and the point
						c.mutex.Lock()
						if c.isCached(formatKey(written), c.hashChains(formatKey(written))) {
							fetchCounts[index]++
						}
						c.mutex.Unlock()
						at := writeRows(store, written, written+1, strings.Repeat("x", rowBytes))
						if isSubscribed {
							countRows(t, c, at)
						}
					}
				}
				require.Equal(t, readCount, store.GetReadCount())
				if !isSubscribed {
					require.LessOrEqual(t, max(fetchCounts[0], fetchCounts[1]), 1+int(2*sweepPeriod/writeInterval), "fetchCounts %v", fetchCounts)
				}
			})
		})
	}
}

func TestCacheShrinksToALowerLimitAndKeepsIt(t *testing.T) {
	c := newFullCache()
	capacityBytes := c.GetUsedBytes()
	c.SetLimitBytes(capacityBytes / 8)
	require.Equal(t, capacityBytes/8, c.maxBytes)
	require.LessOrEqual(t, c.GetUsedBytes(), capacityBytes/8)
	require.Positive(t, c.segments.count)
	c.SetLimitBytes(capacityBytes)
	require.Equal(t, capacityBytes, c.maxBytes)
}
