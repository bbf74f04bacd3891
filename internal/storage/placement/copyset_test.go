package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScatteredRegionsReturnToFewCopysets(t *testing.T) {
	for _, size := range [][3]int{{15, 500, 60}, {30, 1000, 1000}, {60, 2000, 400}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			storeCount, regionCount, scatteredCount := size[0], size[1], size[2]
			m := newSettledModel(t, oneZone, storeCount, regionCount)
			for _, report := range m.view.Regions[:scatteredCount] {
				for replicaIndex, storeIndex := range m.random.Perm(storeCount)[:m.view.ReplicationFactor] {
					report.LeaderStoreId = m.view.Stores[storeIndex].Record.Id
					report.Region.Replicas[replicaIndex].StoreId = report.LeaderStoreId
				}
			}
			duration := m.settle()
			t.Log(duration, m.copyCount, getMean(m.countPeers()), slices.Sorted(maps.Values(m.countPeers())))
			require.LessOrEqual(t, getMean(m.countPeers()), 9.0)
			m.requireEven(m.countReplicas(), storeCount, 0.2)
			require.Less(t, m.copyCount, 4*scatteredCount)
		})
	}
}
