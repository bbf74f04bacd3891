package workload

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRowsHaveAbout200Bytes(t *testing.T) {
	for batch := range (Fleet{DistrictCount: 1, CheckpointsPerTruck: 1}).GetDistrict(0).GenerateBatches() {
		if batch.Table == "teams" || batch.Table == "bookings" {
			continue
		}
		encoded, err := json.Marshal(batch.Rows[0])
		require.NoError(t, err)
		require.InDelta(t, 200, len(encoded), 30, "%s", encoded)
	}
}

func TestEachDistrictHas80OrderedPartitions(t *testing.T) {
	partitions := Fleet{DistrictCount: 3}.ListPartitions()
	assert.Len(t, partitions, len(Fleet{DistrictCount: 2}.ListPartitions())+80)
	for _, partition := range partitions {
		assert.Less(t, partition.Start, partition.End, partition.Index)
	}
}

func TestSharingSocketsKeepsTheQueries(t *testing.T) {
	district := Fleet{DistrictCount: 1}.GetDistrict(0)
	countQueries := func(users []User) map[Query]int {
		counts := map[Query]int{}
		for _, user := range users {
			for _, query := range user.Queries {
				counts[query]++
				require.True(t, query.Kind != DriverOffers || user.Identity.Subject == query.Subject || user.Identity.Role == DispatcherRole)
			}
		}
		return counts
	}
	assert.Len(t, district.ListUsers(2000), 2000)
	assert.Equal(t, countQueries(district.ListUsers(UserCount)), countQueries(district.ListUsers(2000)))
}

func TestKeyRangeSetMatchesLinearScan(t *testing.T) {
	ranges := rapid.Custom(func(t *rapid.T) KeyRange {
		start := rapid.RuneFrom([]rune("abcdefgh")).Draw(t, "start")
		end := start + rapid.Int32Range(1, 3).Draw(t, "length")
		return KeyRange{Index: rapid.SampledFrom([]string{"x", "y"}).Draw(t, "index"), Start: string(start), End: string(end)}
	})
	rapid.Check(t, func(t *rapid.T) {
		members, probe := rapid.SliceOf(ranges).Draw(t, "members"), ranges.Draw(t, "probe")
		expected := slices.ContainsFunc(members, func(r KeyRange) bool {
			return r.Index == probe.Index && r.Start < probe.End && probe.Start < r.End
		})
		assert.Equal(t, expected, NewKeyRangeSet(members).Overlaps(probe))
	})
}
