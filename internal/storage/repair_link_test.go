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
