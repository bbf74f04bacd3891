package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/cluster/kv"
)

// DefaultBlockCacheBytes is the block cache size if PebbleOptions names none.
const DefaultBlockCacheBytes = 256 << 20

const (
	memoryTableBytes = 32 << 20
	// A cache of up to smallCacheBytes gets room for two memory tables in addition. A larger cache includes them, since it may be
	// most of the memory budget.
	smallCacheBytes = 128 << 20
)

// stagingDirectoryName is the subdirectory for the tables of unfinished ingestions.
const stagingDirectoryName = "staging"

// PebbleOptions configures OpenPebble. The zero value is valid.
type PebbleOptions struct {
	// BlockCacheBytes is the cache size for table blocks. Memory tables are charged to it as well; see smallCacheBytes.
	BlockCacheBytes int64
	Logger          *slog.Logger
	// Registerer, if not nil, gets the sizes of the database and of each of MeasuredSpans.
	Registerer    prometheus.Registerer
	MeasuredSpans map[string]kv.Span
	// FileSystem replaces the operating system's, for tests of disk failures. Each of its reads counts as a wait for the disk.
	FileSystem vfs.FS
}

// OpenPebble opens or creates a database in directory. It fails, and leaves the data as it is, if a file lacks
// anything that was synced.
//
// A failed creation, read, write or sync of any file, a failed flush or compaction and a corrupt block are not
// returned to a caller. Each logs its cause and ends the process with exit code 1.
func OpenPebble(directory string, options PebbleOptions) (Engine, error) {
	e := &pebbleEngine{stagingDirectory: filepath.Join(directory, stagingDirectoryName)}
	if err := e.open(directory, options); errors.Is(err, syscall.EAGAIN) { // from the lock file
		return nil, fmt.Errorf("the database in %s is in use by another process", directory)
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("open database in %s: %w", directory, err), e.closeFiles())
	}
	e.collector = &pebbleCollector{directory: directory, fileSystem: e.options.FS, spans: options.MeasuredSpans, db: e.db}
	if options.Registerer != nil {
		options.Registerer.MustRegister(e.collector)
	}
	return e, nil
}

func (e *pebbleEngine) open(directory string, options PebbleOptions) (err error) {
	logger := pebbleLogger{cmp.Or(options.Logger, slog.Default()).With("directory", directory)}
	e.hasPageCache = options.FileSystem == nil
	fileSystem := fatalFileSystem{cmp.Or(options.FileSystem, vfs.Default), logger, &e.readMonitor}
	e.inventory = &inventory{fileSystem: fileSystem, directory: directory}
	e.options = buildPebbleOptions(inventoryFileSystem{fileSystem, e.inventory, logger}, logger, cmp.Or(options.BlockCacheBytes, DefaultBlockCacheBytes))
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if e.options.Lock, err = pebble.LockDirectory(directory, fileSystem); err != nil {
		return err
	}
	e.closers = append(e.closers, e.options.Lock.Close)
	if err := e.inventory.verify(); err != nil {
		return err
	}
	if e.isCopy, e.copyState, err = e.inventory.readCopyMarker(); err != nil {
		return err
	}
	if err := e.inventory.start(); err != nil {
		return err
	}
	e.closers = append(e.closers, e.inventory.close)
	blocks := newBlockCache(e.options.CacheSize)
	e.options.Cache, e.closers = blocks.cache, append(e.closers, blocks.close)
	if e.db, err = pebble.Open(directory, e.options); err != nil {
		return err
	}
	e.pebbleReader, e.closers = pebbleReader{reader: e.db}, append(e.closers, e.db.Close)
	// The directory lock is held, so staged tables can only be left over from a crash.
	if err := errors.Join(fileSystem.RemoveAll(e.stagingDirectory), fileSystem.MkdirAll(e.stagingDirectory, 0o700)); err != nil {
		return fmt.Errorf("reset %s: %w", e.stagingDirectory, err)
	}
	if e.log, err = openFileLog(e.options.FS, directory); err != nil {
		return fmt.Errorf("open the write-ahead log: %w", err)
	}
	e.closers = append(e.closers, e.log.close)
	return nil
}

func buildPebbleOptions(fileSystem vfs.FS, logger pebbleLogger, blockCacheBytes int64) *pebble.Options {
	result := &pebble.Options{
		FS: fileSystem,
		// Pebble charges the current memory table and a spare one to the cache. Without room for them, a small cache would hold no
		// block, and every point read would load the Bloom filters of its tables again.
		CacheSize: max(blockCacheBytes, min(blockCacheBytes, smallCacheBytes)+2*memoryTableBytes),
		Logger:    logger,
		// A fixed version, so that a library upgrade never changes the stored format.
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                memoryTableBytes,
		MemTableStopWritesThreshold: 4,
		// Pebble syncs its log before it replaces a full memory table, and no batch commits meanwhile. That took 40 ms while
		// the kernel still held the whole log.
		WALBytesPerSync: 256 << 10,
		// Every flush spans all regions, so each compaction of level 0 rewrites the whole next level.
		// This waits for four overlapping flushes.
		L0CompactionThreshold: 8,
		// A write stall would block every region of the node, so it is the last resort.
		L0StopWritesThreshold: 200,
		// Reclaims the space of removed replicas on a node without writes.
		FlushDelayDeleteRange:   time.Minute,
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{newTimestampCollector, newRequestTimeCollector},
		MaxOpenFiles:            10_000,
		CompactionConcurrencyRange: func() (lower, upper int) {
			return 1, max(1, runtime.GOMAXPROCS(0)/2)
		},
		EventListener: &pebble.EventListener{
			// Pebble would retry forever, and stall writes once the memtables are full.
			BackgroundError: func(err error) { logger.Fatalf("flush or compaction: %v", err) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				logger.logger.Warn("storage engine stalls writes", "reason", info.Reason)
			},
		},
	}
	usePrefixFilters(result)
	result.EnsureDefaults()
	return result
}

type pebbleLogger struct {
	logger *slog.Logger
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("storage engine failed; stopping the process", "cause", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}

type pebbleEngine struct {
	pebbleReader
	readMonitor
	db               *pebble.DB
	options          *pebble.Options
	log              *fileLog
	inventory        *inventory
	isCopy           bool
	copyState        CopyState
	stagingDirectory string
	collector        *pebbleCollector
	closers          []func() error // in the order of opening
	// commitCount counts the committed batches. At least syncedCount of them are durable.
	commitCount, syncedCount atomic.Uint64
	prefetchCount            atomic.Int32 // see TryStartPrefetch
}

func (e *pebbleEngine) Close() error {
	e.collector.detach()
	return e.closeFiles()
}

func (e *pebbleEngine) closeFiles() (err error) {
	for _, closeFile := range slices.Backward(e.closers) {
		err = errors.Join(err, closeFile())
	}
	return err
}

func (e *pebbleEngine) IsCopy() bool { return e.isCopy }

func (e *pebbleEngine) AcceptCopy() error { return e.inventory.removeCopyMarker() }

func (e *pebbleEngine) GetCopyState() CopyState { return e.copyState }

func (e *pebbleEngine) SetCopyState(state CopyState) error { return e.inventory.writeCopyMarker(state) }

func (e *pebbleEngine) GetLog() Log { return e.log }

func (e *pebbleEngine) NewBatch() Batch { return &pebbleBatch{engine: e} }

// Sync relies on Pebble syncing each log file before it starts the next.
func (e *pebbleEngine) Sync() error {
	defer e.inventory.updates.wait()
	return e.db.LogData(nil, pebble.Sync)
}

// ingestTables makes the committed batches durable, and then the tables. A restore commits next to no batches, and each needless
// sync would be a save of the inventory, for which all its regions take turns.
func (e *pebbleEngine) ingestTables(paths []string) error {
	if commitCount := e.commitCount.Load(); commitCount > e.syncedCount.Load() {
		if err := e.Sync(); err != nil {
			return err
		}
		e.syncedCount.Store(commitCount)
	}
	defer e.inventory.updates.wait() // Pebble may record the tables only in its log
	return e.db.Ingest(context.Background(), paths)
}

func (e *pebbleEngine) NewSnapshot() Snapshot { return pebbleReader{reader: e.db.NewSnapshot()} }

// pebbleReader wraps a database or a snapshot.
type pebbleReader struct {
	reader  pebble.Reader
	filters []pebble.BlockPropertyFilter // of its iterators
}

func (r pebbleReader) Close() error { return r.reader.Close() }

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	times := getRequestTimes(key)
	if !times.IsEmpty() {
		return r.getRequest(key, times)
	}
	value, closer, err := r.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("get key %q: %w", key, err)
	}
	result := copyValue(value)
	return result, closer.Close()
}

// copyValue never returns nil, which Get reserves for an absent key.
func copyValue(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return bytes.Clone(value)
}

func (r pebbleReader) NewIterator(lower, upper []byte) (Iterator, error) {
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: r.filters})
	if err != nil {
		return nil, fmt.Errorf("create iterator over [%q, %q): %w", lower, upper, err)
	}
	return &pebbleIterator{iterator: iterator}, nil
}

// pebbleIterator keeps the first error, since Pebble clears its own at the next seek.
type pebbleIterator struct {
	iterator *pebble.Iterator
	err      error
}

func (i *pebbleIterator) recordPosition(isValid bool) bool {
	if !isValid && i.err == nil {
		i.err = i.iterator.Error()
	}
	return isValid
}

func (i *pebbleIterator) SetBounds(lower, upper []byte) { i.iterator.SetBounds(lower, upper) }
func (i *pebbleIterator) SeekGE(key []byte) bool        { return i.recordPosition(i.iterator.SeekGE(key)) }
func (i *pebbleIterator) SeekLT(key []byte) bool        { return i.recordPosition(i.iterator.SeekLT(key)) }
func (i *pebbleIterator) First() bool                   { return i.recordPosition(i.iterator.First()) }
func (i *pebbleIterator) Next() bool                    { return i.recordPosition(i.iterator.Next()) }
func (i *pebbleIterator) Prev() bool                    { return i.recordPosition(i.iterator.Prev()) }
func (i *pebbleIterator) Key() []byte                   { return i.iterator.Key() }

func (i *pebbleIterator) SeekPrefixGE(key []byte) bool {
	return i.recordPosition(i.iterator.SeekPrefixGE(key))
}

func (i *pebbleIterator) Value() []byte {
	value, err := i.iterator.ValueAndErr()
	i.recordPosition(err == nil)
	return value
}

func (i *pebbleIterator) Close() error {
	if err := i.iterator.Close(); i.err == nil {
		return err
	}
	return i.err
}

// pebbleBatch discards the errors of Pebble's write methods: only an indexed batch returns any. It holds memory only
// while it has writes, since each region has one.
type pebbleBatch struct {
	engine *pebbleEngine
	batch  *pebble.Batch
}

func (b *pebbleBatch) getBatch() *pebble.Batch {
	if b.batch == nil {
		b.batch = b.engine.db.NewBatch()
	}
	return b.batch
}

func (b *pebbleBatch) Set(key, value []byte) { _ = b.getBatch().Set(key, value, nil) }
func (b *pebbleBatch) Delete(key []byte)     { _ = b.getBatch().Delete(key, nil) }
func (b *pebbleBatch) DeleteRange(lower, upper []byte) {
	_ = b.getBatch().DeleteRange(lower, upper, nil)
}
func (b *pebbleBatch) IsEmpty() bool { return b.batch == nil }

func (b *pebbleBatch) Commit() error {
	batch := b.batch
	if b.batch = nil; batch == nil {
		return nil
	}
	defer b.engine.commitCount.Add(1)
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
