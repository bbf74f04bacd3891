package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

func TestPrefetchedRangesTakeOneRoundTripAndAreNotRecorded(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		runWithCache(t, func(t *testing.T, store *kvtest.Store, c *Cache) {
			var spans []kv.Span
			for start := 0; start < 100; start += 20 {
				spans = append(spans, kv.Span{Start: formatKey(start), End: formatKey(start + 10)})
			}
			snapshot, startTime, rowCount := c.NewSnapshot(), time.Now(), 0
			snapshot.Begin(Options{At: writeRows(store, 0, 85, "a"), Timeout: time.Second, IsQuery: true})
			defer snapshot.End()
			require.NoError(t, snapshot.PrefetchRanges(spans, reverse, 10))
			require.Empty(t, snapshot.GetReadSet())
			for _, span := range spans {
				require.NoError(t, snapshot.Scan(span, reverse, 10, func(_, _ []byte) bool { rowCount++; return true }))
			}
			require.Equal(t, 45, rowCount)
			require.Equal(t, time.Millisecond, time.Since(startTime), "the delay of one read of slowStore")
		})
	}
}
