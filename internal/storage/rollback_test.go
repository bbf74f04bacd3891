package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/readset/readset/internal/knownissue"
	"github.com/readset/readset/internal/kv"
)

// Nodes 0 and 2 have the disks that they would have if both had lost power before the write, and must then recover without node 1.
func TestKnownIssueRestoredVolumeSnapshotVotesWhileItsWitnessIsDown(t *testing.T) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[2].Kill()
		c.sleep(time.Second)
		snapshot := c.nodes[0].engine.GetImage()
		c.write("acknowledged", "a")
		c.nodes[0].Kill()
		c.nodes[1].Kill()
		c.startNode(0, snapshot)
		c.startNode(2, c.nodes[2].engine.GetImage())
		c.sleep(5 * time.Second)
		var violation error
		if stamp, err := c.client.GetFreshStamp(timeout); err == nil {
			results, err := c.client.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: []byte("a")}}}, timeout)
			if err == nil && len(results[0].Pairs) == 0 {
				violation = errors.New("a read lacks an acknowledged write")
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}
