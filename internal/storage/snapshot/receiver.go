package snapshot

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// maxBatchChunkCount is the size, in full chunks, of the largest snapshot that is an ordinary write. An ingestion takes
// five files and their syncs, and makes the engine flush its memtable.
const maxBatchChunkCount = 16

// Receiver is one incoming transfer. It is staged outside the engine, and until it is installed, in one atomic step, the
// replica keeps its old state and log. It is not safe for concurrent use.
type Receiver struct {
	First     *wire.SnapshotChunk
	limits    *Limits
	store     engine.Engine
	ingestion engine.Ingestion
	sequence  uint64
	// Of the pairs so far:
	lastKey        []byte
	hasRegionState bool
	// While isSmall, the pairs stay in memory.
	isSmall bool
	pairs   kv.PackedPairs
}

// NewReceiver starts the transfer of first, to a replica whose current descriptor is replaced, or nil. It returns nil if the
// node is receiving too many.
func NewReceiver(limits *Limits, store engine.Engine, first *wire.SnapshotChunk, replaced *wire.Region) *Receiver {
	if !limits.addTransfers(&limits.incomingCount, 1) {
		return nil
	}
	r := &Receiver{First: first, limits: limits, store: store, isSmall: replaced == nil}
	// A replica that missed splits is wider than the snapshot, and drops the rest as well.
	if bytes.Compare(replaced.GetEnd(), first.Region.End) <= 0 {
		replaced = first.Region
	}
	spans := append(keys.GetReplicatedSpans(replaced), keys.GetLogSpan(replaced.Id), keys.GetLogStateSpan(replaced.Id))
	slices.SortFunc(spans, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	var err error
	r.ingestion, err = store.NewIngestion(spans)
	disk.Check(err)
	return r
}

// Receive stages the next chunk. It reports false for any other, and refuses one that comes too early or is malformed.
func (r *Receiver) Receive(chunk *wire.SnapshotChunk) (isNext, isRefused bool) {
	if chunk.Sequence != r.sequence+1 || !r.checkPairs(chunk) {
		return false, chunk.Sequence > r.sequence
	}
	r.sequence = chunk.Sequence
	r.stagePairs(chunk.Pairs)
	return true, false
}

// checkPairs reports whether the keys ascend and belong to the region, and whether a last chunk completes a state.
func (r *Receiver) checkPairs(chunk *wire.SnapshotChunk) bool {
	spans, stateKey := keys.GetReplicatedSpans(r.First.Region), keys.GetState(r.First.RegionId, keys.RegionState)
	return kv.PackedPairs(chunk.Pairs).IsValid(func(pair kv.Pair) bool {
		if bytes.Compare(pair.Key, r.lastKey) <= 0 || !slices.ContainsFunc(spans, func(span kv.Span) bool { return span.Contains(pair.Key) }) {
			return false
		}
		r.lastKey, r.hasRegionState = pair.Key, r.hasRegionState || bytes.Equal(pair.Key, stateKey)
		return true
	}) && (!chunk.IsLast || r.hasRegionState)
}

func (r *Receiver) stagePairs(pairs kv.PackedPairs) {
	r.pairs = append(r.pairs, pairs...)
	if r.isSmall = r.isSmall && len(r.pairs) <= maxBatchChunkCount*r.limits.ChunkBytes; !r.isSmall {
		for pair := range r.pairs.All() {
			disk.Check(r.ingestion.Set(pair.Key, pair.Value))
		}
		r.pairs = r.pairs[:0]
	}
}

// Install replaces the replica's state and log, and blocks until that is durable.
func (r *Receiver) Install(logState *format.LogState) {
	encoded, err := logState.MarshalVT()
	disk.Check(err)
	if r.stagePairs(kv.PackPairs([]kv.Pair{{Key: keys.GetLogState(r.First.RegionId), Value: encoded}})); !r.isSmall {
		disk.Check(r.ingestion.Commit())
		return
	}
	d := disk.New(r.store)
	for pair := range r.pairs.All() {
		d.Set(pair.Key, pair.Value)
	}
	disk.Check(d.Flush().Sync())
}

// Close releases the transfer's resources.
func (r *Receiver) Close() {
	r.ingestion.Discard()
	r.limits.addTransfers(&r.limits.incomingCount, -1)
}
