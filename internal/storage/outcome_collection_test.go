package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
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
