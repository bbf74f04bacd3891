package cache

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

// spanRecordingStore is for one reader at a time.
type spanRecordingStore struct {
	*kvtest.Store
	spans []kv.Span
}

func (s *spanRecordingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	for _, readRange := range ranges {
		s.spans = append(s.spans, cloneSpan(readRange.Span))
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestScanOfTheOldestRowsReadsEarlierExpiredRowsOnlyOnce(t *testing.T) {
	const rowCount, expiredCount = 32 * minUncachedExpiredCount, 100
	for _, reverse := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := host.NewSystem()
			store := &spanRecordingStore{Store: kvtest.NewStore(h)}
			rows := make([]kv.Pair, rowCount) // in the order of the scan; one expires each millisecond
			for index := range rows {
				number, expiry := index, time.Now().Add(time.Duration(index+1)*time.Millisecond).UnixMicro()
				if reverse {
					number = rowCount - index
				}
				rows[index] = kv.Pair{Key: fmt.Appendf([]byte{kv.TablePrefix}, "%04d", number), Value: kv.AddExpiry([]byte("a"), kv.Timestamp(expiry))}
			}
			store.Write(rows...)
			c := New(Config{Host: h, Store: store})
			defer c.Close()
			snapshot := c.NewSnapshot()
			for oldestIndex := expiredCount; oldestIndex < rowCount; oldestIndex += expiredCount {
				time.Sleep(expiredCount * time.Millisecond)
				at, err := store.GetFreshStamp(time.Second)
				require.NoError(t, err)
				synctest.Wait()
				snapshot.Begin(Options{At: at, Timeout: time.Second, IsQuery: true})
				var oldestKey string
				require.NoError(t, snapshot.Scan(kv.Span{Start: []byte{kv.TablePrefix}, End: []byte{kv.TablePrefix + 1}}, reverse, 10, func(key, _ []byte) bool {
					oldestKey = string(key)
					return false
				}))
				require.Equal(t, string(rows[oldestIndex].Key), oldestKey)
			}
			for _, span := range store.spans[1:] {
				require.False(t, span.Contains(rows[0].Key), "storage scans %q again", span)
			}
			require.LessOrEqual(t, c.segments.count, 8, "empty segments merge")
			require.Less(t, measureBytes(c), 100*minUncachedExpiredCount, "expired pairs leave the cache")
		})
	}
}
