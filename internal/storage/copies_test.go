package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func (c *testCluster) copyDisk(nodeIndex int) *engine.Image {
	image := c.nodes[nodeIndex].engine.GetImage()
	image.MarkCopied()
	return image
}

// startOutdatedNode starts a node on image, and on an empty disk after ErrDiskBehind.
func (c *testCluster) startOutdatedNode(nodeIndex int, image *engine.Image) {
	c.startNode(nodeIndex, image)
	c.nodes[nodeIndex].onFailure = func(err error) {
		require.ErrorIs(c.t, err, storage.ErrDiskBehind)
		c.host.Go(func() {
			c.nodes[nodeIndex].Kill()
			c.startNode(nodeIndex, nil)
		})
	}
}

func (c *testCluster) requireUnavailable() {
	if stamp, err := c.client.GetFreshStamp(timeout); err == nil {
		results, err := c.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: []byte("a")}}}, timeout)
		require.Error(c.t, err, "the read returned %v", results)
	}
}

// Nodes 0 and 1 acknowledge a write. Node 0 returns on a copy from before it, and node 1 at first on a wrong disk.
func TestOldCopyWaitsForTheCurrentDiskOfItsWitness(t *testing.T) {
	for _, isWitnessEmpty := range []bool{true, false} {
		runOnOneLeader(t, 3, func(c *testCluster) {
			var wrongImage *engine.Image
			if !isWitnessEmpty {
				wrongImage = c.copyDisk(1)
			}
			c.write("old", "a")
			c.sleep(time.Second)
			c.nodes[2].Kill()
			c.sleep(time.Second)
			oldCopy := c.copyDisk(0)
			c.write("acknowledged", "a")
			c.sleep(time.Second)
			c.nodes[0].Kill()
			c.nodes[1].Kill()
			currentImage := c.nodes[1].engine.GetImage()
			c.startOutdatedNode(0, oldCopy)
			c.startOutdatedNode(1, wrongImage)
			c.sleep(time.Second)
			c.startNode(2, c.nodes[2].engine.GetImage())
			c.requireUnavailable()

			c.nodes[1].Kill()
			c.startNode(1, currentImage)
			require.Equal(t, "acknowledged", c.read("a"))
		})
	}
}

// The system region has its own nodes, so it replaces the store of node 1. Node 2 either has restarted, or still leads an old term.
func TestOldCopyFormsNoMajorityWithoutAReplacedVoter(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
			c.moveRegion(wire.SystemRegionID, 3, 4, 5)
			c.sleep(2 * time.Second) // until the initial splits are done
			for _, report := range c.getStatus().Regions[1:] {
				c.moveRegion(report.Region.Id, 2, 0, 1)
			}
			c.write("old", "a")
			c.sleep(30 * time.Second) // until the two groups exchange no heartbeats
			heal := c.dropMessages(func(packet network.Packet, _ *wire.Message) bool {
				return packet.From == getAddress(2) || packet.To == getAddress(2)
			})
			oldCopy := c.copyDisk(0)
			c.sleep(2 * time.Second)
			c.write("acknowledged", "a")
			c.nodes[0].Kill()
			c.nodes[1].Kill()
			if isRestarted {
				c.nodes[2].Kill()
				c.startNode(2, c.nodes[2].engine.GetImage())
			}
			c.sleep(time.Second)
			heal()
			c.startNode(0, oldCopy)
			c.startNode(1, nil)
			c.waitUntil("the stores in service have verified the copy", timeout, func() bool { return c.nodes[0].node != nil && c.nodes[0].node.Peers.IsDiskVerified() })
			c.requireUnavailable()
		})
	}
}

func TestCopyCatchesUpWithoutADecommissionedVoter(t *testing.T) {
	runReplicatedCluster(t, 1, 5, 5, storage.Tuning{}, func(c *testCluster) {
		c.sleep(timeout)
		deadStoreID := c.getStoreID(1)
		c.nodes[0].Kill()
		c.nodes[1].Kill()
		c.startNode(0, c.copyDisk(0))
		c.sleep(2 * time.Second)
		require.True(t, c.nodes[0].node.Peers.IsUnverifiedCopy())
		require.NoError(t, c.client.SetStoreState(deadStoreID, wire.StoreRecord_DECOMMISSIONING, timeout))
		c.waitUntil("the copy is accepted", timeout, func() bool { return !c.nodes[0].engine.GetImage().IsCopy })
	})
}

// The copies are a majority, so neither can register its address before they have verified each other.
func TestCopiesAtNewAddressesVerifyEachOther(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.write("acknowledged", "a")
		c.nodes = append(c.nodes, nil, nil)
		for _, nodeIndex := range []int{1, 2} {
			c.nodes[nodeIndex].Kill()
			c.startNode(nodeIndex+2, c.copyDisk(nodeIndex))
		}
		c.sleep(5 * time.Second)
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

// The region is in joint consensus, but node 3 lacks the entry that promotes it, and gets no pre-vote from node 1.
func TestCopyVotesBeforeItHasAppliedItsPromotion(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		c.zone = "shared" // only a move within a zone uses joint consensus
		for _, nodeIndex := range []int{2, 3} {
			c.nodes[nodeIndex].Kill()
			c.startNode(nodeIndex, c.nodes[nodeIndex].engine.GetImage())
		}
		c.sleep(2 * time.Second)
		c.write("acknowledged", "a")
		regionID, storeIDs, jointIndex := c.findRegion("a").Region.Id, c.getStoreIDs(0, 1, 3), uint64(0)
		dropRaftMessages := func(isSelected func(network.Packet, *wire.RaftMessage) bool) (stop func()) {
			return c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
				return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
					return message.RegionId == regionID && isSelected(packet, message)
				})
			})
		}
		heal := dropRaftMessages(func(packet network.Packet, message *wire.RaftMessage) bool {
			offset := slices.IndexFunc(message.Entries, func(entry *wire.LogEntry) bool { return raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 })
			if offset >= 0 && jointIndex == 0 {
				jointIndex = message.Index + 1 + uint64(offset)
			}
			return jointIndex != 0 && (packet.To == getAddress(3) || message.Index+uint64(len(message.Entries)) > jointIndex)
		})
		require.Error(t, c.client.MoveRegion(regionID, storeIDs, storeIDs[0], time.Second))
		require.NotZero(t, jointIndex)
		for nodeIndex, n := range c.nodes {
			n.Kill()
			c.startNode(nodeIndex, c.copyDisk(nodeIndex))
		}
		heal()
		dropRaftMessages(func(packet network.Packet, message *wire.RaftMessage) bool {
			messageType := raftpb.MessageType(message.Type)
			return packet.From == getAddress(1) && (messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVoteResp)
		})
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

// The copy of node 0 waits for node 2, so it acknowledges nothing that the original lacks.
func TestOriginalStaysValidAfterItsCopyOnlyWaited(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[2].Kill()
		c.write("acknowledged", "a")
		c.nodes[0].Kill()
		originalImage := c.nodes[0].engine.GetImage()
		for range 2 { // the copy's boot number exceeds the original's
			c.startNode(0, c.copyDisk(0))
			c.sleep(2 * time.Second)
			require.True(t, c.nodes[0].node.Peers.IsUnverifiedCopy())
			c.nodes[0].Kill()
		}
		c.startNode(0, originalImage)
		require.Equal(t, "acknowledged", c.read("a"))
		c.write("later", "a")
	})
}

func (c *testCluster) writeAndStopNodes() {
	c.write("acknowledged", "a")
	c.sleep(time.Second) // until the peers have saved what they heard
	for _, n := range c.nodes {
		n.Kill()
	}
	c.sleep(time.Second) // until no packet from an original is in flight
}

func (c *testCluster) waitUntilStoreReplaced(nodeIndex int, oldStoreID uint64) {
	c.waitUntil("the outdated copy is replaced", timeout, func() bool {
		return c.nodes[nodeIndex].node != nil && c.nodes[nodeIndex].node.Peers.GetStoreID() != oldStoreID
	})
}

func TestOutdatedCopyVerifiesACopyThatStartsLate(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		oldCopy, oldStoreID := c.copyDisk(0), c.getStoreID(0)
		c.writeAndStopNodes()
		c.startOutdatedNode(0, oldCopy)
		c.startNode(1, c.copyDisk(1))
		c.sleep(5 * time.Second)
		c.nodes[1].Kill() // it forgets that node 0 is outdated
		c.sleep(5 * time.Second)
		c.startNode(1, c.copyDisk(1))
		c.startNode(2, c.copyDisk(2))
		require.Equal(t, "acknowledged", c.read("a"))
		c.waitUntilStoreReplaced(0, oldStoreID)
	})
}

func TestWaitingCopiesSendOneHeaderPerTick(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		for _, n := range c.nodes {
			n.Kill()
		}
		c.startNode(0, c.copyDisk(0))
		c.startNode(1, c.copyDisk(1))
		c.sleep(time.Second)
		batchCount := 0
		c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			if packet.To == getAddress(1) && message.GetPeerBatch() != nil {
				batchCount++
			}
			return false
		})
		c.sleep(time.Second)
		require.InDelta(t, int(time.Second/peer.TickInterval), batchCount, 5)
		c.startNode(2, c.nodes[2].engine.GetImage())
		c.write("later", "a")
	})
}

// discardCopyBeforeAnyElection starts every node on a copy, and waits until node 0 has replaced its outdated one.
func (c *testCluster) discardCopyBeforeAnyElection() (heal func()) {
	oldCopy, oldStoreID := c.copyDisk(0), c.getStoreID(0)
	c.writeAndStopNodes()
	heal = c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
		return len(message.GetPeerBatch().GetRaftMessages()) > 0
	})
	c.startOutdatedNode(0, oldCopy)
	c.startNode(1, c.copyDisk(1))
	c.startNode(2, c.copyDisk(2))
	c.waitUntilStoreReplaced(0, oldStoreID)
	return heal
}

func TestRestartedCopyRemembersADiscardedCopy(t *testing.T) {
	for _, nodeIndexes := range [][]int{{1}, {1, 2}} {
		runOnOneLeader(t, 3, func(c *testCluster) {
			heal := c.discardCopyBeforeAnyElection()
			for _, nodeIndex := range nodeIndexes {
				c.nodes[nodeIndex].Kill()
				c.startNode(nodeIndex, c.nodes[nodeIndex].engine.Crash())
			}
			heal()
			require.Equal(t, "acknowledged", c.read("a"))
			c.waitUntil("the copy is accepted", timeout, func() bool { return !c.nodes[1].engine.GetImage().IsCopy })
		})
	}
}

// The current disk of node 0 could have returned since the second copy was made, and committed with the first.
func TestCopyOfACopyWaitsForADiscardedCopy(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		heal := c.discardCopyBeforeAnyElection()
		c.nodes[1].Kill()
		c.startNode(1, c.copyDisk(1))
		heal()
		c.requireUnavailable()
	})
}

// missMove moves the region of "a" from node 2 to node 3 while node 1 is down.
func (c *testCluster) missMove() (regionID uint64) {
	regionID = c.findRegion("a").Region.Id
	c.nodes[1].Kill()
	c.moveRegion(regionID, 0, 1, 3)
	c.sleep(2 * time.Second) // until node 2 has deleted its replica
	return regionID
}

// The copy of node 0 is discarded, so node 3 needs the vote of node 1, which still lists the deleted replica on node 2.
func TestCopyThatMissedAMoveVotes(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		oldStoreID := c.getStoreID(0)
		c.missMove()
		oldCopy := c.copyDisk(0)
		c.writeAndStopNodes()
		c.startOutdatedNode(0, oldCopy)
		for _, nodeIndex := range []int{1, 2, 3} {
			c.startNode(nodeIndex, c.copyDisk(nodeIndex))
		}
		c.waitUntilStoreReplaced(0, oldStoreID)
		require.Equal(t, "acknowledged", c.read("a"))
	})
}

// Node 3 has the later descriptor, but not the log position of node 0.
func TestCopyThatMissedAMoveWaitsForTheVotersOfItsCandidate(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		regionID, grantCount, requestCount := c.missMove(), 0, 0
		c.writeAndStopNodes()
		heal := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
				if message.RegionId == regionID && packet.From == getAddress(1) && raftpb.MessageType(message.Type) == raftpb.MsgPreVoteResp {
					if requestCount++; !message.Reject {
						grantCount++
					}
				}
				return message.RegionId == regionID && packet.From == getAddress(0)
			})
		})
		for nodeIndex := range c.nodes {
			c.startNode(nodeIndex, c.copyDisk(nodeIndex))
		}
		c.sleep(5 * time.Second)
		require.Positive(t, requestCount)
		require.Zero(t, grantCount)
		heal()
		require.Equal(t, "acknowledged", c.read("a"))
	})
}
