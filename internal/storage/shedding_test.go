package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// checkHandOverOfSlowDisk fails unless a write succeeds soon after the leader's disk has become slow.
func checkHandOverOfSlowDisk(c *testCluster) error {
	c.nodes[0].engine.SetSyncDelay(3 * time.Second)
	defer c.nodes[0].engine.SetSyncDelay(0)
	startTime := c.host.Now()
	c.writeThroughFaults(model{}, "v", "z")
	if elapsed := c.host.Now() - startTime; elapsed > 2*time.Second {
		return fmt.Errorf("a write took %v", elapsed)
	}
	return nil
}

func TestKnownIssueSlowDiskKeepsLeadershipsAfterItsPeersWereSlow(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) { require.NoError(c.t, checkHandOverOfSlowDisk(c)) })
	runOnOneLeader(t, 3, func(c *testCluster) {
		for _, follower := range c.nodes[1:] {
			follower.engine.SetSyncDelay(400 * time.Millisecond)
			c.write("v", "z")
			c.sleep(500 * time.Millisecond)
			follower.engine.SetSyncDelay(0)
			c.sleep(time.Second)
		}
		knownissue.ExpectFailure(t, checkHandOverOfSlowDisk(c))
	})
}
