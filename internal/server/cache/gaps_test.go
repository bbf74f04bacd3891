package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

func formatOwnerPrefix(owner int) []byte {
	return fmt.Appendf([]byte{kv.TablePrefix, 1}, "%05d/", owner)
}

// writeOwnedRows gives every stride-th of ownerCount owners one row.
func writeOwnedRows(store *kvtest.Store, firstOwner, ownerCount, stride int) kv.Stamp {
	var writes []kv.Pair
	for owner := firstOwner; owner < ownerCount; owner += stride {
		writes = append(writes, kv.Pair{Key: append(formatOwnerPrefix(owner), 'r'), Value: []byte("row")})
	}
	defer synctest.Wait()
	return kv.Stamp{Timestamp: store.Write(writes...)}
}

// countOwnedRows also requires that the read set has only the range of owner.
func countOwnedRows(t *testing.T, c *Cache, at kv.Stamp, owner int) (rowCount int) {
	snapshot, span := c.NewSnapshot(), kv.Span{Start: formatOwnerPrefix(owner), End: kv.GetPrefixEnd(formatOwnerPrefix(owner))}
	snapshot.Begin(Options{At: at, Timeout: time.Second, ReadsGaps: true})
	defer snapshot.End()
	require.NoError(t, snapshot.Scan(span, false, 0, func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	for read := range snapshot.GetReadSet().Spans() {
		require.Equal(t, span, read)
	}
	return rowCount
}

func TestScansOfASparseIndexSoonNeedNoStorageRead(t *testing.T) {
	const ownerCount, stride, scanCount = 10_000, 20, 300
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at, random := writeOwnedRows(store, 0, ownerCount, stride), rand.New(rand.NewPCG(1, 1))
		for range scanCount {
			owner := random.IntN(ownerCount)
			require.Equal(t, owner%stride == 0, countOwnedRows(t, c, at, owner) == 1, "owner %d", owner)
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, store.GetReadCount(), scanCount/10)
		at = writeOwnedRows(store, 1, ownerCount, 500)
		for owner := 1; owner < ownerCount; owner += 500 {
			require.Equal(t, 1, countOwnedRows(t, c, at, owner), "a row that was inserted into a cached gap")
		}
	})
}

func TestScansThatFindRowsReadNoGaps(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at := writeOwnedRows(store, 0, 100, 1)
		for owner := range 20 {
			require.Equal(t, 1, countOwnedRows(t, c, at, owner))
			time.Sleep(gapReadInterval)
		}
		require.Equal(t, 20, store.GetReadCount())
	})
}

// Each miss caches a range of its own, and misses are far more frequent than reads of gaps.
func TestFrequentScansOfALargeSparseIndexSoonNeedNoStorageRead(t *testing.T) {
	const ownerCount, stride, scanInterval, scanCount = 99_000, 10, 15 * time.Millisecond, 1000
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at, random := writeOwnedRows(store, 0, ownerCount, stride), rand.New(rand.NewPCG(1, 1))
		countReads := func() int {
			previousCount := store.GetReadCount()
			for range scanCount {
				owner := random.IntN(ownerCount)
				require.Equal(t, owner%stride == 0, countOwnedRows(t, c, at, owner) == 1, "owner %d", owner)
				time.Sleep(scanInterval)
			}
			return store.GetReadCount() - previousCount
		}
		countReads()
		require.Less(t, countReads(), scanCount/8)
	})
}

func TestReadOfGapsCachesTheKeysBeforeALaterWrite(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		before := writeOwnedRows(store, 0, 100, 10)
		after := writeOwnedRows(store, 55, 56, 1)
		for owner := 1; owner <= 2; owner++ { // the second miss reads gaps
			require.Zero(t, countOwnedRows(t, c, before, owner))
		}
		for owner := 2; owner < 55; owner++ {
			require.Equal(t, owner%10 == 0, countOwnedRows(t, c, after, owner) == 1, "owner %d", owner)
		}
		require.Equal(t, 2, store.GetReadCount())
		require.Equal(t, []int{0, 1}, []int{countOwnedRows(t, c, before, 55), countOwnedRows(t, c, after, 55)})
	})
}

func TestReadOfGapsEndsAtTheRangeOfAQuery(t *testing.T) {
	runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
		at, queried := writeOwnedRows(store, 0, 100, 10), kv.Span{Start: formatOwnerPrefix(50), End: formatOwnerPrefix(51)}
		query := c.NewSnapshot()
		query.Begin(Options{At: at, Timeout: time.Second, IsQuery: true})
		require.NoError(t, query.Scan(queried, false, 0, func(_, _ []byte) bool { return true }))
		query.End()
		expected := c.segments.findContaining(queried.Start)
		for owner := 1; owner < 50; owner++ {
			countOwnedRows(t, c, at, owner)
		}
		require.Equal(t, 3, store.GetReadCount())
		require.Same(t, expected, c.segments.findContaining(queried.Start))
	})
}
