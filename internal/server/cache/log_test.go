package cache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/value"
)

func newLoggingCache() *Cache {
	c := &Cache{log: newCommitLog()}
	c.log.start(kv.Stamp{})
	return c
}

func (c *Cache) logWrite(key []byte, stamp kv.Stamp, now time.Duration) {
	c.log.appendWrite(loggedWrite{Pair: kv.Pair{Key: key}, stamp: stamp}, c.hashChains(key), now)
}

func newTableKey(index byte, components ...int) []byte {
	key := []byte{kv.TablePrefix, index}
	for _, component := range components {
		key = value.NewNumber(float64(component)).AppendKey(key)
	}
	return key
}

// Index 1 has most writes, so that a search gives up on its chain, and on that of its first group.
func drawSkewedKey(random *rand.Rand) []byte {
	return newTableKey(byte(1+random.IntN(10)/8), random.IntN(2)*random.IntN(50), random.IntN(20))
}

func TestSearchFindsEachWriteOfItsSpanOnce(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 1)), newLoggingCache()
		var logged []loggedWrite
		var now time.Duration
		for number := range random.Uint64N(20 * chunkLength) {
			if random.IntN(400) == 0 {
				now += maxChunkAge + 1
				c.log.discardOldCommits(now)
			}
			write := loggedWrite{Pair: kv.Pair{Key: drawSkewedKey(random)}, stamp: kv.Stamp{Timestamp: number + random.Uint64N(50), CatalogVersion: number}}
			c.logWrite(write.Key, write.stamp, now)
			logged = append(logged, write)
		}
		for range 10 {
			key, since := drawSkewedKey(random), c.log.getFloor().Timestamp+random.Uint64N(1+uint64(len(logged)))*random.Uint64N(2)
			for _, span := range []kv.Span{
				{Start: key}, {Start: key, End: kv.GetPrefixEnd(key[:11])}, {Start: key, End: newTableKey(key[1], 50)}, {Start: key, End: newTableKey(3)},
			} {
				expected, actual := map[kv.Stamp]int{}, map[kv.Stamp]int{}
				for _, write := range logged {
					if write.stamp.Timestamp > since && span.Contains(write.Key) {
						expected[write.stamp]++
					}
				}
				for _, write := range c.findWrites(span, since) {
					actual[write.stamp]++
				}
				require.Equal(t, expected, actual, "seed %d, span %s", seed, span)
			}
		}
	}
}

func TestSearchDuringAppendsFindsEarlierWritesOrTheFloor(t *testing.T) {
	const groupCount = 7
	c := newLoggingCache()
	var lastTimestamp atomic.Uint64
	var isDone atomic.Bool
	var searchers sync.WaitGroup
	for _, span := range []kv.Span{{Start: newTableKey(1, 0, 0)}, {Start: newTableKey(1, 0), End: newTableKey(1, 0, 1)}, {Start: newTableKey(0), End: newTableKey(1, 1)}} {
		searchers.Go(func() {
			for !isDone.Load() {
				last := lastTimestamp.Load()
				since, count := last-min(last, 2*chunkLength), uint64(0)
				for _, write := range c.findWrites(span, since) {
					if write.stamp.Timestamp <= last {
						count++
					}
				}
				if c.log.getFloor().Timestamp <= since && !assert.Equal(t, last/groupCount-since/groupCount, count, "span %s", span) {
					return
				}
			}
		})
	}
	for timestamp := kv.Timestamp(1); timestamp < 100*chunkLength; timestamp++ {
		now := time.Duration(timestamp) * logRetention / (4 * chunkLength)
		c.logWrite(newTableKey(1, int(timestamp%groupCount), 0), kv.Stamp{Timestamp: timestamp}, now)
		c.log.discardOldCommits(now)
		lastTimestamp.Store(timestamp)
	}
	isDone.Store(true)
	searchers.Wait()
}
