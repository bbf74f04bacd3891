package scheduler

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/patch"
)

// retainedReadTable implements patch.RetainedReads. The passes of a herd are further apart than the history that the cache
// keeps of a large row that changes often.
type retainedReadTable struct{ stampedCache[*retainedRead] }

type retainedRead struct {
	key       patch.ReadKey
	pairs     []kv.Pair
	byteCount int
}

func (r *retainedRead) getByteCount() int          { return r.byteCount }
func (r *retainedRead) getTimestamp() kv.Timestamp { return r.key.At }

func hashRead(key patch.ReadKey) uint64 {
	return xxh3.HashSeed(key.Span.End, xxh3.HashSeed(key.Span.Start, key.At)+uint64(key.RowLimit))
}

// LoadRead implements patch.RetainedReads.
func (t *retainedReadTable) LoadRead(key patch.ReadKey) (pairs []kv.Pair, exists bool) {
	found := t.loadEntry(hashRead(key))
	if found == nil || !found.key.IsEqual(key) {
		return nil, false
	}
	return found.pairs, true
}

// StoreRead implements patch.RetainedReads.
func (t *retainedReadTable) StoreRead(key patch.ReadKey, pairs []kv.Pair) {
	const structBytes, pairBytes = 256, 48
	if _, exists := t.LoadRead(key); exists {
		return
	}
	read := &retainedRead{key: key, byteCount: structBytes + len(key.Span.Start) + len(key.Span.End)}
	for _, pair := range pairs {
		read.byteCount += pairBytes + len(pair.Key) + len(pair.Value)
	}
	if int64(read.byteCount) > t.limitBytes/2 {
		return
	}
	read.key.Span, read.pairs = kv.Span{Start: bytes.Clone(key.Span.Start), End: bytes.Clone(key.Span.End)}, make([]kv.Pair, len(pairs))
	for index, pair := range pairs {
		read.pairs[index] = kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)}
	}
	t.storeEntry(hashRead(key), read)
}
