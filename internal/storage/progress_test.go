package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// A message for a later replica destroys the leader, which stands for any cause that ends a leadership without a word to its followers.
func TestLeaderThatVanishesFromALiveStoreIsReplaced(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		report := c.findRegion("a")
		var heartbeat *wire.Message
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if packet.From == getAddress(1) && packet.To == getAddress(0) && message.GetPeerBatch() != nil {
				heartbeat = message.CloneVT()
			}
		})
		c.sleep(time.Second)
		heartbeat.GetPeerBatch().RaftMessages = []*wire.RaftMessage{
			{RegionId: report.Region.Id, Type: int32(raftpb.MsgHeartbeatResp), From: 100, To: 101, Term: report.Term},
		}
		c.deliver(0, getAddress(1), heartbeat)
		c.waitUntil("the region has a new leader", 1500*time.Millisecond, func() bool {
			current := c.findRegion("a")
			return current.LeaderStoreId != 0 && current.Term > report.Term
		})
		c.write("v", "a")
		require.Equal(t, "v", c.read("a"))
	})
}

func TestSlowReadOfTheLogForAFollowerDelaysNoCommit(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		image := c.nodes[2].kill(true)
		for range 100 {
			c.writeWithoutRecord("v", "a")
		}
		c.sleep(25 * time.Second) // until checkpoints have moved the entries out of memory
		leaderEngine := c.nodes[0].engine
		require.Greater(t, c.countKeys(0, 'l'), 100)
		leaderEngine.slowSpan, leaderEngine.stepTime = keys.SpansByKind["raft_log"], 20*time.Millisecond
		snapshotBytes := c.countSnapshotBytes()
		c.startNode(2, image)
		for range 100 {
			startTime := c.host.Now()
			c.writeWithoutRecord("v", "a")
			require.Less(t, c.host.Now()-startTime, 50*time.Millisecond)
			c.sleep(50 * time.Millisecond)
		}
		require.Empty(t, c.findRegion("a").LaggingStoreIds)
		require.Zero(t, *snapshotBytes)
	})
}
