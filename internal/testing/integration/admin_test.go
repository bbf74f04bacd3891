package integration

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/tools/localcluster"
)

// health is the output of "readset status --json".
type health struct {
	ClusterVersion  clusterversion.Version
	UpgradeBlocker  string
	Healthy         bool
	Problems        []string
	OracleLeader    string
	Nodes           []nodeHealth
	FrontierHolders []struct{ RegionID uint64 }
}

type nodeHealth struct {
	StoreID, Address, State   string
	ReplicaCount, LeaderCount int
}

type regionHealth struct {
	ID               uint64
	StartKey, Leader string
	Voters           []string
}

func (h health) findNode(address string) nodeHealth {
	return h.Nodes[slices.IndexFunc(h.Nodes, func(node nodeHealth) bool { return node.Address == address && node.State != "replaced" })]
}

func (c *testCluster) getHealth() (status health) {
	require.NoError(c.t, json.Unmarshal([]byte(c.requireAdminCommand("status", "--json", "--timeout", testTimeout.String())), &status))
	return status
}

func (c *testCluster) listRegions() (regions []regionHealth) {
	require.NoError(c.t, json.Unmarshal([]byte(c.requireAdminCommand("region", "list", "--json")), &regions))
	return regions
}

// moveRegion gives the region with the given index in the list replicas on exactly these nodes, the
// first of which leads.
func (c *testCluster) moveRegion(index int, nodeIndexes ...int) {
	var addresses []string
	for _, nodeIndex := range nodeIndexes {
		addresses = append(addresses, c.StorageNodes[nodeIndex].Address)
	}
	id := strconv.FormatUint(c.listRegions()[index].ID, 10)
	c.requireAdminCommand("region", "move", id, "--to", strings.Join(addresses, ","), "--leader", addresses[0])
	require.Equal(c.t, addresses[0], c.listRegions()[index].Leader)
	require.ElementsMatch(c.t, addresses, c.listRegions()[index].Voters)
}

func TestSplitInTheMiddleAndMerge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1})
	c.requireAdminCommand("region", "split", "--key", hex.EncodeToString(getKey("row")))
	id := strconv.FormatUint(c.listRegions()[2].ID, 10)
	_, err := c.runAdminCommand("region", "split", id)
	require.ErrorContains(t, err, "fewer than two keys")

	values := map[string]string{}
	for index := range 1000 {
		values[fmt.Sprintf("row%03d", index)] = newValue(100)
	}
	c.putValues(values)
	c.requireAdminCommand("region", "split", id)
	start, err := hex.DecodeString(c.listRegions()[3].StartKey)
	require.NoError(t, err)
	require.Greater(t, string(start[1:]), "row450")
	require.Less(t, string(start[1:]), "row550")
	require.Equal(t, values, readValues(t, c.client, "row"))

	_, err = c.runAdminCommand("region", "merge", strconv.FormatUint(c.listRegions()[1].ID, 10))
	require.ErrorContains(t, err, "no left neighbor")
	c.requireAdminCommand("region", "merge", id, strconv.FormatUint(c.listRegions()[3].ID, 10))
	require.Len(t, c.listRegions(), 2)
	require.Equal(t, values, readValues(t, c.client, "row"))
}

func TestGrowDrainAndDecommissionUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load := startCounterLoad(c)
	first := c.StorageNodes[0]
	_, err := c.runAdminCommand("node", "decommission", first.Address)
	require.ErrorContains(t, err, "would leave 2 storage nodes for 3 replicas")

	c.requireAdminCommand("node", "drain", first.Address)
	require.Zero(t, c.getHealth().findNode(first.Address).LeaderCount)
	c.requireAdminCommand("node", "undrain", first.Address)

	_, err = c.AddStorageNode(t.Context())
	require.NoError(t, err)
	waitUntil(t, "the new node has joined", func() bool { return len(c.getHealth().Nodes) == 4 })
	c.requireAdminCommand("node", "decommission", first.Address)
	require.Equal(t, "decommissioned", c.getHealth().findNode(first.Address).State)
	first.Kill()
	c.StorageNodes[1].Kill()
	load.stopAndVerify()
}

func TestStatusNamesARegionWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 5})
	c.splitRegions("stalled")
	c.moveRegion(0, 0, 1, 2)
	c.moveRegion(1, 0, 1, 2)
	c.moveRegion(2, 2, 3, 4)
	stalledID := c.listRegions()[2].ID
	c.StorageNodes[3].Pause()
	c.StorageNodes[4].Pause()
	waitUntil(t, "status names the region", func() bool {
		status := c.getHealth()
		return !status.Healthy && len(status.FrontierHolders) > 0 && status.FrontierHolders[0].RegionID == stalledID
	})
	require.Contains(t, c.requireAdminCommand("status"), fmt.Sprintf("region %d, wh", stalledID))
	c.putValues(map[string]string{"available": "v"})

	c.StorageNodes[3].Resume()
	c.StorageNodes[4].Resume()
	c.putValues(map[string]string{"stalled": "v"})
	waitUntil(t, "the cluster is healthy", func() bool { return c.getHealth().Healthy })
}
