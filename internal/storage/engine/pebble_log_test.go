package engine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestBatchesCommitWhileTheInventoryOfAFullLogIsSaved(t *testing.T) {
	var saveMutex sync.Mutex // blocks each save of the inventory
	fileSystem := vfs.NewCrashableMem()
	e, err := openTestStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Base(operation.Path) == inventoryName+".tmp" {
			saveMutex.Lock()
			defer saveMutex.Unlock()
		}
		return nil
	})))
	require.NoError(t, err)
	// From the second round on, Pebble has a log to reuse.
	for round := range 3 {
		require.NoError(t, errors.Join(commitPair(e, fmt.Sprint("before", round)), e.Sync()))
		require.NoError(t, commitPair(e, fmt.Sprint("unsynced", round)))
		saveMutex.Lock()
		flushed, err := e.db.AsyncFlush()
		require.NoError(t, errors.Join(err, commitPair(e, fmt.Sprint("after", round))))

		syncErrors := make(chan error, 1)
		go func() { syncErrors <- e.Sync() }()
		names, err := fileSystem.List(testStoreDirectory)
		require.NoError(t, err)
		newestLog := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !pebbleLogNamePattern.MatchString(name) }))
		require.Empty(t, readFile(t, fileSystem, filepath.Join(testStoreDirectory, newestLog)), "%s was written before the entry of its predecessor", newestLog)
		require.Empty(t, syncErrors)

		saveMutex.Unlock()
		require.NoError(t, <-syncErrors)
		<-flushed
	}
	require.NoError(t, e.Close())
}

func TestIngestionMakesEarlierBatchesDurable(t *testing.T) {
	w := newStoreWriter(t, 0)
	defer func() { require.NoError(t, w.engine.Close()) }()
	for round := range 3 {
		require.NoError(t, errors.Join(commitPair(w.engine, fmt.Sprint("a", round)), ingestPair(w.engine, fmt.Sprint("b", round)), ingestPair(w.engine, fmt.Sprint("c", round))))
		crashed, err := openTestStore(w.fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		require.NoError(t, err)
		require.Len(t, readContents(t, crashed), 3*(round+1))
		require.NoError(t, crashed.Close())
	}
}

func TestMemoryTablesLeaveRoomInASmallBlockCache(t *testing.T) {
	w := newStoreWriter(t, 0)
	defer func() { require.NoError(t, w.engine.Close()) }()
	w.writePairs(40, 100_000) // the memory table doubles until it exceeds the cache
	require.NoError(t, errors.Join(commitPair(w.engine, "z"), w.engine.db.Flush()))
	for range 2 {
		_, err := w.engine.Get([]byte("z"))
		require.NoError(t, err)
	}
	require.Positive(t, w.engine.db.Metrics().BlockCache.Count)
}
