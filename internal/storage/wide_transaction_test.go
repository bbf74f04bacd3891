package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/simulation/network"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/wire"
)

// listSplitKeys returns the first key of each region that split creates.
func listSplitKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("k%04d", index))
	}
	return keys
}

func TestPreparesAndRecoveryAreLinearInTheParticipantCount(t *testing.T) {
	const regionCount = 100
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.split(regionCount)
		c.sleep(20 * time.Second)
		queryCount, listedCount, keys := 0, 0, listSplitKeys(regionCount)
		c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			if message.GetQueryTransaction() != nil {
				queryCount++
			}
			listedCount += len(message.GetPrepare().GetParticipants())
			return message.GetResolve() != nil
		})
		c.write("v", keys...)
		c.sleep(time.Second)
		for _, key := range keys {
			results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(key)}}}, 50*time.Millisecond)
			require.NoError(t, err)
			require.Len(t, results[0].Pairs, 1)
		}
		t.Logf("%d queries", queryCount)
		require.Greater(t, queryCount, regionCount)
		require.Less(t, queryCount, 10*regionCount)
		require.Less(t, listedCount, 10*regionCount)
		c.sleep(10 * time.Second) // until a checkpoint
		require.Positive(t, c.countOutcomes(0))
		c.sleep(time.Minute)
		require.Zero(t, c.countOutcomes(0))
	})
}
