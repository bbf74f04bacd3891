package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// traffic counts what is sent.
type traffic struct {
	timestampRequestCount, reportEntryCount, statusCount int
	feedCounts                                           map[string]int    // of other messages to the client, by node
	pingCounts, batchCounts                              map[[2]string]int // by link
}

func (c *testCluster) countTraffic() *traffic {
	counts := &traffic{feedCounts: map[string]int{}, pingCounts: map[[2]string]int{}, batchCounts: map[[2]string]int{}}
	c.network.AddRule(func(packet network.Packet) network.Verdict {
		if packet.Envelope.Kind == wire.Envelope_PING {
			counts.pingCounts[[2]string{packet.From, packet.To}]++
		}
		return network.Verdict{}
	})
	c.observeMessages(func(packet network.Packet, message *wire.Message) {
		counts.reportEntryCount += len(message.GetStoreReport().GetRegions())
		switch {
		case message.GetTimestampsRequest() != nil:
			counts.timestampRequestCount++
		case message.GetPeerBatch() != nil:
			counts.batchCounts[[2]string{packet.From, packet.To}]++
		case message.GetStatus() != nil:
			counts.statusCount++
		case packet.To == "client" && message.GetClusterInfo() == nil:
			counts.feedCounts[packet.From]++
		}
	})
	return counts
}

func TestIdleTrafficOfTheSystemLeaderIsConstant(t *testing.T) {
	const nodeCount = 16
	runCluster(t, nodeCount, storage.Tuning{}, func(c *testCluster) {
		c.split(100)
		c.sleep(30 * time.Second)
		status := c.getStatus()
		leaderAddress, sharesRegion := status.Info.SystemLeaderAddress, map[string]bool{}
		for _, report := range status.Regions {
			if report.Region.FindReplica(status.Regions[0].LeaderStoreId) != nil {
				for _, replica := range report.Region.Replicas {
					sharesRegion[status.Info.FindStore(replica.StoreId).Address] = true
				}
			}
		}
		require.LessOrEqual(t, len(sharesRegion), nodeCount/2)
		counts := c.countTraffic()
		c.sleep(5 * time.Second)
		require.Zero(t, counts.timestampRequestCount)
		require.Zero(t, counts.reportEntryCount)
		pingCount := 0
		for nodeIndex := range nodeCount {
			if link := [2]string{getAddress(nodeIndex), leaderAddress}; sharesRegion[link[0]] {
				require.LessOrEqual(t, counts.pingCounts[link], 20, "heartbeats may cross")
				pingCount += counts.pingCounts[link]
			} else {
				require.Zero(t, counts.pingCounts[link]+counts.batchCounts[link], link[0])
			}
		}
		require.Less(t, pingCount, 50)
		require.Len(t, counts.feedCounts, 1, "only the oracle takes part in an idle feed")
		require.InDelta(t, 50, counts.feedCounts[leaderAddress], 3)
	})
}

func TestStatusIsCompleteAfterLostReports(t *testing.T) {
	runCluster(t, 5, storage.Tuning{}, func(c *testCluster) {
		c.split(1)
		stopLoss := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			return (message.GetStoreReport() != nil || message.GetReportAck() != nil) && c.host.Uint64()%4 == 0
		})
		c.split(60)
		c.sleep(5 * time.Second)
		stopLoss()
		c.sleep(20 * time.Second)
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
		c.sleep(30 * time.Second)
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
			c.sleep(100 * time.Millisecond)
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

// A timestamp reaches each follower in one frame from the oracle, whatever their number.
func TestFeedCostsOneFramePerFollowerAndTimestamp(t *testing.T) {
	const followerCount, stampCount = 12, 200
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.split(20)
		frontiers := make([]kv.Timestamp, followerCount)
		for index := range frontiers {
			follower, _ := c.newClient(fmt.Sprint("follower", index))
			follower.Follow(c.getStamp().Timestamp, func(update *kv.FeedUpdate) { frontiers[index] = update.Frontier.GetMinimum() })
		}
		c.sleep(5 * time.Second)
		leaderAddress, frameCounts := c.getStatus().Info.SystemLeaderAddress, map[string]int{}
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if strings.HasPrefix(packet.To, "follower") && message.GetClusterInfo() == nil {
				frameCounts[packet.From]++
			}
		})
		for range stampCount {
			stamp := c.getStamp()
			c.sleep(2 * time.Millisecond)
			require.GreaterOrEqual(t, slices.Min(frontiers), stamp.Timestamp)
		}
		require.Len(t, frameCounts, 1)
		require.InDelta(t, followerCount*stampCount, frameCounts[leaderAddress], followerCount)
	})
}

func TestIdleFollowersDetectAFailureInTime(t *testing.T) {
	for phase := range 4 {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
			c.split(60)
			c.sleep(10*time.Second + time.Duration(phase)*30*time.Millisecond)
			sendTimes, silence := map[string]time.Duration{}, time.Duration(0)
			c.observeMessages(func(packet network.Packet, message *wire.Message) {
				if packet.From == "node1" && message.GetPeerBatch() != nil {
					sendTimes[packet.To] = c.host.Now()
				}
				if silence == 0 && hasPreVote(message) {
					silence = c.host.Now() - sendTimes[packet.From]
				}
			})
			c.sleep(time.Second)
			c.nodes[1].Kill()
			c.sleep(time.Second)
			require.InDelta(t, 400, silence.Milliseconds(), 26)
		})
	}
}
