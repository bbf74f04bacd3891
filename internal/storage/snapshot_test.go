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

// The new store accepts fewer snapshots at a time than its peers offer. The refused ones must not use up
// the senders' rate.
func TestReplacedDiskIsFilledAtTheSnapshotRate(t *testing.T) {
	requireRepairAtSnapshotRate(t, 60, 256<<10)
}

// Each transfer waits for its share of the rate longer than the recipient's timeout.
func TestSnapshotsFinishAtALowRate(t *testing.T) {
	requireRepairAtSnapshotRate(t, 8, 4<<10)
}

func requireRepairAtSnapshotRate(t *testing.T, regionCount, bytesPerSecond int) {
	const rowCount, valueBytes = 8, 8 << 10
	totalBytes := regionCount * rowCount * valueBytes
	runCluster(t, 3, storage.Tuning{SnapshotChunkBytes: 16 << 10, SnapshotBytesPerSecond: bytesPerSecond}, func(c *testCluster) {
		c.split(regionCount)
		c.sleep(5 * time.Second)
		for index := range regionCount * rowCount {
			c.write(strings.Repeat("v", valueBytes), fmt.Sprintf("k%04d/%d", index/rowCount, index%rowCount))
		}
		sentBytes := 0
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			for _, chunk := range message.GetPeerBatch().GetSnapshotChunks() {
				for pair := range kv.PackedPairs(chunk.Pairs).All() {
					sentBytes += len(pair.Value)
				}
			}
		})
		oldStoreID, startTime := c.getStoreID(2), c.host.Now()
		c.nodes[2].Kill()
		c.startNode(2, nil)
		needsRepair := func(report *wire.RegionReport) bool { return report.Region.FindReplica(oldStoreID) != nil }
		c.waitUntil("no region has the old store", 5*time.Minute, func() bool { return !slices.ContainsFunc(c.getStatus().Regions, needsRepair) })
		duration := c.host.Now() - startTime
		t.Logf("sent %d bytes for %d in %v", sentBytes, totalBytes, duration)
		require.InEpsilon(t, totalBytes, sentBytes, 0.1)
		const senderCount = 2
		require.Less(t, duration.Seconds(), 2*float64(totalBytes)/float64(senderCount*bytesPerSecond))
	})
}

// The writes during the transfer are ten times MaxLogBytes.
func TestRepairEndsUnderSustainedWrites(t *testing.T) {
	const valueBytes = 10_000
	tuning := storage.Tuning{
		CheckpointInterval: 200 * time.Millisecond, MinLogBytes: 1000, MaxLogBytes: 5 * valueBytes,
		SnapshotChunkBytes: valueBytes, SnapshotBytesPerSecond: 10 * valueBytes,
	}
	runCluster(t, 3, tuning, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		rows, value := model{}, strings.Repeat("v", valueBytes)
		c.writeThroughFaults(rows, value, listBusyKeys(50)...)
		oldStoreID := c.getStoreID(2)
		c.nodes[2].Kill()
		c.startNode(2, nil)
		c.waitUntil("the region is repaired", 30*time.Second, func() bool {
			c.writeThroughFaults(rows, value, fmt.Sprint("a", len(rows)))
			return c.findRegion("a").Region.FindReplica(oldStoreID) == nil
		})
		c.requireRows(rows)
	})
}

func TestSplitBySizeWaitsForALiveFollowerUpToALimit(t *testing.T) {
	checkSplitWaitsForALiveFollower(t, 200*time.Millisecond)
}

func TestSplitBySizeWaitsForAFollowerThatHasPassedTheLastCheckpoint(t *testing.T) {
	checkSplitWaitsForALiveFollower(t, time.Minute)
}

func checkSplitWaitsForALiveFollower(t *testing.T, checkpointInterval time.Duration) {
	const maxRegionBytes = 64 << 10
	runCluster(t, 3, storage.Tuning{MaxRegionBytes: maxRegionBytes, CheckpointInterval: checkpointInterval}, func(c *testCluster) {
		regionID, keys := c.findRegion("a").Region.Id, listBusyKeys(50)
		c.moveRegion(regionID, 0, 1, 2)
		c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
			hasEntries := slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool {
				return message.RegionId == regionID && len(message.Entries) > 0
			})
			return packet.To == getAddress(2) && (hasEntries || len(message.GetPeerBatch().GetFragments()) > 0) // a large append comes in fragments
		})
		writeRows := func(keys []string) {
			for _, key := range keys {
				c.writeThroughFaults(model{}, strings.Repeat("v", maxRegionBytes/10), key)
				c.sleep(200 * time.Millisecond)
			}
		}
		writeRows(keys[:30])
		require.Equal(t, 1, c.countDataRegions())
		writeRows(keys[30:])
		require.Greater(t, c.countDataRegions(), 1)
	})
}
