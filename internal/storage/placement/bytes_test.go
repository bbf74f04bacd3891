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

// timeRepair replaces the last of three stores, of which each sends 1 GiB in 30 s. The first leads every region, and the second is
// down for the first downTime.
func timeRepair(t *testing.T, gibibyteCounts []uint64, downTime time.Duration) time.Duration {
	const bytesPerStep = (1 << 30) / 100
	m := newSettledModel(t, oneZone, 3, 1+len(gibibyteCounts))
	remainingBytes, startTime := map[*wire.RegionReport]int{}, m.view.Now
	for index, gibibyteCount := range gibibyteCounts {
		report := m.view.Regions[1+index]
		report.ByteCount, report.LeaderStoreId, remainingBytes[report] = gibibyteCount<<30, m.view.Stores[0].Record.Id, int(gibibyteCount<<30)
	}
	m.view.Stores[2].Silence = DefaultRepairDelay
	spareID := m.addStore("")
	m.isCopying = func(report *wire.RegionReport) bool {
		return report.Region.FindReplica(spareID).GetIsLearner() && remainingBytes[report] > 0
	}
	for slices.ContainsFunc(m.view.Regions, func(report *wire.RegionReport) bool { return !report.Region.HasVoter(spareID) }) {
		m.view.Stores[1].IsShedding = m.view.Now < startTime+downTime
		m.step()
		copies := map[uint64][]*wire.RegionReport{}
		for _, report := range m.view.Regions {
			if m.isCopying(report) {
				copies[report.LeaderStoreId] = append(copies[report.LeaderStoreId], report)
			}
		}
		for _, reports := range copies {
			for _, report := range reports {
				remainingBytes[report] -= bytesPerStep / len(reports)
			}
		}
		require.Less(t, m.view.Now-startTime, time.Hour)
	}
	return m.view.Now - startTime
}

func TestBothRemainingStoresSendThroughoutARepair(t *testing.T) {
	for _, gibibyteCounts := range [][]uint64{{1, 2, 3, 4, 10}, {5, 5, 5, 5}, {10, 10}} {
		require.InEpsilon(t, 300*time.Second, timeRepair(t, gibibyteCounts, 0), 0.03, "%v", gibibyteCounts)
		require.InEpsilon(t, 310*time.Second, timeRepair(t, gibibyteCounts, 5*time.Second), 0.03, "%v after a restart", gibibyteCounts)
	}
}
