package engine

import (
	"bytes"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A collection scans and moves the stacks of the readers, which have no processor meanwhile.
func TestReadsWithoutAProcessorAreCorrectDuringCollections(t *testing.T) {
	file, contents := openRandomFile(t)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for offset := 0; offset < len(contents)-4096; offset += 4001 {
				buffer := make([]byte, 4096)
				assert.True(t, readDisk(file, buffer, int64(offset)) && bytes.Equal(buffer, contents[offset:offset+len(buffer)]), "offset %d", offset)
			}
		})
	}
	for range 5 {
		runtime.GC()
	}
	readers.Wait()
	require.False(t, readDisk(file, make([]byte, 2), int64(len(contents)-1)), "a read beyond the end")
	require.False(t, readDisk(file, make([]byte, 2), 1<<32), "an offset above 32 bits")
}

// Whether the pages leave the cache depends on the file system, and the bytes must not.
func TestReadOfEvictedPagesReturnsTheirBytes(t *testing.T) {
	file, contents := openRandomFile(t)
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	monitor := &readMonitor{hasPageCache: true}
	for _, byteCount := range []int{100, len(contents)} { // the second read finds only its first pages
		buffer := make([]byte, byteCount)
		_, err := monitor.readAt(file, buffer, 0)
		require.NoError(t, err)
		require.Equal(t, contents[:byteCount], buffer)
	}
	t.Logf("%d of the reads waited for the disk", monitor.diskWaitCount.Load())
}
