//go:build cgo && !race

package engine

import (
	"encoding/binary"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// With cgo, the block cache comes from malloc, and glibc reuses a freed block only for the threads of its arena.
// See journal/bugs/cgo-exceeds-memory-budget.md.
func TestBlockCacheKeepsItsSizeWithCgo(t *testing.T) {
	const arenaVariable, maxArenaCount = "MALLOC_ARENA_MAX", "256"
	if os.Getenv(arenaVariable) != maxArenaCount { // a process of its own has no freed memory of other tests, and would have an arena for each thread
		command := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), arenaVariable+"="+maxArenaCount)
		output, err := command.CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		return
	}
	const (
		cacheBytes, valueBytes = 96 << 20, 16 << 10 // with the room for memory tables
		threadCount, rowCount  = 4, cacheBytes / valueBytes
		hotRowInterval         = 64
	)
	opened, err := OpenPebble(t.TempDir(), PebbleOptions{BlockCacheBytes: cacheBytes - 2*memoryTableBytes})
	require.NoError(t, err)
	defer opened.Close()
	makeKey := func(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }
	require.NoError(t, opened.AddTable(func(yield func(key, value []byte) bool) {
		value := make([]byte, valueBytes)
		for index := range threadCount * rowCount {
			if !yield(makeKey(index), value) {
				return
			}
		}
	}))
	readRow := func(index int) {
		_, err := opened.Get(makeKey(index))
		assert.NoError(t, err)
	}
	startBytes := measureResidentBytes(t)
	// Each thread fills the cache in turn. The few rows that stay cached keep glibc from returning the memory between them.
	for threadIndex := range threadCount {
		isDone := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			for index := threadIndex * rowCount; index < (threadIndex+1)*rowCount; index++ {
				readRow(index)
				for hotIndex := 0; index%(4*hotRowInterval) == 0 && hotIndex < index; hotIndex += hotRowInterval {
					readRow(hotIndex)
				}
			}
			close(isDone)
			<-t.Context().Done() // the next thread would inherit the arena of one that has ended
		}()
		<-isDone
	}
	require.LessOrEqual(t, measureResidentBytes(t)-startBytes, cacheBytes*3/2, "the resident bytes that the cache has added")
}

func measureResidentBytes(t *testing.T) int {
	debug.FreeOSMemory()
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.Stat()
	require.NoError(t, err)
	return status.ResidentMemory()
}
