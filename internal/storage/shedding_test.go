package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeadershipsLeaveASlowDiskForOneThatWasSlowEarlier(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		for _, follower := range c.nodes[1:] {
			follower.engine.SetSyncDelay(400 * time.Millisecond)
			c.write("v", "z")
			c.sleep(500 * time.Millisecond)
			follower.engine.SetSyncDelay(0)
			c.sleep(time.Second)
		}
		require.Equal(t, 2, c.getMetric(1, "shedding_leaders")+c.getMetric(2, "shedding_leaders"))
		c.nodes[0].engine.SetSyncDelay(3 * time.Second)
		defer c.nodes[0].engine.SetSyncDelay(0)
		startTime := c.host.Now()
		c.writeThroughFaults(model{}, "v", "z")
		require.Less(t, c.host.Now()-startTime, time.Second)
	})
}

func TestLeadershipsDoNotCircleAmongSlowOrRecoveringDisks(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		countLeaders := func() []int {
			return []int{c.getMetric(0, "leaders"), c.getMetric(1, "leaders"), c.getMetric(2, "leaders")}
		}
		for _, syncDelay := range []time.Duration{400 * time.Millisecond, 0} {
			for _, node := range c.nodes {
				node.engine.SetSyncDelay(syncDelay)
			}
			// Leaderships may move until all stores have reported the change, and the elections have ended.
			var expectedCounts []int
			for endTime := c.host.Now() + 3*time.Second; c.host.Now() < endTime || expectedCounts[0]+expectedCounts[1]+expectedCounts[2] < 4; c.sleep(20 * time.Millisecond) {
				c.writeThroughFaults(model{}, "v", "a", "z")
				expectedCounts = countLeaders()
			}
			for endTime := c.host.Now() + 5*time.Second; c.host.Now() < endTime; c.sleep(20 * time.Millisecond) {
				c.write("v", "a", "z")
				require.Equal(t, 3, c.getMetric(0, "shedding_leaders")+c.getMetric(1, "shedding_leaders")+c.getMetric(2, "shedding_leaders"))
				require.Equal(t, expectedCounts, countLeaders(), "with a sync delay of %v", syncDelay)
			}
		}
	})
}
