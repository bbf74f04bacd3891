package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func TestExactActivationSeparatesTheStampsOfTwoVersions(t *testing.T) {
	for seed := range uint64(*seedCount+1) / 2 {
		runSeededCluster(t, seed, 3, storage.Tuning{}, func(c *testCluster) {
			var stamps []kv.Stamp
			reader, process := c.newClient("reader")
			process.Go(func() {
				for {
					if stamp, err := reader.GetFreshStamp(timeout); err == nil {
						stamps = append(stamps, stamp)
					}
					host.Sleep(process, 5*time.Millisecond)
				}
			})
			var versions []uint64
			var current uint64
			refusalCount := 0
			for range 24 {
				lead := []time.Duration{0, 5 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second}[c.driver.Random.IntN(4)]
				version := c.getStamp().Timestamp + kv.Timestamp(lead.Microseconds())
				leaderIndex := c.findOracleIndex()
				fault := c.driver.Random.IntN(4)
				if fault == 0 { // timestamps reach the version while its entry is replicated
					stop := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
						return len(message.GetPeerBatch().GetRaftMessages()) > 0
					})
					c.host.AfterFunc(300*time.Millisecond, stop)
				} else if fault == 1 && leaderIndex >= 0 {
					c.host.AfterFunc(c.driver.DrawDuration(0, 10*time.Millisecond), func() { c.restartNode(leaderIndex, false) })
				}
				c.sleep(c.driver.DrawDuration(0, 5*time.Millisecond))
				if err := c.client.ActivateCatalogExactly(current, version, 0, timeout); err == nil {
					versions, current = append(versions, version), version
				} else {
					require.ErrorIs(t, err, kv.ErrTooLate)
					refusalCount++
				}
				require.Equal(t, current, c.getStamp().CatalogVersion)
				c.sleep(4 * time.Second)
			}
			require.Greater(t, len(versions), 4)
			require.Positive(t, refusalCount)
			for _, stamp := range stamps {
				var expected uint64
				if index, _ := slices.BinarySearch(versions, stamp.Timestamp); index > 0 {
					expected = versions[index-1]
				}
				require.Equal(t, expected, stamp.CatalogVersion, "seed %d, timestamp %d", seed, stamp.Timestamp)
			}
		})
	}
}

func TestRefusedExactActivationHoldsNoTimestamp(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Second)
		require.NoError(t, c.client.ActivateCatalog(0, 1, 0, timeout))
		require.ErrorIs(t, c.client.ActivateCatalogExactly(0, c.getStamp().Timestamp+100_000, 0, timeout), kv.ErrCatalogChanged)
		c.sleep(5 * time.Second)
		require.Less(t, c.getTimeError().Abs(), time.Second)
	})
}

func TestNextOracleStartsAboveAnExactActivation(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.sleep(time.Second)
		version := c.getStamp().Timestamp + 5_000_000
		leaderIndex := c.findOracleIndex()
		stop := c.dropMessages(func(_ network.Packet, message *wire.Message) bool { return hasCeilingAbove(message, version) })
		require.NoError(t, c.client.ActivateCatalogExactly(0, version, 0, timeout))
		c.nodes[leaderIndex].Kill()
		stop()
		require.Greater(t, c.getStamp().Timestamp, version)
	})
}

// findOracleIndex returns the node that issues timestamps, or -1.
func (c *testCluster) findOracleIndex() int {
	return slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.node.OracleServer.GetNewest() != nil })
}

func hasCeilingAbove(message *wire.Message, timestamp kv.Timestamp) bool {
	for _, raftMessage := range message.GetPeerBatch().GetRaftMessages() {
		for _, entry := range raftMessage.Entries {
			var proposal format.Proposal
			if proposal.UnmarshalVT(entry.Data) == nil && slices.ContainsFunc(proposal.Commands, func(command *format.Command) bool {
				return command.GetSystem().GetRaiseCeiling() > timestamp
			}) {
				return true
			}
		}
	}
	return false
}
