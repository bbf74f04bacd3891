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

// wholeStager keeps a snapshot outside the engine until it is installed.
type wholeStager struct {
	keyChecker
	first         *wire.SnapshotChunk
	store         engine.Engine
	ingestion     engine.Ingestion
	maxBatchBytes int
	// While isSmall, the pairs stay in memory. They are then written by a batch, which deletes nothing.
	isSmall bool
	pairs   kv.PackedPairs
}

func newWholeStager(limits *Limits, target Target, first *wire.SnapshotChunk) *wholeStager {
	s := &wholeStager{first: first, store: target.Engine, maxBatchBytes: maxBatchChunkCount * limits.ChunkBytes}
	s.isSmall = target.Replaced == nil && !hasRows(s.store, first.Region)
	// A replica that missed splits is wider than the snapshot, and drops the rest as well.
	replaced := target.Replaced
	if bytes.Compare(replaced.GetEnd(), first.Region.End) <= 0 {
		replaced = first.Region
	}
	spans := append(keys.GetReplicatedSpans(replaced), keys.GetLogSpan(replaced.Id), keys.GetLogStateSpan(replaced.Id))
	slices.SortFunc(spans, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	var err error
	s.ingestion, err = s.store.NewIngestion(spans)
	disk.Check(err)
	return s
}

// hasRows reports whether the span of an empty replica has rows or request records, which an earlier release could leave without a region.
func hasRows(reader engine.Reader, region *wire.Region) (isFound bool) {
	for _, span := range keys.GetReplicatedSpans(region) {
		disk.ScanReader(reader, span, func(_, _ []byte) bool {
			isFound = true
			return false
		})
	}
	return isFound
}

func (s *wholeStager) stageChunk(chunk *wire.SnapshotChunk) bool {
	if !s.checkPairs(chunk, keys.GetReplicatedSpans(s.first.Region)) || chunk.IsLast && !s.hasRegionState {
		return false
	}
	s.stagePairs(chunk.Pairs)
	return true
}

func (s *wholeStager) stagePairs(pairs kv.PackedPairs) {
	s.pairs = append(s.pairs, pairs...)
	s.isSmall = s.isSmall && len(s.pairs) <= s.maxBatchBytes
	if !s.isSmall {
		for pair := range s.pairs.All() {
			disk.Check(s.ingestion.Set(pair.Key, pair.Value))
		}
		s.pairs = s.pairs[:0]
	}
}

func (s *wholeStager) install(logState *format.LogState) {
	encoded, err := logState.MarshalVT()
	disk.Check(err)
	s.stagePairs(kv.PackPairs([]kv.Pair{{Key: keys.GetLogState(s.first.RegionId), Value: encoded}}))
	if s.isSmall {
		writeDurably(disk.New(s.store), s.pairs)
	} else {
		disk.Check(s.ingestion.Commit())
	}
}

func (s *wholeStager) discard() { s.ingestion.Discard() }

// writeDurably adds pairs to the batch of d, and blocks until that batch is durable.
func writeDurably(d *disk.Disk, pairs kv.PackedPairs) {
	for pair := range pairs.All() {
		d.Set(pair.Key, pair.Value)
	}
	disk.Check(d.Flush().Sync())
}
