package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kvclient"
	"github.com/readset/readset/internal/mesh"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/wire"
)

// traffic counts what is sent.
type traffic struct {
	timestampRequestCount, reportEntryCount, statusCount int
	frameCounts                                          map[string]int // to the client, by node
	pingCounts                                           map[string]int // between nodes, by recipient
}

func (c *testCluster) countTraffic() *traffic {
	counts := &traffic{frameCounts: map[string]int{}, pingCounts: map[string]int{}}
	c.network.AddRule(func(packet network.Packet) network.Verdict {
		if packet.Envelope.Kind == wire.Envelope_PING && packet.From != "client" && packet.To != "client" {
			counts.pingCounts[packet.To]++
		}
		for _, message := range packet.Envelope.Messages {
			counts.reportEntryCount += len(message.GetStoreReport().GetRegions())
			switch {
			case message.GetTimestampsRequest() != nil:
				counts.timestampRequestCount++
			case message.GetStatus() != nil:
				counts.statusCount++
			case message.GetFeedFrame() != nil && packet.To == "client":
				counts.frameCounts[packet.From]++
			}
		}
		return network.Verdict{}
	})
	return counts
}

func TestIdleTrafficOfTheSystemLeaderIsConstant(t *testing.T) {
	const nodeCount = 16
	runCluster(t, nodeCount, storage.Tuning{}, func(c *testCluster) {
		c.split(100)
		host.Sleep(c.host, 30*time.Second)
		leaderAddress := c.getStatus().Info.SystemLeaderAddress
		counts := c.countTraffic()
		host.Sleep(c.host, 5*time.Second)
		require.LessOrEqual(t, counts.timestampRequestCount, 100, "the system region's stores may share no region with the others")
		require.Zero(t, counts.reportEntryCount)
		require.Less(t, counts.pingCounts[leaderAddress], 50)
		require.Len(t, counts.frameCounts, nodeCount)
		for address, frameCount := range counts.frameCounts {
			require.InDelta(t, 50, frameCount, 3, address)
		}
	})
}

func TestStatusIsCompleteAfterLostReports(t *testing.T) {
	runCluster(t, 5, storage.Tuning{}, func(c *testCluster) {
		c.split(1)
		isLossy := true
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			hasReport := slices.ContainsFunc(packet.Envelope.Messages, func(message *wire.Message) bool {
				return message.GetStoreReport() != nil || message.GetReportAck() != nil
			})
			return network.Verdict{IsDropped: isLossy && hasReport && c.host.Uint64()%4 == 0}
		})
		c.split(60)
		host.Sleep(c.host, 5*time.Second)
		isLossy = false
		host.Sleep(c.host, 20*time.Second)
		status, replicaCounts := c.getStatus(), map[uint64]uint32{}
		require.Len(t, status.Regions, 62)
		for _, report := range status.Regions {
			require.NotZero(t, report.LeaderStoreId)
			require.False(t, report.IsChanging)
			for _, replica := range report.Region.Replicas {
				replicaCounts[replica.StoreId]++
			}
		}
		for _, store := range status.Stores {
			require.Equal(t, store.Report.ReplicaCount, replicaCounts[store.Record.Id])
		}
	})
}

func TestReportsAreRelayedAroundABrokenLink(t *testing.T) {
	runCluster(t, 16, storage.Tuning{}, func(c *testCluster) {
		host.Sleep(c.host, 30*time.Second)
		status := c.getStatus()
		leaderID := status.Regions[0].LeaderStoreId
		index := slices.IndexFunc(status.Stores, func(store *wire.StoreStatus) bool {
			return !slices.ContainsFunc(status.Regions, func(report *wire.RegionReport) bool {
				return report.Region.FindReplica(leaderID) != nil && report.Region.FindReplica(store.Record.Id) != nil
			})
		})
		require.GreaterOrEqual(t, index, 0, "a store shares no region with the system leader")
		ends := []string{status.Stores[index].Record.Address, status.Info.SystemLeaderAddress}
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			return network.Verdict{IsDropped: slices.Contains(ends, packet.From) && slices.Contains(ends, packet.To)}
		})
		for range 200 {
			host.Sleep(c.host, 100*time.Millisecond)
			require.Less(t, c.getStatus().Stores[index].SilenceMillis, uint64(1200), "at most one report is lost")
		}
	})
}

func TestStatusRateIsLimited(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.split(1000)
		counts := c.countTraffic()
		for endTime := c.host.Now() + 2*time.Second; c.host.Now() < endTime; {
			c.getStatus()
		}
		require.InDelta(t, 40, counts.statusCount, 6)
	})
}

func TestProgressRoundsSlowDownWithTheFollowerCount(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		countFrames := func() int {
			counts := c.countTraffic()
			for endTime := c.host.Now() + time.Second; c.host.Now() < endTime; {
				c.client.RequestProgress(kv.KeySpace, c.getStamp())
			}
			return counts.frameCounts["node0"]
		}
		c.split(20)
		host.Sleep(c.host, 5*time.Second)
		require.Greater(t, countFrames(), 120)
		for index := range 11 {
			address := fmt.Sprint("follower", index)
			process, from := c.driver.NewProcess(address), c.getStamp().Timestamp
			process.Go(func() {
				carrier := mesh.New(process, c.network.NewTransport(process, address), mesh.Options{Address: address})
				kvclient.New(process, carrier, kvclient.Options{Seeds: []string{"node0"}, Logger: logger}).Follow(from, func(*kv.FeedUpdate) {})
			})
		}
		host.Sleep(c.host, 2*time.Second)
		require.InDelta(t, 65, countFrames(), 5)
	})
}

func TestIdleFollowersDetectAFailureInTime(t *testing.T) {
	for phase := range 4 {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
			c.split(60)
			host.Sleep(c.host, 10*time.Second+time.Duration(phase)*30*time.Millisecond)
			var lastSendTime, voteTime time.Duration
			c.network.AddRule(func(packet network.Packet) network.Verdict {
				for _, message := range packet.Envelope.Messages {
					if packet.From == "node1" && message.GetPeerBatch() != nil {
						lastSendTime = c.host.Now()
					}
					if voteTime == 0 && slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
						return raftpb.MessageType(message.Type) == raftpb.MsgPreVote
					}) {
						voteTime = c.host.Now()
					}
				}
				return network.Verdict{}
			})
			host.Sleep(c.host, time.Second)
			c.nodes[1].Kill()
			host.Sleep(c.host, time.Second)
			require.InDelta(t, 400, (voteTime - lastSendTime).Milliseconds(), 26)
		})
	}
}
