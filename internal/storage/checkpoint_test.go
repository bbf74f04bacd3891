package storage_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// getStoredEntryBytes returns the size of the Raft log entries that checkpoints have moved to a node's engine.
func (c *testCluster) getStoredEntryBytes(nodeIndex int) (byteCount int) {
	disk.ScanReader(c.nodes[nodeIndex].engine.Memory, keys.SpansByKind["raft_log"], func(_, value []byte) bool {
		byteCount += len(value)
		return true
	})
	return byteCount
}

func (c *testCluster) countSnapshots() *int {
	count := new(int)
	c.observeMessages(func(_ network.Packet, message *wire.Message) {
		for _, chunk := range message.GetPeerBatch().GetSnapshotChunks() {
			if chunk.IsLast {
				*count++
			}
		}
	})
	return count
}

func TestIdleRegionsKeepNoLogSegmentAndCostNoWrite(t *testing.T) {
	const regionCount, valueBytes, writesPerSecond = 100, 10_000, 20
	runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Second}, func(c *testCluster) {
		c.split(regionCount)
		value := strings.Repeat("v", valueBytes)
		for index := range regionCount {
			c.writeWithoutRecord(value, fmt.Sprintf("k%04d", index))
		}
		c.sleep(10 * time.Second)
		setCount := c.nodes[0].engine.setCount
		c.sleep(10 * time.Second)
		require.Less(t, c.nodes[0].engine.setCount-setCount, regionCount, "in ten checkpoints")

		for range 20 * writesPerSecond {
			c.writeWithoutRecord(value, "a")
			c.sleep(time.Second / writesPerSecond)
			for nodeIndex, node := range c.nodes {
				require.Less(t, node.engine.getLogByteCount(), 2*writesPerSecond*valueBytes)
				require.Less(t, c.getStoredEntryBytes(nodeIndex), 2*valueBytes)
			}
		}
	})
}

func TestGrowthOfTheLogStartsACheckpointEarly(t *testing.T) {
	const valueBytes, maxLogBytes = 1 << 20, 72 << 20
	runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Hour}, func(c *testCluster) {
		for range maxLogBytes / valueBytes {
			c.write(strings.Repeat("v", valueBytes), "a")
			c.sleep(100 * time.Millisecond)
			require.Less(t, c.nodes[0].engine.getLogByteCount(), maxLogBytes)
		}
	})
}

func TestLogForADeadPeerIsBounded(t *testing.T) {
	const minLogBytes, valueBytes, writesPerSecond = 100_000, 1000, 50
	for name, test := range map[string]struct{ writeCount, expectedSnapshotCount int }{
		"a short outage ends with the log":   {minLogBytes / valueBytes, 0},
		"a long outage ends with a snapshot": {10 * minLogBytes / valueBytes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Second, MinLogBytes: minLogBytes}, func(c *testCluster) {
				c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
				rows, image := model{}, c.nodes[2].kill(true)
				for index := range test.writeCount {
					c.writeThroughFaults(rows, fmt.Sprintf("%0*d", valueBytes, index), "a")
					c.sleep(time.Second / writesPerSecond)
					for nodeIndex := range 2 {
						require.Less(t, c.nodes[nodeIndex].engine.getLogByteCount(), 2*writesPerSecond*valueBytes)
						require.Less(t, c.getStoredEntryBytes(nodeIndex), 2*minLogBytes)
					}
				}
				c.sleep(3 * time.Second)
				c.restartNode(0, true) // so that only its checkpoints have the entries
				c.restartNode(1, true)
				c.sleep(3 * time.Second)
				snapshotCount := c.countSnapshots()
				c.startNode(2, image)
				c.requireRows(rows)
				require.Equal(t, test.expectedSnapshotCount, *snapshotCount)
				c.sleep(3 * time.Second)
				for nodeIndex := range c.nodes {
					require.Less(t, c.getStoredEntryBytes(nodeIndex), valueBytes)
				}
			})
		})
	}
}

// The store is live, so no timeout ends the wait for it.
func TestLogIsKeptForASlowSnapshot(t *testing.T) {
	const valueBytes = 10_000
	tuning := storage.Tuning{CheckpointInterval: 500 * time.Millisecond, MinLogBytes: 1000, SnapshotChunkBytes: valueBytes, SnapshotBytesPerSecond: 10 * valueBytes}
	runCluster(t, 4, tuning, func(c *testCluster) {
		regionID, rows := c.findRegion("a").Region.Id, model{}
		c.moveRegion(regionID, 0, 1, 2)
		c.writeThroughFaults(rows, strings.Repeat("v", valueBytes), listBusyKeys(50)...)
		c.sleep(3 * time.Second)
		snapshotCount, isMoving := c.countSnapshots(), true
		c.runConcurrently(2, func(index int) {
			if index == 0 {
				c.moveRegion(regionID, 0, 1, 3)
				isMoving = false
			}
			for ; isMoving; c.sleep(100 * time.Millisecond) {
				c.writeThroughFaults(rows, fmt.Sprintf("%0*d", valueBytes, c.host.Now()), "a")
			}
		})
		require.Equal(t, 1, *snapshotCount)
		c.requireRows(rows)
	})
}

// A store without an inventory has only this check for a lost segment, or a lost checkpoint in the engine's log.
func TestStoreWithAGapAfterItsCheckpointIsRefused(t *testing.T) {
	runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Hour}, func(c *testCluster) {
		c.write("lost", "a")
		c.sleep(time.Second)
		log := c.nodes[0].engine.GetLog()
		segment, err := log.StartSegment()
		require.NoError(t, errors.Join(err, log.RemoveSegments(segment)))
		c.write("later", "b")
		c.sleep(time.Second)
		c.nodes[0].Kill()
		_, err = storage.Start(storage.Config{Host: c.host, Engine: engine.NewMemory(c.host, c.nodes[0].engine.GetImage())})
		require.ErrorContains(t, err, "a .log file is corrupt or missing: sync 1 of boot 1 is followed by")
	})
}
