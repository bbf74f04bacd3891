package storage_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func TestReplicasSpreadAndAreRepaired(t *testing.T) {
	runCluster(t, 6, storage.Tuning{Placement: placement.Options{RepairDelay: 3 * time.Second}}, func(c *testCluster) {
		c.write("first", "a", "z")
		c.split(115) // the request records add 3 regions
		c.sleep(10 * time.Second)
		for _, store := range c.getStatus().Stores {
			require.InDelta(t, 60, store.Report.ReplicaCount, 10, store.Record.Address)
		}

		c.nodes[0].Kill()
		c.sleep(15 * time.Second)
		status := c.getStatus()
		require.Len(t, status.Regions, 120)
		for _, report := range status.Regions {
			require.GreaterOrEqual(t, len(report.Region.Replicas), 3) // 4 while it is being rebalanced
			for _, replica := range report.Region.Replicas {
				require.NotEqual(t, "node0", status.Info.FindStore(replica.StoreId).Address)
			}
		}
		c.nodes[1].Kill()
		require.Equal(t, "first", c.read("a"))
		require.Equal(t, "first", c.read("z"))
	})
}

func TestIdleRegionsSendNoRaftMessages(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.split(200)
		c.sleep(10 * time.Second)
		batchCount, itemCount := 0, 0
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			if batch := message.GetPeerBatch(); batch != nil {
				batchCount++
				for _, raftMessage := range batch.RaftMessages {
					if raftMessage.RegionId != wire.SystemRegionID {
						itemCount++
					}
				}
			}
		})
		c.sleep(5 * time.Second)
		require.Positive(t, batchCount)
		require.Zero(t, itemCount)
	})
}

func TestRegionSplitsBySize(t *testing.T) {
	runCluster(t, 3, storage.Tuning{MaxRegionBytes: 64 << 10}, func(c *testCluster) {
		value := strings.Repeat("v", 1000)
		for index := range 400 {
			c.write(value, fmt.Sprintf("k%04d", index))
		}
		c.sleep(10 * time.Second)
		regions := c.getStatus().Regions
		require.Greater(t, len(regions), 7)
		for _, report := range regions {
			require.LessOrEqual(t, report.ByteCount, uint64(64<<10))
		}
		require.Equal(t, value, c.read("k0399"))
	})
}

func TestRegionSplitsByLoadOnlyIfAKeyDividesIt(t *testing.T) {
	for keyCount, expectsSplit := range map[int]bool{1: false, 100: true} {
		runCluster(t, 3, storage.Tuning{MaxRegionWritesPerSecond: 20}, func(c *testCluster) {
			for index := range 600 {
				c.write("v", fmt.Sprintf("k%04d", index%keyCount))
				c.sleep(25 * time.Millisecond)
			}
			require.Equal(t, expectsSplit, len(c.getStatus().Regions) > 2, "keyCount %d", keyCount)
		})
	}
}

func TestSequentialInsertsSplitAndSpreadOverAllStores(t *testing.T) {
	const nodeCount, rowCount = 5, 1000
	runCluster(t, nodeCount, storage.Tuning{MaxRegionBytes: 40 << 10}, func(c *testCluster) {
		for index := range rowCount {
			c.write(strings.Repeat("v", 1000), fmt.Sprintf("k%04d", index))
			c.sleep(100 * time.Millisecond)
		}
		require.Greater(t, len(c.getStatus().Regions), 20)
		for nodeIndex := range nodeCount {
			require.InEpsilon(t, 3*rowCount/nodeCount, c.countKeys(nodeIndex, 'd'), 0.25, "rows of node %d", nodeIndex)
		}
	})
}

func (c *testCluster) countRecordSplits() (count int) {
	for _, report := range c.getStatus().Regions {
		if start := report.Region.Start; len(start) > 0 && start[0] == kv.RequestPrefix {
			count++
		}
	}
	return count
}

func TestRegionOfRequestRecordsSplitsByLoad(t *testing.T) {
	runCluster(t, 3, storage.Tuning{MaxRegionWritesPerSecond: 5}, func(c *testCluster) {
		c.split(1)
		for range 600 {
			c.write("v", "z")
			c.sleep(25 * time.Millisecond)
		}
		require.Positive(t, c.countRecordSplits())
	})
}

func TestBurstOfRequestRecordsSplitsTheirRegionAtOnce(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("a")
		for index := range 3 * 15_000 {
			transaction := &kv.Transaction{Snapshot: c.client.GetNewestStamp(), Requests: []kv.Request{{TimeMillis: uint64(c.host.WallClock().UnixMilli())}}}
			binary.LittleEndian.PutUint64(transaction.Requests[0].Hash[:], uint64(index))
			if c.client.StartCommit(transaction, time.Second, func(kv.CommitResult, error) {}); index%150 == 0 {
				c.client.Flush()
				c.sleep(10 * time.Millisecond)
			}
		}
		require.Equal(t, 3, c.countRecordSplits())
	})
}

func TestRequestRecordsSplitWithTheStoreCount(t *testing.T) {
	runCluster(t, 5, storage.Tuning{}, func(c *testCluster) {
		for _, step := range []struct{ nodeCount, expectedCount int }{{5, 0}, {6, 3}, {7, 7}, {10, 7}} {
			for len(c.nodes) < step.nodeCount {
				c.addNode()
			}
			c.sleep(10 * time.Second)
			require.Equal(t, step.expectedCount, c.countRecordSplits(), "nodeCount %d", step.nodeCount)
			c.write("v", "a")
		}
	})
}

func TestOldVersionsRequestsOutcomesAndLogsAreCollected(t *testing.T) {
	tuning := storage.Tuning{TransactionRetention: 2 * time.Second, VersionRetention: 4 * time.Second, RequestRetention: 4 * time.Second, MinLogBytes: 1024, CheckpointInterval: time.Second}
	runCluster(t, 3, tuning, func(c *testCluster) {
		c.split(1)
		c.sleep(3 * time.Second)
		stateCount, oldStamp := c.countKeys(0, 'm'), c.getStamp()
		for index := range 300 {
			c.write(fmt.Sprint(index), "a", "z")
		}
		c.sleep(1500 * time.Millisecond) // until a checkpoint
		require.Greater(t, c.countOutcomes(0), 500)
		c.sleep(20 * time.Second)
		c.write(strings.Repeat("v", 10_000), "a") // records expire once a request is that much later
		c.sleep(40 * time.Second)

		for nodeIndex := range c.nodes {
			require.Equal(t, 2, c.countKeys(nodeIndex, 'd'), "versions")
			require.Equal(t, 1, c.countKeys(nodeIndex, 'q'), "request records")
			require.Equal(t, stateCount, c.countKeys(nodeIndex, 'm'), "outcomes")
			require.Less(t, c.countKeys(nodeIndex, 'l'), 300, "log entries")
		}
		require.Equal(t, "299", c.read("z"))
		_, err := c.client.Read(oldStamp, []kv.ReadRange{{Span: kv.Span{Start: []byte("z")}}}, timeout)
		require.ErrorIs(t, err, kv.ErrSnapshotTooOld)
	})
}

func TestLogEntriesExpireOnlyWhileAllReplicasAreLive(t *testing.T) {
	runCluster(t, 3, storage.Tuning{CheckpointInterval: 2 * time.Second}, func(c *testCluster) {
		const writeCount = 100
		writeAndWait := func() {
			for range writeCount {
				c.write("v", "a")
			}
			c.sleep(10 * time.Second)
		}
		writeAndWait()
		for nodeIndex := range c.nodes {
			require.Less(t, c.countKeys(nodeIndex, 'l'), writeCount/2)
		}
		c.nodes[2].Kill()
		c.sleep(2 * time.Second)
		writeAndWait()
		for nodeIndex := range 2 {
			require.GreaterOrEqual(t, c.countKeys(nodeIndex, 'l'), writeCount)
		}
	})
}

func TestDeletedLargeRowsAreCollected(t *testing.T) {
	const retention = 5 * time.Second // an idle region checks no more often
	runCluster(t, 3, storage.Tuning{VersionRetention: retention}, func(c *testCluster) {
		c.write(strings.Repeat("v", 100_000), "a", "b")
		c.sleep(10 * retention)
		c.write("", "a")
		c.sleep(10 * retention)
		require.Equal(t, 3, c.countKeys(0, 'd'), "a small write does not pay for a scan")
		c.sleep(300 * retention)
		require.Equal(t, 1, c.countKeys(0, 'd'))
	})
}

func TestSnapshotProtectionKeepsVersionsReadable(t *testing.T) {
	runCluster(t, 3, storage.Tuning{VersionRetention: 2 * time.Second}, func(c *testCluster) {
		c.write("old", "a")
		stamp := c.getStamp()
		require.NoError(t, c.client.SetSnapshotProtection(&wire.SnapshotProtection{Id: 1, Timestamp: stamp.Timestamp, Expiry: stamp.Timestamp + 60e6}, timeout))
		c.write("new", "a")
		c.sleep(15 * time.Second)
		results, err := c.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: []byte("a")}}}, timeout)
		require.NoError(t, err)
		require.Equal(t, "old", string(results[0].Pairs[0].Value))

		c.sleep(time.Minute)
		require.Equal(t, 1, c.countKeys(0, 'd'), "versions after the protection has expired")
	})
}

func TestRequestsAreAcceptedAfterAllClocksRanAhead(t *testing.T) {
	runCluster(t, 3, storage.Tuning{VersionRetention: 2 * time.Second}, func(c *testCluster) {
		c.write("before", "a")
		for _, offset := range []time.Duration{24 * time.Hour, 0} {
			for _, node := range c.nodes {
				node.ClockOffset = offset
			}
			c.sleep(10 * time.Second)
		}
		c.write("after", "a")
		require.Equal(t, "after", c.read("a"))
	})
}

func TestClientKnowsWhenItIsInAMinority(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "a")
		for nodeIndex, expected := range []bool{false, true} {
			c.nodes[nodeIndex].Kill()
			c.sleep(2 * time.Second)
			require.Equal(t, expected, c.client.IsInMinority(), "%d nodes are down", nodeIndex+1)
		}
	})
}
