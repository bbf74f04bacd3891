package storage_test

import (
	"testing"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/knownissue"
)

func TestKnownIssueLostRequestRegionStallsCommitsOfOtherKeys(t *testing.T) {
	runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
		c.waitUntil("the request records are split", timeout, func() bool { return c.countRecordSplits() > 0 })
		c.splitAt("m", "n")
		c.sleep(10 * time.Second)
		transaction := c.newTransaction("v", "m")
		c.moveRegion(wire.SystemRegionID, 0, 1, 2)
		c.moveRegion(c.findRegion("m").Region.Id, 0, 1, 2)
		c.moveRegion(c.findRegion(string(transaction.Requests[0].GetRoutingKey())).Region.Id, 3, 4, 5)
		c.nodes[4].Kill()
		c.nodes[5].Kill()
		c.sleep(2 * time.Second)
		c.writeWithoutRecord("v", "m")
		transaction.Snapshot = c.getStamp()
		_, err := c.client.Commit(transaction, timeout)
		knownissue.ExpectFailure(t, err)
	})
}
