package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestViewAndItsSuccessorHaveEachWriteOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, log := rand.New(rand.NewPCG(seed, 1)), &commitLog{}
		spans := []kv.Span{{Start: formatKey(10), End: formatKey(20)}}
		for range random.IntN(100) { // both few enough for binary searches, and too many
			spans = append(spans, kv.Span{Start: formatKey(random.IntN(1000))})
		}
		set, since := kv.NewSpanSet(spans), kv.Timestamp(random.IntN(500))
		var expected, actual []kv.Stamp
		var writeCount uint64
		appendWrites := func(count int) {
			for range count {
				writeCount++
				write := loggedWrite{Pair: kv.Pair{Key: formatKey(random.IntN(1000))}, stamp: kv.Stamp{Timestamp: writeCount + random.Uint64N(50), CatalogVersion: writeCount}}
				log.appendWrite(write, 0, 0)
				if write.stamp.Timestamp > since && set.Contains(write.Key) {
					expected = append(expected, write.stamp)
				}
			}
		}
		addStamp := func(write *loggedWrite) { actual = append(actual, write.stamp) }

		appendWrites(maxChunkWriteCount + random.IntN(4)*maxChunkWriteCount/2)
		view, earlierCount := log.getView(since), len(expected)
		appendWrites(random.IntN(3 * maxChunkWriteCount))
		view.visitWrites(set, addStamp)
		require.ElementsMatch(t, expected[:earlierCount], actual, "seed %d", seed)
		view = view.getSuccessor()
		view.visitWrites(set, addStamp)
		require.ElementsMatch(t, expected, actual, "seed %d", seed)
	}
}

func TestCollectWritesIncludesThoseLoggedDuringItsSearch(t *testing.T) {
	c := &Cache{}
	appendWrite := func(timestamp kv.Timestamp) {
		c.log.appendWrite(loggedWrite{Pair: kv.Pair{Key: formatKey(1)}, stamp: kv.Stamp{Timestamp: timestamp}}, 0, 0)
	}
	for index := range maxChunkWriteCount + 1 {
		appendWrite(kv.Timestamp(index + 1))
	}
	// The search waits for the sorting of the first chunk, which appends a write once the search has released the mutex.
	first, isSorting := c.log.chunks[0], make(chan struct{})
	c.mutex.Lock()
	go first.sortOnce.Do(func() {
		close(isSorting)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		appendWrite(1000)
	})
	<-isSorting
	found := c.collectWrites(kv.Span{Start: formatKey(1)}, maxChunkWriteCount-1)
	c.mutex.Unlock()
	require.Contains(t, found, &loggedWrite{Pair: kv.Pair{Key: formatKey(1)}, stamp: kv.Stamp{Timestamp: 1000}})
}
