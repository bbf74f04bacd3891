package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const testMergeDelay = 10 * time.Second

// newMergeModel returns balanced regions of byteCount each, which split above splitBytes. The first is the system region.
func newMergeModel(t *testing.T, storeCount, regionCount int, byteCount, splitBytes uint64) *model {
	m := newModel(t, []string{""}, storeCount, regionCount+1)
	m.planner = New(Options{MergeDelay: testMergeDelay, MaxMergedWritesPerSecond: 1000, MinSplitBytes: splitBytes})
	for index, report := range m.view.Regions[1:] {
		report.Region.Start, report.Region.End, report.ByteCount = fmt.Appendf(nil, "k%05d", index), fmt.Appendf(nil, "k%05d", index+1), byteCount
	}
	m.settle()
	m.view.CanMerge, m.copyCount = true, 0
	return m
}

func TestEmptyRegionsMergeIntoOne(t *testing.T) {
	t.Parallel()
	m := newMergeModel(t, 9, 2000, 0, 1)
	m.lossProbability = 0.05
	m.settle()
	require.Len(t, m.view.Regions, 2)
	require.Less(t, m.copyCount, 3*2000, "each region moves at most once")
	require.Len(t, m.planner.histories, 2)
}

func TestMergedRegionsStayWellBelowTheSizeOfASplitAndAreBalanced(t *testing.T) {
	t.Parallel()
	const splitBytes = 3 << 30
	m := newMergeModel(t, 6, 120, 400<<20, splitBytes)
	m.settle()
	require.Less(t, len(m.view.Regions), 45)
	for _, report := range m.view.Regions {
		require.LessOrEqual(t, report.ByteCount, uint64(splitBytes*2/3))
	}
	m.requireEven(m.sumByStore(func(report *wire.RegionReport, _ uint64) float64 { return float64(report.ByteCount) }), 6, 0.075)
}

func TestRegionsMergeOnlyOnceTheirLoadAndTheirLastSplitAreOld(t *testing.T) {
	m := newMergeModel(t, 3, 2, 0, 1)
	countAfter := func(duration time.Duration) int {
		for endTime := m.view.Now + duration; m.view.Now < endTime; {
			m.step()
		}
		return len(m.view.Regions) - 1
	}
	m.writeRates[2], m.writeRates[3] = 1400, 1400
	m.view.Regions[1].WritesPerSecond = 1400
	require.Equal(t, 2, countAfter(time.Minute))
	clear(m.writeRates)
	require.Equal(t, 2, countAfter(testMergeDelay/2))
	m.view.Regions[1].Region.End, m.view.Regions[2].Region.Start = []byte("k000005"), []byte("k000005") // like a split
	require.Equal(t, 2, countAfter(testMergeDelay-time.Second))
	require.Equal(t, 1, countAfter(3*time.Second))
}

func TestSomeBoundariesAreNeverMerged(t *testing.T) {
	for name, change := range map[string]func(target, source *wire.RegionReport){
		"manual start":    func(_, source *wire.RegionReport) { source.HasManualStart = true },
		"legacy requests": func(_, source *wire.RegionReport) { source.HasLegacyRequests = true },
		"pinned target":   func(target, _ *wire.RegionReport) { target.IsPinned = true },
		"lagging voter":   func(_, source *wire.RegionReport) { source.LaggingStoreIds = []uint64{1} },
		"spread records": func(target, source *wire.RegionReport) {
			target.Region.End, source.Region.Start = []byte{kv.RequestPrefix, 128}, []byte{kv.RequestPrefix, 128}
		},
	} {
		m := newMergeModel(t, MinSpreadStoreCount, 2, 0, 1)
		change(m.view.Regions[1], m.view.Regions[2])
		m.settle()
		require.Len(t, m.view.Regions, 3, name)
	}
}

func TestFailedMergesAreRepeatedLessAndLessOften(t *testing.T) {
	m := newMergeModel(t, 3, 2, 0, 1)
	m.lossProbability = 1
	requestCount := 0
	for range time.Minute / planInterval {
		requestCount += len(m.step())
	}
	require.InDelta(t, 6, requestCount, 2)
}

func TestDrainOfAStoreMergesNothingThatItsReturnWouldSplit(t *testing.T) {
	m := newMergeModel(t, 4, 24, 1<<30, 1)
	m.planner.options.MaxSplitBytes = DefaultMaxRegionBytes
	m.view.Stores[0].Record.State = wire.StoreRecord_DRAINING
	m.settle()
	require.Len(t, m.view.Regions, 1+24)
	m.view.Stores[0].Record.State = wire.StoreRecord_DECOMMISSIONING
	m.settle()
	require.Less(t, len(m.view.Regions), 1+6)
}
