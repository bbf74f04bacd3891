package testbed

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomVotersCoverEveryPlacementThatSpreadsOverZones(t *testing.T) {
	for zoneCount, expectedPlacementCount := range map[uint64]int{1: 6 * 5 * 4, 3: 6 * 4 * 2} {
		status := Status{replicationFactor: 3, storeIDs: map[string]uint64{}, zones: map[string]string{}}
		for id := range uint64(6) {
			address := fmt.Sprint("node", id)
			status.LiveAddresses = append(status.LiveAddresses, address)
			status.storeIDs[address], status.zones[address] = id, fmt.Sprint(id%zoneCount)
		}
		random, placements := rand.New(rand.NewPCG(1, 1)), map[[3]uint64]bool{}
		for range 5000 {
			voters, zones := status.pickVoters(random), map[uint64]bool{}
			for _, id := range voters {
				zones[id%zoneCount] = true
			}
			require.Len(t, zones, int(zoneCount))
			placements[[3]uint64(voters)] = true
		}
		require.Len(t, placements, expectedPlacementCount)
	}
}
