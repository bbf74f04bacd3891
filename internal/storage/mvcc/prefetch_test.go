package mvcc

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// Each row has a block of its own. The first few reads of the disk are slow, and the later ones return only once they overlap.
func TestColdRangesOfOneCallAreReadConcurrently(t *testing.T) {
	const rowCount, slowReadCount, expectedReadCount = 60, 10, maxPrefetchTaskCount / 2
	var isArmed atomic.Bool
	var readCount atomic.Int64
	haveOverlapped := make(chan struct{})
	release := sync.OnceFunc(func() { close(haveOverlapped) })
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !isArmed.Load() {
			return nil
		}
		switch count := readCount.Add(1); {
		case count <= slowReadCount:
			time.Sleep(2 * minDiskWaitTime)
		case count == slowReadCount+expectedReadCount:
			release()
		default:
			<-haveOverlapped
		}
		return nil
	}))
	e, err := engine.OpenPebble("store", engine.PebbleOptions{FileSystem: fileSystem})
	require.NoError(t, err)
	defer e.Close()
	var ranges []kv.ReadRange
	var expected []kv.ReadResult
	require.NoError(t, e.AddTable(func(yield func(key, value []byte) bool) {
		for index := range rowCount {
			pair := kv.Pair{Key: fmt.Appendf(nil, "%02d", index), Value: slices.Repeat([]byte{byte(index)}, 8<<10)}
			ranges, expected = append(ranges, kv.ReadRange{Span: kv.Span{Start: pair.Key}}), append(expected, kv.ReadResult{Pairs: []kv.Pair{pair}})
			yield(GetEngineKey(pair.Key, 1), pair.Value)
		}
	}))
	_, err = ReadAll(e, 1, ranges[:1], 1<<20) // opens the table, and caches its index
	require.NoError(t, err)

	isArmed.Store(true)
	timeout := time.AfterFunc(time.Minute, release)
	results, err := ReadAll(e, 1, ranges[1:], 1<<20)
	require.True(t, timeout.Stop(), "fewer than %d reads overlapped", expectedReadCount)
	require.NoError(t, err)
	require.Equal(t, expected[1:], results)
}
