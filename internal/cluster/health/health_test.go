package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// newStatus has four stores, of which the first three hold the system region and two data regions.
func newStatus() *wire.Status {
	status := &wire.Status{Info: &wire.ClusterInfo{ReplicationFactor: 3, IsFormed: true}}
	for id := uint64(1); id <= 4; id++ {
		status.Stores = append(status.Stores, &wire.StoreStatus{
			Record: &wire.StoreRecord{Id: id, Address: fmt.Sprint("n", id)}, Report: &wire.StoreReport{ResolvedTimestamp: 9_000_000},
		})
	}
	for index, region := range []*wire.Region{
		{Id: 1}, {Id: 2, Start: kv.KeySpace.Start, End: []byte("m")}, {Id: 3, Start: []byte("m"), End: kv.KeySpace.End},
	} {
		region.Replicas = []*wire.Replica{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}}
		status.Regions = append(status.Regions, &wire.RegionReport{Region: region, LeaderStoreId: uint64(index + 1)})
	}
	return status
}

func TestAssessNamesFrontierHolders(t *testing.T) {
	status := newStatus()
	status.Stores[1].Report.Holds = []*wire.FrontierHold{{Bound: 8_998_000, Reason: wire.FrontierHold_SPLIT, RegionId: 2}}
	require.True(t, Assess(status).IsHealthy, "a short hold is normal")

	status.Stores[1].Report.Holds = append(status.Stores[1].Report.Holds,
		&wire.FrontierHold{Bound: 6_000_000, Reason: wire.FrontierHold_LOCK, RegionId: 2, TransactionId: &wire.TransactionID{SnapshotTimestamp: 5, Nonce: 1}})
	status.Stores[2].SilenceMillis = 4000
	cluster := Assess(status)
	require.Equal(t, []FrontierHolder{
		{RegionID: 3, Description: "region 3, which has no leader; 2 of its 3 voters are live"},
		{RegionID: 2, Description: "transaction 5-0000000000000001 in region 2", LagMillis: 3000},
		{RegionID: 2, Description: "region 2, which is splitting", LagMillis: 2},
	}, cluster.FrontierHolders)
	require.Equal(t, []string{
		"a frontier is held 3000 ms back by transaction 5-0000000000000001 in region 2",
		"node n3 has been silent for 4.0 s; if no node will run at that address again, run `readset node decommission n3`",
		"1 of 3 regions have no leader",
		"3 of 3 regions have fewer than 3 live replicas",
	}, cluster.Problems)
}

func TestNodeIsNotDecommissionedWhileARegionIsUnreported(t *testing.T) {
	status := newStatus()
	status.Stores[3].Record.State = wire.StoreRecord_DECOMMISSIONING
	require.Equal(t, "decommissioned", Assess(status).Nodes[3].State)

	for missing := range status.Regions {
		partial := status.CloneVT()
		partial.Regions = append(partial.Regions[:missing], partial.Regions[missing+1:]...)
		require.Equal(t, "decommissioning", Assess(partial).Nodes[3].State)
		require.False(t, Assess(partial).IsHealthy)
	}
}

func TestAssessCountsTheRegionsThatNeedANode(t *testing.T) {
	status := newStatus()
	for _, node := range Assess(status).Nodes {
		require.Zero(t, node.CriticalRegionCount)
	}
	status.Stores[2].SilenceMillis = 10_000
	var counts []int
	for _, node := range Assess(status).Nodes {
		counts = append(counts, node.CriticalRegionCount)
	}
	require.Equal(t, []int{3, 3, 1, 0}, counts, "the silent node is needed until its region has another leader")
}

func TestProbesTellALostMajorityFromAMissingLeader(t *testing.T) {
	status := newStatus()
	info := &wire.ClusterInfo{SystemRegion: status.Regions[0].Region}
	for _, store := range status.Stores {
		info.Stores = append(info.Stores, store.Record)
	}
	require.Equal(t, []string{"no leader of the system region answers, although 2 of its 3 voters do", "node n3 does not answer"},
		assessProbes(info, map[string]kvclient.ProbeResult{"n1": kvclient.ProbeAnswered, "n2": kvclient.ProbeAnswered, "n4": kvclient.ProbeAnswered}).Problems)

	info.Stores[1].State, info.Stores[3].Address = wire.StoreRecord_REPLACED, "n2" // its successor is no voter
	require.Equal(t, []string{"the system region has no majority, so nothing can be read or committed: 1 of its 3 voters answer", "node n3 does not answer"},
		assessProbes(info, map[string]kvclient.ProbeResult{"n1": kvclient.ProbeAnswered, "n2": kvclient.ProbeAnswered}).Problems)
}

func TestDrainingNodeIsNoPartOfAMajority(t *testing.T) {
	status := newStatus()
	status.Stores[0].Record.State = wire.StoreRecord_DRAINING
	cluster := Assess(status)
	require.True(t, cluster.IsHealthy)
	require.Zero(t, cluster.Nodes[0].CriticalRegionCount)

	status.Stores[1].Record.State = wire.StoreRecord_DRAINING
	cluster = Assess(status)
	require.Equal(t, []string{"3 of 3 regions need a draining node for their majority"}, cluster.Problems)
	require.Equal(t, 3, cluster.Nodes[1].CriticalRegionCount)
}

// Three live voters of four are no more than a majority.
func TestRegionIsNotHealthyUntilItsReplacedVoterIsRemoved(t *testing.T) {
	status := newStatus()
	status.Stores[3].Record.State = wire.StoreRecord_REPLACED
	status.Regions[1].Region.Replicas = append(status.Regions[1].Region.Replicas, &wire.Replica{StoreId: 4})
	require.False(t, Assess(status).IsHealthy)
}

func TestVotersMustBeSpreadAsFarAsTheZonesAllow(t *testing.T) {
	for zones, isHealthy := range map[string]bool{"abca": true, "aabb": true, "aabc": false, "aaab": false} {
		status := newStatus()
		for index, zone := range zones {
			status.Stores[index].Record.Zone = string(zone)
		}
		require.Equal(t, isHealthy, Assess(status).IsHealthy, zones)
	}
}

func TestUnverifiedDiskIsAProblem(t *testing.T) {
	status := newStatus()
	status.Stores[0].Report.IsDiskUnverified = true
	require.Equal(t, []string{"node n1 waits for its peers to verify its disk"}, Assess(status).Problems)
}

func listCriticalRegionCounts(status *wire.Status) (counts []int) {
	for _, node := range Assess(status).Nodes {
		counts = append(counts, node.CriticalRegionCount)
	}
	return counts
}

func TestNodeWithALearnerIsNotDrained(t *testing.T) {
	status := newStatus()
	status.Stores[0].Record.State, status.Stores[3].Record.State = wire.StoreRecord_DRAINING, wire.StoreRecord_DRAINING
	status.Regions[1].Region.Replicas = append(status.Regions[1].Region.Replicas, &wire.Replica{StoreId: 4, IsLearner: true})
	require.Equal(t, []int{0, 3, 3, 1}, listCriticalRegionCounts(status))
}

// The move may end with stores 1, 4 and 5.
func TestNodeIsNotDrainedWhileAMoveHasVotersToRemove(t *testing.T) {
	status := newStatus()
	status.Stores = append(status.Stores, &wire.StoreStatus{Record: &wire.StoreRecord{Id: 5, Address: "n5"}, Report: &wire.StoreReport{}})
	status.Stores[0].Record.State, status.Stores[3].Record.State = wire.StoreRecord_DRAINING, wire.StoreRecord_DRAINING
	status.Regions[1].Region.Replicas = append(status.Regions[1].Region.Replicas, &wire.Replica{StoreId: 4}, &wire.Replica{StoreId: 5})
	require.Equal(t, []int{1, 3, 3, 1, 1}, listCriticalRegionCounts(status))
}

func TestNodeWithASlowDiskIsNoPartOfAMajority(t *testing.T) {
	status := newStatus()
	status.Stores[2].Report.IsShedding = true
	require.Equal(t, []int{3, 3, 0, 0}, listCriticalRegionCounts(status))

	status.Stores[0].Record.State = wire.StoreRecord_DRAINING
	cluster := Assess(status)
	require.Equal(t, 3, cluster.Nodes[0].CriticalRegionCount)
	require.Equal(t, 3, cluster.UnsafeRegionCount)
}
