package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

const planInterval = 300 * time.Millisecond

// model is a cluster whose leaders take two plan intervals to finish an operation.
type model struct {
	t               testing.TB
	random          *rand.Rand
	planner         *Planner
	view            View
	running         map[uint64]*wire.Operation // by region id
	lossProbability float64
	// writeRateNoise scales each reported write rate by a random factor within 1 ± itself.
	writeRateNoise float32
	writeRates     map[uint64]float32
	copyCount      int
	// isCopying, if set, keeps the operation of a region from finishing.
	isCopying func(*wire.RegionReport) bool
}

// newModel returns regions that all have their only replica on the first store.
func newModel(t testing.TB, zones []string, storeCount, regionCount int) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(1, uint64(storeCount))), planner: New(Options{HotWritesPerSecond: 625}),
		view: View{ReplicationFactor: 3}, running: map[uint64]*wire.Operation{}, writeRates: map[uint64]float32{},
	}
	for index := range storeCount {
		m.addStore(zones[index%len(zones)])
	}
	storeID := m.view.Stores[0].Record.Id
	for index := range regionCount {
		region := &wire.Region{Id: uint64(index + 1), Replicas: []*wire.Replica{{StoreId: storeID}}}
		m.view.Regions = append(m.view.Regions, &wire.RegionReport{Region: region, LeaderStoreId: storeID})
	}
	return m
}

func (m *model) addStore(zone string) uint64 {
	record := &wire.StoreRecord{Id: m.random.Uint64(), Zone: zone}
	m.view.Stores = append(m.view.Stores, Store{Record: record})
	return record.Id
}

// step plans once, and returns the operations.
func (m *model) step() []*wire.Operation {
	m.view.Now += planInterval
	operations := m.planner.Plan(m.view)
	reports := map[uint64]*wire.RegionReport{}
	for _, report := range m.view.Regions {
		reports[report.Region.Id] = report
	}
	for id, operation := range m.running {
		report := reports[id]
		if m.isCopying != nil && m.isCopying(report) {
			continue
		}
		delete(m.running, id)
		report.IsChanging, report.Region.Replicas = false, nil
		report.Region.Generation++
		for _, storeID := range operation.VoterStoreIds {
			report.Region.Replicas = append(report.Region.Replicas, &wire.Replica{StoreId: storeID})
		}
		require.Contains(m.t, operation.VoterStoreIds, operation.LeaderStoreId)
		report.LeaderStoreId = operation.LeaderStoreId
	}
	for _, operation := range operations {
		report := reports[operation.RegionId]
		if operation.IsLeaderFirst && operation.Generation < report.Region.Generation { // its copy has just finished
			continue
		}
		require.Equal(m.t, report.Region.Generation, operation.Generation)
		if operation.IsLeaderFirst {
			require.True(m.t, report.Region.HasVoter(operation.LeaderStoreId))
			report.LeaderStoreId = operation.LeaderStoreId
		} else {
			require.NotContains(m.t, m.running, operation.RegionId)
		}
		if m.random.Float64() < m.lossProbability {
			continue
		}
		if operation.MergeTarget != nil {
			m.merge(reports[operation.MergeTarget.Id], report)
			continue
		}
		m.running[operation.RegionId], report.IsChanging = operation, true
		for _, storeID := range operation.VoterStoreIds {
			if report.Region.FindReplica(storeID) == nil {
				m.copyCount++
				report.Region.Replicas = append(report.Region.Replicas, &wire.Replica{StoreId: storeID, IsLearner: true})
			}
		}
	}
	for _, report := range m.view.Regions {
		report.WritesPerSecond = m.writeRates[report.Region.Id] * (1 + m.writeRateNoise*(2*m.random.Float32()-1))
	}
	return operations
}

func (m *model) merge(target, source *wire.RegionReport) {
	require.Equal(m.t, target.Region.End, source.Region.Start)
	require.False(m.t, target.IsChanging)
	for _, replica := range source.Region.Replicas {
		require.True(m.t, target.Region.HasVoter(replica.StoreId))
	}
	target.Region.End, target.ByteCount = source.Region.End, target.ByteCount+source.ByteCount
	m.view.Regions = slices.DeleteFunc(m.view.Regions, func(report *wire.RegionReport) bool { return report == source })
}

// settle runs until the planner has been idle for 15 s, and returns when its last operation began.
func (m *model) settle() time.Duration {
	m.t.Helper()
	startTime, lastTime := m.view.Now, m.view.Now
	for m.view.Now-lastTime < 15*time.Second {
		if len(m.step()) > 0 {
			lastTime = m.view.Now
		}
		require.Less(m.t, m.view.Now-startTime, 10*time.Minute, "placement does not converge")
	}
	return lastTime - startTime
}

// sumByStore returns, for each store that has any, the total of getValue over its replicas.
func (m *model) sumByStore(getValue func(report *wire.RegionReport, storeID uint64) float64) map[uint64]float64 {
	totals := map[uint64]float64{}
	for _, report := range m.view.Regions {
		for _, replica := range report.Region.Replicas {
			totals[replica.StoreId] += getValue(report, replica.StoreId)
		}
	}
	return totals
}

func (m *model) countReplicas() map[uint64]float64 {
	return m.sumByStore(func(*wire.RegionReport, uint64) float64 { return 1 })
}

func (m *model) countLeaders() map[uint64]float64 {
	return m.sumByStore(func(report *wire.RegionReport, storeID uint64) float64 {
		if report.LeaderStoreId == storeID {
			return 1
		}
		return 0
	})
}

func (m *model) countPeers() map[uint64]float64 {
	seen := map[[2]uint64]bool{}
	return m.sumByStore(func(report *wire.RegionReport, storeID uint64) (count float64) {
		for _, replica := range report.Region.Replicas {
			if pair := [2]uint64{storeID, replica.StoreId}; replica.StoreId != storeID && !seen[pair] {
				seen[pair] = true
				count++
			}
		}
		return count
	})
}

func getMean(totals map[uint64]float64) (mean float64) {
	for _, total := range totals {
		mean += total / float64(len(totals))
	}
	return mean
}

func (m *model) requireEven(totals map[uint64]float64, storeCount int, tolerance float64) {
	m.t.Helper()
	require.Len(m.t, totals, storeCount)
	values := slices.Sorted(maps.Values(totals))
	require.InEpsilon(m.t, getMean(totals), values[0], tolerance, "%v", values)
	require.InEpsilon(m.t, getMean(totals), values[storeCount-1], tolerance, "%v", values)
}

// requirePlaced requires that each region has the right number of voters, in zoneCount zones.
func (m *model) requirePlaced(zoneCount int) {
	m.t.Helper()
	for _, report := range m.view.Regions {
		require.Len(m.t, report.Region.Replicas, m.view.ReplicationFactor)
		zones := map[string]bool{}
		for _, s := range m.view.Stores {
			if replica := report.Region.FindReplica(s.Record.Id); replica != nil && !replica.IsLearner {
				zones[s.Record.Zone] = true
			}
		}
		require.Len(m.t, zones, zoneCount)
	}
}
