package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

const testStoreDirectory = "store"

func openTestStore(fileSystem vfs.FS) (*pebbleEngine, error) {
	e, err := OpenPebble(testStoreDirectory, PebbleOptions{FileSystem: fileSystem, BlockCacheBytes: 1 << 20})
	opened, _ := e.(*pebbleEngine)
	return opened, err
}

// cloneAfterKill keeps the unsynced writes too.
func cloneAfterKill(fileSystem *vfs.MemFS) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// storeFiles holds the contents of a store's files by path.
type storeFiles map[string][]byte

func readStoreFiles(t *testing.T, fileSystem *vfs.MemFS) storeFiles {
	files, clone := storeFiles{}, cloneAfterKill(fileSystem)
	for _, directory := range []string{testStoreDirectory, filepath.Join(testStoreDirectory, logDirectoryName)} {
		names, err := clone.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			if path := filepath.Join(directory, name); name != logDirectoryName && name != stagingDirectoryName {
				files[path] = readFile(t, clone, path)
			}
		}
	}
	return files
}

func (files storeFiles) buildFileSystem(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, fileSystem.MkdirAll(filepath.Join(testStoreDirectory, logDirectoryName), 0o700))
	for path, data := range files {
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(data))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return fileSystem
}

// storeWriter writes to a store, and remembers what it has synced.
type storeWriter struct {
	t          *testing.T
	random     *rand.Rand
	fileSystem *vfs.MemFS
	engine     *pebbleEngine
	pairs      contents
	frames     []string
}

func newStoreWriter(t *testing.T, seed uint64) *storeWriter {
	w := &storeWriter{t: t, random: rand.New(rand.NewPCG(seed, 0)), fileSystem: vfs.NewCrashableMem(), pairs: contents{}}
	w.open()
	return w
}

func (w *storeWriter) open() {
	var err error
	w.engine, err = openTestStore(w.fileSystem)
	require.NoError(w.t, err)
}

func (w *storeWriter) writePairs(pairCount, valueBytes int) {
	for range pairCount {
		key, batch := fmt.Sprint("a", w.random.Uint64()), w.engine.NewBatch()
		w.pairs[key], w.frames = strings.Repeat("v", valueBytes+w.random.IntN(100)), append(w.frames, key)
		batch.Set([]byte(key), []byte(w.pairs[key]))
		require.NoError(w.t, errors.Join(w.engine.log.Append([]byte(key)), batch.Commit()))
	}
	require.NoError(w.t, w.engine.Sync())
}

func ingestPair(e Engine, key string) error {
	ingestion, err := e.NewIngestion([]kv.Span{{Start: []byte(key), End: kv.GetSuccessor([]byte(key))}})
	if err != nil {
		return err
	}
	return errors.Join(ingestion.Set([]byte(key), []byte("ingested")), ingestion.Commit())
}

func (w *storeWriter) requireSyncedData(e *pebbleEngine, description string) {
	frames, err := replayFrames(e.log)
	require.NoError(w.t, err, description)
	require.Equal(w.t, w.frames, frames, description)
	require.True(w.t, maps.Equal(w.pairs, readContents(w.t, e)), "%s: the store opened with other pairs than were synced", description)
	require.NoError(w.t, e.Close())
}

// listDamages returns damaged versions of a file by description, with nil for a deleted one.
func listDamages(random *rand.Rand, path string, data, olderData []byte) map[string][]byte {
	const logNumberOffset, blockBytes = 7, 4096 // the first is in a chunk header of a Pebble log
	damages := map[string][]byte{"deleted": nil}
	if len(data) == 0 {
		return damages
	}
	for _, offset := range []int{0, random.IntN(len(data)), len(data) - 1 - random.IntN(min(len(data), 60))} {
		damages[fmt.Sprint("truncated at ", offset)] = data[:offset]
		if strings.HasSuffix(path, ".sst") { // a corrupt block ends the process: see TestCorruptTableEndsTheProcess
			continue
		}
		flipped, zeroed := bytes.Clone(data), bytes.Clone(data)
		flipped[max(offset, logNumberOffset)] ^= 1
		clear(zeroed[offset:min(len(data), offset+blockBytes)])
		damages[fmt.Sprint("flipped at ", max(offset, logNumberOffset))], damages[fmt.Sprint("zeroed at ", offset)] = flipped, zeroed
	}
	if olderData != nil {
		damages["older"] = olderData
	}
	return damages
}

func TestStoreWithADamagedFileIsRefusedOrComplete(t *testing.T) {
	for seed, ending := range []string{"killed", "closed"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			w := newStoreWriter(t, uint64(seed))
			w.writePairs(5, 100)
			require.NoError(t, w.engine.Close())
			w.open()
			w.writePairs(5, 100)
			olderFiles := readStoreFiles(t, w.fileSystem)
			require.NoError(t, errors.Join(w.engine.db.Flush(), ingestPair(w.engine, "b")))
			w.pairs["b"] = "ingested"
			w.writePairs(20, 30_000) // which fills a memtable, so that two logs are unflushed
			_, err := w.engine.log.StartSegment()
			require.NoError(t, err)
			w.writePairs(5, 100)
			files := readStoreFiles(t, w.fileSystem)
			if require.NoError(t, w.engine.Close()); ending == "closed" {
				files = readStoreFiles(t, w.fileSystem)
			}
			intact, err := openTestStore(files.buildFileSystem(t))
			require.NoError(t, err)
			w.requireSyncedData(intact, "no damage")

			for _, path := range slices.Sorted(maps.Keys(files)) {
				for description, data := range listDamages(w.random, path, files[path], olderFiles[path]) {
					damaged := maps.Clone(files)
					if damaged[path] = data; data == nil {
						delete(damaged, path)
					}
					fileSystem := damaged.buildFileSystem(t)
					e, err := openTestStore(fileSystem)
					if err == nil {
						w.requireSyncedData(e, path+" "+description)
						continue
					}
					if description != "older" { // an older inventory names the files that have gone since
						require.ErrorContains(t, err, strings.TrimSuffix(filepath.Base(path), ".sst"), description)
					}
					for name, expected := range damaged {
						if !strings.Contains(name, inventoryName) && !strings.Contains(name, "marker.") {
							require.True(t, bytes.Equal(expected, readFile(t, fileSystem, name)), "%s %s: the refused start changed %s", path, description, name)
						}
					}
				}
			}
		})
	}
}

// exclusiveFileSystem holds mutex during the methods of vfs.MemFS that take its clone lock twice, since a CrashClone
// between the two acquisitions deadlocks.
type exclusiveFileSystem struct {
	vfs.FS
	mutex *sync.Mutex
}

func (s exclusiveFileSystem) Link(oldPath, path string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.FS.Link(oldPath, path)
}

func (s exclusiveFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.FS.ReuseForWrite(oldPath, path, category)
}

func (s exclusiveFileSystem) Lock(path string) (io.Closer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.FS.Lock(path)
}

// Before each change of the file system, a copy of it loses its power.
func TestStoreOpensAfterAPowerLossAtEveryPoint(t *testing.T) {
	type crash struct {
		fileSystem  *vfs.MemFS
		operation   errorfs.Op
		syncedCount int
	}
	var crashes []crash
	var mutex sync.Mutex
	var syncedCount atomic.Int64
	random, fileSystem := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	crashing := errorfs.Wrap(exclusiveFileSystem{fileSystem, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if count := int(syncedCount.Load()); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clone := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			crashes = append(crashes, crash{clone, operation, count})
		}
		return nil
	}))
	for range 2 {
		e, err := openTestStore(crashing)
		require.NoError(t, err)
		for range 2 {
			key := fmt.Sprint(syncedCount.Load())
			number, err := e.log.StartSegment()
			require.NoError(t, errors.Join(err, e.log.Append(make([]byte, 10_000)), commitPair(e, key), e.Sync()))
			syncedCount.Add(1)
			require.NoError(t, errors.Join(e.log.RemoveSegments(number), ingestPair(e, key), e.db.Flush()))
		}
		require.NoError(t, e.Close())
	}
	for _, c := range crashes {
		withoutInventory := cloneAfterKill(c.fileSystem)
		for _, name := range []string{inventoryName, tailName} {
			require.NoError(t, withoutInventory.RemoveAll(filepath.Join(testStoreDirectory, name)))
		}
		for _, crashed := range []*vfs.MemFS{c.fileSystem, withoutInventory} {
			e, err := openTestStore(crashed)
			require.NoError(t, err, "before %+v", c.operation)
			require.GreaterOrEqual(t, len(readContents(t, e)), c.syncedCount, "before %+v", c.operation)
			require.False(t, e.IsCopy() && crashed != withoutInventory, "before %+v", c.operation)
			require.NoError(t, e.Close())
		}
	}
}

func TestStoreOpensAfterAReleaseWithoutInventoriesHasOpenedIt(t *testing.T) {
	w := newStoreWriter(t, 1)
	w.writePairs(5, 100)
	require.NoError(t, w.engine.Close())
	db, err := pebble.Open(testStoreDirectory, buildPebbleOptions(w.fileSystem, w.engine.options.Logger.(pebbleLogger), 1<<20))
	require.NoError(t, err)
	require.NoError(t, db.Close())
	w.open()
	w.requireSyncedData(w.engine, "reopened")
}

func TestStoreWithoutAnInventoryNeedsItsManifestMarker(t *testing.T) {
	w := newStoreWriter(t, 1)
	w.writePairs(5, 100)
	require.NoError(t, errors.Join(w.engine.db.Flush(), w.engine.Close()))
	files := readStoreFiles(t, w.fileSystem)
	maps.DeleteFunc(files, func(path string, _ []byte) bool {
		return strings.Contains(path, inventoryName) || strings.Contains(path, "marker.manifest")
	})
	_, err := openTestStore(files.buildFileSystem(t))
	require.ErrorContains(t, err, "marker.manifest")
}

func removeInventory(files storeFiles) storeFiles {
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.Contains(path, inventoryName) })
	return files
}

func TestStoreWithoutAnInventoryNeedsItsUnflushedLogs(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		w := newStoreWriter(t, 1)
		w.writePairs(2*maxSequenceGap, 100)
		require.NoError(t, w.engine.Close())
		if w.open(); isFlushed {
			w.writePairs(2*maxSequenceGap, 100)
			require.NoError(t, w.engine.db.Flush())
		}
		w.writePairs(300, 20_000) // which fills two memtables
		require.NoError(t, w.engine.Close())
		files := removeInventory(readStoreFiles(t, w.fileSystem))
		intact, err := openTestStore(files.buildFileSystem(t))
		require.NoError(t, err)
		w.requireSyncedData(intact, "no damage")

		description, err := pebble.Peek(testStoreDirectory, w.fileSystem)
		require.NoError(t, err)
		manifestPath := description.ManifestFilename
		fields, err := readManifestFields(w.fileSystem, manifestPath)
		require.NoError(t, err)
		paths := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool {
			isMatch, _ := filepath.Match(filepath.Join(testStoreDirectory, "*.log"), path)
			return !isMatch || filepath.Base(path) < fmt.Sprintf("%06d.log", fields[minUnflushedLogTag])
		})
		require.Greater(t, len(paths), 2, "unflushed logs")
		requireRefused := func(path string, data []byte) {
			damaged := maps.Clone(files)
			if damaged[path] = data; data == nil {
				delete(damaged, path)
			}
			_, err := openTestStore(damaged.buildFileSystem(t))
			require.ErrorContains(t, err, "is corrupt", "%s with %d bytes, isFlushed %v", path, len(data), isFlushed)
		}
		for _, path := range paths[:len(paths)-1] {
			requireRefused(path, nil)
			requireRefused(path, []byte{})
		}
		maps.DeleteFunc(files, func(path string, _ []byte) bool { // Pebble may keep flushed logs for reuse
			return filepath.Dir(path) == testStoreDirectory && filepath.Ext(path) == ".log" && !slices.Contains(paths, path)
		})
		requireRefused(manifestPath, files[manifestPath][:len(files[manifestPath])-1])
	}
}

func TestStoreWithoutAnInventoryOpensAfterIngestionsBetweenItsBatches(t *testing.T) {
	w := newStoreWriter(t, 1)
	for index := range 2 * maxSequenceGap {
		if index%(maxSequenceGap+1) == 0 {
			w.writePairs(1, 100)
		}
		key := fmt.Sprint("b", index)
		require.NoError(t, ingestPair(w.engine, key))
		w.pairs[key] = "ingested"
	}
	w.writePairs(1, 100)
	require.NoError(t, w.engine.Close())
	e, err := openTestStore(removeInventory(readStoreFiles(t, w.fileSystem)).buildFileSystem(t))
	require.NoError(t, err)
	w.requireSyncedData(e, "no damage")
}

// Without its last frame, the store has the files that a kill before that frame would have left.
func TestDamagedStoreWithoutAnInventoryWaitsForItsPeers(t *testing.T) {
	w := newStoreWriter(t, 1)
	w.writePairs(5, 100)
	path, files := w.engine.log.getPath(w.engine.log.current), removeInventory(readStoreFiles(t, w.fileSystem))
	require.NoError(t, w.engine.Close())
	files[path] = files[path][:len(files[path])-1]
	e, err := openTestStore(files.buildFileSystem(t))
	require.NoError(t, err)
	require.True(t, e.IsCopy())
	require.NoError(t, e.Close())
}

func requireTruncatedSegmentRefused(t *testing.T, fileSystem *vfs.MemFS, path string, byteCount int) {
	_, err := openTestStore(cloneWithFile(t, fileSystem, path, readFile(t, fileSystem, path)[:byteCount]))
	require.ErrorContains(t, err, filepath.Base(path)+" is corrupt")
}

func TestSegmentTruncatedAfterAPowerLossIsRefused(t *testing.T) {
	w := newStoreWriter(t, 1)
	w.writePairs(5, 100)
	path := w.engine.log.getPath(w.engine.log.current)
	requireTruncatedSegmentRefused(t, w.fileSystem, path, len(readFile(t, w.fileSystem, path))-1)
	require.NoError(t, w.engine.Close())
}

// An append to the next segment replaces the tail record, so the inventory must have the length of the previous one by then.
func TestSegmentTruncatedAfterAPowerLossDuringItsReplacementIsRefused(t *testing.T) {
	var log atomic.Pointer[fileLog]
	var crashes []*vfs.MemFS
	fileSystem := vfs.NewCrashableMem()
	e, err := openTestStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if l := log.Load(); l != nil && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, inventoryName) {
			if l.mutex.TryLock() {
				l.mutex.Unlock()
				require.NoError(t, l.Append([]byte("concurrent")))
			}
			crashes = append(crashes, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	require.NoError(t, err)
	path := e.log.getPath(e.log.current)
	log.Store(e.log)
	_, err = e.log.StartSegment()
	log.Store(nil)
	require.NoError(t, errors.Join(err, e.Close()))
	require.NotEmpty(t, crashes)
	for _, crashed := range crashes {
		requireTruncatedSegmentRefused(t, crashed, path, 0)
	}
}
