package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/knownissue"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/wire"
)

// Between two lost votes the network delivers every message, so the region could have elected a leader.
func TestKnownIssueElectionWaitsForItsBackoffAfterLostVotes(t *testing.T) {
	const pushDeadline = 2 * time.Second
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m")
		c.sleep(3 * time.Second)
		report := c.findRegion("m")
		leaderIndex := slices.Index(c.getStoreIDs(0, 1, 2), report.LeaderStoreId)
		lossTime, longestWait := c.host.Now(), time.Duration(0)
		stopDropping := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			isVote := slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
				return message.RegionId == report.Region.Id && raftpb.MessageType(message.Type) == raftpb.MsgVoteResp
			})
			if isVote {
				lossTime, longestWait = c.host.Now(), max(longestWait, c.host.Now()-lossTime)
			}
			return isVote
		})
		c.nodes[leaderIndex].Kill()
		c.sleep(3 * time.Minute) // the backoff is random, and about one in six exceeds pushDeadline
		stopDropping()
		c.sleep(3 * time.Second)
		c.write("v", "m")
		var violation error
		if longestWait > pushDeadline {
			violation = fmt.Errorf("region %d had no leader for %v after a lost vote", report.Region.Id, longestWait)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
