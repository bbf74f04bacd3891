package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const smallRegionBytes = 128 << 10

var loadTuning = storage.Tuning{MaxRegionBytes: 8 * smallRegionBytes, MaxRegionWritesPerSecond: 10}

// keyStream returns the key of a stream's write with the given index.
type keyStream func(index int) string

func newAscendingStream(prefix string) keyStream {
	return func(index int) string { return fmt.Sprintf("%s%06d", prefix, index) }
}

// writeStreams commits about 20 keys per second to each stream. Request records would be a load of their own.
func (c *testCluster) writeStreams(writeCount, valueBytes int, streams ...keyStream) {
	for index := range writeCount {
		for _, getKey := range streams {
			c.writeWithoutRecord(strings.Repeat("v", valueBytes), getKey(index))
		}
		c.sleep(40 * time.Millisecond)
	}
}

func (c *testCluster) writeColdRows(prefix string, byteCount int) {
	const rowCount = 50
	var keys []string
	for index := range rowCount {
		keys = append(keys, newAscendingStream(prefix)(index))
	}
	c.write(strings.Repeat("v", byteCount/rowCount), keys...)
}

func (c *testCluster) countDataRegions() int { return len(c.getStatus().Regions) - 1 }

func TestHotKeysSplitFromColdRows(t *testing.T) {
	const writeCount = 800
	for name, getKey := range map[string]keyStream{
		"ascending":  newAscendingStream("m"),
		"descending": func(index int) string { return newAscendingStream("m")(writeCount - index) },
		"one key":    func(int) string { return "m" },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, loadTuning, func(c *testCluster) {
				c.writeColdRows("a", 3*smallRegionBytes)
				c.writeColdRows("z", 3*smallRegionBytes)
				c.writeStreams(writeCount, 1, getKey)
				require.Equal(t, 3, c.countDataRegions())
				hot := c.findRegion(getKey(writeCount))
				require.Less(t, hot.ByteCount, uint64(smallRegionBytes))
				for _, key := range []string{"a000000", "z000000"} {
					cold := c.findRegion(key)
					require.InEpsilon(t, 3*smallRegionBytes, cold.ByteCount, 0.1)
					require.NotEqual(t, hot.LeaderStoreId, cold.LeaderStoreId)
				}
			})
		})
	}
}

func TestHotTailLeavesNoSmallRegions(t *testing.T) {
	const writeCount, valueBytes = 2000, 300
	runCluster(t, 3, loadTuning, func(c *testCluster) {
		c.writeColdRows("z", smallRegionBytes/2)
		c.writeStreams(writeCount, valueBytes, newAscendingStream("m"))
		regions := c.getStatus().Regions
		coldRegions := regions[1 : len(regions)-1]
		require.GreaterOrEqual(t, len(coldRegions), 3)
		require.LessOrEqual(t, len(coldRegions), writeCount*valueBytes/smallRegionBytes)
		for _, report := range coldRegions {
			require.GreaterOrEqual(t, report.ByteCount, uint64(smallRegionBytes))
		}
	})
}

func TestOverwrittenVersionsAreNotColdRows(t *testing.T) {
	runCluster(t, 3, loadTuning, func(c *testCluster) {
		for range 6 {
			c.writeColdRows("a", smallRegionBytes/2)
		}
		c.writeStreams(600, 1, newAscendingStream("m"))
		require.Equal(t, 1, c.countDataRegions())
	})
}

func TestSequentialStreamsSpreadOverNodes(t *testing.T) {
	const writeCount = 1000
	streams := []keyStream{newAscendingStream("a"), newAscendingStream("b"), newAscendingStream("c"), newAscendingStream("d"), func(int) string { return "e" }}
	runCluster(t, len(streams), loadTuning, func(c *testCluster) {
		c.split(30)
		c.writeStreams(writeCount, 1, streams...)
		leaderIDs := map[uint64]bool{}
		for _, getKey := range streams {
			leaderIDs[c.findRegion(getKey(writeCount)).LeaderStoreId] = true
		}
		require.Equal(t, 30+len(streams), c.countDataRegions())
		require.Len(t, leaderIDs, len(streams))
	})
}

func TestUnequalStreamsSplit(t *testing.T) {
	const writeCount = 600
	runCluster(t, 3, loadTuning, func(c *testCluster) {
		getKey := newAscendingStream("a")
		c.writeStreams(writeCount, 1, getKey, func(index int) string { return getKey(index) + "+" }, newAscendingStream("b"))
		require.NotEqual(t, c.findRegion("az").Region.Id, c.findRegion("bz").Region.Id)
	})
}

// The consumer of a queue follows its producer into each new region, which a key then divides again.
func TestSplitsByLoadStopAtMaxSmallReplicaCount(t *testing.T) {
	const consumerLag = 200
	tuning := loadTuning
	tuning.MaxSmallReplicaCount = 4
	runCluster(t, 3, tuning, func(c *testCluster) {
		getKey := newAscendingStream("q")
		c.writeStreams(1500, 1, getKey, func(index int) string { return getKey(index + consumerLag) })
		require.Len(t, c.getStatus().Regions, tuning.MaxSmallReplicaCount)
	})
}

// Each commit holds its locks for longer than a split waits at first, and some commit is always in progress.
func TestRegionSplitsDuringOverlappingSlowCommits(t *testing.T) {
	const maxRegionBytes, writerCount, commitsPerWriter = 64 << 10, 12, 30
	runCluster(t, 3, storage.Tuning{MaxRegionBytes: maxRegionBytes}, func(c *testCluster) {
		c.sleep(3 * time.Second)
		c.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
			if packet.From != "client" && packet.To != "client" {
				verdict.Delay = 60 * time.Millisecond
			}
			return verdict
		})
		c.runConcurrently(writerCount, func(writerIndex int) {
			c.sleep(time.Duration(writerIndex) * 20 * time.Millisecond)
			for index := range commitsPerWriter {
				c.writeThroughFaults(model{}, strings.Repeat("v", 2000), fmt.Sprintf("k%04d/%d", index, writerIndex))
				if writerIndex == 0 && index == commitsPerWriter-5 {
					require.NotEqual(t, c.findRegion("k").Region.Id, c.findRegion("z").Region.Id)
				}
			}
		})
	})
}

func TestModerateLoadSplitsOnlyABusyActor(t *testing.T) {
	for setTime, expectsSplit := range map[time.Duration]bool{0: false, 20 * time.Millisecond: true} {
		runCluster(t, 3, storage.Tuning{MaxRegionWritesPerSecond: 160}, func(c *testCluster) {
			c.moveRegion(c.findRegion("k").Region.Id, 0, 1, 2)
			c.nodes[0].engine.setTime = setTime
			for index := range 800 {
				c.writeWithoutRecord("v", fmt.Sprintf("k%02d", index%100))
				c.sleep(25*time.Millisecond - setTime)
			}
			require.Equal(t, expectsSplit, c.countDataRegions() > 1, "setTime %v", setTime)
		})
	}
}
