package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const (
	largeRowCount, largeRowBytes = 400, 5000
	largeRegionBytes             = largeRowCount * largeRowBytes
)

// resumableTuning sends a region of largeRegionBytes in 20 s and 50 pieces.
var resumableTuning = storage.Tuning{
	CheckpointInterval: 500 * time.Millisecond, MinLogBytes: 1000, MaxLogBytes: 5000, VersionRetention: 2 * time.Second,
	SnapshotChunkBytes: 2 * largeRowBytes, SnapshotPieceBytes: largeRegionBytes / 50, SnapshotBytesPerSecond: largeRegionBytes / 20,
	Placement: placement.Options{RepairDelay: 15 * time.Second},
}

// countSnapshotBytes counts a chunk once, however often its transfer repeats it.
func (c *testCluster) countSnapshotBytes() *int {
	byteCount, lastSequences := new(int), map[uint64]uint64{}
	c.observeMessages(func(_ network.Packet, message *wire.Message) {
		for _, chunk := range message.GetPeerBatch().GetSnapshotChunks() {
			if chunk.Sequence > lastSequences[chunk.TransferId] {
				lastSequences[chunk.TransferId] = chunk.Sequence
				*byteCount += len(chunk.Pairs)
			}
		}
	})
	return byteCount
}

func (c *testCluster) stopNodeFor(nodeIndex int, duration time.Duration) {
	image := c.nodes[nodeIndex].kill(true)
	c.sleep(duration)
	c.startNode(nodeIndex, image)
}

func TestInterruptedSnapshotResumesUnderWrites(t *testing.T) {
	for recipientName, makeSnapshotNecessary := range map[string]func(*testCluster, model){
		"learner": func(c *testCluster, _ model) {
			c.nodes[2].Kill()
			c.startNode(2, nil)
		},
		"voter": func(c *testCluster, rows model) {
			image := c.nodes[2].kill(true)
			c.writeThroughFaults(rows, strings.Repeat("w", largeRowBytes), listKeys("a", 20)...)
			c.sleep(2 * time.Second)
			c.startNode(2, image)
		},
	} {
		for faultName, interrupt := range map[string]func(*testCluster){
			"sender":    func(c *testCluster) { c.stopNodeFor(0, 5*time.Second) },
			"recipient": func(c *testCluster) { c.stopNodeFor(2, 5*time.Second) },
			"successor": func(c *testCluster) {
				require.NoError(c.t, c.client.SetStoreState(c.getStoreID(0), wire.StoreRecord_DRAINING, timeout))
				c.nodes[0].Go(func() { c.nodes[0].node.Drain(time.Second) })
			},
			"other sender": func(c *testCluster) {
				operation := &wire.Operation{RegionId: c.findRegion("a").Region.Id, VoterStoreIds: c.getStoreIDs(0, 1, 2), LeaderStoreId: c.getStoreID(1), IsLeaderFirst: true}
				require.NotNil(c.t, c.call(0, newMessage(operation)).GetDone())
				c.waitUntil("the other voter leads", 2*time.Second, func() bool { return c.findRegion("a").LeaderStoreId == operation.LeaderStoreId })
			},
			"stall": func(c *testCluster) {
				defer c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
					return len(message.GetPeerBatch().GetSnapshotAcks()) > 0
				})()
				c.sleep(15 * time.Second)
			},
		} {
			t.Run(recipientName+"/"+faultName, func(t *testing.T) {
				runCluster(t, 3, resumableTuning, func(c *testCluster) {
					regionID, rows, rowKeys := c.findRegion("a").Region.Id, model{}, listKeys("a", largeRowCount)
					c.moveRegion(regionID, 0, 1, 2)
					c.writeThroughFaults(rows, strings.Repeat("v", largeRowBytes), rowKeys...)
					c.sleep(5 * time.Second)
					sentBytes, writeCount := c.countSnapshotBytes(), 0
					writeUntil := func(description string, isDone func() bool) {
						c.waitUntil(description, time.Minute, func() bool {
							writeCount++
							c.writeThroughFaults(rows, fmt.Sprint(writeCount), rowKeys[writeCount*7%largeRowCount]+"/new")
							return isDone()
						})
					}
					makeSnapshotNecessary(c, rows)
					writeUntil("half is sent", func() bool { return *sentBytes > largeRegionBytes/2 })
					interrupt(c)
					writeUntil("the replica has caught up", func() bool {
						report := c.findRegion("a")
						return report.LeaderStoreId != 0 && report.Region.HasMembership(c.getStoreIDs(0, 1, 2)) && len(report.LaggingStoreIds) == 0
					})
					require.InEpsilon(t, largeRegionBytes, *sentBytes, 0.25)
					c.moveRegion(regionID, 2, 0, 1)
					c.requireRows(rows)
					c.sleep(10 * time.Second)
					require.Zero(t, c.countKeys(2, 'p'), "keys of the partial snapshot")
					require.Less(t, c.countKeys(0, 'l')+c.countKeys(1, 'l'), writeCount/10, "retained log entries")
				})
			})
		}
	}
}

func TestAbandonedSnapshotLeavesNoRows(t *testing.T) {
	runCluster(t, 4, resumableTuning, func(c *testCluster) {
		regionID := c.findRegion("a").Region.Id
		c.moveRegion(regionID, 0, 1, 2)
		c.writeThroughFaults(model{}, strings.Repeat("v", largeRowBytes), listKeys("a", largeRowCount)...)
		require.Error(t, c.client.MoveRegion(regionID, c.getStoreIDs(0, 1, 3), 0, 5*time.Second))
		require.Positive(t, c.countKeys(3, 'd'))
		require.NoError(t, c.client.SetStoreState(c.getStoreID(3), wire.StoreRecord_DRAINING, timeout))
		c.stopNodeFor(3, 5*time.Second)
		c.waitUntil("the pieces are deleted", timeout, func() bool { return c.countKeys(3, 'd')+c.countKeys(3, 'p') == 0 })
	})
}

func TestCopyThatIsShorterThanTheRepairDelayResumes(t *testing.T) {
	tuning := resumableTuning
	tuning.Placement.RepairDelay = time.Minute
	runCluster(t, 4, tuning, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		c.writeThroughFaults(model{}, strings.Repeat("v", largeRowBytes), listKeys("a", largeRowCount)...)
		sentBytes := c.countSnapshotBytes()
		require.NoError(t, c.client.SetStoreState(c.getStoreID(2), wire.StoreRecord_DECOMMISSIONING, timeout))
		c.waitUntil("half is sent", time.Minute, func() bool { return *sentBytes > largeRegionBytes/2 })
		c.stopNodeFor(3, 10*time.Second)
		c.waitUntil("the region has moved", time.Minute, func() bool { return c.findRegion("a").Region.HasMembership(c.getStoreIDs(0, 1, 3)) })
		require.InEpsilon(t, largeRegionBytes, *sentBytes, 0.25)
	})
}

func TestCopyEndsWhileRowsAreAppendedFasterThanItsRate(t *testing.T) {
	runCluster(t, 3, resumableTuning, func(c *testCluster) {
		regionID, rows, value := c.findRegion("a").Region.Id, model{}, strings.Repeat("v", largeRowBytes)
		c.moveRegion(regionID, 0, 1, 2)
		c.writeThroughFaults(rows, value, append(listKeys("a", largeRowCount), "z")...)
		c.sleep(5 * time.Second)
		sentBytes, appendedKeys := c.countSnapshotBytes(), listKeys("b", 4*largeRowCount)
		c.nodes[2].Kill()
		c.startNode(2, nil)
		for batch := range slices.Chunk(appendedKeys, largeRowCount/10) { // twice the rate of the snapshot, for 40 s
			c.writeThroughFaults(rows, value, batch...)
			c.sleep(time.Second)
		}
		require.True(t, c.findRegion("a").Region.HasMembership(c.getStoreIDs(0, 1, 2)))
		require.InEpsilon(t, largeRegionBytes, *sentBytes, 0.5)
		c.moveRegion(regionID, 2, 0, 1)
		c.requireRows(rows)
	})
}
