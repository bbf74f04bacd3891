package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
)

// A rollback of the volume of node 0 to this moment would leave the same disks, which is why docs/guarantees.md assumes
// that none occurs while node 1 is down.
func TestRestartedNodesServeBesideADeadNode(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[2].Kill()
		c.write("acknowledged", "a")
		c.nodes[1].Kill()
		c.restartNode(0, true)
		c.startNode(2, c.nodes[2].engine.GetImage())
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

// Nodes 0 and 1 acknowledge a write. During their outage, an earlier clone of the volume of node 0 starts beside node 2.
func TestVolumeCloneAtANewAddressDoesNotReplaceItsOriginal(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.sleep(time.Minute)
		laggingImage := c.nodes[2].kill(false)
		c.sleep(time.Second)
		clone := c.nodes[0].engine.GetImage()
		c.write("acknowledged", "a")
		originals := []*engine.Image{c.nodes[0].kill(false), c.nodes[1].kill(false)}
		c.startNodesAt([]*engine.Image{clone, laggingImage}, 3, 2)
		c.requireUnavailable()
		c.nodes[3].onFailure = func(err error) { require.ErrorIs(t, err, storage.ErrDiskBehind) }
		for nodeIndex, image := range originals {
			c.startOutdatedNode(nodeIndex, image)
		}
		c.sleep(time.Minute)
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

// assumeCurrent runs `readset cluster adopt --assume-current`, and restarts nodes as their daemons would.
func (c *testCluster) assumeCurrent(addresses ...string) error {
	for nodeIndex, n := range c.nodes {
		if n == nil {
			continue
		}
		n.onFailure = func(err error) {
			c.host.Go(func() {
				image := n.kill(true)
				if !errors.Is(err, storage.ErrRestartRequired) {
					require.ErrorIs(c.t, err, storage.ErrDiskBehind)
					image = nil
				}
				c.startNode(nodeIndex, image)
			})
		}
	}
	client, _ := c.newClientWithSeeds("adopt", addresses)
	_, err := client.AdoptStores(true, 3*timeout)
	return err
}

func TestAdoptedStoresAtNewAddressesFindEachOther(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		runCluster(t, nodeCount, storage.Tuning{}, func(c *testCluster) {
			c.waitUntilHealthy()
			c.write("acknowledged", "a")
			c.startNodesAt(c.stopAllNodes(), []int{6, 7, 8, 9, 10, 11}[:nodeCount]...)
			c.requireUnavailable()
			states, err := c.client.AdoptStores(false, timeout)
			require.NoError(t, err)
			require.Len(t, states, nodeCount)
			require.Equal(t, "acknowledged", c.read("a"))
			c.waitUntilHealthy()

			c.nodes[6].Kill()
			c.restartNode(7, true)
			c.write("later", "a")
		})
	}
}

func TestAdoptionWithoutALostStoreNeedsTheOperatorsAssumption(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.write("acknowledged", "a")
		c.startNodesAt(c.stopAllNodes()[:2], 3, 4)
		_, err := c.client.AdoptStores(false, timeout)
		require.ErrorContains(t, err, `the store at node3 waits for the stores that were at ["node2"]`)
		c.requireUnavailable()
		require.NoError(t, c.assumeCurrent(c.joinAddresses...))
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

func TestAdoptionNeverAssumesAnExposedCopyToBeCurrent(t *testing.T) {
	runReplicatedCluster(t, 1, 5, 5, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Minute)
		oldClone, oldStoreID := c.nodes[0].engine.GetImage(), c.getStoreID(0)
		c.write("acknowledged", "a")
		c.startNodesAt(append(c.stopAllNodes()[1:4], oldClone), 5, 6, 7, 8)
		require.NoError(t, c.assumeCurrent(c.joinAddresses...))
		c.waitUntilStoreReplaced(8, oldStoreID)
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

func TestStoreThatOnlyWaitedAtANewAddressServesAtItsOldOne(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[2].Kill()
		c.write("acknowledged", "a")
		c.nodes = append(c.nodes, nil)
		c.startNode(3, c.nodes[0].kill(false))
		c.requireUnavailable()
		c.startNode(0, c.nodes[3].kill(false))
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

func TestOnlyStoreServesAtANewAddress(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.startNodesAt([]*engine.Image{nil}, 3)
		require.NoError(t, c.client.Bootstrap(1, timeout))
		c.write("acknowledged", "a")
		c.startNodesAt([]*engine.Image{c.nodes[3].kill(false)}, 4)
		require.Equal(t, "acknowledged", c.read("a"))
	})
}
