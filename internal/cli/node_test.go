package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/health"
	"github.com/readset/readset/internal/wire"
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
