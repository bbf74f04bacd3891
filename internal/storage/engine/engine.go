// Package engine is the ordered key-value store under a storage node: Pebble in production, and a
// crashable in-memory tree in the simulation.
package engine

import (
	"iter"

	"github.com/readset/readset/internal/cluster/kv"
)

// Engine is a durable map ordered by bytes.Compare. It is safe for concurrent use. Any error is a
// disk failure, after which the node stops.
//
// Batches are atomic, and become durable in commit order: a crash keeps a prefix of them that
// includes every batch committed before the last completed Sync began.
type Engine interface {
	Reader
	NewBatch() Batch
	// Sync blocks until every batch committed before the call is durable.
	Sync() error
	// NewSnapshot returns an immutable view of the committed batches.
	NewSnapshot() Snapshot
	// NewIngestion prepares to replace all contents of spans, which are sorted, disjoint ranges.
	NewIngestion(spans []kv.Span) (Ingestion, error)
	// AddTable atomically and durably sets pairs, whose keys ascend, after making every committed batch durable. Where the engine has no
	// keys between them, it never has to write them again. It keeps neither a key nor a value.
	AddTable(pairs iter.Seq2[[]byte, []byte]) error
	// GetLog returns the write-ahead log, whose durability is independent of that of the batches.
	GetLog() Log
	// IsCopy reports whether the engine was opened on a copy of a store's files, which may be outdated. So does each later
	// engine on those files, until one calls AcceptCopy.
	IsCopy() bool
	AcceptCopy() error
	// GetCopyState returns the state that an earlier engine on this copy set. A further copy of the files starts without one.
	GetCopyState() CopyState
	// SetCopyState returns when state is durable, and later engines report IsCopy. It must precede AcceptCopy.
	SetCopyState(state CopyState) error
	// TickReads returns how many of its calls in a row some read of the disk has outlasted. One task calls it.
	TickReads() (stalledTickCount int)
	// SetDiskWaitObserver replaces the observer of the reads that find their bytes in no cache.
	SetDiskWaitObserver(observer DiskWaitObserver)
	Close() error
}

// DiskWaitObserver is called by the reading task, before and after it waits. It must neither block nor call the engine.
type DiskWaitObserver interface {
	BeginDiskWait()
	EndDiskWait()
}

// CopyState is what a copy has learned about the other stores, and cannot learn again once one has discarded its data.
type CopyState struct {
	// IsClusterCopy means that the store and all that verified it started on copies.
	IsClusterCopy bool `json:"isClusterCopy"`
	// DiscardedStoreIDs are those among them that reported their own copy to be outdated.
	DiscardedStoreIDs []uint64 `json:"discardedStoreIds"`
}

// Log is a sequence of frames, divided into numbered segments. One task may call Append while another calls
// the other methods.
type Log interface {
	// Replay visits the frames from before the engine was opened, once. They stay valid.
	Replay(visit func(frame []byte) error) error
	// Append returns when frame, which must not be empty, is durable. It does not keep frame.
	Append(frame []byte) error
	// StartSegment puts later frames in a new segment, and returns its number.
	StartSegment() (uint64, error)
	// RemoveSegments discards the segments below number, oldest first.
	RemoveSegments(number uint64) error
}

// Reader reads committed batches.
type Reader interface {
	// Get returns a copy of the value of key, or nil if it is absent.
	Get(key []byte) ([]byte, error)
	// NewIterator returns an unpositioned iterator over [lower, upper) as of this call.
	NewIterator(lower, upper []byte) (Iterator, error)
}

// Snapshot is a Reader that does not change.
type Snapshot interface {
	Reader
	Close() error
}

// Iterator scans a range. Positioning methods report whether it is on a pair. Key and Value are
// valid until the next positioning call. Next and Prev require a position on a pair. Close returns
// the first error that any positioning call met.
type Iterator interface {
	// SetBounds unpositions the iterator and changes its range to [lower, upper), which it copies.
	// The iterator keeps its view of the data.
	SetBounds(lower, upper []byte)
	SeekGE(key []byte) bool
	// SeekPrefixGE is SeekGE for bounds that hold only the versions of one user key, and key. It skips tables by their Bloom
	// filters. Prev must not follow.
	SeekPrefixGE(key []byte) bool
	SeekLT(key []byte) bool
	First() bool
	Next() bool
	Prev() bool
	Key() []byte
	Value() []byte
	Close() error
}

// Setter writes pairs, which it copies.
type Setter interface {
	Set(key, value []byte)
}

// Batch buffers writes, and copies their arguments. One task uses it at a time.
type Batch interface {
	Setter
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
	IsEmpty() bool
	// Commit makes the writes visible without waiting for the disk, and empties the batch for reuse.
	Commit() error
}

// Ingestion stages the new contents of some spans outside the engine, in bounded memory.
type Ingestion interface {
	// Set adds a pair inside the spans. Keys must ascend.
	Set(key, value []byte) error
	// Truncate removes the keys from end on from the spans. end must be above every pair, and only Commit may follow.
	Truncate(end []byte)
	// Commit atomically and durably replaces the spans, after making every committed batch durable.
	Commit() error
	// Discard releases the staged pairs. It does nothing after Commit.
	Discard()
}
