package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// runOldCluster runs a cluster at clusterversion.Initial, whose nodes allow the latest version once they restart.
func runOldCluster(t *testing.T, seed uint64, nodeCount int, test func(*testCluster)) {
	runClusterAtVersion(t, clusterversion.Initial, seed, nodeCount, 3, storage.Tuning{}, func(c *testCluster) {
		c.maxClusterVersion = clusterversion.Latest
		c.waitUntilHealthy()
		test(c)
	})
}

func (c *testCluster) requireUpgradeBlocked(expectedBlocker string) {
	c.t.Helper()
	c.sleep(20 * time.Second)
	health := c.getHealth()
	require.Equal(c.t, clusterversion.Initial, health.ClusterVersion)
	require.Contains(c.t, health.UpgradeBlocker, expectedBlocker)
	for _, n := range c.nodes {
		require.Equal(c.t, clusterversion.Initial, n.requiredVersion)
	}
}

func (c *testCluster) waitUntilUpgraded() {
	c.waitUntil("the cluster version has risen", time.Minute, func() bool { return c.client.GetClusterVersion() == clusterversion.Latest })
}

func TestNewClusterHasTheLatestVersion(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		require.Equal(t, clusterversion.Latest, c.client.GetClusterVersion())
		require.Empty(t, c.getHealth().UpgradeBlocker)
		for nodeIndex, n := range c.nodes {
			require.Equal(t, clusterversion.Latest, n.requiredVersion)
			require.EqualValues(t, clusterversion.Latest, c.getMetric(nodeIndex, "cluster_version"))
		}
	})
}

func TestClusterVersionWaitsForEveryProcess(t *testing.T) {
	runOldCluster(t, 1, 4, func(c *testCluster) {
		lastStoreID := c.getStoreID(3)
		for nodeIndex := range 3 {
			c.restartNode(nodeIndex, false)
		}
		c.requireUpgradeBlocked("storage node node3 allows only version 3")

		c.nodes[3].Kill()
		c.requireUpgradeBlocked("storage node node3 is silent")

		c.nodes[1].olderProcess = &clusterversion.Process{Address: "server7", MaxVersion: clusterversion.Initial}
		require.NoError(t, c.client.SetStoreState(lastStoreID, wire.StoreRecord_DECOMMISSIONING, timeout))
		c.requireUpgradeBlocked("the process at server7 supports only version 3")

		reconnect := c.dropMessages(func(_ network.Packet, message *wire.Message) bool { return message.GetFollowIntents() != nil })
		c.nodes[1].olderProcess = nil
		follower := c.client
		c.client, _ = c.newClient("admin")
		c.requireUpgradeBlocked("no subscription server is connected")

		c.client = follower
		reconnect()
		c.waitUntilUpgraded()
	})
}

func TestActiveClusterVersionIsRequiredByEveryDisk(t *testing.T) {
	for seed := range uint64(*seedCount) {
		runOldCluster(t, seed, 5, func(c *testCluster) {
			c.restartAllNodes(true)
			// One node learns of the required version late.
			lateAddress, healTime := getAddress(int(seed%5)), c.host.Now()+15*time.Second
			c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
				return packet.To == lateAddress && c.host.Now() < healTime && message.GetClusterInfo().GetRequiredVersion() > uint32(clusterversion.Initial)
			})
			isActive := func(n *testNode) bool {
				return n.node != nil && n.node.GetClusterInfo().GetClusterVersion() == clusterversion.Latest
			}
			c.waitUntil("some node has the new version", time.Minute, func() bool { return slices.ContainsFunc(c.nodes, isActive) })
			for nodeIndex, n := range c.nodes {
				require.Equal(t, clusterversion.Latest, n.requiredVersion, "seed %d", seed)
				image := n.kill(true)
				identity, err := peer.LoadIdentity(disk.New(engine.NewMemory(c.host, image)), c.host.Uint64)
				require.NoError(t, err)
				require.Equal(t, clusterversion.Latest, identity.GetRequiredVersion(), "seed %d", seed)
				c.maxClusterVersion = clusterversion.Initial // which lowers nothing
				c.startNode(nodeIndex, image)
			}
			c.waitUntilHealthy()
			require.Equal(t, clusterversion.Latest, c.getHealth().ClusterVersion)
			require.Equal(t, clusterversion.Latest, c.nodes[0].requiredVersion)
		})
	}
}
