package cache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/function"
)

// slowStore makes reads overlap.
type slowStore struct{ *kvtest.Store }

func (s slowStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	time.Sleep(time.Millisecond)
	return s.Store.Read(at, ranges, timeout)
}

func runWithCache(t *testing.T, test func(t *testing.T, store *kvtest.Store, c *Cache)) {
	synctest.Test(t, func(t *testing.T) {
		h := host.NewSystem()
		store := kvtest.NewStore(h)
		c := New(Config{Host: h, Store: slowStore{store}})
		defer c.Close()
		synctest.Wait()
		test(t, store, c)
	})
}

// writeRows returns the stamp of the commit, once the feed has delivered it.
func writeRows(store *kvtest.Store, start, end int, value string) kv.Stamp {
	var writes []kv.Pair
	for index := start; index < end; index++ {
		writes = append(writes, kv.Pair{Key: formatKey(index), Value: []byte(value)})
	}
	defer synctest.Wait()
	return kv.Stamp{Timestamp: store.Write(writes...)}
}

// countRows reads the keys below 100 as a range, and an absent key and key 100 as points.
func countRows(t *testing.T, c *Cache, at kv.Stamp) int {
	snapshot, rowCount := c.NewSnapshot(), 0
	snapshot.Begin(Options{At: at, Timeout: time.Second, IsQuery: true})
	assert.NoError(t, snapshot.Scan(kv.Span{Start: formatKey(0), End: formatKey(100)}, false, 200, func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	for _, key := range [][]byte{[]byte("absent"), formatKey(100)} {
		value, err := snapshot.Get(key)
		if assert.NoError(t, err); value != nil {
			rowCount++
		}
	}
	return rowCount
}

func measureBytes(c *Cache) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getMemoryBytes()
}

func TestConcurrentMissesShareOneReadAndRerunsNeedNone(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at := writeRows(store, 50, 101, "a")
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() { assert.Equal(t, 51, countRows(t, c, at)) })
		}
		group.Wait()
		require.Equal(t, 3, store.GetReadCount())

		require.Equal(t, 61, countRows(t, c, writeRows(store, 0, 10, "b")))
		require.Equal(t, 51, countRows(t, c, at), "an older snapshot")
		time.Sleep(time.Hour)
		require.Equal(t, 10, countRows(t, c, writeRows(store, 50, 101, "")))
		require.Equal(t, 3, store.GetReadCount())
	})
}

func TestSerialMissesReadAheadOnlyWhileThatPaysOff(t *testing.T) {
	const rowCount = 900
	for stride, maxReadCount := range map[int]int{1: 20, -1: rowCount} {
		runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
			at := writeRows(store, 0, rowCount/2, "a") // the other half is absent
			require.NoError(t, c.View(at, time.Minute, func(snapshot function.Snapshot) error {
				for step := range rowCount {
					index := (rowCount + stride*step) % rowCount
					value, err := snapshot.Get(formatKey(index))
					require.NoError(t, err)
					require.Equal(t, index < rowCount/2, value != nil)
				}
				return nil
			}))
			require.LessOrEqual(t, store.GetReadCount(), maxReadCount)
			require.Less(t, c.segments.count, 20)
		})
	}
}

func TestReadAheadContinuesBesideAStalledSpan(t *testing.T) {
	const rowCount = 900
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		store.StallSpan(kv.Span{Start: formatKey(rowCount), End: kv.MaxKey})
		snapshot := c.NewSnapshot()
		snapshot.Begin(Options{At: writeRows(store, 0, rowCount, "a"), Timeout: time.Minute, IsQuery: true})
		for index := range rowCount {
			value, err := snapshot.Get(formatKey(index))
			require.NoError(t, err)
			require.Equal(t, "a", string(value))
		}
		require.LessOrEqual(t, store.GetReadCount(), 20)
		_, err := snapshot.Get(formatKey(rowCount))
		require.ErrorAs(t, err, new(*UnresolvedError))
	})
}

func TestRerunLoadsEvictedKeysInOneBatch(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at, snapshot := writeRows(store, 0, 100, "a"), c.NewSnapshot()
		var previous ReadSet
		for index := range 100 {
			previous = previous.appendSpan(kv.Span{Start: formatKey(index)})
		}
		snapshot.Begin(Options{At: at, Timeout: time.Minute, IsQuery: true, Previous: previous})
		startTime := time.Now()
		for span := range previous.Spans() {
			value, err := snapshot.Get(span.Start)
			require.NoError(t, err)
			require.Equal(t, "a", string(value))
		}
		require.Equal(t, time.Millisecond, time.Since(startTime), "one read of slowStore")
		require.Empty(t, snapshot.GetAddedSpans())
	})
}

func TestResetUncachesMissedCommits(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		before := writeRows(store, 0, 101, "a")
		require.Equal(t, 101, countRows(t, c, before))
		store.PauseFeed()
		writeRows(store, 90, 101, "")
		store.ResetFeed()
		synctest.Wait()
		require.Equal(t, 101, countRows(t, c, before), "this fill precedes the missed commit, so it must not be cached")
		require.Equal(t, 90, countRows(t, c, writeRows(store, 200, 201, "a")))
		changed, _ := c.FindChange(NewReadSet(kv.Span{Start: formatKey(100)}), before.Timestamp)
		require.Greater(t, changed.Timestamp, before.Timestamp)
	})
}

func TestLimitedScanIgnoresStallBeyondItsLastRow(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		countRows(t, c, writeRows(store, 0, 20, "a"))
		store.StallSpan(kv.Span{Start: formatKey(10)})
		at := writeRows(store, 0, 1, "b")
		takeRows := func(limit int) error {
			snapshot := c.NewSnapshot()
			snapshot.Begin(Options{At: at, Timeout: time.Second, IsQuery: true})
			return snapshot.Scan(kv.Span{Start: formatKey(0), End: formatKey(100)}, false, limit, func(_, _ []byte) bool {
				limit--
				return limit > 0
			})
		}
		require.NoError(t, takeRows(10))
		var unresolved *UnresolvedError
		require.ErrorAs(t, takeRows(11), &unresolved)
		require.True(t, unresolved.Span.Contains(formatKey(10)))
	})
}

func TestEntriesOfTransactionsExpire(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		require.NoError(t, c.View(writeRows(store, 0, 20, "a"), time.Second, func(snapshot function.Snapshot) error {
			_, err := snapshot.Get([]byte("absent"))
			return errors.Join(err, snapshot.Scan(kv.KeySpace, true, 0, func(_, _ []byte) bool { return true }))
		}))
		require.Positive(t, measureBytes(c))
		time.Sleep(3 * sweepPeriod)
		require.Zero(t, measureBytes(c))
	})
}

func TestQueueLeavesNoEntriesBehindItsHead(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		const queueLength = 10
		value, snapshot := string(bytes.Repeat([]byte("x"), 1000)), c.NewSnapshot()
		writeRows(store, 0, queueLength, value)
		for head := 1; head < 500; head++ {
			time.Sleep(time.Second)
			writeRows(store, head-1, head, "")
			snapshot.Begin(Options{At: writeRows(store, head+queueLength-1, head+queueLength, value), Timeout: time.Second, IsQuery: true})
			_, err := snapshot.Get(formatKey(head + 2*queueLength)) // cached as a point, since it is beyond the range
			require.NoError(t, err)
			rowCount := 0
			require.NoError(t, snapshot.Scan(kv.Span{Start: formatKey(0), End: formatKey(head + queueLength)}, false, 0, func(_, _ []byte) bool {
				rowCount++
				return true
			}))
			require.Equal(t, queueLength, rowCount)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		assert.LessOrEqual(t, c.segments.count, 2*queueLength)
		assert.LessOrEqual(t, c.points.count, 2*queueLength+int(2*sweepPeriod/time.Second)+1)
	})
}

func TestDeletingManyRowsInOneCommitAllocatesInProportion(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		const rowCount = 900
		countRows := func(at kv.Stamp) (count int) {
			require.NoError(t, c.View(at, time.Second, func(snapshot function.Snapshot) error {
				return snapshot.Scan(kv.Span{Start: formatKey(0), End: formatKey(rowCount)}, false, 0, func(_, _ []byte) bool {
					count++
					return true
				})
			}))
			return count
		}
		require.Equal(t, rowCount, countRows(writeRows(store, 0, rowCount, string(bytes.Repeat([]byte("x"), 1000)))))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Zero(t, countRows(writeRows(store, 0, rowCount, "")))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rowCount*8*maxSegmentBytes))
	})
}

func TestScansOfAGrowingEmptyRangeLeaveOneSegment(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		for width := 1; width < 50; width++ {
			require.NoError(t, c.View(writeRows(store, 900, 901, "a"), time.Second, func(snapshot function.Snapshot) error {
				return snapshot.Scan(kv.Span{Start: formatKey(100 - width), End: formatKey(100 + width)}, width%2 == 0, 0, func(_, _ []byte) bool { return true })
			}))
		}
		require.Equal(t, 1, c.segments.count)
	})
}

func TestEmptySegmentsDoNotMergeAcrossAnUndeliveredWrite(t *testing.T) {
	for _, lockedIndex := range []int{5, 25} {
		c, store := newScriptedCache(0)
		countRange := func(start, end int) (rowCount int) {
			require.NoError(t, c.View(store.GetNewestStamp(), time.Second, func(snapshot function.Snapshot) error {
				return snapshot.Scan(kv.Span{Start: formatKey(start), End: formatKey(end)}, false, 0, func(_, _ []byte) bool {
					rowCount++
					return true
				})
			}))
			return rowCount
		}
		c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{timestamp: store.GetNewestStamp().Timestamp}})
		require.Zero(t, countRange(lockedIndex-5, lockedIndex+5))

		commits := []kv.Commit{{Writes: []kv.Pair{{Key: formatKey(lockedIndex), Value: []byte("a")}}}}
		commits[0].Stamp.Timestamp = store.Write(commits[0].Writes...)
		c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{store.GetNewestStamp().Timestamp, commits}})
		require.Zero(t, countRange(10, 20))

		c.applyUpdate(&kv.FeedUpdate{Commits: commits, Frontier: lockedFrontier{timestamp: store.GetNewestStamp().Timestamp}})
		require.Equal(t, 1, countRange(0, 30))
	}
}

func TestResetThatCutsASegmentKeepsTheMemoryLimit(t *testing.T) {
	c, store := newScriptedCache(0)
	c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{timestamp: store.GetNewestStamp().Timestamp}})
	require.Zero(t, countRows(t, c, store.GetNewestStamp()))
	c.maxBytes = c.getMemoryBytes()
	c.removeSpans([]kv.Span{{Start: formatKey(10), End: formatKey(20)}}, store.GetNewestStamp())
	require.LessOrEqual(t, c.getMemoryBytes(), c.maxBytes)
}

func TestOnlyTheValuesOfCachedKeysAreFetched(t *testing.T) {
	c, store := newScriptedCache(0)
	c.applyUpdate(&kv.FeedUpdate{Frontier: lockedFrontier{timestamp: store.GetNewestStamp().Timestamp}})
	require.Zero(t, countRows(t, c, store.GetNewestStamp()))
	stamp := kv.Stamp{Timestamp: store.Write()}
	intents := []kv.Intent{{Stamp: stamp, Key: formatKey(99)}, {Stamp: stamp, Key: formatKey(100)}, {Stamp: stamp, Key: formatKey(101)}}
	c.applyUpdate(&kv.FeedUpdate{Intents: intents, FetchValue: store.fetchValue, Frontier: lockedFrontier{timestamp: stamp.Timestamp}})
	require.Equal(t, intents[:2], store.fetches)
	require.Contains(t, c.GetFrontier().DescribeHolder(kv.KeySpace), "outcome is not known")
}

func TestMutationWaitsBrieflyForAValueInsteadOfReadingStorage(t *testing.T) {
	for delay, expectedReadCount := range map[time.Duration]int{resolveTimeout / 2: 0, 2 * resolveTimeout: 2} {
		runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
			countRows(t, c, writeRows(store, 99, 101, "a"))
			readCount := store.GetReadCount()
			time.AfterFunc(delay, store.PauseValues())
			require.NoError(t, c.View(writeRows(store, 99, 101, "b"), time.Second, func(snapshot function.Snapshot) error {
				value, err := snapshot.Get(formatKey(100))
				require.Equal(t, "b", string(value))
				return errors.Join(err, snapshot.Scan(kv.Span{Start: formatKey(99), End: formatKey(100)}, false, 0, func(_, value []byte) bool {
					return assert.Equal(t, "b", string(value))
				}))
			}))
			require.Equal(t, expectedReadCount, store.GetReadCount()-readCount)
		})
	}
}

func TestOverwrittenRowsAreNotCachedTwice(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		require.Equal(t, 6, countRows(t, c, writeRows(store, 95, 101, "a")))
		byteCount := measureBytes(c)
		require.Equal(t, 6, countRows(t, c, writeRows(store, 95, 101, "b"))) // as the re-run of a subscription does
		require.Greater(t, measureBytes(c), byteCount)
		time.Sleep(time.Minute)
		at := writeRows(store, 200, 201, "moves the frontier")
		time.Sleep(2 * sweepPeriod)
		require.Equal(t, byteCount, measureBytes(c))
		require.Equal(t, 6, countRows(t, c, at))
		require.Equal(t, 3, store.GetReadCount())
	})
}

func TestReadLimitVoidsTheRun(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at := writeRows(store, 0, 1, string(bytes.Repeat([]byte("x"), 1<<20)))
		err := c.View(at, time.Second, func(snapshot function.Snapshot) error {
			for {
				if _, err := snapshot.Get(formatKey(0)); err != nil {
					return nil // a function that ignores the error
				}
			}
		})
		require.ErrorContains(t, err, "limit of 536870912 bytes")
	})
}

func TestPrefetchedRowsDoNotCountAgainstTheReadLimit(t *testing.T) {
	const batchCount, batchSize, rowBytes = 12, 64, 1 << 20
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		store.PauseFeed() // keeps the cache from copying the rows
		at := writeRows(store, 0, 1, "a")
		c.store = uniformStore{store, make([]byte, rowBytes)}
		require.NoError(t, c.View(at, time.Minute, func(snapshot function.Snapshot) error {
			for batchIndex := range batchCount {
				var keys [][]byte
				for index := range batchSize {
					keys = append(keys, formatKey(batchIndex*batchSize+index))
				}
				require.NoError(t, snapshot.Prefetch(keys))
				value, err := snapshot.Get(keys[0])
				require.NoError(t, err)
				require.Len(t, value, rowBytes)
				require.LessOrEqual(t, len(snapshot.(*Snapshot).fetched), maxReadBytes/rowBytes+batchSize)
			}
			return nil
		}))
	})
}

// uniformStore has one value at every key.
type uniformStore struct {
	*kvtest.Store
	value []byte
}

func (s uniformStore) Read(_ kv.Stamp, ranges []kv.ReadRange, _ time.Duration) (results []kv.ReadResult, _ error) {
	for _, readRange := range ranges {
		results = append(results, kv.ReadResult{Pairs: []kv.Pair{{Key: readRange.Span.Start, Value: s.value}}})
	}
	return results, nil
}

func TestPrefetchDoesNotFailOnAStalledKey(t *testing.T) {
	for _, stallAge := range []time.Duration{0, time.Second} {
		runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
			store.StallSpan(kv.Span{Start: formatKey(1)})
			at, snapshot := writeRows(store, 0, 1, "a"), c.NewSnapshot()
			time.Sleep(stallAge)
			snapshot.Begin(Options{At: at, Timeout: time.Second, IsStalled: c.IsHeld})
			require.NoError(t, snapshot.Prefetch([][]byte{formatKey(0), formatKey(1)}))
			value, err := snapshot.Get(formatKey(0))
			require.NoError(t, err)
			require.Equal(t, "a", string(value))
			_, err = snapshot.Get(formatKey(1))
			require.ErrorAs(t, err, new(*StalledError))
			time.Sleep(time.Second) // lets an abandoned read end
		})
	}
}

// Transfers keep the sum of the rows constant, which any inexact snapshot would reveal.
func TestReadersSeeConsistentSnapshotsDuringWritesAndEviction(t *testing.T) {
	const rowCount = 60
	for _, maxBytes := range []int{0, 6000} {
		h := host.NewSystem()
		store := kvtest.NewStore(h)
		c := New(Config{Host: h, Store: store, MaxBytes: maxBytes})
		balances := make([]int, rowCount)
		formatRow := func(index int) kv.Pair {
			return kv.Pair{Key: formatKey(index), Value: append(bytes.Repeat([]byte(" "), 100), strconv.Itoa(balances[index])...)}
		}
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				for iteration := range 400 {
					sum := 0
					addRow := func(_, value []byte) bool {
						balance, _ := strconv.Atoi(string(bytes.TrimSpace(value)))
						sum += balance
						return true
					}
					at := kv.Stamp{Timestamp: max(1, c.GetFrontier().GetMinimum())}
					assert.NoError(t, c.View(at, time.Minute, func(snapshot function.Snapshot) error {
						for index := range rowCount / 2 {
							value, _ := snapshot.Get(formatKey(index))
							addRow(nil, value)
						}
						return snapshot.Scan(kv.Span{Start: formatKey(rowCount / 2), End: formatKey(rowCount)}, iteration%2 == 0, 0, addRow)
					}))
					assert.Zero(t, sum)
				}
			})
		}
		isDone := make(chan struct{})
		go func() { group.Wait(); close(isDone) }()
		random := rand.New(rand.NewPCG(1, 2))
		for isRunning := true; isRunning; {
			from := random.IntN(rowCount)
			to := (from + 1 + random.IntN(rowCount-1)) % rowCount
			balances[from]--
			balances[to]++
			store.Write(formatRow(from), formatRow(to))
			select {
			case <-isDone:
				isRunning = false
			case <-time.After(20 * time.Microsecond):
			}
		}
		c.Close()
	}
}
