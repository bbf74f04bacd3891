package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

var (
	rowEngineSpan       = keys.SpansByKind["rows"]
	partialSnapshotSpan = kv.Span{Start: keys.GetPartialSnapshot(0)[:1], End: kv.GetPrefixEnd(keys.GetPartialSnapshot(0)[:1])}
)

// checkedEngine ends the run at the write that breaks an invariant of a store's disk. A client would observe the effect only after
// further faults. Its reads use snapshots, which no fault stalls.
//
//   - While a store has a partial snapshot, only its pieces change the rows of its span. They are ingestions.
//   - Every row belongs to a stored region or to a partial snapshot. So the span of an empty replica has no rows.
type checkedEngine struct {
	engine.Engine
	node *node
	// partialRegions are the descriptors of the partial snapshots after the last batch.
	partialRegions []*wire.Region
}

func newCheckedEngine(n *node) *checkedEngine {
	return &checkedEngine{Engine: n.engine, node: n, partialRegions: listPartialRegions(n.engine.NewSnapshot())}
}

func listPartialRegions(reader engine.Reader) (regions []*wire.Region) {
	disk.ScanReader(reader, partialSnapshotSpan, func(key, value []byte) bool {
		if bytes.Equal(key, keys.GetPartialSnapshot(keys.GetRegionID(key))) {
			stored := &format.PartialSnapshot{}
			disk.Decode(key, value, stored)
			regions = append(regions, stored.Region.ToWire())
		}
		return true
	})
	return regions
}

func listStoredRegions(reader engine.Reader) (regions []*wire.Region) {
	disk.ScanReader(reader, keys.RegionStates, func(key, value []byte) bool {
		if keys.GetStateKind(key) == keys.RegionState && keys.GetRegionID(key) != wire.SystemRegionID {
			stored := &format.RegionState{}
			disk.Decode(key, value, stored)
			regions = append(regions, stored.Region.ToWire())
		}
		return true
	})
	return regions
}

func (e *checkedEngine) reportViolation(invariant, details string) {
	w := e.node.world
	w.Stop(fmt.Errorf("at %v: violation of an invariant (%s) at %v: on %s, %s", w.PeekTime(), invariant, w.PeekTime(), e.node.address, details))
}

// checkRowOwners looks for a row in the gaps between the stored descriptors.
func (e *checkedEngine) checkRowOwners() {
	reader := e.NewSnapshot()
	regions := append(listStoredRegions(reader), listPartialRegions(reader)...)
	slices.SortFunc(regions, func(a, b *wire.Region) int { return bytes.Compare(a.Start, b.Start) })
	start := rowEngineSpan.Start
	checkGap := func(end []byte) {
		if bytes.Compare(start, end) < 0 {
			disk.ScanReader(reader, kv.Span{Start: start, End: end}, func(key, _ []byte) bool {
				e.reportViolation("every row has a region", fmt.Sprintf("no region contains engine key %q", key))
				return false
			})
		}
	}
	for _, region := range regions {
		span := mvcc.GetEngineSpan(region.GetSpan())
		checkGap(span.Start)
		start = slices.MaxFunc([][]byte{start, span.End}, bytes.Compare)
	}
	checkGap(rowEngineSpan.End)
}

// NewIngestion precedes every snapshot that is not resumable, and every piece.
func (e *checkedEngine) NewIngestion(spans []kv.Span) (engine.Ingestion, error) {
	e.checkRowOwners()
	ingestion, err := e.Engine.NewIngestion(spans)
	return checkedIngestion{ingestion, e}, err
}

type checkedIngestion struct {
	engine.Ingestion
	engine *checkedEngine
}

func (i checkedIngestion) Commit() error {
	defer i.engine.checkRowOwners()
	return i.Ingestion.Commit()
}

func (e *checkedEngine) NewBatch() engine.Batch {
	return &checkedBatch{Batch: e.Engine.NewBatch(), engine: e}
}

type checkedBatch struct {
	engine.Batch
	engine *checkedEngine
	// changedRows are ranges of engine keys. They are recorded only while the store has a partial snapshot.
	changedRows []kv.Span
	// discardedIDs are the regions whose partial snapshots the batch deletes.
	discardedIDs      []uint64
	hasChangedPartial bool
}

func (b *checkedBatch) recordChange(span kv.Span) {
	b.hasChangedPartial = b.hasChangedPartial || partialSnapshotSpan.Contains(span.Start)
	if len(b.engine.partialRegions) > 0 && rowEngineSpan.Contains(span.Start) {
		b.changedRows = append(b.changedRows, kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
}

func (b *checkedBatch) Set(key, value []byte) {
	b.recordChange(kv.Span{Start: key})
	b.Batch.Set(key, value)
}

func (b *checkedBatch) Delete(key []byte) {
	if partialSnapshotSpan.Contains(key) {
		b.discardedIDs = append(b.discardedIDs, keys.GetRegionID(key))
	}
	b.recordChange(kv.Span{Start: key})
	b.Batch.Delete(key)
}

func (b *checkedBatch) DeleteRange(lower, upper []byte) {
	b.recordChange(kv.Span{Start: lower, End: upper})
	b.Batch.DeleteRange(lower, upper)
}

func (b *checkedBatch) Commit() error {
	err, e := b.Batch.Commit(), b.engine
	for _, region := range e.partialRegions {
		index := slices.IndexFunc(b.changedRows, mvcc.GetEngineSpan(region.GetSpan()).Overlaps)
		if err == nil && index >= 0 && !slices.Contains(b.discardedIDs, region.Id) {
			e.reportViolation("only pieces change the rows of a partial snapshot", fmt.Sprintf("a batch changes engine key %q of region %d", b.changedRows[index].Start, region.Id))
		}
	}
	if b.hasChangedPartial {
		e.partialRegions = listPartialRegions(e.NewSnapshot())
		e.checkRowOwners()
	}
	*b = checkedBatch{Batch: b.Batch, engine: e}
	return err
}
