package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const bucketBytes, bucketRowCount, bucketRowBytes = 32 << 10, 400, 1000

// runWithBuckets runs test on one region of about 20 buckets, which node 0 leads.
func runWithBuckets(t *testing.T, test func(c *testCluster, rowKeys []string)) {
	tuning := storage.Tuning{MaxRegionBytes: 1 << 30, MaxBucketBytes: bucketBytes, VersionRetention: 5 * time.Second, CheckpointInterval: time.Second}
	runCluster(t, 3, tuning, func(c *testCluster) {
		// A larger neighbor keeps placement from splitting the region.
		c.splitAt("b")
		c.writeWithoutRecord(strings.Repeat("v", 2*bucketRowCount*bucketRowBytes), "b")
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		rowKeys := listKeys("a", bucketRowCount)
		for _, key := range rowKeys {
			c.writeWithoutRecord(strings.Repeat("v", bucketRowBytes), key)
		}
		c.sleep(time.Minute)
		require.Equal(t, 2, c.countDataRegions())
		test(c, rowKeys)
	})
}

func TestGrowingRegionDividesItsBuckets(t *testing.T) {
	runWithBuckets(t, func(c *testCluster, rowKeys []string) {
		state := region.Load(disk.New(c.nodes[2].engine.Memory), c.findRegion("a").Region.Id)
		for _, bucket := range state.Buckets {
			require.LessOrEqual(t, bucket.GetByteCount(), uint64(bucketBytes))
			require.Greater(t, bucket.GetByteCount(), uint64(bucketBytes/3))
		}
		require.InEpsilon(t, bucketRowCount*bucketRowBytes, state.GetByteCount(), 0.02)

		c.writeWithoutRecord("", rowKeys[:bucketRowCount/2]...)
		c.splitAt(rowKeys[bucketRowCount*3/4+1])
		c.sleep(time.Minute)
		for _, key := range []string{"a", "az"} {
			require.InEpsilon(t, bucketRowCount*bucketRowBytes/4, c.findRegion(key).ByteCount, 0.15)
		}
	})
}

func TestSweepAndMeasurementReadOnlyWrittenBuckets(t *testing.T) {
	runWithBuckets(t, func(c *testCluster, rowKeys []string) {
		byteCount, versionCount, lastKey := c.findRegion("a").ByteCount, c.countKeys(2, 'd'), rowKeys[bucketRowCount-1]
		for _, node := range c.nodes {
			node.engine.slowSpan = mvcc.GetEngineSpan(kv.Span{Start: []byte("a"), End: []byte(rowKeys[bucketRowCount*3/4])})
			node.engine.stallEndTime = c.host.Now() + 10*time.Minute
		}
		for version := range 6 {
			c.writeWithoutRecord(fmt.Sprintf("%*d", bucketRowBytes, version), lastKey)
		}
		c.sleep(time.Minute)
		require.Equal(t, versionCount, c.countKeys(2, 'd'))
		require.Equal(t, byteCount, c.findRegion("a").ByteCount)
	})
}

func TestSpanOfAnIntentStaysWithinABucket(t *testing.T) {
	runWithBuckets(t, func(c *testCluster, rowKeys []string) {
		var spans []kv.Span
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			for _, grant := range message.GetTimestampsRequest().GetGrants() {
				spans = slices.AppendSeq(spans, kv.PackedSpans(grant.WrittenSpans).All())
			}
		})
		c.moveRegion(wire.SystemRegionID, 1, 0, 2)
		writtenKeys := append(listKeys(rowKeys[0], 100), listKeys(rowKeys[bucketRowCount-1], 100)...)
		c.writeWithoutRecord("v", writtenKeys...)
		isNamed := func(key string) bool {
			return slices.ContainsFunc(spans, func(span kv.Span) bool { return span.Contains([]byte(key)) })
		}
		for _, key := range writtenKeys {
			require.True(t, isNamed(key), key)
		}
		require.False(t, isNamed(rowKeys[bucketRowCount/2]))
	})
}

func TestRegionsStaySmallBelowTheirClusterVersion(t *testing.T) {
	tuning := storage.Tuning{MaxRegionBytes: 1 << 30, MaxBucketBytes: bucketBytes, SnapshotPieceBytes: bucketRowBytes}
	runClusterAtVersion(t, clusterversion.LargeRegions-1, 1, 3, 3, tuning, func(c *testCluster) {
		c.observeMessages(func(_ network.Packet, message *wire.Message) {
			require.False(t, slices.ContainsFunc(message.GetPeerBatch().GetSnapshotChunks(), (*wire.SnapshotChunk).GetIsResumable))
		})
		c.writeThroughFaults(model{}, strings.Repeat("v", bucketRowBytes), listKeys("a", bucketRowCount)...)
		c.addNode()
		c.sleep(time.Minute)
		require.Positive(t, c.countKeys(3, 'd'))
		for _, report := range c.getStatus().Regions {
			require.LessOrEqual(t, report.ByteCount, uint64(bucketBytes))
		}
	})
}

func TestSlowReadOfOneInsertDelaysNoOtherCommitOfItsRegion(t *testing.T) {
	runWithBuckets(t, func(c *testCluster, rowKeys []string) {
		slowKey := kv.Span{Start: []byte(rowKeys[0])}
		c.nodes[0].engine.slowSpan, c.nodes[0].engine.stepTime = mvcc.GetEngineSpan(slowKey), 500*time.Millisecond
		insert := c.newTransaction("v", rowKeys[0])
		insert.AbsentKeys = [][]byte{slowKey.Start}
		var insertError error
		c.host.Go(func() { _, insertError = c.client.Commit(insert, timeout) })
		c.sleep(50 * time.Millisecond)
		startTime := c.host.Now()
		c.write("v", "a")
		require.Less(t, c.host.Now()-startTime, 50*time.Millisecond)
		c.sleep(time.Second)
		require.ErrorIs(t, insertError, kv.ErrKeyExists)
	})
}

func TestRegionCountFollowsStoresAndNotBytes(t *testing.T) {
	runCluster(t, 3, storage.Tuning{MaxBucketBytes: bucketBytes}, func(c *testCluster) {
		const writeCount = 2000 // about 100 buckets
		for index := range writeCount {
			c.writeWithoutRecord(strings.Repeat("v", bucketRowBytes), fmt.Sprintf("a%04d", index*7919%writeCount))
			c.sleep(10 * time.Millisecond)
		}
		c.restartAllNodes(false)
		c.sleep(time.Minute)
		require.InDelta(t, 4, c.countDataRegions(), 2)
		report := c.findRegion("a1000")
		require.True(t, report.Region.GetSpan().Contains(report.MiddleKey))

		c.addNode()
		c.sleep(time.Minute)
		require.InDelta(t, 24, c.countDataRegions(), 8)
	})
}

func TestSweptBucketIsMeasuredByALeaderThatSweptAsAFollower(t *testing.T) {
	runWithBuckets(t, func(c *testCluster, rowKeys []string) {
		regionID := c.findRegion("a").Region.Id
		c.writeWithoutRecord("", rowKeys...)
		c.nodes[0].engine.slowSpan = mvcc.GetEngineSpan(kv.Span{Start: []byte("a"), End: []byte("b")})
		c.nodes[0].engine.stallEndTime = c.host.Now() + time.Hour
		c.waitUntil("a follower has swept", time.Minute, func() bool { return c.countKeys(1, 'd') == 1 })
		c.moveRegion(regionID, 1, 0, 2)
		c.waitUntil("the region is empty", time.Minute, func() bool { return c.findRegion("a").ByteCount == 0 })
	})
}

func TestSizeThatAnEarlierReleaseLeftIsMeasuredAfterTheUpgrade(t *testing.T) {
	runClusterAtVersion(t, clusterversion.SweptSizes-1, 1, 3, 3, storage.Tuning{VersionRetention: 2 * time.Second}, func(c *testCluster) {
		c.writeWithoutRecord(strings.Repeat("v", bucketRowBytes), "a")
		c.writeWithoutRecord("", "a")
		c.sleep(20 * time.Second)
		require.Zero(t, c.countKeys(0, 'd'))
		require.Greater(t, c.findRegion("a").ByteCount, uint64(bucketRowBytes))
		c.maxClusterVersion = clusterversion.Latest
		c.restartAllNodes(false)
		c.waitUntil("the region is empty", time.Minute, func() bool { return c.findRegion("a").ByteCount == 0 })
	})
}
