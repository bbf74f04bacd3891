package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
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

// commitWideWithLockInDoubt commits in 21 regions. The last misses the outcome, and the first loses its replicas after delay.
func (c *testCluster) commitWideWithLockInDoubt(delay time.Duration) (locked kv.ReadResult) {
	keys := append([]string{"a"}, listSplitKeys(20)...)
	c.split(len(keys) - 1)
	c.sleep(5 * time.Second)
	lastKey := keys[len(keys)-1]
	for _, report := range c.getStatus().Regions {
		c.moveRegion(report.Region.Id, 0, 1, 2)
	}
	c.moveRegion(c.findRegion("a").Region.Id, 3, 4, 5)
	lastRegionID := c.findRegion(lastKey).Region.Id
	c.moveRegion(lastRegionID, 1, 0, 2) // so that the other resolves travel in another packet
	stop := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
		return message.GetResolve().GetRegionId() == lastRegionID || message.GetRecoveryAnswer().GetQuery().GetAskingRegionId() == lastRegionID
	})
	c.sleep(3 * time.Second)
	c.writeWithoutRecord("v", keys...)
	c.sleep(delay)
	for _, node := range c.nodes[3:] {
		node.Kill()
	}
	c.sleep(5 * time.Second)
	stop()
	c.sleep(5 * time.Second)
	results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(lastKey)}, IgnoresLocks: true}}, timeout)
	require.NoError(c.t, err)
	require.Len(c.t, results[0].LockOwners, 1)
	return results[0]
}

func TestCommitOfAWideTransactionIsFoundWithoutItsFirstParticipant(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
				locked := c.commitWideWithLockInDoubt(delay)
				key, owner := locked.LockedKeys[0], locked.LockOwners[0]
				timestamps, err := c.client.FindCommits([]kv.TransactionID{owner, {Nonce: 1}}, timeout)
				require.NoError(t, err)
				require.Len(t, timestamps, 1)
				c.client.SendCommit(key, owner, timestamps[owner])
				require.Equal(t, "v", c.read(string(key)))
			})
		})
	}
}

func TestLostParticipantOfAWideCommitKeepsNoLaterOutcomes(t *testing.T) {
	const regionCount, writeCount = 20, 120
	runCluster(t, 6, storage.Tuning{TransactionRetention: 2 * time.Second, CheckpointInterval: time.Second}, func(c *testCluster) {
		c.split(regionCount)
		c.sleep(10 * time.Second)
		keys := listSplitKeys(regionCount)
		for _, report := range c.getStatus().Regions {
			c.moveRegion(report.Region.Id, 0, 1, 2)
		}
		c.moveRegion(c.findRegion(keys[regionCount-1]).Region.Id, 3, 4, 5)
		c.sleep(3 * time.Second)
		c.writeWithoutRecord("v", keys...)
		for _, node := range c.nodes[3:] {
			node.Kill()
		}
		c.sleep(30 * time.Second)
		require.Equal(t, regionCount-1, c.countOutcomes(0))
		for range writeCount {
			c.writeWithoutRecord("v", keys[:regionCount-1]...)
			c.sleep(250 * time.Millisecond)
		}
		c.sleep(30 * time.Second)
		require.Equal(t, regionCount-1, c.countOutcomes(0))
	})
}
