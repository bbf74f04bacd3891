package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

var (
	oneZone    = []string{""}
	threeZones = []string{"a", "b", "c"}
)

func newSettledModel(t testing.TB, zones []string, storeCount, regionCount int) *model {
	m := newModel(t, zones, storeCount, regionCount)
	m.settle()
	m.copyCount = 0
	return m
}

func TestSpreadsNewRegions(t *testing.T) {
	for _, zones := range [][]string{oneZone, threeZones} {
		for _, size := range [][3]int{{3, 100, 3}, {6, 800, 3}, {9, 800, 5}, {60, 8000, 3}} {
			t.Run(fmt.Sprint(len(zones), size), func(t *testing.T) {
				m := newModel(t, zones, size[0], size[1])
				m.view.ReplicationFactor = size[2]
				duration := m.settle()
				m.requirePlaced(len(zones))
				m.requireEven(m.countReplicas(), size[0], 0.15)
				leaderCounts := m.countLeaders()
				if oracleStoreID := m.view.Regions[0].LeaderStoreId; size[0] >= dedicatedOracleStoreCount {
					require.EqualValues(t, 1, leaderCounts[oracleStoreID])
					delete(leaderCounts, oracleStoreID)
				}
				m.requireEven(leaderCounts, len(leaderCounts), 0.15)
				peerCounts := m.countPeers()
				t.Log(duration, m.copyCount, getMean(peerCounts), slices.Sorted(maps.Values(peerCounts)))
				require.LessOrEqual(t, getMean(peerCounts), 8.01)
				if size[0] == 6 {
					require.Less(t, duration, 10*time.Second)
				}
			})
		}
	}
}

func TestSurvivesLostOperationsAndNewPlanners(t *testing.T) {
	m := newModel(t, threeZones, 9, 300)
	m.lossProbability = 0.4
	for range 5 {
		m.step()
		m.planner = New(Options{})
	}
	m.settle()
	m.requirePlaced(3)
	m.requireEven(m.countReplicas(), 9, 0.15)
	m.planner = New(Options{})
	require.Empty(t, m.step())
}

func TestRepairsAfterRepairDelay(t *testing.T) {
	m := newSettledModel(t, threeZones, 9, 300)
	failed := &m.view.Stores[4]
	failed.Silence = DefaultRepairDelay - 1
	m.settle()
	require.Zero(t, m.copyCount)
	failed.Silence = DefaultRepairDelay
	m.settle()
	require.NotContains(t, m.countReplicas(), failed.Record.Id)
	m.requirePlaced(3)
}

func TestKeepsVoterWithoutReplacement(t *testing.T) {
	m := newSettledModel(t, oneZone, 3, 30)
	m.view.Stores[1].Record.State = wire.StoreRecord_DECOMMISSIONING
	m.settle()
	m.requirePlaced(1)
	require.Zero(t, m.countLeaders()[m.view.Stores[1].Record.Id])
	m.addStore("")
	m.settle()
	require.NotContains(t, m.countReplicas(), m.view.Stores[1].Record.Id)
	require.Equal(t, 30, m.copyCount)
}

func TestOnlySpareStoreReplacesTheDeadVoter(t *testing.T) {
	for _, indexes := range [][2]int{{0, 1}, {1, 0}} {
		m := newSettledModel(t, threeZones, 3, 30)
		m.addStore("a")
		leaving, dead := &m.view.Stores[indexes[0]], &m.view.Stores[indexes[1]]
		leaving.Record.State, dead.Silence = wire.StoreRecord_DECOMMISSIONING, DefaultRepairDelay
		m.settle()
		require.NotContains(t, m.countReplicas(), dead.Record.Id)
		require.EqualValues(t, 30, m.countReplicas()[leaving.Record.Id])
	}
}

func TestFullDiskReceivesNoReplicas(t *testing.T) {
	m := newSettledModel(t, oneZone, 6, 120)
	full, failed := &m.view.Stores[0], &m.view.Stores[1]
	full.IsDiskFull, failed.Silence = true, DefaultRepairDelay
	for previousCount := m.countReplicas()[full.Record.Id]; m.view.Now < 3*time.Minute; m.step() {
		count := m.countReplicas()[full.Record.Id]
		require.LessOrEqual(t, count, previousCount)
		previousCount = count
	}
	require.NotContains(t, m.countReplicas(), failed.Record.Id)
	m.requirePlaced(1)
}

func TestPeerCountStaysSmallUnderReplacement(t *testing.T) {
	m := newSettledModel(t, threeZones, 30, 1500)
	for index := range 30 {
		m.view.Stores[index].Record.State = wire.StoreRecord_REPLACED
		m.addStore(m.view.Stores[index].Record.Zone)
		m.settle()
	}
	m.requirePlaced(3)
	m.requireEven(m.countReplicas(), 30, 0.2)
	t.Log(m.copyCount, slices.Sorted(maps.Values(m.countPeers())))
	require.LessOrEqual(t, getMean(m.countPeers()), 9.0)
	require.Less(t, m.copyCount, 3*4500)
}

func TestSpreadsOverNewZones(t *testing.T) {
	m := newSettledModel(t, []string{"a"}, 4, 100)
	m.addStore("b")
	m.addStore("c")
	m.settle()
	m.requirePlaced(3)
}

func TestSpreadReturnsWithAZoneDespiteADrainedVoter(t *testing.T) {
	m := newSettledModel(t, threeZones, 4, 20)
	m.view.Stores[2].Silence = DefaultRepairDelay
	m.settle()
	m.requirePlaced(2)
	m.view.Stores[2].Silence, m.view.Stores[1].Record.State = 0, wire.StoreRecord_DRAINING
	require.Less(t, m.settle(), DefaultRecoveryDelay)
	m.requirePlaced(3)
}

func TestDrainsLeadersAndReturnsThem(t *testing.T) {
	for name, setFault := range map[string]func(*Store, bool){
		"slow disk": func(s *Store, isFaulty bool) { s.IsShedding = isFaulty },
		"draining": func(s *Store, isFaulty bool) {
			s.Record.State = map[bool]wire.StoreRecord_State{true: wire.StoreRecord_DRAINING}[isFaulty]
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newSettledModel(t, oneZone, 6, 600)
			setFault(&m.view.Stores[0], true)
			m.step()
			m.step()
			require.Zero(t, m.countLeaders()[m.view.Stores[0].Record.Id])
			m.settle()
			setFault(&m.view.Stores[0], false)
			m.settle()
			m.requireEven(m.countLeaders(), 6, 0.1)
			require.Zero(t, m.copyCount)
		})
	}
}

func TestPinnedRegionsMoveOnlyForRepair(t *testing.T) {
	m := newSettledModel(t, oneZone, 3, 30)
	for _, report := range m.view.Regions {
		report.IsPinned, report.LeaderStoreId = true, m.view.Stores[0].Record.Id
	}
	m.addStore("")
	require.Zero(t, m.settle())
	m.view.Stores[2].Record.State = wire.StoreRecord_REPLACED
	m.settle()
	require.Equal(t, 30, m.copyCount)
}

func TestRemovesLeftoverReplicas(t *testing.T) {
	for _, isLearner := range []bool{false, true} {
		m := newSettledModel(t, oneZone, 3, 1)
		region := m.view.Regions[0].Region
		region.Replicas = append(region.Replicas, &wire.Replica{StoreId: m.addStore(""), IsLearner: isLearner})
		m.settle()
		m.requirePlaced(1)
	}
}

// A move that a zone's failure interrupts can leave a fourth voter.
func TestSurplusVoterLeavesTheZoneThatHasTwo(t *testing.T) {
	m := newSettledModel(t, threeZones, 3, 1)
	region := m.view.Regions[0].Region
	region.Replicas = append(region.Replicas, &wire.Replica{StoreId: m.addStore(m.view.Stores[1].Record.Zone)})
	m.view.Stores[0].Silence = DefaultRepairDelay / 2
	m.settle()
	m.requirePlaced(3)
}

func TestLimitsCopiesOfLargeRegions(t *testing.T) {
	m := newSettledModel(t, oneZone, 3, 100)
	for _, report := range m.view.Regions {
		report.ByteCount = 512 << 20
	}
	m.addStore("")
	m.step()
	m.step()
	require.Equal(t, 2, m.copyCount)
	m.settle()
	m.requireEven(m.countReplicas(), 4, 0.1)
}

func TestBalancesNoisyWriteLoadWithoutOscillation(t *testing.T) {
	m := newSettledModel(t, oneZone, 6, 600)
	for _, report := range m.view.Regions {
		if report.LeaderStoreId == m.view.Stores[1].Record.Id {
			m.writeRates[report.Region.Id] = 500
		}
	}
	m.writeRateNoise = 0.5
	for range 3 * time.Minute / planInterval {
		m.step()
	}
	operationCount := 0
	for range 5 * time.Minute / planInterval {
		operationCount += len(m.step())
	}
	require.LessOrEqual(t, operationCount, 5)
	ledWriteRates := m.sumByStore(func(report *wire.RegionReport, storeID uint64) float64 {
		if report.LeaderStoreId == storeID {
			return float64(m.writeRates[report.Region.Id])
		}
		return 0
	})
	// One store led all of it, which is six times the mean.
	require.Less(t, slices.Max(slices.Collect(maps.Values(ledWriteRates))), 2*getMean(ledWriteRates))
}

func TestSpreadsHotRegionsWithoutOscillation(t *testing.T) {
	for _, size := range []struct{ storeCount, hotCount int }{{3, 2}, {3, 3}, {6, 1}, {6, 4}, {6, 6}, {12, 4}, {6, 30}} {
		for _, zones := range [][]string{oneZone, threeZones} {
			t.Run(fmt.Sprint(size, len(zones)), func(t *testing.T) {
				m := newSettledModel(t, zones, size.storeCount, 120)
				// The parts of a split region start with its voters and its leader.
				parent := m.view.Regions[len(m.view.Regions)-1]
				for _, report := range m.view.Regions[len(m.view.Regions)-size.hotCount:] {
					report.Region.Replicas, report.LeaderStoreId = slices.Clone(parent.Region.Replicas), parent.LeaderStoreId
					m.writeRates[report.Region.Id] = 2000
				}
				m.writeRateNoise = 0.5
				for range 3 * time.Minute / planInterval {
					m.step()
				}
				for range 5 * time.Minute / planInterval {
					for _, operation := range m.step() {
						require.NotContains(t, m.writeRates, operation.RegionId, "a hot region still moves")
					}
				}
				m.view.Regions = slices.DeleteFunc(m.view.Regions, func(report *wire.RegionReport) bool { return m.writeRates[report.Region.Id] == 0 })
				m.requirePlaced(len(zones))
				share := float64(size.hotCount) / float64(size.storeCount)
				leaderCounts, replicaCounts := slices.Sorted(maps.Values(m.countLeaders())), slices.Sorted(maps.Values(m.countReplicas()))
				t.Log(leaderCounts, replicaCounts, m.copyCount)
				require.LessOrEqual(t, slices.Max(leaderCounts), 1.25*math.Ceil(share))
				require.LessOrEqual(t, slices.Max(replicaCounts), 1.25*math.Ceil(3*share))
			})
		}
	}
}

// Each store has three hot replicas, so no copy relieves one. Store 0 leads two hot regions, and store 4, which leads none, is
// a voter of neither. Spreading them takes two transfers of leadership, and the first relieves no store.
func TestHotLeadersSpreadThroughAPairOfTransfers(t *testing.T) {
	voterIndexes := [][]int{{0, 1, 2}, {0, 1, 3}, {1, 0, 4}, {3, 2, 4}, {2, 3, 4}} // the leader first
	m := newSettledModel(t, oneZone, len(voterIndexes), 35)
	hotRegions := m.view.Regions[len(m.view.Regions)-len(voterIndexes):]
	for index, report := range hotRegions {
		for position, storeIndex := range voterIndexes[index] {
			report.Region.Replicas[position].StoreId = m.view.Stores[storeIndex].Record.Id
		}
		report.LeaderStoreId = report.Region.Replicas[0].StoreId
		report.WritesPerSecond, m.writeRates[report.Region.Id] = 2000, 2000
	}
	m.planner = New(m.planner.options) // without the history in which these regions were cold
	m.settle()
	m.view.Regions = hotRegions
	require.EqualValues(t, 1, slices.Max(slices.Collect(maps.Values(m.countLeaders()))))
}

func TestDedicatedOracleLeadsNoHotRegion(t *testing.T) {
	m := newSettledModel(t, threeZones, dedicatedOracleStoreCount+2, 140)
	for _, report := range m.view.Regions[1:] {
		m.writeRates[report.Region.Id] = 2000
	}
	m.writeRateNoise = 0.2
	for range 3 * time.Minute / planInterval {
		m.step()
	}
	require.EqualValues(t, 1, m.countLeaders()[m.view.Regions[0].LeaderStoreId])
}

func TestLargeHotRegionMaySplitBeforeItIsCopied(t *testing.T) {
	m := newSettledModel(t, oneZone, 3, 3)
	m.addStore("")
	for _, report := range m.view.Regions[1:] {
		report.Region.Start, report.Region.End, report.ByteCount = []byte{'a', byte(report.Region.Id)}, []byte{'a', byte(report.Region.Id + 1)}, largeRegionBytes
		report.WritesPerSecond, m.writeRates[report.Region.Id] = 3000, 3000
	}
	for range hotCopyDelay / planInterval {
		m.step()
	}
	require.Zero(t, m.copyCount)
	m.settle()
	require.Equal(t, 1, m.copyCount)
}

func TestIsDeterministic(t *testing.T) {
	first, second := newModel(t, threeZones, 12, 200), newModel(t, threeZones, 12, 200)
	for range 30 {
		require.Equal(t, first.step(), second.step())
	}
}

func BenchmarkPlanFleet(b *testing.B) {
	m := newSettledModel(b, threeZones, 60, 8000)
	for b.Loop() {
		m.planner.Plan(m.view)
	}
}

func TestRequestRecordsOfASmallClusterStayWithTheSystemRegion(t *testing.T) {
	m := newModel(t, []string{""}, MinSpreadStoreCount-1, 50)
	system, first := m.view.Regions[0], m.view.Regions[1]
	first.Region.Start, first.Region.End = []byte{0}, []byte{2}
	m.writeRates[first.Region.Id] = 2000
	listVoters := func(report *wire.RegionReport) (storeIDs []uint64) {
		for _, replica := range report.Region.Replicas {
			storeIDs = append(storeIDs, replica.StoreId)
		}
		return storeIDs
	}
	m.settle()
	require.ElementsMatch(t, listVoters(system), listVoters(first))
	for index, store := range m.view.Stores {
		if store.Record.Id == listVoters(system)[1] {
			m.view.Stores[index].Silence = DefaultRepairDelay
		}
	}
	m.settle()
	require.ElementsMatch(t, listVoters(system), listVoters(first))
	m.requirePlaced(1)
}

func TestInterruptedCopyWaitsForItsLearnerForTheRepairDelay(t *testing.T) {
	for name, setFault := range map[string]func(s *Store, elapsed time.Duration){
		"silent":   func(s *Store, elapsed time.Duration) { s.Silence = SuspectSilence + elapsed },
		"shedding": func(s *Store, _ time.Duration) { s.IsShedding = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := newSettledModel(t, oneZone, 4, 1)
			m.planner = New(Options{MinResumedBytes: 1})
			report, startTime := m.view.Regions[0], m.view.Now
			learner := &m.view.Stores[slices.IndexFunc(m.view.Stores, func(s Store) bool { return !report.Region.HasVoter(s.Record.Id) })]
			report.ByteCount, report.Region.Replicas = 1, append(report.Region.Replicas, &wire.Replica{StoreId: learner.Record.Id, IsLearner: true})
			for report.Region.FindReplica(learner.Record.Id) != nil && m.view.Now < startTime+2*DefaultRepairDelay {
				setFault(learner, m.view.Now-startTime)
				m.step()
			}
			require.InEpsilon(t, DefaultRepairDelay, m.view.Now-startTime, 0.1)
		})
	}
}
