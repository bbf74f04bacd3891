package storage_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/knownissue"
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

func TestKnownIssueVolumeCloneReplacesItsOriginal(t *testing.T) {
	t.Run("new address", func(t *testing.T) { runVolumeClone(t, 3) })
	t.Run("same address", func(t *testing.T) { runVolumeClone(t, 0) })
}

// runVolumeClone has nodes 0 and 1 acknowledge a write. During their outage, an earlier clone of the volume of node 0 starts at the
// address of cloneNodeIndex, and forms a majority with node 2.
func runVolumeClone(t *testing.T, cloneNodeIndex int) {
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.sleep(time.Minute)
		laggingImage := c.nodes[2].kill(false)
		c.sleep(time.Second)
		clone := c.nodes[0].engine.GetImage()
		c.write("acknowledged", "a")
		originals := []*engine.Image{c.nodes[0].kill(false), c.nodes[1].kill(false)}
		c.startNodesAt([]*engine.Image{clone, laggingImage}, cloneNodeIndex, 2)
		c.nodes[cloneNodeIndex].onFailure = func(err error) { require.ErrorIs(t, err, storage.ErrDiskBehind) } // either of the two may be stopped
		c.sleep(10 * time.Second)
		if cloneNodeIndex == 0 {
			c.nodes[0].Kill()
		}
		for nodeIndex, image := range originals {
			c.startOutdatedNode(nodeIndex, image)
		}
		c.sleep(time.Minute)
		var violation error
		if value := c.read("a"); value != "acknowledged" {
			violation = fmt.Errorf("the acknowledged key has the value %q after both originals have returned", value)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
