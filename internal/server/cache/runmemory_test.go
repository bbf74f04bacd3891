package cache

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/function"
)

const largeRowBytes, largeRowCount, testRunMemoryBytes = 128 << 10, 64, 8 << 20

func runWithLargeRows(t *testing.T, test func(t *testing.T, c *Cache, at kv.Stamp)) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		c.runMemory.limitBytes = testRunMemoryBytes
		test(t, c, writeRows(store, 0, largeRowCount, strings.Repeat("x", largeRowBytes)))
		require.Zero(t, c.runMemory.usedBytes)
		require.Nil(t, c.runMemory.exempt)
		require.Nil(t, c.runMemory.exemptCommit)
		require.Empty(t, c.runMemory.waiters)
	})
}

func scanLargeRows(snapshot function.Snapshot, rowCount int, onRow func()) error {
	return snapshot.Scan(kv.Span{Start: formatKey(0), End: formatKey(rowCount)}, false, rowCount, func(_, _ []byte) bool {
		onRow()
		return true
	})
}

func TestLargeRunsAllFinishWithinTheirMemory(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		const runCount = 20
		const maxHeldBytes = (testRunMemoryBytes+runCount*reservationStepBytes)/readCopyCount + largeRowCount*largeRowBytes
		var heldBytes atomic.Int64
		var runs sync.WaitGroup
		for range runCount {
			runs.Go(func() {
				assert.NoError(t, c.View(at, time.Minute, func(snapshot function.Snapshot) error {
					defer heldBytes.Add(-largeRowCount * largeRowBytes)
					return scanLargeRows(snapshot, largeRowCount, func() {
						assert.LessOrEqual(t, heldBytes.Add(largeRowBytes), int64(maxHeldBytes))
						time.Sleep(time.Millisecond)
					})
				}))
			})
		}
		runs.Wait()
	})
}

func TestOnlyALargeRunWaitsBehindAnother(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		readAndSleep := func(rowCount int, duration time.Duration) error {
			return c.View(at, time.Second, func(snapshot function.Snapshot) error {
				defer time.Sleep(duration)
				return scanLargeRows(snapshot, rowCount, func() {})
			})
		}
		var runs sync.WaitGroup
		runs.Go(func() { assert.NoError(t, readAndSleep(largeRowCount, 5*time.Second)) })
		time.Sleep(500 * time.Millisecond)
		runs.Go(func() {
			assert.ErrorContains(t, readAndSleep(largeRowCount, 0), "memory that other large runs are using")
		})
		time.Sleep(500 * time.Millisecond)
		synctest.Wait()
		require.NoError(t, readAndSleep(4, 0))
		require.Equal(t, 1, c.runMemory.countWaiters())
		runs.Wait()
	})
}

func TestOnlyAQueryIsExemptBesideAnExemptCommit(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		mutation := c.NewSnapshot()
		mutation.Begin(Options{At: at, Timeout: time.Second})
		releaseCommit, err := mutation.RetainMemory(testRunMemoryBytes)
		require.NoError(t, err)
		mutation.End()
		defer releaseCommit()

		mutation.Begin(Options{At: at, Timeout: time.Second})
		defer mutation.End()
		require.ErrorContains(t, mutation.ReserveMemory(testRunMemoryBytes), "memory")

		query := c.NewSnapshot()
		query.Begin(Options{At: at, Timeout: time.Second, IsQuery: true})
		defer query.End()
		require.NoError(t, scanLargeRows(query, largeRowCount, func() {}))
	})
}

func TestPrefetchReservesMemoryAsItsRowsArrive(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		other := &c.NewSnapshot().reservation
		c.runMemory.request(other, testRunMemoryBytes)
		var keys [][]byte
		for index := range largeRowCount {
			keys = append(keys, formatKey(index))
		}
		snapshot := c.NewSnapshot()
		snapshot.Begin(Options{At: at, Timeout: time.Second})
		require.ErrorContains(t, snapshot.Prefetch(keys), "memory")
		require.LessOrEqual(t, snapshot.fetchedBytes, testRunMemoryBytes/2+kv.MinBytesBeforeSkip+largeRowBytes)
		snapshot.End()

		c.runMemory.release(other)
		snapshot.Begin(Options{At: at, Timeout: time.Second})
		defer snapshot.End()
		require.NoError(t, snapshot.Prefetch(keys))
		for _, key := range keys {
			value, err := snapshot.Get(key)
			require.NoError(t, err)
			require.Equal(t, largeRowBytes, len(value))
		}
	})
}

func TestQueriesFinishInTimeBehindALongQueue(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		const queryCount, timeout, runTime = 200, 10 * time.Second, time.Second
		var timelyCount atomic.Int64
		var queries sync.WaitGroup
		for range queryCount { // twice as many as can run
			queries.Go(func() {
				startTime, snapshot := time.Now(), c.NewSnapshot()
				snapshot.Begin(Options{At: at, Timeout: timeout, IsQuery: true})
				defer snapshot.End()
				if snapshot.ReserveMemory(testRunMemoryBytes) == nil {
					if time.Sleep(runTime); time.Since(startTime) < timeout {
						timelyCount.Add(1)
					}
				}
			})
			time.Sleep(runTime / 2)
		}
		queries.Wait()
		require.GreaterOrEqual(t, timelyCount.Load(), int64(queryCount/2))
	})
}

func TestAbandonedQueryStopsWaitingForMemory(t *testing.T) {
	runWithLargeRows(t, func(t *testing.T, c *Cache, at kv.Stamp) {
		var isAbandoned atomic.Bool
		exempt, waiter := c.NewSnapshot(), c.NewSnapshot()
		for _, snapshot := range []*Snapshot{exempt, waiter} {
			snapshot.Begin(Options{At: at, Timeout: time.Minute, IsQuery: true, IsAbandoned: &isAbandoned})
			defer snapshot.End()
		}
		require.NoError(t, exempt.ReserveMemory(testRunMemoryBytes))
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { isAbandoned.Store(true) })
		require.Error(t, waiter.ReserveMemory(testRunMemoryBytes))
		require.LessOrEqual(t, time.Since(startTime), time.Second+StallDelay)
	})
}
