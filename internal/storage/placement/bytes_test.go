package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func (m *model) sumBytes() map[uint64]float64 {
	return m.sumByStore(func(report *wire.RegionReport, _ uint64) float64 { return float64(report.ByteCount) })
}

func TestBalancesBytesBesideEmptyRegions(t *testing.T) {
	for _, storeCount := range []int{4, 6, 12, 60} {
		t.Run(fmt.Sprint(storeCount), func(t *testing.T) {
			m := newSettledModel(t, oneZone, storeCount, 50*storeCount)
			largeCount := 0
			for _, report := range m.view.Regions[1:] {
				isOnFirstStores := slices.ContainsFunc(m.view.Stores[:storeCount/4], func(s Store) bool { return report.Region.HasVoter(s.Record.Id) })
				if isOnFirstStores && largeCount < 5*storeCount {
					report.ByteCount = 10<<30 + m.random.Uint64N(10<<30)
					largeCount++
				}
			}
			m.settle()
			byteCounts := slices.Sorted(maps.Values(m.sumBytes()))
			require.Less(t, byteCounts[storeCount-1]/byteCounts[0], 1.15)
			m.requireEven(m.countReplicas(), storeCount, 0.15)
			require.LessOrEqual(t, getMean(m.countPeers()), 10.0)
		})
	}
}

func TestEmptiesAFillingDiskAndDoesNotRefillIt(t *testing.T) {
	const regionBytes, smallDiskBytes = 1 << 30, 32 << 30
	m := newSettledModel(t, threeZones, 6, 61)
	for _, report := range m.view.Regions[1:] {
		report.ByteCount = regionBytes
	}
	small := &m.view.Stores[0]
	for endTime := m.view.Now + 2*time.Minute; m.view.Now < endTime; m.step() {
		small.DiskSpace = &wire.DiskSpace{TotalBytes: smallDiskBytes, AvailableBytes: smallDiskBytes - uint64(m.sumBytes()[small.Record.Id])}
	}
	require.InDelta(t, 0.15, float64(small.DiskSpace.AvailableBytes)/smallDiskBytes, 0.05)
	require.Less(t, m.copyCount, 10)
	m.requirePlaced(3)
}

func TestRepairSkipsAStoreOnWhichTheRegionDoesNotFit(t *testing.T) {
	m := newSettledModel(t, oneZone, 5, 40)
	small := &m.view.Stores[1]
	small.DiskSpace, m.view.Stores[2].Silence = &wire.DiskSpace{TotalBytes: 20 << 30, AvailableBytes: 5 << 30}, DefaultRepairDelay
	for _, report := range m.view.Regions {
		report.ByteCount = 6 << 30
	}
	byteCount := m.sumBytes()[small.Record.Id]
	m.settle()
	require.NotContains(t, m.countReplicas(), m.view.Stores[2].Record.Id)
	require.LessOrEqual(t, m.sumBytes()[small.Record.Id], byteCount)
}

func TestRemainingStoresSendSimilarBytesForARepair(t *testing.T) {
	m := newSettledModel(t, oneZone, 3, 6)
	first, second := m.view.Stores[0].Record.Id, m.view.Stores[1].Record.Id
	for index, gibibyteCount := range []uint64{1, 2, 3, 4, 10} {
		report := m.view.Regions[1+index]
		report.ByteCount, report.LeaderStoreId = gibibyteCount<<30, first
	}
	m.view.Stores[2].Silence = DefaultRepairDelay
	spareID, sentBytes := m.addStore(""), map[uint64]uint64{}
	for range 50 {
		for _, operation := range m.step() {
			if report := m.view.Regions[operation.RegionId-1]; report.Region.FindReplica(spareID).GetIsLearner() {
				sentBytes[report.LeaderStoreId] += report.ByteCount
			}
		}
	}
	require.Equal(t, []uint64{10 << 30, 10 << 30}, []uint64{sentBytes[first], sentBytes[second]})
}
