package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// Between two lost answers the network delivers every message, so the region could have elected a leader.
func TestLostVotesAreRequestedAgainDuringTheBackoff(t *testing.T) {
	for _, lostType := range []raftpb.MessageType{raftpb.MsgVoteResp, raftpb.MsgPreVoteResp} {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
			c.splitAt("m")
			c.sleep(3 * time.Second)
			report := c.findRegion("m")
			leaderIndex := slices.Index(c.getStoreIDs(0, 1, 2), report.LeaderStoreId)
			lossTime, longestWait, droppedType := c.host.Now(), time.Duration(0), raftpb.MsgVoteResp
			stopDropping := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
				isVote := slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
					return message.RegionId == report.Region.Id && raftpb.MessageType(message.Type) == droppedType
				})
				if isVote {
					lossTime, longestWait = c.host.Now(), max(longestWait, c.host.Now()-lossTime)
				}
				return isVote
			})
			c.nodes[leaderIndex].Kill()
			c.sleep(time.Minute) // the backoff reaches its maximum
			droppedType = lostType
			c.sleep(time.Minute)
			stopDropping()
			c.sleep(time.Second)
			c.write("v", "m")
			require.Less(t, longestWait, time.Second, "after a lost %v", lostType)
		})
	}
}
