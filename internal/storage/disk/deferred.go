package disk

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/readset/readset/internal/storage/engine"
)

const (
	// These limits bound the time for which one flush occupies its task to about a millisecond.
	maxDeferredBytes     = 128 << 10
	maxDeferredPairCount = 512
	// maxBatchPairCount divides a flush, since Pebble makes each later batch, of any region, wait until a batch is in its memory table.
	maxBatchPairCount = 128
)

// DeferredWrites are pairs that reach the engine with the next read or other write of their Disk, in key order. A follower reads
// nothing, so it inserts hundreds of pairs at once, which costs less than half as much for each. journal/storage-cpu.md has the measurements.
// A crash may keep any part of them, so the log must write them again.
type DeferredWrites struct {
	buffer *pairBuffer // nil while there are none, since each region has a Disk
}

type pairBuffer struct {
	data  []byte
	pairs []pairOffsets
}

type pairOffsets struct {
	key, value, end int
}

var pairBufferPool = sync.Pool{New: func() any { return new(pairBuffer) }}

// Set implements engine.Setter.
func (w *DeferredWrites) Set(key, value []byte) {
	if w.buffer == nil {
		w.buffer = pairBufferPool.Get().(*pairBuffer)
	}
	b, start := w.buffer, len(w.buffer.data)
	b.data = append(append(b.data, key...), value...)
	b.pairs = append(b.pairs, pairOffsets{start, start + len(key), len(b.data)})
}

// Put writes a record and returns its size.
func (w *DeferredWrites) Put(key []byte, record Record) int { return putRecord(w, key, record) }

func (w *DeferredWrites) isFull() bool {
	return w.buffer != nil && (len(w.buffer.data) >= maxDeferredBytes || len(w.buffer.pairs) >= maxDeferredPairCount)
}

// moveTo keeps the order of the writes to one key. If batch has no other writes, it commits all but the last few.
func (w *DeferredWrites) moveTo(batch engine.Batch) {
	b := w.buffer
	if b == nil {
		return
	}
	slices.SortFunc(b.pairs, func(first, second pairOffsets) int {
		return cmp.Or(bytes.Compare(b.data[first.key:first.value], b.data[second.key:second.value]), cmp.Compare(first.key, second.key))
	})
	canCommit := batch.IsEmpty()
	for index, pair := range b.pairs {
		if canCommit && index > 0 && index%maxBatchPairCount == 0 {
			Check(batch.Commit())
		}
		batch.Set(b.data[pair.key:pair.value], b.data[pair.value:pair.end])
	}
	if w.buffer = nil; cap(b.data) <= 4*maxDeferredBytes {
		b.data, b.pairs = b.data[:0], b.pairs[:0]
		pairBufferPool.Put(b)
	}
}
