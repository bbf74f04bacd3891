package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// observeMemberships passes each descriptor that a region's leaders propose to onProposed, once.
func (c *testCluster) observeMemberships(regionID uint64, onProposed func(*wire.Region)) {
	var generation uint64
	observeEntry := func(entry *wire.LogEntry) {
		if raftpb.EntryType(entry.Type) != raftpb.EntryConfChange {
			return
		}
		change, descriptor := &raftpb.ConfChange{}, &format.Region{}
		require.NoError(c.t, proto.Unmarshal(entry.Data, change))
		require.NoError(c.t, descriptor.UnmarshalVT(change.Context))
		if descriptor.Id == regionID && descriptor.Generation > generation {
			generation = descriptor.Generation
			onProposed(descriptor.ToWire())
		}
	}
	c.observeMessages(func(_ network.Packet, message *wire.Message) {
		for _, raftMessage := range message.GetPeerBatch().GetRaftMessages() {
			for _, entry := range raftMessage.Entries {
				observeEntry(entry)
			}
		}
	})
}

// Two of four voters share a zone, so the region cannot lose that zone while it has four.
func TestMoveHasFourVotersOnlyBriefly(t *testing.T) {
	for name, nodeIndexes := range map[string][]int{
		"follower":                       {0, 1, 3},
		"leader, to an old voter":        {1, 2, 3},
		"leader, to the new voter":       {3, 1, 2},
		"two followers, one copied late": {0, 3, 5},
		"all voters, one copied late":    {3, 4, 5},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
				c.split(1)
				c.sleep(10 * time.Second)
				regionID := c.findRegion("z").Region.Id
				c.moveRegion(regionID, 0, 1, 2)
				c.sleep(10 * time.Second)
				c.write("v", "z")

				lateCopyTime := c.host.Now() + time.Second
				c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
					return packet.To == "node5" && c.host.Now() < lateCopyTime && len(message.GetPeerBatch().GetSnapshotChunks()) > 0
				})
				var fourVoterDuration, changeTime time.Duration
				voterCount := 3
				c.observeMemberships(regionID, func(descriptor *wire.Region) {
					if voterCount == 4 {
						fourVoterDuration += c.host.Now() - changeTime
					}
					voterCount, changeTime = len(slices.DeleteFunc(descriptor.Replicas, (*wire.Replica).GetIsLearner)), c.host.Now()
				})
				c.moveRegion(regionID, nodeIndexes...)
				t.Log("four voters for", fourVoterDuration)
				require.Positive(t, fourVoterDuration)
				require.Less(t, fourVoterDuration, 100*time.Millisecond)
			})
		})
	}
}

// Placement gives a store work until it has been silent for 2 s, and repairs no region that has an operation.
func TestOperationDoesNotWaitForADeadStore(t *testing.T) {
	for name, nodeIndexes := range map[string][]int{"next leader": {2, 1, 0}, "learner": {3, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
				regionID := c.findRegion("z").Region.Id
				c.moveRegion(regionID, 0, 1, 2)
				c.nodes[nodeIndexes[0]].Kill()
				c.sleep(time.Second)
				storeIDs := c.getStoreIDs(nodeIndexes...)
				require.Error(t, c.client.MoveRegion(regionID, storeIDs, storeIDs[0], 500*time.Millisecond))
				c.sleep(3 * time.Second)
				require.False(t, c.findRegion("z").IsChanging)
			})
		})
	}
}

func TestMoveThatCannotFinishAddsNoVoter(t *testing.T) {
	runCluster(t, 5, storage.Tuning{}, func(c *testCluster) {
		regionID := c.findRegion("z").Region.Id
		c.moveRegion(regionID, 0, 1, 2)
		storeIDs := c.getStoreIDs(0, 3, 4)
		c.nodes[2].Kill()
		c.nodes[4].Kill()
		c.sleep(time.Second)
		c.observeMemberships(regionID, func(descriptor *wire.Region) {
			require.Len(t, slices.DeleteFunc(descriptor.Replicas, (*wire.Replica).GetIsLearner), 3)
		})
		c.deliver(0, "caller", &wire.Message{ClusterId: c.nodes[0].node.GetClusterInfo().ClusterId, Body: &wire.Message_Operation{
			Operation: &wire.Operation{RegionId: regionID, VoterStoreIds: storeIDs},
		}})
		c.sleep(time.Second)
		require.Len(t, c.findRegion("z").Region.Replicas, 5)
	})
}

func TestLeavingLeaderHandsOverDespiteADeadSuccessor(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		regionID := c.findRegion("z").Region.Id
		c.moveRegion(regionID, 0, 1, 2)
		c.nodes[2].Kill()
		storeIDs := c.getStoreIDs(2, 1, 3)
		require.Error(t, c.client.MoveRegion(regionID, storeIDs, storeIDs[0], 2*time.Second))
		require.Nil(t, c.findRegion("z").Region.FindReplica(c.getStoreID(0)))
	})
}

func TestPinOutlastsLeadersAndSplitsButNotARepair(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 1, 0, 2)
		c.restartAllNodes(true)
		c.waitUntilHealthy()
		c.splitAt("m")
		require.True(t, c.findRegion("a").IsPinned)
		require.True(t, c.findRegion("z").IsPinned)

		require.NoError(t, c.client.SetStoreState(c.getStoreID(2), wire.StoreRecord_DECOMMISSIONING, timeout))
		c.waitUntil("repair has ended the pin", timeout, func() bool { return !c.findRegion("z").IsPinned })
	})
}

func TestOnlyAChoiceOfVotersDelaysTheSpreadOverZones(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m")
		c.waitUntilHealthy()
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		for _, key := range []string{"a", "z"} {
			require.NoError(t, c.client.MoveRegion(c.findRegion(key).Region.Id, nil, c.getStoreID(1), timeout))
		}
		for nodeIndex, zone := range []string{"first", "first", "second"} {
			c.zone = zone
			c.startNode(nodeIndex, c.nodes[nodeIndex].kill(false))
			c.sleep(2 * time.Second)
		}
		c.zone = "third"
		c.addNode()
		c.sleep(30 * time.Second)
		require.True(t, c.findRegion("z").Region.HasVoter(c.getStoreID(3)))
		require.False(t, c.findRegion("a").Region.HasVoter(c.getStoreID(3)))
		require.Equal(t, []string{
			"1 of 3 regions have more voters in one zone than necessary",
			"1 of those keep their voters for up to ten minutes, since `region move --to` has set them",
		}, c.getHealth().Problems)
		c.sleep(10 * time.Minute)
		c.waitUntilHealthy()
	})
}

func TestMoveOfTheLeaderDoesNotRenewAChoiceOfVoters(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		regionID := c.findRegion("a").Region.Id
		c.moveRegion(regionID, 0, 1, 2)
		c.sleep(9 * time.Minute)
		require.NoError(t, c.client.MoveRegion(regionID, nil, c.getStoreID(1), timeout))
		require.True(t, c.findRegion("a").HasPinnedVoters())
		c.sleep(90 * time.Second)
		require.False(t, c.findRegion("a").HasPinnedVoters())
		require.True(t, c.findRegion("a").IsPinned)
	})
}

func TestFailedMovePinsNoOtherVoters(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		regionID, storeIDs := c.findRegion("a").Region.Id, c.getStoreIDs(0, 1, 2)
		c.moveRegion(regionID, 0, 1, 2)
		c.nodes[2].Kill()
		c.waitUntil("the region is repaired", 2*time.Minute, func() bool { return c.findRegion("a").Region.FindReplica(storeIDs[2]) == nil })
		require.Error(t, c.client.MoveRegion(regionID, storeIDs, 0, time.Second))
		c.sleep(15 * time.Second)
		require.False(t, c.findRegion("a").IsPinned)
	})
}

func TestPinOutlastsADrainOfTheLeader(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 1, 0, 2)
		require.NoError(t, c.client.SetStoreState(c.getStoreID(1), wire.StoreRecord_DRAINING, timeout))
		c.sleep(5 * time.Second)
		report := c.findRegion("a")
		require.Contains(t, c.getStoreIDs(0, 2), report.LeaderStoreId)
		require.True(t, report.IsPinned)
	})
}

func TestDrainCancelsAMoveToTheNode(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		regionID, targetStoreIDs := c.findRegion("z").Region.Id, c.getStoreIDs(0, 1, 3)
		c.moveRegion(regionID, 0, 1, 2)
		stopDropping := c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			return packet.To == "node3" && len(message.GetPeerBatch().GetSnapshotChunks()) > 0
		})
		require.Error(t, c.client.MoveRegion(regionID, targetStoreIDs, 0, time.Second))
		require.True(t, c.findRegion("z").Region.FindReplica(c.getStoreID(3)).GetIsLearner())

		require.NoError(t, c.client.SetStoreState(c.getStoreID(3), wire.StoreRecord_DRAINING, timeout))
		c.sleep(100 * time.Millisecond)
		stopDropping()
		c.sleep(10 * time.Second)
		require.Nil(t, c.findRegion("z").Region.FindReplica(c.getStoreID(3)))
		require.ErrorContains(t, c.client.MoveRegion(regionID, targetStoreIDs, 0, timeout), "node node3 is draining")

		require.NoError(t, c.client.SetStoreState(c.getStoreID(3), wire.StoreRecord_ACTIVE, timeout))
		require.NoError(t, c.client.SetStoreState(c.getStoreID(1), wire.StoreRecord_DRAINING, timeout))
		require.NoError(t, c.client.MoveRegion(regionID, targetStoreIDs, 0, timeout), "a draining node may keep its voter")
	})
}

func TestMoveToADeadNodeDoesNotBlockARepair(t *testing.T) {
	runCluster(t, 5, storage.Tuning{Placement: placement.Options{RepairDelay: 5 * time.Second}}, func(c *testCluster) {
		regionID, targetStoreIDs, failedStoreID := c.findRegion("z").Region.Id, c.getStoreIDs(0, 1, 3), c.getStoreID(2)
		c.moveRegion(wire.SystemRegionID, 0, 1, 4)
		c.moveRegion(regionID, 0, 1, 2)
		c.nodes[3].Kill()
		var moveErr error
		c.host.Go(func() { moveErr = c.client.MoveRegion(regionID, targetStoreIDs, 0, 10*time.Minute) })
		c.sleep(time.Second)
		c.nodes[2].Kill()
		c.waitUntil("the region is repaired", time.Minute, func() bool { return c.findRegion("z").Region.FindReplica(failedStoreID) == nil })
		require.NoError(t, moveErr)

		require.NoError(t, c.client.SetStoreState(targetStoreIDs[2], wire.StoreRecord_DECOMMISSIONING, timeout))
		c.waitUntil("the move ends", timeout, func() bool { return moveErr != nil })
		require.ErrorContains(t, moveErr, "at node3 is decommissioning")
	})
}
