package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func (c *testCluster) getHealth() *health.Cluster {
	status, err := c.client.GetFreshStatus(timeout)
	require.NoError(c.t, err)
	return health.Assess(status)
}

func (c *testCluster) waitUntilHealthy() {
	c.waitUntil("the cluster is healthy", time.Minute, func() bool { return c.getHealth().IsHealthy })
}

func TestDisksCanBeReplacedInTurnOnceTheClusterIsHealthy(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "k")
		for nodeIndex := range c.nodes {
			c.waitUntilHealthy()
			c.nodes[nodeIndex].Kill()
			c.startNode(nodeIndex, nil)
		}
		c.waitUntilHealthy()
		require.Equal(t, "v", c.read("k"))
	})
}

func TestNewSystemLeaderDoesNotTakeADeadNodeForLive(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.nodes[2].Kill()
		c.sleep(3 * time.Second)
		require.NoError(t, c.client.SetStoreState(c.getStoreID(0), wire.StoreRecord_DRAINING, timeout))
		for range 40 {
			for _, node := range health.Assess(c.getStatus()).Nodes {
				require.False(t, node.IsLive && node.Address == "node2")
			}
			c.sleep(100 * time.Millisecond)
		}
		cluster := c.getHealth()
		require.Equal(t, "node1", cluster.OracleLeader)
		require.Equal(t, cluster.RegionCount, cluster.Nodes[0].CriticalRegionCount)
	})
}

func TestClusterIsNotHealthyWhileAReplicaLags(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				regionID := c.findRegion("k").Region.Id
				c.moveRegion(regionID, 0, 1, 2)
				c.waitUntilHealthy()
				stopDropping := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
					hasEntries := func(message *wire.RaftMessage) bool { return message.RegionId == regionID && len(message.Entries) > 0 }
					return packet.To == "node2" && slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), hasEntries)
				})
				c.write("v", "k")
				if isRestarted {
					c.restartNode(2, false)
				}
				c.sleep(2 * time.Second)
				cluster := c.getHealth()
				require.Equal(t, []string{"1 of 2 regions have a replica that has not caught up"}, cluster.Problems)
				for _, node := range cluster.Nodes {
					require.Equal(t, node.Address != "node2", node.CriticalRegionCount > 0, node.Address)
				}
				stopDropping()
				c.waitUntilHealthy()
			})
		})
	}
}

func TestProbeIsNotAnsweredByANewStoreAtTheSameAddress(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.dropMessages(func(_ network.Packet, message *wire.Message) bool { return message.GetSystemRequest().GetJoin() != nil })
		c.nodes[2].Kill()
		c.startNode(2, nil)
		c.sleep(time.Second)
		require.NotZero(t, c.nodes[2].node.GetClusterInfo().ClusterId)
		_, results := c.client.ProbeStores(time.Second)
		require.Equal(t, map[string]kvclient.ProbeResult{"node0": kvclient.ProbeAnswered, "node1": kvclient.ProbeAnswered, "node2": kvclient.ProbeOtherStore}, results)
	})
}

func TestStatusNamesACopyThatWaitsForADiscardedStore(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		outdatedCopy, outdatedStoreID := c.copyDisk(2), c.getStoreID(2)
		c.writeAndStopNodes()
		c.startNode(0, c.nodes[0].engine.GetImage())
		c.startOutdatedNode(2, outdatedCopy)
		c.sleep(time.Second)
		c.startNode(1, c.copyDisk(1))
		c.sleep(5 * time.Second)
		cluster, err := health.Inspect(c.client, time.Second)
		require.NoError(t, err)
		problems := strings.Join(cluster.Problems, "\n")
		require.Contains(t, problems, "node node1 runs on a copy of its store")
		require.Contains(t, problems, "node node2 no longer has store "+health.FormatStoreID(outdatedStoreID))
		require.Len(t, cluster.Problems, 3)
	})
}

func TestStatusWaitsForReportsAfterALateElection(t *testing.T) {
	runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
		c.sleep(10 * time.Second)
		c.moveRegion(wire.SystemRegionID, 0, 1, 2)
		c.moveRegion(c.findRegion("k").Region.Id, 3, 4, 5)
		c.sleep(3 * time.Second)
		images := []*engine.Image{c.nodes[0].kill(false), c.nodes[1].kill(false), c.nodes[2].kill(false)}
		hasAnswered := false
		c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			hasAnswered = hasAnswered || message.GetStatus() != nil
			return !hasAnswered && message.GetStoreReport() != nil
		})
		c.host.Go(func() {
			c.sleep(3 * time.Second)
			for nodeIndex, image := range images {
				c.startNode(nodeIndex, image)
			}
		})
		status, err := c.client.GetStatus(20 * time.Second)
		require.NoError(t, err)
		require.True(t, kvclient.HasAllRegions(status))
	})
}
