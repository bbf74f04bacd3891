package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func TestCampaignsAreBoundedAndActiveRegionsGoFirst(t *testing.T) {
	const regionCount = 3000
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		c.split(regionCount)
		lastKey := fmt.Sprintf("k%04d", regionCount-1)
		c.write("old", lastKey)
		c.sleep(3 * time.Second)

		campaigning := map[uint64]bool{}
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			for _, raftMessage := range message.GetPeerBatch().GetRaftMessages() {
				if packet.From == getAddress(1) && raftpb.MessageType(raftMessage.Type) == raftpb.MsgPreVote {
					campaigning[raftMessage.RegionId] = true
				}
			}
		})
		deadStoreID, killTime := c.getStoreID(0), c.host.Now()
		c.nodes[0].Kill()
		c.writeThroughFaults(model{}, "new", lastKey)
		require.Less(t, c.host.Now()-killTime, time.Second)
		c.sleep(killTime + time.Second - c.host.Now())
		require.Less(t, len(campaigning), 1000)
		c.waitUntil("every region has a leader", 5*time.Second, func() bool {
			return !slices.ContainsFunc(c.getStatus().Regions, func(report *wire.RegionReport) bool {
				return report.LeaderStoreId == 0 || report.LeaderStoreId == deadStoreID
			})
		})
	})
}
