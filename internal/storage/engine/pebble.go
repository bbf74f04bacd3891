package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/kv"
)

// DefaultBlockCacheBytes is the block cache size if PebbleOptions names none.
const DefaultBlockCacheBytes = 256 << 20

// stagingDirectoryName is the subdirectory for the tables of unfinished ingestions.
const stagingDirectoryName = "staging"

// PebbleOptions configures OpenPebble. The zero value is valid.
type PebbleOptions struct {
	// BlockCacheBytes is the cache size for table blocks. Memtables are charged to it as well.
	BlockCacheBytes int64
	Logger          *slog.Logger
	// Registerer, if not nil, gets the sizes of the database and of each of MeasuredSpans.
	Registerer    prometheus.Registerer
	MeasuredSpans map[string]kv.Span
	// FileSystem replaces the operating system's, for tests of disk failures.
	FileSystem vfs.FS
}

// OpenPebble opens or creates a database in directory.
//
// A failed read, write or sync of any file, a failed flush or compaction and a corrupt block are not
// returned to a caller. Each logs its cause and ends the process with exit code 1.
func OpenPebble(directory string, options PebbleOptions) (Engine, error) {
	pebbleOptions := buildPebbleOptions(directory, options)
	reads := pebbleOptions.FS.(fatalFileSystem).reads
	db, err := pebble.Open(directory, pebbleOptions)
	if errors.Is(err, syscall.EAGAIN) { // from the lock file
		return nil, fmt.Errorf("the database in %s is in use by another process", directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open database in %s: %w", directory, err)
	}
	e := &pebbleEngine{
		pebbleReader:     pebbleReader{db},
		readMonitor:      reads,
		db:               db,
		options:          pebbleOptions,
		collector:        &pebbleCollector{directory: directory, fileSystem: pebbleOptions.FS, spans: options.MeasuredSpans, db: db},
		stagingDirectory: filepath.Join(directory, stagingDirectoryName),
	}
	// The directory lock is held, so staged tables can only be left over from a crash.
	fileSystem := pebbleOptions.FS
	err = errors.Join(fileSystem.RemoveAll(e.stagingDirectory), fileSystem.MkdirAll(e.stagingDirectory, 0o700))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reset %s: %w", e.stagingDirectory, err), db.Close())
	}
	if e.log, err = openFileLog(fileSystem, directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open the write-ahead log in %s: %w", directory, err), db.Close())
	}
	if options.Registerer != nil {
		options.Registerer.MustRegister(e.collector)
	}
	return e, nil
}

func buildPebbleOptions(directory string, options PebbleOptions) *pebble.Options {
	if options.BlockCacheBytes == 0 {
		options.BlockCacheBytes = DefaultBlockCacheBytes
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	logger := pebbleLogger{options.Logger.With("directory", directory)}
	result := &pebble.Options{
		FS:        fatalFileSystem{cmp.Or(options.FileSystem, vfs.Default), logger, &readMonitor{}},
		CacheSize: options.BlockCacheBytes,
		Logger:    logger,
		// A fixed version, so that a library upgrade never changes the stored format.
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		// Every flush spans all regions, so each compaction of level 0 rewrites the whole next level.
		// This waits for four overlapping flushes.
		L0CompactionThreshold: 8,
		// A write stall would block every region of the node, so it is the last resort.
		L0StopWritesThreshold: 200,
		// Reclaims the space of removed replicas on a node without writes.
		FlushDelayDeleteRange: time.Minute,
		MaxOpenFiles:          10_000,
		CompactionConcurrencyRange: func() (lower, upper int) {
			return 1, max(1, runtime.GOMAXPROCS(0)/2)
		},
		EventListener: &pebble.EventListener{
			// Pebble would retry forever, and stall writes once the memtables are full.
			FlushEnd: func(info pebble.FlushInfo) { logger.exitOnDiskError("flush", info.Err) },
			CompactionEnd: func(info pebble.CompactionInfo) {
				logger.exitOnDiskError("compaction", info.Err)
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				logger.logger.Warn("storage engine stalls writes", "reason", info.Reason)
			},
		},
	}
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // inherited by the other levels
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

// exitOnDiskError ignores errors that are not from a system call, such as a cancelled compaction.
func (l pebbleLogger) exitOnDiskError(operation string, err error) {
	if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError {
		l.Fatalf("%s: %v", operation, err)
	}
}

type pebbleEngine struct {
	pebbleReader
	*readMonitor
	db               *pebble.DB
	options          *pebble.Options
	log              *fileLog
	stagingDirectory string
	collector        *pebbleCollector
}

func (e *pebbleEngine) Close() error {
	e.collector.detach()
	return errors.Join(e.log.close(), e.db.Close())
}

func (e *pebbleEngine) GetLog() Log { return e.log }

func (e *pebbleEngine) NewBatch() Batch { return &pebbleBatch{db: e.db} }

// Sync relies on Pebble syncing each log file before it starts the next.
func (e *pebbleEngine) Sync() error { return e.db.LogData(nil, pebble.Sync) }

func (e *pebbleEngine) NewSnapshot() Snapshot { return pebbleReader{e.db.NewSnapshot()} }

// pebbleReader wraps a database or a snapshot.
type pebbleReader struct {
	reader pebble.Reader
}

func (r pebbleReader) Close() error { return r.reader.Close() }

func (r pebbleReader) Get(key []byte) ([]byte, error) {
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
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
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
	db    *pebble.DB
	batch *pebble.Batch
}

func (b *pebbleBatch) getBatch() *pebble.Batch {
	if b.batch == nil {
		b.batch = b.db.NewBatch()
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
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
