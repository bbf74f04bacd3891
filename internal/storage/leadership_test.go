package storage_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// getMetric returns the sum of the series of a counter or a gauge.
func (c *testCluster) getMetric(nodeIndex int, name string) (sum int) {
	families, err := c.nodes[nodeIndex].registry.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "readset_storage_"+name {
				sum += int(metric.Counter.GetValue() + metric.Gauge.GetValue())
			}
		}
	}
	return sum
}

// runOnNode returns when call, which is a task of the node's process, has.
func (c *testCluster) runOnNode(nodeIndex int, call func(*storage.Node)) {
	node, done := c.nodes[nodeIndex], c.host.NewSignal()
	node.Go(func() {
		call(node.node)
		done.Notify()
	})
	require.True(c.t, done.Wait(timeout))
}

// dropRaftMessages cuts a node off from the other replicas of a region, while its store stays live.
func (c *testCluster) dropRaftMessages(nodeIndex int, regionID uint64) (stop func()) {
	return c.dropMessages(func(packet network.Packet, message *wire.Message) bool {
		return slices.Contains([]string{packet.From, packet.To}, getAddress(nodeIndex)) &&
			slices.ContainsFunc(message.GetPeerBatch().GetRaftMessages(), func(message *wire.RaftMessage) bool { return message.RegionId == regionID })
	})
}

func (c *testCluster) getWatermark(nodeIndex int, regionID uint64) kv.Timestamp {
	var watermarks *wire.Watermarks
	c.observeMessages(func(packet network.Packet, message *wire.Message) {
		if packet.To == "caller" && message.GetWatermarks() != nil {
			watermarks = message.GetWatermarks()
		}
	})
	c.call(nodeIndex, newMessage(&wire.WatermarksRequest{}))
	return watermarks.Timestamps[slices.Index(watermarks.RegionIds, regionID)]
}

func TestDrainedNodeStopsWithoutAnOutage(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		require.Equal(t, 4, c.getMetric(0, "leaders"))
		startTime := c.host.Now()
		c.runOnNode(0, func(node *storage.Node) {
			node.Drain(timeout)
			node.Stop()
		})
		c.nodes[0].engine.beforeWrite = func() { t.Error("the node wrote after Stop") }
		c.write("v", "a", "z")
		require.Less(t, c.host.Now()-startTime, 250*time.Millisecond, "which is less than the timeout of a peer")
		c.sleep(time.Minute)
		require.Equal(t, 4, c.getMetric(1, "leaders")+c.getMetric(2, "leaders"))
		require.Equal(t, 4, c.getMetric(1, "under_replicated_regions")+c.getMetric(2, "under_replicated_regions"))
	})
}

func TestLeadershipsLeaveAStalledDisk(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[0].engine.SetStalled(true)
		startTime := c.host.Now()
		c.writeThroughFaults(model{}, "v", "a", "z")
		require.Less(t, c.host.Now()-startTime, time.Second)
		c.sleep(time.Second)
		require.Zero(t, c.getMetric(0, "leaders"))
		require.Equal(t, 1, c.getMetric(0, "shedding_leaders"))
		c.nodes[0].engine.SetStalled(false)
		c.waitUntil("the penalty has ended", 2*timeout, func() bool { return c.getMetric(0, "shedding_leaders") == 0 })
	})
}

func TestLeadershipsLeaveOnlyANodeThatIsSlowerThanItsPeers(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow                func(from, to string) bool
		duration              time.Duration
		expectedSheddingCount int
	}{
		"one node":  {func(from, _ string) bool { return from == "node0" }, 3 * time.Second, 1},
		"briefly":   {func(from, _ string) bool { return from == "node0" }, 400 * time.Millisecond, 0},
		"one link":  {func(from, to string) bool { return from == "node0" && to == "node1" }, 5 * time.Second, 0},
		"all nodes": {func(_, _ string) bool { return true }, 5 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runOnOneLeader(t, 3, func(c *testCluster) {
				stop := c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
					if test.isSlow(packet.From, packet.To) {
						verdict.Delay = 80 * time.Millisecond
					}
					return verdict
				})
				c.sleep(test.duration)
				stop()
				c.sleep(time.Second)
				require.Equal(t, test.expectedSheddingCount, c.getMetric(0, "shedding_leaders"))
				require.Zero(t, c.getMetric(1, "shedding_leaders")+c.getMetric(2, "shedding_leaders"))
				require.Equal(t, 4*(1-test.expectedSheddingCount), c.getMetric(0, "leaders"))
				c.waitUntil("the penalty has ended", 2*timeout, func() bool { return c.getMetric(0, "shedding_leaders") == 0 })
			})
		})
	}
}

// The link of node 0 sends at half the rate at which its messages come, so they keep arriving, ever later.
func TestRegionsLeaveANodeWhoseBacklogGrows(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		startTime := c.host.Now()
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			if packet.From == "node0" {
				verdict.Delay = c.host.Now() - startTime
			}
			return verdict
		})
		c.waitUntil("the others lead", 2*time.Second, func() bool { return c.getMetric(1, "leaders")+c.getMetric(2, "leaders") == 4 })
		c.write("v", "a", "z")
	})
}

func TestDiskFailureStopsTheNode(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		errDisk, rows := errors.New("the disk is broken"), model{}
		var failures []error
		c.nodes[0].onFailure = func(err error) { failures = append(failures, err) }
		c.nodes[0].engine.FailWrites(errDisk)
		c.writeThroughFaults(rows, "v", "a", "z")
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			require.False(t, packet.From == "node0" && packet.Envelope.Source == "" && len(failures) > 0, "the failed node sent %v", message)
		})
		c.sleep(time.Second)
		c.runOnNode(0, (*storage.Node).Stop)
		require.Len(t, failures, 1)
		require.ErrorIs(t, failures[0], errDisk)
		failures = nil
		c.restartNode(0, true)
		c.requireRows(rows)
	})
}

func TestSteadyReadsAskNoQuorum(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.write("v", "a", "n", "z")
		c.read("n")
		confirmationCount, readCount := c.getMetric(0, "confirmations_total"), c.getMetric(0, "reads_total")
		for range 100 {
			c.write("v", "z")
			c.read("n")
			c.sleep(100 * time.Millisecond)
		}
		require.Equal(t, confirmationCount, c.getMetric(0, "confirmations_total"))
		require.Equal(t, readCount+100, c.getMetric(0, "reads_total"))
	})
}

func TestDeposedLeaderServesNoReadAboveItsSuccessorsCommit(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		regionID := c.findRegion("z").Region.Id
		c.moveRegion(wire.SystemRegionID, 1, 2, 0)
		c.writeWithoutRecord("old", "z")
		oldStamp := c.getStamp()
		require.Equal(t, "old", c.read("z"))
		heal := c.dropRaftMessages(0, regionID)
		c.nodes[0].Pause()
		c.sleep(time.Second)
		result, err := c.client.Commit(&kv.Transaction{Snapshot: oldStamp, Writes: []kv.Pair{{Key: []byte("z"), Value: []byte("new")}}}, timeout)
		require.NoError(t, err)
		c.nodes[0].Resume()
		c.sleep(time.Second)
		stamp := c.getStamp()
		c.sleep(time.Second)

		span, clock := wire.NewSpan(kv.Span{Start: []byte("z")}), c.nodes[1].node.Clock
		read := func(stamp kv.Stamp, requiredConfirmation kv.Timestamp) *wire.Message {
			return c.call(0, newMessage(&wire.Read{RegionId: regionID, Stamp: wire.NewStamp(stamp), Ranges: []*wire.ReadRange{{Span: span}}, RequiredConfirmation: requiredConfirmation}))
		}
		require.NotNil(t, read(oldStamp, 0).GetReadReply(), "node 0 knows that it is deposed")
		fence := clock.GetRequiredConfirmation(stamp.Timestamp)
		require.Equal(t, wire.Failure_UNAVAILABLE, read(stamp, fence).GetFailure().GetCode())
		changes := &wire.Changes{RegionId: regionID, Span: span, From: oldStamp.Timestamp, To: stamp.Timestamp, RequiredConfirmation: fence}
		require.Equal(t, wire.Failure_UNAVAILABLE, c.call(0, newMessage(changes)).GetFailure().GetCode())
		c.sleep(10 * time.Second)
		require.Less(t, c.getWatermark(0, regionID), result.Timestamp)
		heal()
		require.Equal(t, wire.Failure_NOT_LEADER, read(stamp, fence).GetFailure().GetCode())
	})
}

// The followers commit and apply the split without the leader's disk, and the new region commits without it too.
func TestLeaderServesNoReadOfKeysThatMayHaveLeftInASplit(t *testing.T) {
	runOnOneLeader(t, 4, func(c *testCluster) {
		regionID := c.findRegion("x").Region.Id
		c.moveRegion(wire.SystemRegionID, 3, 1, 2)
		c.writeWithoutRecord("old", "n", "x")
		for _, nodeIndex := range []int{1, 2} { // so that the leader finds no successor
			c.runOnNode(nodeIndex, func(node *storage.Node) { node.Drain(0) })
		}
		c.sleep(time.Second)
		oldStamp := c.getStamp()
		c.nodes[0].engine.SetStalled(true)
		require.Nil(t, c.call(0, newMessage(&wire.Split{RegionId: regionID, Keys: [][]byte{[]byte("w")}})))
		c.writeWithoutRecord("new", "x")
		stamp := c.getStamp()
		newRead := func(key string, stamp kv.Stamp) *wire.Message {
			return newMessage(&wire.Read{RegionId: regionID, Stamp: wire.NewStamp(stamp), Ranges: []*wire.ReadRange{{Span: newSpan(key, "")}}, RequiredConfirmation: stamp.Timestamp})
		}
		require.NotNil(t, c.call(0, newRead("n", stamp)).GetReadReply())
		changes := &wire.Changes{RegionId: regionID, Span: newSpan("x", ""), From: oldStamp.Timestamp, To: stamp.Timestamp}
		require.NotEmpty(t, c.call(0, newMessage(changes)).GetChangesReply().GetLockedSpans())
		require.Equal(t, wire.Failure_UNAVAILABLE, c.call(0, newRead("x", stamp)).GetFailure().GetCode())
		c.nodes[0].engine.SetStalled(false)
		require.Equal(t, wire.Failure_WRONG_REGION, c.call(0, newRead("x", stamp)).GetFailure().GetCode())
	})
}
