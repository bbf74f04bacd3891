package storage_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// kill ends a node's process, and returns what is left on its disk.
func (n *testNode) kill(isPowerLoss bool) *engine.Image {
	if n.Kill(); isPowerLoss {
		return n.engine.Crash()
	}
	return n.engine.GetImage()
}

func (c *testCluster) restartNode(nodeIndex int, isPowerLoss bool) {
	c.startNode(nodeIndex, c.nodes[nodeIndex].kill(isPowerLoss))
}

func (c *testCluster) restartAllNodes(isPowerLoss bool) {
	for nodeIndex := range c.nodes {
		c.restartNode(nodeIndex, isPowerLoss)
	}
}

// model holds the rows that acknowledged commits have written.
type model map[string]string

// writeThroughFaults repeats a request until it has committed.
func (c *testCluster) writeThroughFaults(rows model, value string, keys ...string) {
	transaction := c.newTransaction(value, keys...)
	c.waitUntil("a commit succeeds", time.Minute, func() bool {
		transaction.Snapshot = c.getStamp()
		_, err := c.client.Commit(transaction, timeout)
		require.NotErrorIs(c.t, err, kv.ErrInvalid)
		return err == nil
	})
	for _, key := range keys {
		if rows[key] = value; value == "" {
			delete(rows, key)
		}
	}
}

func (c *testCluster) listRows(nodeIndex int) model {
	results, err := mvcc.ReadAll(c.nodes[nodeIndex].engine.Memory, math.MaxUint64, []kv.ReadRange{{Span: kv.KeySpace}}, math.MaxInt)
	require.NoError(c.t, err)
	rows := model{}
	for _, pair := range results[0].Pairs {
		rows[string(pair.Key)] = string(pair.Value)
	}
	return rows
}

// findDifference describes a disk that does not have exactly the regions that status gives it, and their rows.
func (c *testCluster) findDifference(status *wire.Status, rows model) error {
	for nodeIndex, node := range c.nodes {
		storeID, expectedRows := c.getStoreID(nodeIndex), model{}
		var expectedIDs, regionIDs []uint64
		for _, report := range status.Regions {
			if report.Region.FindReplica(storeID) == nil {
				continue
			}
			expectedIDs = append(expectedIDs, report.Region.Id)
			for key, value := range rows {
				if report.Region.GetSpan().Contains([]byte(key)) {
					expectedRows[key] = value
				}
			}
		}
		disk.ScanReader(node.engine.Memory, keys.RegionStates, func(key, _ []byte) bool {
			regionIDs = append(regionIDs, keys.GetRegionID(key))
			return true
		})
		slices.Sort(expectedIDs)
		if regionIDs = slices.Compact(regionIDs); !slices.Equal(expectedIDs, regionIDs) {
			return fmt.Errorf("node %d has the regions %v, expected %v", nodeIndex, regionIDs, expectedIDs)
		}
		if actualRows := c.listRows(nodeIndex); !maps.Equal(expectedRows, actualRows) {
			return fmt.Errorf("node %d has the rows %.12q, expected %.12q", nodeIndex, actualRows, expectedRows)
		}
	}
	return nil
}

// requireRows requires that reads return rows, and that each disk soon has its share of them and no other.
func (c *testCluster) requireRows(rows model) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		require.Equal(c.t, rows[key], c.read(key), "key %q", key)
	}
	err := errors.ErrUnsupported
	for deadline := c.host.Now() + 20*time.Second; err != nil && c.host.Now() < deadline; c.sleep(200 * time.Millisecond) {
		err = c.findDifference(c.getStatus(), rows)
	}
	require.NoError(c.t, err)
}

func TestRestartReplaysTheLog(t *testing.T) {
	runCluster(t, 3, storage.Tuning{CheckpointInterval: time.Hour}, func(c *testCluster) {
		rows := model{}
		c.splitAt("m")
		for index := range 100 {
			c.writeThroughFaults(rows, "v", fmt.Sprint("a", index), fmt.Sprint("z", index))
		}
		request := c.newTransaction("once", "b")
		c.commit(request)
		rows["b"] = "once"
		lastStamp, storedCount := c.getStamp(), 0
		for range 3 { // also without a write between two restarts
			c.restartAllNodes(true)
			storedCount += len(c.listRows(0))
			require.Greater(t, c.getStamp().Timestamp, lastStamp.Timestamp)
			c.requireRows(rows)
		}
		require.Less(t, storedCount, 3*len(rows), "the engine lost no row")
		request.Snapshot = c.getStamp()
		result, err := c.client.Commit(request, timeout)
		require.NoError(t, err)
		require.Len(t, result.Duplicates, 1)
	})
}

// Each scenario returns the change during which all nodes fail. It starts with one data region, on the nodes 0 to 2 of 4.
var restartScenarios = map[string]func(c *testCluster, regionID uint64, rows model) (change func()){
	"commit of two regions": func(c *testCluster, _ uint64, _ model) func() {
		c.splitAt("m")
		return func() {}
	},
	"checkpoint": func(c *testCluster, _ uint64, _ model) func() {
		c.sleep(c.tuning.CheckpointInterval - c.nodes[1].Now()%c.tuning.CheckpointInterval - 10*time.Millisecond)
		return func() { c.sleep(30 * time.Millisecond) }
	},
	"split": func(c *testCluster, _ uint64, _ model) func() {
		return func() { c.splitAt("g", "m") }
	},
	"removal of a replica": func(c *testCluster, regionID uint64, _ model) func() {
		c.moveRegion(regionID, 0, 3, 2, 1)
		return func() {
			c.moveRegion(regionID, 0, 3, 2)
			c.sleep(3 * time.Second) // until node 1 is told
		}
	},
	"snapshot for a replica that was removed before": func(c *testCluster, regionID uint64, rows model) func() {
		c.moveRegion(regionID, 0, 3, 2)
		c.writeThroughFaults(rows, "", "deleted")
		return func() { c.moveRegion(regionID, 0, 1, 2) }
	},
	"split whose new region has replaced its replica": func(c *testCluster, regionID uint64, rows model) func() {
		heal := c.dropRaftMessages(1, regionID)
		c.splitAt("m")
		newRegionID, storeIDs := c.findRegion("z").Region.Id, c.getStoreIDs(0, 1, 2)
		c.moveRegion(newRegionID, 0, 3, 2)
		c.writeThroughFaults(rows, "", "removed")
		c.waitUntil("the tombstone is swept", time.Minute, func() bool { return c.countKeys(0, 'd') == len(rows) })
		require.Error(c.t, c.client.MoveRegion(newRegionID, storeIDs, storeIDs[0], time.Second), "the old region has the keys")
		return func() {
			heal()
			c.moveRegion(newRegionID, 0, 1, 2)
		}
	},
	"snapshot for a replica that missed a split": func(c *testCluster, _ uint64, rows model) func() {
		image := c.nodes[1].kill(false)
		c.splitAt("m")
		c.writeThroughFaults(rows, "", "deleted", "removed")
		for range 8 {
			c.writeThroughFaults(rows, strings.Repeat("v", c.tuning.MinLogBytes), "b", "y")
		}
		c.sleep(2 * c.tuning.CheckpointInterval)
		c.startNode(1, image)
		return func() {
			c.waitUntil("node 1 has caught up", time.Minute, func() bool { return c.listRows(1)["y"] != "" })
		}
	},
}

// All nodes fail before the first write of node 1 during a change, then before its second, and so on.
func TestRestartAtEachWrite(t *testing.T) {
	tuning := storage.Tuning{CheckpointInterval: time.Second, MinLogBytes: 1 << 10, VersionRetention: 2 * time.Second}
	for name, prepare := range restartScenarios {
		for _, isPowerLoss := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isPowerLoss %v", name, isPowerLoss), func(t *testing.T) {
				writeCount := 0
				for hasFailed := true; hasFailed; writeCount++ {
					runCluster(t, 4, tuning, func(c *testCluster) {
						rows, regionID := model{}, c.findRegion("a").Region.Id
						c.moveRegion(regionID, 0, 1, 2)
						c.writeThroughFaults(rows, "before", "a", "deleted", "h", "removed", "z")
						change, remainingCount := prepare(c, regionID, rows), writeCount
						for _, node := range c.nodes {
							node.engine.SetSyncDelay(time.Millisecond)
						}
						c.nodes[1].engine.beforeWrite = func() {
							if remainingCount--; remainingCount == -1 {
								c.restartAllNodes(isPowerLoss)
							}
						}
						c.runConcurrently(2, func(index int) {
							[]func(){change, func() { c.writeThroughFaults(rows, "during", "c", "x") }}[index]()
						})
						c.writeThroughFaults(rows, "after", "a", "z")
						if hasFailed = remainingCount < 0; !hasFailed {
							c.restartAllNodes(isPowerLoss)
						}
						c.requireRows(rows)
					})
				}
				t.Log("restarted at", writeCount, "writes")
				require.Greater(t, writeCount, 1)
			})
		}
	}
}

func TestRandomRestartsAmongSplitsAndMoves(t *testing.T) {
	const nodeCount, writerCount, faultCount = 5, 4, 25
	tuning := storage.Tuning{
		CheckpointInterval: 300 * time.Millisecond, MinLogBytes: 256, SnapshotChunkBytes: 256,
		TransactionRetention: 2 * time.Second, VersionRetention: 2 * time.Second,
	}
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runSeededCluster(t, seed, nodeCount, tuning, func(c *testCluster) {
				random, rows, isInjecting := c.driver.Random, model{}, true
				drawPrefix := func(first, last rune) string { return string(first + random.Int32N(last-first+1)) }
				injectFault := func() {
					switch nodeIndex, isPowerLoss := random.IntN(nodeCount), random.IntN(3) > 0; random.IntN(6) {
					case 0:
						c.host.Go(func() { _ = c.client.SplitRegions([][]byte{[]byte(drawPrefix('b', 'z'))}, time.Second) })
					case 1, 2:
						regions, storeIDs := c.getStatus().Regions, c.getStoreIDs(random.Perm(nodeCount)[:3]...)
						c.host.Go(func() {
							_ = c.client.MoveRegion(regions[random.IntN(len(regions))].Region.Id, storeIDs, storeIDs[0], time.Second)
						})
					case 3:
						image := c.nodes[nodeIndex].kill(isPowerLoss)
						c.sleep(c.driver.DrawDuration(0, 2*time.Second))
						c.startNode(nodeIndex, image)
					default:
						remainingCount, restart := random.IntN(30), func() { c.restartNode(nodeIndex, isPowerLoss) }
						if random.IntN(3) == 0 {
							restart = func() { c.restartAllNodes(isPowerLoss) }
						}
						node := c.nodes[nodeIndex]
						node.engine.beforeWrite = func() {
							if remainingCount--; remainingCount == -1 && isInjecting && !slices.ContainsFunc(c.nodes, (*testNode).IsKilled) {
								restart()
							}
						}
					}
				}
				c.sleep(time.Second) // until all have joined
				c.runConcurrently(1+writerCount, func(index int) {
					for count := 0; index == 0 && isInjecting; count++ {
						for _, node := range c.nodes {
							node.engine.SetSyncDelay(2 * time.Millisecond)
						}
						injectFault()
						c.sleep(c.driver.DrawDuration(0, 400*time.Millisecond))
						isInjecting = count < faultCount
					}
					for ; isInjecting; c.sleep(20 * time.Millisecond) {
						value := []string{"", c.host.Now().String()}[min(1, random.IntN(4))]
						c.writeThroughFaults(rows, value, fmt.Sprint(drawPrefix('a', 'm'), index), fmt.Sprint(drawPrefix('n', 'z'), index))
					}
				})
				c.requireRows(rows)
			})
		})
	}
}

func TestNodeWithAnOldDiskStops(t *testing.T) {
	for name, getOldImage := range map[string]func(c *testCluster) *engine.Image{
		"before a commit": func(c *testCluster) *engine.Image {
			image := c.nodes[3].engine.GetImage()
			c.write("v", "a")
			return image
		},
		// The write-ahead log has nothing of a snapshot.
		"before a snapshot": func(c *testCluster) (image *engine.Image) {
			stoppedImage := c.nodes[3].kill(false)
			for range 8 {
				c.write(strings.Repeat("v", c.tuning.MinLogBytes), "a")
			}
			c.sleep(3 * c.tuning.CheckpointInterval)
			c.startNode(3, stoppedImage)
			c.observeMessages(func(_ network.Packet, message *wire.Message) {
				if slices.ContainsFunc(message.GetPeerBatch().GetSnapshotChunks(), (*wire.SnapshotChunk).GetIsLast) && image == nil {
					image = c.nodes[3].engine.GetImage()
				}
			})
			c.waitUntil("node 3 has the row", timeout, func() bool { return c.listRows(3)["a"] != "" })
			return image
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, storage.Tuning{CheckpointInterval: time.Second, MinLogBytes: 1 << 10}, func(c *testCluster) {
				c.moveRegion(wire.SystemRegionID, 0, 1, 2)
				c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 3)
				c.sleep(time.Second)
				image := getOldImage(c)
				c.sleep(200 * time.Millisecond)
				c.nodes[3].Kill()
				c.startNode(3, image)
				var failure error
				c.nodes[3].onFailure = func(err error) { failure = err }
				c.sleep(time.Second)
				require.ErrorIs(t, failure, storage.ErrDiskBehind)
				require.NotEmpty(t, c.read("a"))
			})
		})
	}
}
