package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

// distantStore answers after a second, with one version at the start of each range.
type distantStore struct{}

func (distantStore) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (distantStore) Read(at kv.Stamp, ranges []kv.ReadRange, _ time.Duration) ([]kv.ReadResult, error) {
	time.Sleep(time.Second + time.Duration(ranges[0].Span.Start[1]))
	return []kv.ReadResult{{Pairs: []kv.Pair{{Key: ranges[0].Span.Start}}, Timestamps: []kv.Timestamp{at.Timestamp}}}, nil
}

func TestSegmentTakesOneRoundTripForManyRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			spans            []kv.Span
			expected, actual [][]byte
		)
		for index := range byte(100) {
			spans = append(spans, kv.Span{Start: []byte{kv.TablePrefix, index}, End: []byte{kv.TablePrefix, index + 1}})
			expected = append(expected, spans[index].Start)
		}
		startTime, scan := time.Now(), orderedScan{store: distantStore{}, segment: segmentRange{1, 2}, visit: func(version changelog.Version) error {
			actual = append(actual, version.Key)
			return nil
		}}
		require.NoError(t, scan.run(t.Context(), spans))
		require.Equal(t, expected, actual)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

func TestRegionSpansTileTheKeySpace(t *testing.T) {
	t.Parallel()
	client, _ := startFilledCluster(t)
	spans, end := client.ListRegionSpans(), kv.KeySpace.Start
	require.Greater(t, len(spans), testRegionCount)
	for _, span := range spans {
		require.Equal(t, end, span.Start)
		end = span.End
	}
	require.Equal(t, kv.KeySpace.End, end)
}
