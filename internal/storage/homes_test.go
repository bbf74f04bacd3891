package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
)

func TestRecordsAtHomesOutliveRowsAndSplitsAndExpireWithoutWrites(t *testing.T) {
	const homeCount, retention = 20, time.Minute
	runCluster(t, 3, storage.Tuning{VersionRetention: 5 * time.Second, RequestRetention: retention}, func(c *testCluster) {
		formatHome := func(index int) []byte { return fmt.Appendf(nil, "\x03home%02d\x00", index) }
		homeSpan := kv.Span{Start: formatHome(0), End: formatHome(homeCount)}
		require.NoError(t, c.client.SplitRegions([][]byte{homeSpan.Start, homeSpan.End}, timeout))
		var requests []kv.Request
		for index := range homeCount {
			transaction := c.newTransaction("v", string(formatHome(index)))
			transaction.Requests[0].Home = formatHome(index)
			c.commit(transaction)
			c.write("", string(formatHome(index)))
			requests = append(requests, transaction.Requests[0])
		}
		require.NoError(t, c.client.SplitRegions([][]byte{formatHome(5), kv.GetSuccessor(formatHome(10))}, timeout))
		writeElsewhere := func(duration time.Duration) {
			for range duration / (5 * time.Second) {
				c.write("v", "other")
				c.sleep(5 * time.Second)
			}
		}
		listRecords := func() []kv.CommittedRequest {
			listed, err := c.client.ReadRequests(homeSpan, c.getStamp().Timestamp, 0, timeout)
			require.NoError(t, err)
			return listed.Records
		}

		writeElsewhere(retention * 2 / 3)
		records := listRecords()
		require.Len(t, records, homeCount)
		for index, request := range requests {
			require.Equal(t, request.Home, records[index].Home)
			found, err := c.client.FindRequest(request, timeout)
			require.NoError(t, err)
			require.NotNil(t, found)
		}

		writeElsewhere(2 * retention)
		require.Empty(t, listRecords())
		_, err := c.client.FindRequest(requests[0], timeout)
		require.ErrorIs(t, err, kv.ErrRequestExpired)
	})
}
