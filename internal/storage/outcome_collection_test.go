package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// countOutcomes returns the number of outcomes in the checkpoints of a node.
func (c *testCluster) countOutcomes(nodeIndex int) (count int) {
	disk.ScanReader(c.nodes[nodeIndex].engine.Memory, keys.RegionStates, func(key, value []byte) bool {
		if keys.GetStateKind(key) == keys.Outcomes {
			outcomes := &format.Outcomes{}
			disk.Decode(key, value, outcomes)
			count += len(outcomes.Nonces)
		}
		return true
	})
	return count
}

func TestBurstOfOutcomesIsCollectedWithAFewMessages(t *testing.T) {
	const writerCount, writesPerWriter = 50, 30
	runCluster(t, 3, storage.Tuning{TransactionRetention: 10 * time.Second, CheckpointInterval: 2 * time.Second}, func(c *testCluster) {
		c.split(1)
		c.sleep(5 * time.Second)
		stateCount := c.countKeys(0, 'm')
		for writerIndex := range writerCount {
			c.host.Go(func() {
				for range writesPerWriter {
					c.write("v", fmt.Sprint("a", writerIndex), fmt.Sprint("z", writerIndex))
				}
			})
		}
		c.sleep(5 * time.Second)
		require.Equal(t, 2*writerCount*writesPerWriter, c.countOutcomes(0))

		messageCount := 0
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			if message.GetWatermarksRequest() != nil || message.GetResolve() != nil || message.GetQueryTransaction() != nil {
				messageCount++
			}
		})
		c.sleep(30 * time.Second)
		require.LessOrEqual(t, messageCount, 3*2*15, "at most one for each pair of stores and checkpoint")
		for nodeIndex := range c.nodes {
			require.Equal(t, stateCount, c.countKeys(nodeIndex, 'm'))
		}
		messageCount = 0
		c.sleep(30 * time.Second)
		require.Zero(t, messageCount, "a store without outcomes asks for no watermarks")
	})
}

// Region "a" has committed a transaction, and its outcome is the only evidence of that for region "z", on other nodes.
func TestOutcomeLastsUntilEveryParticipantHasLoggedItsResolve(t *testing.T) {
	const leaderIndex = 3
	dropResolves := func(c *testCluster) func() {
		return c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			return (message.GetResolve() != nil || message.GetRecoveryAnswer() != nil) && packet.To == getAddress(leaderIndex) || message.GetQueryTransaction() != nil
		})
	}
	for name, commitWithFault := range map[string]func(c *testCluster, regionID uint64) (repair func()){
		"in doubt": func(c *testCluster, _ uint64) func() {
			repair := dropResolves(c)
			c.write("v", "a", "z")
			return repair
		},
		"resolved only in the memory of its leader": func(c *testCluster, regionID uint64) func() {
			c.write("v", "a", "z")
			repair := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
				return slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
					return message.RegionId == regionID && len(message.Entries) > 0
				})
			})
			require.Equal(c.t, "v", c.read("z"))
			return func() {
				c.nodes[leaderIndex].Kill()
				repair()
			}
		},
		"without a replica that runs": func(c *testCluster, _ uint64) func() {
			c.write("v", "a", "z")
			images := []*engine.Image{c.nodes[3].kill(true), c.nodes[4].kill(true), c.nodes[5].kill(true)}
			return func() {
				for offset, image := range images {
					c.startNode(3+offset, image)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, storage.Tuning{TransactionRetention: 2 * time.Second, CheckpointInterval: time.Second}, func(c *testCluster) {
				c.splitAt("m")
				c.sleep(10 * time.Second)
				regionID := c.findRegion("z").Region.Id
				for _, report := range c.getStatus().Regions {
					c.moveRegion(report.Region.Id, 0, 1, 2)
				}
				c.moveRegion(regionID, leaderIndex, 4, 5)
				repair := commitWithFault(c, regionID)
				c.sleep(30 * time.Second)
				for nodeIndex := range leaderIndex {
					require.Positive(t, c.countOutcomes(nodeIndex))
				}
				repair()
				require.Equal(t, "v", c.read("z"))
				c.waitUntil("all outcomes are dropped", 20*time.Second, func() bool {
					return !slices.ContainsFunc([]int{0, 1, 2, 4, 5}, func(nodeIndex int) bool { return c.countOutcomes(nodeIndex) > 0 })
				})
				require.Equal(t, "v", c.read("z"))
			})
		})
	}
}

func TestOutcomesStayBoundedUnderSteadyLoad(t *testing.T) {
	const writesPerSecond = 20
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m")
		for range 150 {
			for range writesPerSecond {
				c.write("v", "a", "z")
				c.sleep(time.Second / writesPerSecond)
			}
			// The retention, the period of the floor, and two checkpoints.
			require.Less(t, c.countOutcomes(0), 2*writesPerSecond*(20+10+2*10))
		}
	})
}
