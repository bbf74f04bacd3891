package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func TestVisitOfRequestRecordsTimesOutOnlyWithoutProgress(t *testing.T) {
	const pageCount, regionCount, roundTrip, pageTimeout = 30, 30, 50 * time.Millisecond, time.Second
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.split(regionCount)
		for range pageCount {
			transaction := c.newTransaction("v", "a")
			transaction.Requests[0].Reply = make([]byte, 128<<10)
			c.commit(transaction)
		}
		c.sleep(15 * time.Second) // until the leaders are balanced
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			if packet.To == "client" {
				verdict.Delay = roundTrip
			}
			return verdict
		})
		requests, err := c.client.ReadRequests(kv.KeySpace, c.getStamp().Timestamp, 0, pageTimeout)
		require.NoError(t, err)
		require.Len(t, requests.Records, pageCount)
		require.NoError(t, c.client.ExpireRequests(kvclient.RequestFloors{ExpiredMillis: 1}, pageTimeout))
	})
}
