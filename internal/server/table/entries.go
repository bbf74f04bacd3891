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

// rowChange moves a row from oldFields to fields; nil means absent.
type rowChange struct {
	primaryKey        []byte // without the table's prefix
	oldFields, fields []value.Value
	changesExpiry     bool // so the entries that stay are written too
}

func (c *rowChange) affectsIndex(target *schema.Index) bool {
	return c.changesExpiry || c.oldFields == nil || c.fields == nil || slices.ContainsFunc(target.Columns, func(column *schema.Column) bool {
		return column.ID < len(c.fields) && c.oldFields[column.ID] != c.fields[column.ID]
	})
}

// appendIndexWrites appends the writes of the entries that change adds or removes. An entry that stays is not written, so the
// queries that only scanned it are not invalidated. With isBackfilling, the old row may have no entries yet, and may violate the indexes.
func (s *Session) appendIndexWrites(pairs []kv.Pair, indexes []*schema.Index, change *rowChange, isBackfilling bool) ([]kv.Pair, error) {
	for _, target := range indexes {
		if !change.affectsIndex(target) {
			continue
		}
		if kind, isAggregate := target.Kind.(*aggregate.Kind); isAggregate {
			var err error
			if pairs, err = s.appendDeltaWrites(pairs, kind, change, isBackfilling); err != nil {
				return nil, err
			}
			continue
		}
		s.recordRankedChange(target, change.primaryKey)
		oldEntries, entries, err := s.listEntries(target, change)
		if err != nil {
			return nil, err
		}
		for _, entry := range oldEntries {
			if hasEntry(entries, entry) || len(entry.Key) > MaxKeyBytes {
				continue
			}
			if isBackfilling && entry.IsExclusive {
				owner, err := s.readOwner(entry, false)
				if err != nil {
					return nil, err
				}
				if owner != nil && !bytes.Equal(owner, change.primaryKey) {
					continue
				}
			}
			pairs = append(pairs, kv.Pair{Key: entry.Key})
		}
		for _, entry := range entries {
			isOld := hasEntry(oldEntries, entry)
			if isOld && !change.changesExpiry && bytes.Equal(entry.Payload, oldEntries[0].Payload) {
				continue
			}
			if !isOld || isBackfilling {
				if err := s.checkNewEntry(target, entry, change.primaryKey); err != nil {
					return nil, err
				}
			}
			pairs = append(pairs, entry.ToPair(change.primaryKey))
		}
	}
	return pairs, nil
}

// listEntries returns slices that are valid until its next call.
func (s *Session) listEntries(target *schema.Index, change *rowChange) (oldEntries, entries []index.Entry, err error) {
	s.entries = s.entries[:0]
	if change.oldFields != nil {
		// Only a row that no backfill has reached can fail, and such a row has no entries.
		if listed, err := target.Kind.AppendEntries(s.entries, change.oldFields, change.primaryKey); err == nil {
			s.entries = listed
		}
	}
	oldCount := len(s.entries)
	if change.fields != nil {
		s.entries, err = target.Kind.AppendEntries(s.entries, change.fields, change.primaryKey)
	}
	return s.entries[:oldCount], s.entries[oldCount:], err
}

func hasEntry(sorted []index.Entry, entry index.Entry) bool {
	_, isFound := slices.BinarySearchFunc(sorted, entry, func(a, b index.Entry) int { return bytes.Compare(a.Key, b.Key) })
	return isFound
}

func (s *Session) checkNewEntry(target *schema.Index, entry index.Entry, primaryKey []byte) error {
	if err := target.CheckKeySize(entry.Key); err != nil || !entry.IsExclusive {
		return err
	}
	owner, err := s.readOwner(entry, true)
	if err == nil && owner != nil && !bytes.Equal(owner, primaryKey) {
		return newDuplicateError(target, owner)
	}
	return err
}

// readOwner returns the primary key of the row that has an exclusive entry, or nil.
func (s *Session) readOwner(entry index.Entry, isBeforeWrite bool) ([]byte, error) {
	stored, err := s.readValue(entry.Key, isBeforeWrite)
	return index.GetPrimaryKey(kv.Pair{Key: entry.Key, Value: stored}), err
}

// AddEntryPrefetch queues for Prefetch the keys that a write of the row with fields reads in unique indexes. fields may be invalid.
func (s *Session) AddEntryPrefetch(table *schema.Table, fields []value.Value) error {
	for _, key := range table.ListExclusiveKeys(fields) {
		s.queued.add(append(s.queued.buffer, key...))
	}
	return s.prefetchIfFull()
}

// newDuplicateError names the other row only in the Detail, since the caller may not be allowed to read it.
func newDuplicateError(target *schema.Index, otherPrimaryKey []byte) *function.Error {
	failure := function.NewUsageError("%s", target.DescribeDuplicate("another row"))
	failure.Detail = fmt.Sprintf("%s (its primary key is %s)", failure.Message, formatPrimaryKey(otherPrimaryKey))
	return failure
}

// formatPrimaryKey returns the components of primaryKey as a JSON array.
func formatPrimaryKey(primaryKey []byte) []byte {
	formatted := []byte{'['}
	for component, rest, ok := value.CutKey(primaryKey); ok; component, rest, ok = value.CutKey(rest) {
		formatted = append(component.AppendJSON(formatted), ',')
	}
	return value.CloseList(formatted, ']')
}

// appendReferencedKey appends the key of the row that a secondary index entry refers to.
func appendReferencedKey(dst []byte, source *schema.Index, entry kv.Pair) ([]byte, error) {
	primaryKey := index.GetPrimaryKey(entry)
	if len(primaryKey) == 0 {
		return nil, newCorruptEntryError(source.Name, entry.Key)
	}
	return append(append(dst, source.Table.Primary.Prefix...), primaryKey...), nil
}
