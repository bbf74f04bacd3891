package storage_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
)

func TestBurstOfOutcomesIsCollectedInSmallSteps(t *testing.T) {
	const writerCount, writesPerWriter = 50, 30
	runCluster(t, 3, storage.Tuning{TransactionRetention: 10 * time.Second}, func(c *testCluster) {
		c.split(1)
		host.Sleep(c.host, time.Second)
		stateCount := c.countKeys(0, 'm')
		for writerIndex := range writerCount {
			c.host.Go(func() {
				for range writesPerWriter {
					c.write("v", fmt.Sprint("a", writerIndex), fmt.Sprint("z", writerIndex))
				}
			})
		}
		host.Sleep(c.host, 5*time.Second)
		require.Equal(t, stateCount+2*writerCount*writesPerWriter, c.countKeys(0, 'm'))

		checkCounts := map[string]int{} // by link and 10 ms
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			for _, message := range packet.Envelope.Messages {
				if message.GetResolve() != nil {
					checkCounts[fmt.Sprintln(packet.From, packet.To, c.host.Now().Truncate(10*time.Millisecond))]++
				}
			}
			return network.Verdict{}
		})
		host.Sleep(c.host, 30*time.Second)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(checkCounts))), 128)
		for nodeIndex := range c.nodes {
			require.Equal(t, stateCount, c.countKeys(nodeIndex, 'm'))
		}
	})
}
