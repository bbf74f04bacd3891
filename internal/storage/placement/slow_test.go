package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRoundTripModel returns a settled model whose stores all report roundTrip.
func newRoundTripModel(t *testing.T, storeCount int, roundTrip time.Duration) *model {
	m := newSettledModel(t, threeZones, storeCount, 10*storeCount)
	for index := range m.view.Stores {
		m.view.Stores[index].RoundTrip = roundTrip
	}
	return m
}

func TestSlowStoreLeadsNothingUntilItRecovers(t *testing.T) {
	m := newRoundTripModel(t, 30, 5*time.Millisecond)
	store := &m.view.Stores[7]
	for _, step := range []struct {
		roundTrip time.Duration
		isLeading bool
	}{{7 * time.Millisecond, true}, {8 * time.Millisecond, false}, {7 * time.Millisecond, false}, {5500 * time.Microsecond, true}} {
		store.RoundTrip = step.roundTrip
		m.settle()
		require.Equal(t, step.isLeading, m.countLeaders()[store.Record.Id] > 0, "%s", step.roundTrip)
	}
	require.Zero(t, m.copyCount)
}

func TestSlowStoreKeepsItsLeaderships(t *testing.T) {
	for name, test := range map[string]struct {
		storeCount               int
		roundTrip, slowRoundTrip time.Duration
	}{
		"in a small cluster": {minComparedStoreCount - 1, 5 * time.Millisecond, 20 * time.Millisecond},
		"on a fast network":  {30, 100 * time.Microsecond, 900 * time.Microsecond},
	} {
		m := newRoundTripModel(t, test.storeCount, test.roundTrip)
		m.view.Stores[7].RoundTrip = test.slowRoundTrip
		require.Empty(t, m.step(), name)
	}
}

func TestHotRegionStaysOnTheStoreThatItSlows(t *testing.T) {
	m := newRoundTripModel(t, 30, 5*time.Millisecond)
	hot := m.view.Regions[100]
	m.writeRates[hot.Region.Id] = 20_000
	for range 2 * time.Minute / planInterval {
		m.step()
	}
	leaderID := hot.LeaderStoreId
	m.view.Stores[slices.IndexFunc(m.view.Stores, func(s Store) bool { return s.Record.Id == leaderID })].RoundTrip = 20 * time.Millisecond
	m.settle()
	require.Equal(t, leaderID, hot.LeaderStoreId)
}

func TestSlowAndFailedStoresAreAtMostAThird(t *testing.T) {
	m := newRoundTripModel(t, 30, 5*time.Millisecond)
	for index := range 12 {
		m.view.Stores[index].RoundTrip = time.Duration(20+index) * time.Millisecond
	}
	m.settle()
	require.Len(t, m.planner.slowStoreIDs, 10)
	require.NotContains(t, m.planner.slowStoreIDs, m.view.Stores[1].Record.Id)

	m.view.Stores[1].RoundTrip = 23 * time.Millisecond // barely slower than the last that counts
	require.Empty(t, m.step())

	m.view.Stores[28].IsShedding, m.view.Stores[29].IsShedding = true, true
	m.step()
	require.Len(t, m.planner.slowStoreIDs, 8)
}

func TestSlowStoreLeadsNoneOfManyHotRegions(t *testing.T) {
	m := newRoundTripModel(t, 30, 5*time.Millisecond)
	for _, report := range m.view.Regions[1:] {
		m.writeRates[report.Region.Id] = 700
	}
	m.view.Stores[7].RoundTrip = 20 * time.Millisecond
	for range 2 * time.Minute / planInterval {
		m.step()
	}
	m.settle()
	require.Zero(t, m.countLeaders()[m.view.Stores[7].Record.Id])
}

func TestOracleLeavesOnlyAStoreThatStaysMuchSlower(t *testing.T) {
	m := newRoundTripModel(t, 30, 5*time.Millisecond)
	system := m.view.Regions[0]
	store := &m.view.Stores[slices.IndexFunc(m.view.Stores, func(s Store) bool { return s.Record.Id == system.LeaderStoreId })]
	for _, step := range []struct {
		roundTrip, duration time.Duration
		isLeading           bool
	}{
		{9 * time.Millisecond, 2 * slowOracleDelay, true},
		{20 * time.Millisecond, slowOracleDelay * 3 / 4, true},
		{9 * time.Millisecond, time.Second, true},
		{20 * time.Millisecond, slowOracleDelay * 3 / 4, true},
		{20 * time.Millisecond, slowOracleDelay / 2, false},
	} {
		store.RoundTrip = step.roundTrip
		for range step.duration / planInterval {
			m.step()
		}
		require.Equal(t, step.isLeading, system.LeaderStoreId == store.Record.Id, "%+v", step)
	}
	m.settle()
	require.EqualValues(t, 1, m.countLeaders()[system.LeaderStoreId])
	require.Zero(t, m.copyCount)
}

func TestSystemRegionGetsAQuorumOfFastVoters(t *testing.T) {
	const slowRoundTrip = 20 * time.Millisecond
	for name, test := range map[string]struct {
		slowFollowerCount, expectedCopyCount int
		isOracleSlow, isPinned               bool
	}{
		"one follower":  {slowFollowerCount: 1},
		"two followers": {slowFollowerCount: 2, expectedCopyCount: 1},
		"all voters":    {slowFollowerCount: 2, isOracleSlow: true, expectedCopyCount: 2},
		"pinned":        {slowFollowerCount: 2, isPinned: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newRoundTripModel(t, 30, 5*time.Millisecond)
			system, slowCount := m.view.Regions[0], 0
			system.IsPinned = test.isPinned
			for index, s := range m.view.Stores {
				isOracle := s.Record.Id == system.LeaderStoreId
				if isOracle && test.isOracleSlow {
					m.view.Stores[index].RoundTrip = slowRoundTrip
				} else if !isOracle && system.Region.HasVoter(s.Record.Id) && slowCount < test.slowFollowerCount {
					m.view.Stores[index].RoundTrip, slowCount = slowRoundTrip, slowCount+1
				}
			}
			for range slowOracleDelay * 3 / 4 / planInterval {
				m.step()
			}
			require.Zero(t, m.copyCount)
			for range 10 * slowOracleDelay / planInterval {
				m.step()
			}
			require.Equal(t, test.expectedCopyCount, m.copyCount)
			m.requirePlaced(len(threeZones))
			slowVoterIDs := slices.DeleteFunc(m.planner.slowStoreIDs, func(id uint64) bool { return !system.Region.HasVoter(id) })
			require.Equal(t, test.isPinned, len(slowVoterIDs) > 1)
			require.NotContains(t, slowVoterIDs, system.LeaderStoreId)
		})
	}
}
