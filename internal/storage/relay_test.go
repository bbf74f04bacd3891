package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func isOracleRequest(message *wire.Message) bool {
	return message.GetTimestampsRequest() != nil || message.GetFollowIntents() != nil
}

// runWithRelays runs a cluster whose relays are the nodes 3 and 4, and whose node 5 leads the keys from "x" on.
func runWithRelays(t *testing.T, test func(c *testCluster, relays []string)) {
	runCluster(t, 5, storage.Tuning{OracleRelayCount: 2}, func(c *testCluster) {
		c.waitUntilHealthy()
		c.addNode()
		c.splitAt("x")
		c.sleep(10 * time.Second)
		c.moveRegion(wire.SystemRegionID, 0, 1, 2)
		c.moveRegion(c.findRegion("x").Region.Id, 5, 1, 2)
		c.moveRegion(c.findRegion("w").Region.Id, 1, 2, 0)
		c.sleep(10 * time.Second)
		relays := oracleclient.ListRelays(c.getStatus().Info)
		require.ElementsMatch(t, []string{"node3", "node4"}, relays)
		test(c, relays)
	})
}

// followKeys returns a function that commits a new key, and returns the time until the feed has its intent.
func (c *testCluster) followKeys() (writeAndAwaitIntent func() time.Duration) {
	var keys []string
	c.client.Follow(c.getStamp().Timestamp, func(update *kv.FeedUpdate) {
		for _, intent := range update.Intents {
			keys = append(keys, string(intent.Key))
		}
	})
	return func() time.Duration {
		key, startTime := fmt.Sprint("x", len(keys)), c.host.Now()
		c.writeWithoutRecord("value", "w", key)
		c.waitUntil("the feed has the intent", 2*time.Second, func() bool { return slices.Contains(keys, key) })
		return c.host.Now() - startTime
	}
}

func TestOnlyRelaysAskTheOracle(t *testing.T) {
	runWithRelays(t, func(c *testCluster, relays []string) {
		writeAndAwaitIntent, requesters := c.followKeys(), map[string]bool{}
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if isOracleRequest(message) {
				requesters[packet.From] = true
				require.NotEqual(t, slices.Contains(relays, packet.From), slices.Contains(relays, packet.To), "from %s to %s", packet.From, packet.To)
			}
		})
		for range 20 {
			writeAndAwaitIntent()
			c.sleep(150 * time.Millisecond)
		}
		require.True(t, requesters["client"] && requesters["node5"])
	})
}

// The stamp, the grant and the feed of a commit each have a relay, and each may need its one retry.
func TestFailedRelayCostsEachProcessOneRetry(t *testing.T) {
	for name, verdict := range map[string]network.Verdict{"silent": {IsDropped: true}, "late": {Delay: time.Second}} {
		for _, isUpstream := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/upstream=%t", name, isUpstream), func(t *testing.T) {
				runWithRelays(t, func(c *testCluster, relays []string) {
					writeAndAwaitIntent := c.followKeys()
					for _, relay := range relays {
						heal := c.network.AddRule(func(packet network.Packet) network.Verdict {
							isSelected := isUpstream && packet.From == relay || !isUpstream && packet.To == relay
							if isSelected && slices.ContainsFunc(packet.Envelope.Messages, isOracleRequest) {
								return verdict
							}
							return network.Verdict{}
						})
						c.requireOnlyFirstWritesDelayed(writeAndAwaitIntent)
						heal()
						c.sleep(2 * time.Second)
					}
				})
			})
		}
	}
}

func (c *testCluster) requireOnlyFirstWritesDelayed(writeAndAwaitIntent func() time.Duration) {
	require.Less(c.t, writeAndAwaitIntent(), 600*time.Millisecond)
	for range 20 {
		require.Less(c.t, writeAndAwaitIntent(), 100*time.Millisecond)
		c.sleep(100 * time.Millisecond)
	}
}

func TestRelaysWaitForTheirClusterVersion(t *testing.T) {
	runClusterAtVersion(t, clusterversion.Relays-1, 1, 3, 3, storage.Tuning{OracleRelayCount: 2}, func(c *testCluster) {
		require.Zero(t, c.getStatus().Info.RelayCount)
		c.maxClusterVersion = clusterversion.Latest
		c.restartAllNodes(false)
		c.waitUntilUpgraded()
		require.EqualValues(t, 2, c.getStatus().Info.RelayCount)
	})
}
