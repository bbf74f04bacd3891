package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestDecommissioningCountsOnlyLiveNodesAsRemaining(t *testing.T) {
	status := &wire.Status{Info: &wire.ClusterInfo{ReplicationFactor: 3}}
	for id := uint64(1); id <= 4; id++ {
		status.Stores = append(status.Stores, &wire.StoreStatus{Record: &wire.StoreRecord{Id: id, Address: fmt.Sprint("n", id)}, Report: &wire.StoreReport{}})
	}
	checkDecommissioning := func(storeIndex int) error {
		return checkRemainingStores(health.Assess(status), status.Stores[storeIndex].Record, wire.StoreRecord_DECOMMISSIONING)
	}
	require.NoError(t, checkDecommissioning(0))
	status.Stores[3].SilenceMillis = 5000
	require.ErrorContains(t, checkDecommissioning(0), "would leave 2 storage nodes for 3 replicas: add a node first, or bring back n4")
	require.NoError(t, checkDecommissioning(3), "the dead node itself can be retired")
}

// A wait for fresh reports that reaches its deadline leaves running nodes without one.
func TestNodeWithoutAFreshReportIsNotDrainedUnlessTheOthersHaveAMajority(t *testing.T) {
	status, replicas := &wire.Status{Info: &wire.ClusterInfo{ReplicationFactor: 3}}, []*wire.Replica{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}}
	for _, replica := range replicas {
		status.Stores = append(status.Stores, &wire.StoreStatus{Record: &wire.StoreRecord{Id: replica.StoreId}})
	}
	for _, region := range []*wire.Region{{Id: wire.SystemRegionID}, {Id: 2, Start: kv.KeySpace.Start, End: kv.KeySpace.End}} {
		region.Replicas = replicas
		status.Regions = append(status.Regions, &wire.RegionReport{Region: region, LeaderStoreId: 2})
	}
	drained := status.Stores[0].Record
	drained.State = wire.StoreRecord_DRAINING
	drain := nodeStateChange{state: drained.State, countRemaining: countRegionsThatNeedNode}
	for _, store := range status.Stores[1:] {
		require.NotEmpty(t, drain.describeRemaining(health.Assess(status), drained))
		store.Report = &wire.StoreReport{}
	}
	require.Empty(t, drain.describeRemaining(health.Assess(status), drained))
}

func TestNewStoreAtTheAddressEndsTheWaitWithAnError(t *testing.T) {
	old, successor := &wire.StoreRecord{Id: 1, Address: "n"}, &wire.StoreRecord{Id: 2, Address: "n"}
	require.NoError(t, checkStoreIsCurrent(&wire.ClusterInfo{Stores: []*wire.StoreRecord{old}}, old))
	old.State = wire.StoreRecord_REPLACED
	require.ErrorContains(t, checkStoreIsCurrent(&wire.ClusterInfo{Stores: []*wire.StoreRecord{old, successor}}, old), "has rejoined as a new store")
}

func TestIncompleteListOfRegionsHasAWarning(t *testing.T) {
	status, warnings := &wire.Status{Info: &wire.ClusterInfo{}}, &strings.Builder{}
	require.NotNil(t, assessRegions(status, warnings).Regions, "--json would print null")
	require.Contains(t, warnings.String(), "incomplete")

	warnings.Reset()
	status.Regions = []*wire.RegionReport{{Region: &wire.Region{Id: wire.SystemRegionID}}, {Region: &wire.Region{Id: 2, Start: kv.KeySpace.Start, End: kv.KeySpace.End}}}
	require.Len(t, assessRegions(status, warnings).Regions, 2)
	require.Empty(t, warnings.String())
}
