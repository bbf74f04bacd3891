package model

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/workload"
)

func encodeResult(t *testing.T, m *Model, query workload.Query) string {
	result, _ := m.Evaluate(query)
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	return string(encoded)
}

// The checker relies on Touched twice: a missing query would hide a missed update, and a surplus one
// would demand an update that no promise owes.
func TestTouchedQueriesAreThoseWhoseResultChanges(t *testing.T) {
	t.Parallel()
	fleet := workload.Fleet{Seed: 3, DistrictCount: 1, CheckpointsPerTruck: 1}
	district := fleet.GetDistrict(0)
	m, queries := New(district), district.ListQueries()
	results := map[workload.Query]string{}
	for _, query := range queries {
		results[query] = encodeResult(t, m, query)
	}
	traffic := workload.NewTraffic(district, workload.TrafficOptions{HasWriteSkewProbes: true, HasPruning: true})
	for range 3 {
		for range 2000 {
			_, calls := traffic.GenerateArrival()
			for _, call := range calls {
				for _, query := range m.Apply(fleet.GetMutationArguments(call.Mutation)).Touched {
					result := encodeResult(t, m, query)
					require.NotEqual(t, results[query], result, "%s after %+v", query, call.Mutation)
					results[query] = result
				}
			}
		}
		for _, query := range queries {
			require.Equal(t, results[query], encodeResult(t, m, query), "%s changed untouched", query)
		}
	}
}

func TestWorkloadIsStationaryAndHasItsRatios(t *testing.T) {
	t.Parallel()
	fleet := workload.Fleet{Seed: 4, DistrictCount: 1}
	district := fleet.GetDistrict(0)
	m := New(district)
	subscriberCounts, subscriptionCount := map[workload.Query]int{}, 0
	for _, user := range district.ListUsers(workload.UserCount) {
		for _, query := range user.Queries {
			subscriberCounts[query]++
			subscriptionCount++
			if query.District == 0 && subscriberCounts[query] == 1 {
				_, intervalCount := m.Evaluate(query)
				require.InDelta(t, 50, intervalCount, 8, query)
			}
		}
	}
	assert.Equal(t, 20_000, subscriptionCount)

	traffic := workload.NewTraffic(district, workload.TrafficOptions{})
	seconds, commitCount, changedCount := 0.0, 0, 0
	for seconds < 120 {
		gap, calls := traffic.GenerateArrival()
		seconds += gap.Seconds()
		for _, call := range calls {
			effect := m.Apply(fleet.GetMutationArguments(call.Mutation))
			if effect.HasWrites {
				commitCount++
			}
			for _, query := range effect.Touched {
				changedCount += subscriberCounts[query]
			}
		}
	}
	assert.InDelta(t, 500, float64(commitCount)/seconds, 10)
	assert.InDelta(t, 10, float64(changedCount)/float64(commitCount), 1.5)
	for _, depot := range m.depots {
		assert.InDelta(t, workload.OpenLoadsPerDepot, len(depot.openLoads), 1)
		assert.InDelta(t, workload.QueueEntriesPerDepot, len(depot.queue), 1)
	}
}

func TestTruckCannotBeDoubleBooked(t *testing.T) {
	m := New(workload.Fleet{}.GetDistrict(workload.HubDistrict))
	var replies []any
	for index, pickupAt := range []int64{0, 5, 10} {
		id := string(rune('a' + index))
		m.Apply(workload.Posting{ID: id, Depot: "hub-D00", PickupAt: pickupAt, DeliverBy: pickupAt + 10})
		replies = append(replies, m.Apply(workload.ClaimArguments{Load: id, Truck: "t"}).Reply)
	}
	assert.True(t, slices.Equal([]any{"claimed", "truck_booked", "claimed"}, replies), replies)
}
