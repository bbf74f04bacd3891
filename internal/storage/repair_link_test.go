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
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const repairedRowCount, repairedRowBytes = 240, 50_000

// measureRepair returns how long a node with an empty disk needs for its regions, once setLinks has been called.
func (c *testCluster) measureRepair(regionCount int, setLinks func()) time.Duration {
	c.split(regionCount)
	for rowIndex := range repairedRowCount {
		c.write(strings.Repeat("v", repairedRowBytes), fmt.Sprintf("k%04d-%d", rowIndex%regionCount, rowIndex))
	}
	for regionIndex := range regionCount {
		c.moveRegion(c.findRegion(fmt.Sprintf("k%04d", regionIndex)).Region.Id, 0, 1, 2)
	}
	oldStoreID := c.getStoreID(2)
	c.nodes[2].Kill()
	c.sleep(5 * time.Second)
	setLinks()
	c.startNode(2, nil)
	startTime := c.host.Now()
	c.waitUntil("all regions are repaired", time.Minute, func() bool {
		return !slices.ContainsFunc(c.getStatus().Regions, func(report *wire.RegionReport) bool { return report.Region.HasVoter(oldStoreID) })
	})
	return c.host.Now() - startTime
}

func TestRepairOnSlowLinksTakesLittleMoreThanItsBytes(t *testing.T) {
	const timePerByte = 800 * time.Nanosecond
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		require.Less(t, c.measureRepair(12, func() { c.limitBandwidth(timePerByte) }), 2*repairedRowCount*repairedRowBytes*timePerByte)
	})
}

func TestRepairOnLongPathsOpensItsWindow(t *testing.T) {
	for _, regionCount := range []int{1, 12} {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
			require.Less(t, c.measureRepair(regionCount, func() {
				c.network.AddRule(func(network.Packet) network.Verdict { return network.Verdict{Delay: 50 * time.Millisecond} })
			}), 12*time.Second)
		})
	}
}

func TestRepairOpensItsWindowAfterItsPathGrowsDuringTheTransfer(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		var delay time.Duration
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			if len(message.GetPeerBatch().GetFragments()) > 0 {
				delay = 25 * time.Millisecond
			}
		})
		require.Less(t, c.measureRepair(1, func() {
			delay = 0
			c.network.AddRule(func(network.Packet) network.Verdict { return network.Verdict{Delay: delay} })
		}), 8*time.Second)
	})
}

// maxAppendsDuration is two thirds of what measureAppendsOnLongPaths takes with the smallest window.
const maxAppendsDuration = 4 * time.Second

// measureAppendsOnLongPaths returns how long 8 commits of 1 MB take, once the round trips between nodes have grown to 100 ms.
func (c *testCluster) measureAppendsOnLongPaths(restartsNodes bool) time.Duration {
	c.write("v", "a")
	c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
		if slices.ContainsFunc(packet.Envelope.Messages, func(message *wire.Message) bool { return message.GetPeerBatch() != nil }) {
			verdict.Delay = 50 * time.Millisecond
		}
		return verdict
	})
	for index := 0; restartsNodes && index < len(c.nodes); index++ {
		c.restartNode(index, false)
	}
	c.sleep(10 * time.Second)
	startTime := c.host.Now()
	for range 8 {
		c.writeWithoutRecord(strings.Repeat("v", 1_000_000), "a")
	}
	return c.host.Now() - startTime
}

func TestLargeAppendsOnLongPathsOpenTheirWindow(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		require.Less(t, c.measureAppendsOnLongPaths(true), maxAppendsDuration)
	})
}

// Without a snapshot, only a restart forgets the shortest round trip. See journal/bugs/append-window-on-long-path.md.
func TestKnownIssueLargeAppendsStaySlowAfterAPathGrows(t *testing.T) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		var violation error
		if duration := c.measureAppendsOnLongPaths(false); duration >= maxAppendsDuration {
			violation = fmt.Errorf("the commits took %v, expected less than %v", duration, maxAppendsDuration)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
