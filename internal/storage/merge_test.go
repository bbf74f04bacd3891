package storage_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/testing/simulation/network"
)

var quickMerges = storage.Tuning{Placement: placement.Options{MergeDelay: 5 * time.Second}}

func (c *testCluster) mergeAt(key string) {
	require.NoError(c.t, c.client.MergeRegion(c.findRegion(key).Region.Id, timeout))
}

func (c *testCluster) listStartKeys() (startKeys []string) {
	for _, report := range c.getStatus().Regions[2:] {
		startKeys = append(startKeys, string(report.Region.Start))
	}
	return startKeys
}

func (c *testCluster) presplit(count int) {
	var keys [][]byte
	for index := range count {
		keys = append(keys, fmt.Appendf(nil, "k%04d", index))
	}
	require.NoError(c.t, c.client.PresplitRegions(keys, timeout))
}

func TestRequestRunsOnceAcrossMerges(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("\x03m")
		transaction := c.newTransaction("first", "\x03n")
		transaction.Requests[0].Home = []byte("\x03n")
		c.commit(transaction)
		requireDuplicate := func() {
			retry := c.newTransaction("second", "\x03n")
			retry.Requests = transaction.Requests
			c.commit(retry)
			require.Equal(t, "first", c.read("\x03n"))
		}
		c.mergeAt("\x03m")
		requireDuplicate()
		c.splitAt("\x03m")
		c.mergeAt("\x03m")
		for nodeIndex := range c.nodes {
			c.restartNode(nodeIndex, false)
		}
		requireDuplicate()
	})
}

func TestPlacementMergesAllButManualSplitsAndFreesTheirState(t *testing.T) {
	runCluster(t, 5, quickMerges, func(c *testCluster) {
		c.presplit(600)
		c.splitAt("k0100", "m") // an existing boundary, and a new one
		for index := range 6 {
			c.write("v", fmt.Sprintf("k%04d", 100*index))
		}
		c.waitUntil("the regions have merged", time.Minute, func() bool { return len(c.listStartKeys()) <= 2 })
		c.sleep(time.Minute)
		require.Equal(t, []string{"k0100", "m"}, c.listStartKeys())
		for index := range 6 {
			require.Equal(t, "v", c.read(fmt.Sprintf("k%04d", 100*index)))
		}
		replicaCount := 0
		for nodeIndex := range c.nodes {
			replicaCount += c.getMetric(nodeIndex, "replicas")
			require.Less(t, c.countKeys(nodeIndex, 'm'), 20)
		}
		require.EqualValues(t, 4*3, replicaCount)
	})
}

func TestRegionsMergeOnlyFromTheirClusterVersion(t *testing.T) {
	runClusterAtVersion(t, clusterversion.Merges-1, 1, 3, 3, quickMerges, func(c *testCluster) {
		c.splitAt("m")
		c.sleep(20 * time.Second)
		require.Equal(t, []string{"m"}, c.listStartKeys())
		require.ErrorContains(t, c.client.MergeRegion(c.findRegion("m").Region.Id, timeout), "finish the upgrade")
		c.maxClusterVersion = clusterversion.Latest
		for nodeIndex := range c.nodes {
			c.restartNode(nodeIndex, false)
		}
		c.waitUntil("the regions have merged", time.Minute, func() bool { return len(c.listStartKeys()) == 0 })
	})
}

func TestStoreThatWasDownDropsTheReplicasOfAbsorbedRegions(t *testing.T) {
	tuning := quickMerges
	tuning.Placement.RepairDelay = 3 * time.Second
	runCluster(t, 4, tuning, func(c *testCluster) {
		c.presplit(40)
		c.write("v", "k0010", "k0030")
		c.sleep(2 * time.Second)
		c.nodes[1].Kill()
		image := c.nodes[1].engine.Crash()
		c.waitUntil("the regions have merged", time.Minute, func() bool { return len(c.listStartKeys()) == 0 })
		for _, nodeIndex := range []int{0, 2, 3} { // so that no directory has seen the merges
			c.restartNode(nodeIndex, false)
		}
		c.startNode(1, image)
		c.sleep(time.Second)
		c.moveRegion(c.findRegion("a").Region.Id, 1, 2, 3)
		c.waitUntil("the store has only the merged region", timeout, func() bool { return c.getMetric(1, "replicas") == 1 })
		require.Equal(t, "v", c.read("k0030"))
	})
}

func TestListOfRequestsHasEachRecordOnceDespiteMerges(t *testing.T) {
	const recordCount = 12
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("\x03b", "\x03c", "\x03d")
		for index := range recordCount {
			transaction := c.newTransaction("v", "a")
			transaction.Requests[0].Home, transaction.Requests[0].Reply = []byte{kv.TablePrefix, byte('a' + index%4), byte(index)}, make([]byte, 128<<10)
			c.commit(transaction)
		}
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			if packet.To == "client" {
				verdict.Delay = 50 * time.Millisecond
			}
			return verdict
		})
		c.host.Go(func() {
			for _, key := range []string{"\x03c", "\x03b", "\x03d"} {
				c.mergeAt(key)
			}
		})
		for isMerged := false; !isMerged; {
			isMerged = len(c.listStartKeys()) == 0
			requests, err := c.client.ReadRequests(kv.Span{Start: []byte("\x03b"), End: []byte("\x03d")}, c.getStamp().Timestamp, 0, timeout)
			require.NoError(t, err)
			require.Len(t, requests.Records, recordCount/2)
		}
	})
}

func TestMalformedMergesChangeNoKeys(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m", "t")
		first, second, third := c.findRegion("a").Region, c.findRegion("m").Region, c.findRegion("t").Region
		require.ErrorContains(t, c.client.MergeRegion(first.Id, timeout), "no left neighbor")
		require.ErrorContains(t, c.client.MergeRegion(wire.SystemRegionID, timeout), "no left neighbor")
		require.ErrorContains(t, c.client.MergeRegion(99, timeout), "no region 99")
		for nodeIndex := range c.nodes {
			attempt := &wire.MergeAttempt{TargetId: first.Id, TargetGeneration: first.Generation, SourceId: second.Id}
			for _, message := range []*wire.Message{
				newMessage(&wire.Operation{RegionId: third.Id, Generation: third.Generation, MergeTarget: first, IsManual: true}),
				newMessage(&wire.Operation{RegionId: third.Id, Generation: third.Generation, MergeTarget: second}),
				newMessage(&wire.Operation{RegionId: third.Id, MergeTarget: &wire.Region{}}),
				newMessage(&wire.MergeStep{}), newMessage(&wire.MergeStep{Kind: wire.MergeStep_THAW, Attempt: attempt}),
				newMessage(&wire.MergeStep{Kind: wire.MergeStep_COMMIT, Attempt: attempt}),
			} {
				c.call(nodeIndex, message)
			}
		}
		require.Equal(t, []string{"m", "t"}, c.listStartKeys())
		c.write("v", "a", "m", "t")
	})
}

// A merge must need no timer, so its delay is that of a few round trips and syncs.
func TestMergeDelaysWritesOnlyBriefly(t *testing.T) {
	for seed := range uint64(*seedCount) {
		runSeededCluster(t, seed, 3, storage.Tuning{}, func(c *testCluster) {
			c.splitAt("m")
			c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
			c.moveRegion(c.findRegion("m").Region.Id, int(seed%2), int(1-seed%2), 2)
			c.sleep(2 * time.Second)
			isMerged := false
			c.host.Go(func() {
				c.mergeAt("m")
				isMerged = true
			})
			for !isMerged {
				startTime := c.host.Now()
				_, err := c.client.Commit(c.newTransaction("v", "n"), timeout)
				require.True(t, err == nil || errors.Is(err, kv.ErrConflict), "%v", err)
				require.Less(t, c.host.Now()-startTime, 20*time.Millisecond)
			}
		})
	}
}

// Such a replica has no keys by which the directory could tell that its region has ended.
func TestEmptyReplicaOfAnAbsorbedRegionIsDestroyed(t *testing.T) {
	runCluster(t, 4, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m")
		for _, report := range c.getStatus().Regions {
			c.moveRegion(report.Region.Id, 0, 1, 2)
		}
		c.sleep(3 * time.Second)
		restoreSnapshots := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
			return len(message.GetPeerBatch().GetSnapshotChunks()) > 0
		})
		require.Error(t, c.client.MoveRegion(c.findRegion("m").Region.Id, c.getStoreIDs(0, 1, 3), 0, time.Second))
		image := c.nodes[3].kill(true)
		restoreSnapshots()
		c.sleep(5 * time.Second)
		c.mergeAt("m")
		for nodeIndex := range 3 {
			c.restartNode(nodeIndex, false)
		}
		c.startNode(3, image)
		c.sleep(time.Second)
		require.Equal(t, 1, c.getMetric(3, "leaderless_replicas"))
		c.waitUntil("the replica is destroyed", time.Minute, func() bool { return c.getMetric(3, "leaderless_replicas") == 0 })
	})
}

// runInThreeZones runs test on two regions that meet at "m". Nodes 0 and 1 share a zone, and the left region is on nodes 0, 1 and 2.
func runInThreeZones(t *testing.T, test func(c *testCluster, sourceID uint64)) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.splitAt("m")
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		for nodeIndex, zone := range []string{"first", "first", "second"} {
			c.zone = zone
			c.restartNode(nodeIndex, false)
			c.sleep(2 * time.Second)
		}
		c.zone = "third"
		c.addNode()
		c.sleep(30 * time.Second)
		require.True(t, c.findRegion("m").Region.HasVoter(c.getStoreID(3)))
		test(c, c.findRegion("m").Region.Id)
	})
}

func TestInterruptedMergeDoesNotDelayTheSpreadOverZones(t *testing.T) {
	for name, hasChosenVoters := range map[string]bool{"no pin": false, "pin of other voters": true} {
		t.Run(name, func(t *testing.T) {
			runInThreeZones(t, func(c *testCluster, sourceID uint64) {
				if hasChosenVoters {
					c.moveRegion(sourceID, 0, 2, 3)
				}
				restoreSnapshots := c.dropMessages(func(_ network.Packet, message *wire.Message) bool {
					return len(message.GetPeerBatch().GetSnapshotChunks()) > 0
				})
				require.Error(t, c.client.MergeRegion(sourceID, time.Second))
				restoreSnapshots()
				c.sleep(30 * time.Second)
				require.True(t, c.findRegion("m").Region.HasVoter(c.getStoreID(3)))
			})
		})
	}
}

func TestRegionMergesIntoANeighborThatIsNotSpreadOverZones(t *testing.T) {
	runInThreeZones(t, func(c *testCluster, sourceID uint64) {
		require.NoError(t, c.client.MergeRegion(sourceID, 3*time.Second))
	})
}

func TestDeleteInASourceIsSweptWhateverThePeriodOfItsTarget(t *testing.T) {
	const retention = 4 * time.Second
	runCluster(t, 3, storage.Tuning{VersionRetention: retention}, func(c *testCluster) {
		for delay := time.Duration(0); delay < 2*retention; delay += retention / 8 {
			c.splitAt("m")
			c.writeWithoutRecord("value", "a", "n")
			c.writeWithoutRecord("", "a")
			c.sleep(delay % retention)
			c.moveRegion(c.findRegion("m").Region.Id, 1, 2, 0) // a new leader with recent writes begins a period
			c.writeWithoutRecord("", "n")
			c.moveRegion(c.findRegion("m").Region.Id, 2, 0, 1)
			c.sleep(time.Second + delay/retention*time.Second)
			c.mergeAt("m")
			c.waitUntil(fmt.Sprintf("the delete after %v is swept", delay), 4*retention, func() bool { return c.countKeys(0, 'd') == 0 })
		}
	})
}
