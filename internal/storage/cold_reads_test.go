package storage_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
	"github.com/readset/readset/internal/storage/region"
)

// stallReadsOfBusyKeys writes keyCount rows that then stall each of their reads for 2 s. The other keys of their region stay fast.
func (c *testCluster) stallReadsOfBusyKeys(keyCount int) {
	c.write("v", listBusyKeys(keyCount)...)
	c.sleep(2 * time.Second) // until the region has left the pool of bulk jobs
	e := c.nodes[0].engine
	e.slowSpan, e.stallEndTime = mvcc.GetEngineSpan(kv.Span{Start: []byte("q"), End: []byte("r")}), c.nodes[0].Now()+2*time.Second
}

func TestReadsThatWaitForTheDiskDelayNoReadOfTheirRegion(t *testing.T) {
	const readCount = 24
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.nodes[0].engine.reportsDiskWaits = true
		c.stallReadsOfBusyKeys(readCount)
		c.requireUndisturbed("n", 4*time.Millisecond, func() {
			c.runConcurrently(readCount, func(index int) { require.Equal(t, "v", c.read(getBusyKey(index))) })
		})
	})
}

func TestInsertDoesNotWaitForTheQueuedReadsOfItsRegion(t *testing.T) {
	const readCount = 200
	runOnOneLeader(t, 3, func(c *testCluster) {
		c.stallReadsOfBusyKeys(readCount)
		c.runConcurrently(readCount+1, func(index int) {
			if index < readCount {
				require.Equal(t, "v", c.read(getBusyKey(index)))
				return
			}
			c.sleep(100 * time.Millisecond)
			transaction, startTime := c.newTransaction("v", "n"), c.host.Now()
			transaction.AbsentKeys = [][]byte{[]byte("n")}
			_, err := c.client.Commit(transaction, timeout)
			require.NoError(t, err)
			require.Less(t, c.host.Now()-startTime, maxBystanderLatency)
		})
	})
}

// diskReadCounter is an engine.DiskWaitObserver.
type diskReadCounter struct{ beginCount, endCount atomic.Int64 }

func (c *diskReadCounter) BeginDiskWait() { c.beginCount.Add(1) }
func (c *diskReadCounter) EndDiskWait()   { c.endCount.Add(1) }

// The bound leaves room for opening the table, and for Pebble's statistics of it.
func TestChecksOfANewCommitReadNoBlockOfOlderTables(t *testing.T) {
	const keyCount, versionCount, maxReadCount = 200, 200, 20
	getKey := func(index int) []byte { return fmt.Appendf(nil, "truck%04d", index) }
	hash := make([]byte, keys.RequestHashLength)
	for name, check := range map[string]struct {
		getEngineKey func(key []byte, time uint64) []byte
		isFound      func(reader engine.Reader, key []byte, time uint64) bool
	}{
		"request record": {
			func(key []byte, time uint64) []byte { return keys.GetRequest(key, versionCount+1-time, hash) },
			func(reader engine.Reader, key []byte, time uint64) bool {
				return region.FindRequest(reader, &format.RequestRecord{RoutingKey: key, TimeMillis: time, Hash: hash}) != nil
			},
		},
		"validation": {
			mvcc.GetEngineKey,
			func(reader engine.Reader, key []byte, time uint64) bool {
				isFound, err := mvcc.HasVersionAfter(reader, []kv.Span{{Start: key}}, time-1)
				require.NoError(t, err)
				return isFound
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			e, err := engine.OpenPebble("store", engine.PebbleOptions{FileSystem: vfs.NewMem()})
			require.NoError(t, err)
			defer e.Close()
			value, err := (&format.StoredRequest{Reply: make([]byte, 100)}).MarshalVT()
			require.NoError(t, err)
			require.NoError(t, e.AddTable(func(yield func(key, value []byte) bool) {
				for index := range keyCount * versionCount {
					yield(check.getEngineKey(getKey(index/versionCount), uint64(versionCount-index%versionCount)), value)
				}
			}))
			counter := &diskReadCounter{}
			e.SetDiskWaitObserver(counter)
			for index := range keyCount {
				require.False(t, check.isFound(e, getKey(index), versionCount+1))
			}
			require.LessOrEqual(t, counter.beginCount.Load(), int64(maxReadCount))
			for index := range keyCount {
				require.True(t, check.isFound(e, getKey(index), versionCount))
			}
			require.Greater(t, counter.endCount.Load(), int64(5*maxReadCount))
		})
	}
}
