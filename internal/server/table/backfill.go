package table

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Backfill checks a batch of existing rows against Table.Change, and collects their entries in the new indexes. A row that
// the change refuses causes a *RowViolation.
type Backfill struct {
	Table *schema.Table
	// ByteCount is the size of the rows and entries so far.
	ByteCount int

	entries   []kv.Pair
	exclusive []exclusiveEntry
	counted   []countedRow
}

// countedRow is a row for an aggregate index.
type countedRow struct {
	kv.Pair
	kind      *aggregate.Kind
	markerKey []byte
	fields    []value.Value
}

type exclusiveEntry struct {
	kv.Pair
	index *schema.Index
	row   value.Row
}

// AddRow adds a row of Table.
func (b *Backfill) AddRow(row kv.Pair) error {
	fields := make([]value.Value, len(b.Table.Columns))
	if err := value.Row(row.Value).Decode(fields); err != nil {
		return fmt.Errorf("table %q, key %q: %w", b.Table.Name, row.Key, err)
	}
	b.ByteCount += len(row.Key) + len(row.Value)
	firstIndex := len(b.entries)
	if err := b.addEntries(row, fields); err != nil {
		return newRowViolation(b.Table, row.Value, err)
	}
	addExpiry(b.entries[firstIndex:], b.Table.ComputeExpiry(fields))
	return nil
}

// GetEntries returns the writes so far, without those for aggregate indexes.
func (b *Backfill) GetEntries() []kv.Pair { return b.entries }

func (b *Backfill) addEntries(row kv.Pair, fields []value.Value) error {
	if err := b.Table.CheckChange(fields); err != nil {
		return err
	}
	primaryKey := row.Key[len(b.Table.Primary.Prefix):]
	for _, target := range b.Table.Change.NewIndexes {
		if kind, isAggregate := target.Kind.(*aggregate.Kind); isAggregate {
			b.counted = append(b.counted, countedRow{row, kind, kind.GetMarkerKey(primaryKey), fields})
			b.ByteCount += len(row.Key) + len(row.Value) // which bounds its marker and its delta
			continue
		}
		entries, err := target.Kind.AppendEntries(nil, fields, primaryKey)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := target.CheckKeySize(entry.Key); err != nil {
				return err
			}
			pair := entry.ToPair(primaryKey)
			b.entries, b.ByteCount = append(b.entries, pair), b.ByteCount+len(pair.Key)+len(pair.Value)
			if entry.IsExclusive {
				b.exclusive = append(b.exclusive, exclusiveEntry{pair, target, row.Value})
			}
		}
	}
	return nil
}

// Finish looks for duplicates, and returns the writes of the batch. snapshot must be the one from which the rows were read.
func (b *Backfill) Finish(snapshot function.Snapshot) ([]kv.Pair, error) {
	keys := make([][]byte, len(b.exclusive))
	for entryIndex, entry := range b.exclusive {
		keys[entryIndex] = entry.Key
	}
	for batch := range slices.Chunk(keys, maxBatchSize) {
		if err := snapshot.Prefetch(batch); err != nil {
			return nil, err
		}
	}
	written := map[string][]byte{}
	for _, entry := range b.exclusive {
		stored, err := snapshot.Get(entry.Key)
		if err != nil {
			return nil, err
		}
		if stored == nil {
			stored = written[string(entry.Key)]
		}
		if stored != nil && !bytes.Equal(stored, entry.Value) {
			owner := index.GetPrimaryKey(kv.Pair{Key: entry.Key, Value: stored})
			return nil, newRowViolation(b.Table, entry.row, newDuplicateError(entry.index, owner))
		}
		written[string(entry.Key)] = entry.Value
	}
	return b.appendDeltas(b.entries, snapshot)
}

// appendDeltas counts the rows that no mutation or earlier batch has counted.
func (b *Backfill) appendDeltas(writes []kv.Pair, snapshot function.Snapshot) ([]kv.Pair, error) {
	keys := make([][]byte, len(b.counted))
	for rowIndex, row := range b.counted {
		keys[rowIndex] = row.markerKey
	}
	if err := snapshot.Prefetch(keys); err != nil {
		return nil, err
	}
	changes, id := aggregate.Changes{}, aggregate.NewDeltaID()
	for _, row := range b.counted {
		marker, err := snapshot.Get(row.markerKey)
		if err != nil {
			return nil, err
		}
		if marker != nil {
			continue
		}
		slot, err := row.kind.ReadSlot(snapshot.Get, aggregate.FindWritableSlot(snapshot.GetClock().Timestamp))
		if err != nil {
			return nil, err
		}
		if err := row.kind.AddRow(changes, slot.Generation, id, row.fields, 1); err != nil {
			return nil, newRowViolation(b.Table, row.Value, err)
		}
		writes = append(writes, kv.Pair{Key: row.markerKey, Value: markerValue})
	}
	for key, delta := range changes {
		writes = append(writes, kv.Pair{Key: []byte(key), Value: delta.Encode()})
	}
	return writes, nil
}
