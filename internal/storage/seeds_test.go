package storage_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// secondSeeds are the nodes of a second cluster on the same network.
var secondSeeds = []string{"node3", "node4", "node5"}

// addSecondNodes starts empty nodes whose join addresses are secondSeeds.
func (c *testCluster) addSecondNodes() {
	for c.joinAddresses = secondSeeds; len(c.nodes) < 6; {
		c.addNode()
	}
	c.sleep(time.Second)
}

func (c *testCluster) getClusterID(nodeIndex int) uint64 {
	return c.nodes[nodeIndex].node.GetClusterInfo().ClusterId
}

func TestNodeWithTheDiskOfAnotherClusterStopsAndMisleadsNoClient(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.addSecondNodes()
		second, _ := c.newClientWithSeeds("second", secondSeeds)
		require.NoError(t, second.Bootstrap(3, timeout))
		c.sleep(5 * time.Second)
		c.nodes[3].Kill()
		stopDropping := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			return (packet.From == "node4" || packet.From == "node5") && message.GetClusterInfo() != nil
		})
		c.startNode(3, c.nodes[2].kill(false))
		var failure error
		c.nodes[3].onFailure = func(err error) { failure = err }
		client, _ := c.newClientWithSeeds("late", secondSeeds)
		_, err := client.GetStatus(3 * time.Second)
		require.Error(t, err, "only the node with the wrong disk answers")
		require.Zero(t, c.call(3, newMessage(&wire.ClusterInfoRequest{})).GetClusterInfo().ClusterId, "no seed has confirmed the disk")

		stopDropping()
		status, err := client.GetStatus(timeout)
		require.NoError(t, err)
		require.Equal(t, c.getClusterID(4), status.Info.ClusterId)
		c.sleep(time.Second)
		require.ErrorIs(t, failure, storage.ErrForeignDisk)
		require.ErrorContains(t, failure, fmt.Sprintf("node3 is in cluster %016x, node4 is in cluster %016x", c.getClusterID(0), c.getClusterID(4)))
	})
}

func TestProcessWithoutAClusterLogsTheAnswersOfItsSeeds(t *testing.T) {
	for name, start := range map[string]func(*testCluster){
		"node":   (*testCluster).addNode,
		"server": func(c *testCluster) { c.newClientWithSeeds("server", c.joinAddresses) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.joinAddresses = []string{"node3", "retired"}
				c.addNode()
				c.sleep(time.Second)
				var output strings.Builder
				c.logger = slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelWarn}))
				start(c)
				c.sleep(9 * time.Second)
				require.Empty(t, output.String())
				c.sleep(12 * time.Second)
				require.Equal(t, 2, strings.Count(output.String(), "node3 is in no cluster, retired does not answer"))
			})
		})
	}
}

func TestErasedNodeNamesAFormerPeerInEachWarningInterval(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.nodes[2].Kill()
		var output strings.Builder
		c.joinAddresses, c.logger = []string{"node2", "retired"}, slog.New(slog.NewTextHandler(&output, nil))
		c.startNode(2, nil)
		c.sleep(time.Minute + 5*time.Second)
		require.GreaterOrEqual(t, strings.Count(output.String(), "name the node in --join"), 6)
	})
}

func TestDiskCanMoveToANewAddress(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Minute) // until a checkpoint holds the store's record
		storeID := c.getStoreID(2)
		c.nodes = append(c.nodes, nil)
		c.startNode(3, c.nodes[2].kill(false))
		c.waitUntilHealthy()
		require.Equal(t, storeID, c.getStoreID(3))
	})
}

// Node 2 is silent, so no seed confirms the cluster of the moved disks.
func TestBootstrapIsRefusedBesideDisksAtNewAddresses(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Minute) // until a checkpoint holds the stores' records
		c.nodes[2].Kill()
		c.nodes, c.joinAddresses = append(c.nodes, nil, nil, nil), []string{"node3", "node4", "node5", "node2"}
		c.startNode(3, nil)
		c.startNode(4, c.nodes[0].kill(false))
		c.startNode(5, c.nodes[1].kill(false))
		c.sleep(time.Second)
		client, _ := c.newClientWithSeeds("init", secondSeeds)
		require.ErrorIs(t, client.Bootstrap(3, timeout), kvclient.ErrAlreadyInitialized)
		require.Zero(t, c.getClusterID(3))

		c.startNode(2, c.nodes[2].engine.GetImage())
		c.waitUntil("the empty node has joined", 3*timeout, func() bool { return c.getClusterID(3) == c.getClusterID(4) })
	})
}

func TestEmptyNodeIgnoresAClusterThatItsSeedsDoNotName(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		storeID := c.getStoreID(3)
		c.nodes[3].Kill()
		c.nodes = c.nodes[:3]
		c.addSecondNodes()
		require.NoError(t, c.client.SetStoreState(storeID, wire.StoreRecord_DECOMMISSIONING, timeout))
		c.sleep(2 * time.Second)
		require.Zero(t, c.getClusterID(3))
	})
}

func TestConcurrentBootstrapsCreateOneCluster(t *testing.T) {
	for name, seedLists := range map[string][][]string{
		"other order":    {{"node3", "node4", "node5"}, {"node4", "node3", "node5"}},
		"no common seed": {{"node3"}, {"node4"}, {"node5"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.addSecondNodes()
				stopDropping := c.dropMessages(func(_ network.Packet, message *wire.Message) bool { return message.GetBootstrap() != nil })
				var results []error
				for index, seeds := range seedLists {
					client, process := c.newClientWithSeeds(fmt.Sprint("init", index), seeds)
					process.Go(func() {
						err := client.Bootstrap(3, timeout)
						results = append(results, err)
					})
				}
				c.sleep(time.Second)
				stopDropping()
				c.sleep(timeout)
				require.Equal(t, make([]error, len(seedLists)), results)
				require.Len(t, c.nodes[3].node.GetClusterInfo().Stores, 3)
				late, _ := c.newClientWithSeeds("late", seedLists[1])
				require.ErrorIs(t, late.Bootstrap(3, timeout), kvclient.ErrAlreadyInitialized)
			})
		})
	}
}

func TestEmptyNodeThatIsItsOnlySeedIsRebuiltUnlessItWasRetired(t *testing.T) {
	for state, isRebuilt := range map[wire.StoreRecord_State]bool{wire.StoreRecord_ACTIVE: true, wire.StoreRecord_DECOMMISSIONING: false} {
		t.Run(state.String(), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				require.NoError(t, c.client.SetStoreState(c.getStoreID(2), state, timeout))
				c.sleep(5 * time.Second)
				c.nodes[2].Kill()
				c.joinAddresses = []string{"node2"}
				c.startNode(2, nil)
				c.sleep(5 * time.Second)
				require.Equal(t, isRebuilt, c.getClusterID(2) != 0)
				require.Equal(t, isRebuilt, c.getHealth().IsHealthy)
			})
		})
	}
}

func TestReplacedStoreRejoinsOnlyIfItHasItsAddress(t *testing.T) {
	for _, addressError := range []error{nil, errors.New("taken")} {
		t.Run(fmt.Sprint(addressError), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.waitUntilHealthy()
				var failure error
				storeID := c.getStoreID(2)
				c.nodes[2].addressError, c.nodes[2].onFailure = addressError, func(err error) { failure = err }
				c.call(0, newMessage(&wire.SystemRequest{Change: &wire.SystemRequest_Join{Join: &wire.StoreRecord{Id: 1, Address: "node2"}}}))
				c.sleep(3 * time.Second)
				require.ErrorIs(t, failure, addressError)
				require.Equal(t, addressError == nil, c.getStoreID(2) == storeID)
			})
		})
	}
}

func TestClusterFormsWhileAMinorityOfTheSeedsIsSilent(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		for c.joinAddresses = []string{"node3", "node4", "node5", "node6", "node7"}; len(c.nodes) < 6; {
			c.addNode()
		}
		client, _ := c.newClientWithSeeds("init", secondSeeds)
		require.NoError(t, client.Bootstrap(3, timeout))
		c.waitUntil("the cluster is formed", timeout, func() bool { return c.nodes[3].node.GetClusterInfo().IsFormed })
	})
}

// stopAllNodes returns the disks of the nodes, once a checkpoint holds the stores' records.
func (c *testCluster) stopAllNodes() (images []*engine.Image) {
	c.sleep(time.Minute)
	for _, n := range c.nodes {
		images = append(images, n.kill(false))
	}
	return images
}

// startNodesAt starts images[i] at the address of nodeIndexes[i], and a client. All of those addresses are their seeds.
func (c *testCluster) startNodesAt(images []*engine.Image, nodeIndexes ...int) {
	c.joinAddresses = nil
	for _, nodeIndex := range nodeIndexes {
		c.joinAddresses = append(c.joinAddresses, getAddress(nodeIndex))
		for len(c.nodes) <= nodeIndex {
			c.nodes = append(c.nodes, nil)
		}
	}
	for diskIndex, image := range images {
		c.startNode(nodeIndexes[diskIndex], image)
	}
	c.client, _ = c.newClientWithSeeds(fmt.Sprint("client", nodeIndexes), c.joinAddresses)
}

func TestStoresFindEachOtherWhenAddressesChange(t *testing.T) {
	for name, nodeIndexes := range map[string][]int{"rotated": {1, 2, 0}, "one kept": {3, 4, 2}} {
		for _, disks := range []string{"originals", "copies", "one empty"} {
			t.Run(name+"/"+disks, func(t *testing.T) {
				runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
					c.waitUntilHealthy()
					c.write("acknowledged", "a")
					images := c.stopAllNodes()
					for _, image := range images {
						if disks == "copies" {
							image.MarkCopied()
						}
					}
					if disks == "one empty" {
						images[0] = nil
					}
					c.startNodesAt(images, nodeIndexes...)
					if disks == "one empty" { // the lost store could have known that a moved one is an outdated clone
						c.requireUnavailable()
						require.NoError(t, c.assumeCurrent(c.joinAddresses...))
					}
					require.Equal(t, "acknowledged", c.read("a"))
					c.write("later", "a")
					c.waitUntil("every region has three live voters", 2*time.Minute, func() bool { return c.getHealth().UnderReplicatedRegionCount == 0 })
				})
			})
		}
	}
}

func TestOriginalsFindEachOtherAfterTheirCopiesHaveStopped(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.sleep(time.Minute)
		images := []*engine.Image{c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
		c.write("later", "a")
		c.sleep(time.Second) // until every store has heard that the copies are outdated
		c.nodes, c.joinAddresses = append(c.nodes, nil, nil, nil), []string{"node3", "node4", "node5"}
		for diskIndex, image := range images {
			c.startNode(3+diskIndex, image)
			c.nodes[3+diskIndex].onFailure = func(error) {}
		}
		c.sleep(5 * time.Second)
		for _, n := range c.nodes[3:] {
			n.Kill()
		}
		c.write("last", "a")
		c.waitUntilHealthy()
	})
}

func TestStoreKeepsItsStateWhenAddressesAreSwapped(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.waitUntilHealthy()
		drainedID := c.getStoreID(1)
		require.NoError(t, c.client.SetStoreState(drainedID, wire.StoreRecord_DRAINING, timeout))
		c.sleep(time.Second)
		drainedImage, otherImage := c.nodes[1].kill(false), c.nodes[2].kill(false)
		c.startNode(1, otherImage)
		require.NoError(t, c.assumeCurrent("node1"))
		c.waitUntil("the store is replaced", time.Minute, func() bool { return c.getStatus().Info.FindStore(drainedID).State == wire.StoreRecord_REPLACED })
		c.startNode(2, drainedImage)
		c.waitUntil("the store has joined", time.Minute, func() bool { return c.getStatus().Info.FindStore(drainedID).Address == "node2" })
		require.Equal(t, wire.StoreRecord_DRAINING, c.getStatus().Info.FindStore(drainedID).State)
	})
}

func TestStoreGetsTheStateThatItMissedBeforeAnAddressSwap(t *testing.T) {
	for state, previousState := range map[wire.StoreRecord_State]wire.StoreRecord_State{
		wire.StoreRecord_DRAINING:        wire.StoreRecord_ACTIVE,
		wire.StoreRecord_DECOMMISSIONING: wire.StoreRecord_ACTIVE,
		wire.StoreRecord_ACTIVE:          wire.StoreRecord_DRAINING,
	} {
		t.Run(state.String(), func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.waitUntilHealthy()
				drainedID := c.getStoreID(1)
				findRecord := func() *wire.StoreRecord { return c.getStatus().Info.FindStore(drainedID) }
				require.NoError(t, c.client.SetStoreState(drainedID, previousState, timeout))
				c.sleep(time.Minute) // until a checkpoint holds previousState
				drainedImage := c.nodes[1].kill(false)
				c.sleep(5 * time.Second)
				require.NoError(t, c.client.SetStoreState(drainedID, state, timeout))
				c.sleep(time.Second)
				require.Equal(t, state, findRecord().State)
				c.startNode(1, c.nodes[2].kill(false))
				require.NoError(t, c.assumeCurrent("node1"))
				c.waitUntil("the store is replaced", time.Minute, func() bool { return findRecord().State == wire.StoreRecord_REPLACED })
				c.startNode(2, drainedImage)
				c.waitUntil("the store has joined", time.Minute, func() bool { return findRecord().Address == "node2" })
				require.Equal(t, state, findRecord().State)
			})
		})
	}
}

func TestDrainedStoreThatRestartsBeforeItRejoinsStaysDrained(t *testing.T) {
	getStateAfterSwap := func(shouldRestart bool) (state wire.StoreRecord_State) {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
			c.waitUntilHealthy()
			drainedID := c.getStoreID(1)
			findRecord := func() *wire.StoreRecord { return c.getStatus().Info.FindStore(drainedID) }
			require.NoError(t, c.client.SetStoreState(drainedID, wire.StoreRecord_DRAINING, timeout))
			c.sleep(time.Minute) // until a checkpoint holds the DRAINING state
			drainedImage := c.nodes[1].kill(false)
			c.startNode(1, c.nodes[2].kill(false))
			require.NoError(t, c.assumeCurrent("node1"))
			c.waitUntil("the store is replaced", time.Minute, func() bool { return findRecord().State == wire.StoreRecord_REPLACED })

			// A copied disk cannot join while node 0 is down, but it stores the REPLACED state.
			drainedImage.MarkCopied()
			thirdImage := c.nodes[0].kill(false)
			c.startNode(2, drainedImage)
			c.sleep(time.Minute)
			require.Equal(t, wire.StoreRecord_REPLACED, c.nodes[2].node.GetClusterInfo().FindStore(drainedID).State)
			if shouldRestart {
				c.restartNode(2, false)
			}
			c.startNode(0, thirdImage)
			c.waitUntil("the store has joined", time.Minute, func() bool { return findRecord().Address == "node2" })
			state = findRecord().State
		})
		return state
	}
	require.Equal(t, wire.StoreRecord_DRAINING, getStateAfterSwap(false))
	require.Equal(t, wire.StoreRecord_DRAINING, getStateAfterSwap(true))
}

func TestCopiesAtNewAddressesDoNotReplaceTheirOriginals(t *testing.T) {
	for name, isMarked := range map[string]bool{"copied files": true, "cloned volumes": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
				c.waitUntilHealthy()
				c.sleep(time.Minute)
				var copies, originals []*engine.Image
				for _, n := range c.nodes {
					if copies = append(copies, n.engine.GetImage()); isMarked {
						copies[len(copies)-1].MarkCopied()
					}
				}
				c.write("acknowledged", "a")
				for _, n := range c.nodes {
					originals = append(originals, n.kill(false))
				}
				originalSeeds := c.joinAddresses
				c.nodes, c.joinAddresses = append(c.nodes, nil, nil, nil), []string{"node3", "node4", "node5"}
				messageCount := 0
				c.observeMessages(func(packet network.Packet, message *wire.Message) {
					if message.GetPeerBatch() != nil && slices.Contains([]string{"node3", "node4", "node5"}, packet.To) {
						messageCount++
					}
				})
				for diskIndex, image := range copies {
					c.startNode(3+diskIndex, image)
				}
				c.sleep(time.Minute)
				require.Zero(t, messageCount, "the copies must not reach each other")
				c.joinAddresses = originalSeeds
				for diskIndex, image := range originals {
					c.nodes[3+diskIndex].Kill()
					c.startNode(diskIndex, image)
				}
				require.Equal(t, "acknowledged", c.read("a"))
			})
		})
	}
}

func TestMajorityRecoversFromACrashAfterAddressChanges(t *testing.T) {
	for seed := range uint64(*seedCount) { // a crash keeps a random prefix of the unsynced writes
		runSeededCluster(t, seed, 3, storage.Tuning{CheckpointInterval: time.Minute}, func(c *testCluster) {
			c.write("acknowledged", "a")
			c.sleep(time.Minute) // until a checkpoint holds the first addresses
			c.nodes, c.joinAddresses = append(c.nodes, nil, nil), []string{"node0", "node3", "node4"}
			for _, nodeIndex := range []int{1, 2} {
				storeID := c.getStoreID(nodeIndex)
				c.startNode(nodeIndex+2, c.nodes[nodeIndex].kill(false))
				c.sleep(5 * time.Second)
				require.Equal(t, storeID, c.getStoreID(nodeIndex+2))
			}
			c.nodes[0].Kill()
			for index, image := range []*engine.Image{c.nodes[3].kill(true), c.nodes[4].kill(true)} {
				c.startNode(3+index, image)
			}
			c.client, _ = c.newClientWithSeeds("late", c.joinAddresses)
			require.Equal(t, "acknowledged", c.read("a"))
			c.write("later", "a")
		})
	}
}

func TestClusterInfoSurvivesACrashBeforeACheckpoint(t *testing.T) {
	runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Minute}, func(c *testCluster) {
		require.NoError(t, c.client.SetStoreState(c.getStoreID(2), wire.StoreRecord_DRAINING, timeout))
		c.sleep(5 * time.Second)
		c.dropMessages(func(network.Packet, *wire.Message) bool { return true })
		c.sleep(time.Second)
		for nodeIndex, n := range c.nodes {
			expected := n.node.GetClusterInfo()
			c.restartNode(nodeIndex, true)
			c.sleep(time.Second)
			actual := c.nodes[nodeIndex].node.GetClusterInfo()
			require.Equal(t, expected.Version, actual.Version)
			require.Len(t, actual.SystemRegion.Replicas, 3)
		}
	})
}
