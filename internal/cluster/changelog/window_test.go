package changelog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

func getRegionStart(index int) []byte { return []byte{kv.TablePrefix, byte(index)} }

// dividedStore has regions that start at each getRegionStart, with one version at that key. It lists every listingStride-th of them.
type dividedStore struct {
	listingStride            int
	readCount, maxRangeCount int
}

func (*dividedStore) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (s *dividedStore) ListRegionSpans() (spans []kv.Span) {
	for index := 0; index < 200; index += s.listingStride {
		spans = append(spans, kv.Span{Start: getRegionStart(index), End: getRegionStart(index + s.listingStride)})
	}
	return spans
}

func (s *dividedStore) Read(at kv.Stamp, ranges []kv.ReadRange, _ time.Duration) (results []kv.ReadResult, _ error) {
	s.readCount, s.maxRangeCount = s.readCount+1, max(s.maxRangeCount, len(ranges))
	for _, readRange := range ranges {
		result := kv.ReadResult{Pairs: []kv.Pair{{Key: readRange.Span.Start}}, Timestamps: []kv.Timestamp{at.Timestamp}}
		if next := getRegionStart(int(readRange.Span.Start[1]) + 1); readRange.Span.Contains(next) {
			result.ResumeKey = next
		}
		results = append(results, result)
	}
	return results, nil
}

func TestSortedScanReadsSeveralRegionsInOneRoundTrip(t *testing.T) {
	const firstIndex, regionCount = 10, 10 * parallelRegionCount
	for _, listingStride := range []int{1, 2} {
		store := &dividedStore{listingStride: listingStride}
		scan := NewScan(store, []kv.Span{{Start: getRegionStart(firstIndex), End: getRegionStart(firstIndex + regionCount)}}, 1, 2)
		versions, err := scan.ReadSorted(math.MaxInt, time.Second, func() error { return nil })
		require.NoError(t, err)
		require.Len(t, versions, regionCount)
		for index, version := range versions {
			require.Equal(t, getRegionStart(firstIndex+index), version.Key)
		}
		require.Equal(t, regionCount/parallelRegionCount, store.readCount)
		require.Equal(t, parallelRegionCount, store.maxRangeCount)
	}
}
