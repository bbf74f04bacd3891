package cache

import (
	"bytes"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
)

// From the activation of a longer lifetime until the end of its rewrite, a table is extended: a value whose stored expiry has passed
// since schema.Table.ExtensionTime is in doubt, since its row may be live under the new lifetime. Every read of storage at such a stamp
// returns those values, so the cache has them, as it has from any read before the activation. The row then decides.

// Catalog is the source of schemas.
type Catalog interface {
	GetSchema(at kv.Stamp) (*schema.Schema, error)
	// FindSchema is GetSchema without blocking. It returns nil if the schema is not loaded.
	FindSchema(at kv.Stamp) *schema.Schema
}

// SetCatalog must precede the first run that reads a table. Without it, no table counts as extended.
func (c *Cache) SetCatalog(catalog Catalog) { c.catalog.Store(&catalog) }

// emptySchema stands for the schema of a cache without a Catalog.
var emptySchema schema.Schema

func (c *Cache) findSchema(at kv.Stamp) *schema.Schema {
	if catalog := c.catalog.Load(); catalog != nil {
		return (*catalog).FindSchema(at)
	}
	return &emptySchema
}

// GetExtensionTime returns 0, or a timestamp above which a stored expiry may be in doubt at the stamp. It does not block.
func (c *Cache) GetExtensionTime(at kv.Stamp) kv.Timestamp {
	if c.stoppedTime != nil {
		return 1 // a timestamp does not tell what has expired
	}
	if loaded := c.findSchema(at); loaded != nil {
		return loaded.GetFirstExtensionTime()
	}
	return 1
}

// findExtendedIndex returns the index of key if its table is extended. It may fail the snapshot.
func (s *Snapshot) findExtendedIndex(key []byte) *schema.Index {
	if len(key) == 0 || key[0] != kv.TablePrefix || s.err != nil {
		return nil
	}
	if s.schema == nil {
		s.schema = s.cache.findSchema(s.options.At)
	}
	if s.schema == nil {
		s.runBlocking(func() { s.schema, s.err = (*s.cache.catalog.Load()).GetSchema(s.options.At) })
	}
	if s.err != nil {
		return nil
	}
	return s.schema.FindExtendedIndex(key)
}

// includeDoubts makes each of ranges, none of which may cross the bound of an index, return its values in doubt.
func includeDoubts(ranges []kv.ReadRange, findExtendedIndex func(key []byte) *schema.Index) {
	for position := range ranges {
		if extended := findExtendedIndex(ranges[position].Span.Start); extended != nil {
			ranges[position].ExpiredAfter = extended.Table.ExtensionTime
		}
	}
}

// findRowKeyInDoubt returns the table of an expired value and the key of its row, or nil unless the value is in doubt.
func (s *Snapshot) findRowKeyInDoubt(expired kv.Pair) (*schema.Table, []byte) {
	extended := s.findExtendedIndex(expired.Key)
	content, expiry := kv.SplitExpiry(expired.Key, expired.Value)
	if extended == nil || expiry <= extended.Table.ExtensionTime {
		return nil, nil
	}
	primary := extended.Table.Primary
	if extended == primary {
		return extended.Table, expired.Key
	}
	return extended.Table, append(bytes.Clone(primary.Prefix), index.GetPrimaryKey(kv.Pair{Key: expired.Key, Value: content})...)
}

// readValue returns the content of the stored value of key, or nil if that has expired. It may fail the snapshot.
func (s *Snapshot) readValue(key, stored []byte) []byte {
	content := s.clock.ReadValue(key, stored)
	if content == nil && len(stored) > 0 {
		return s.readExpiredValue(kv.Pair{Key: key, Value: stored})
	}
	return content
}

// readExpiredValue returns the content of a value whose stored expiry has passed, if its row is live under a longer lifetime.
func (s *Snapshot) readExpiredValue(expired kv.Pair) []byte {
	table, rowKey := s.findRowKeyInDoubt(expired)
	if table == nil {
		return nil
	}
	row := expired
	content, storedExpiry := kv.SplitExpiry(expired.Key, expired.Value)
	if !bytes.Equal(rowKey, expired.Key) {
		row = kv.Pair{Key: rowKey, Value: s.getStoredValue(rowKey)}
	}
	if _, rowExpiry := kv.SplitExpiry(row.Key, row.Value); rowExpiry != storedExpiry {
		return nil // the entry is that of an earlier row with this key
	}
	expiry, err := table.ComputeExtendedExpiry(row)
	if err != nil {
		s.err = fmt.Errorf("table %q, key %q: %w", table.Name, row.Key, err)
	}
	if err != nil || expiry != 0 && expiry <= s.clock.Timestamp {
		return nil
	}
	s.clock.LimitValidity(expiry)
	return content
}

// prefetchRowsInDoubt fetches the rows that decide about the next entries of part, which would each take a round trip.
func (s *Snapshot) prefetchRowsInDoubt(progress *scan, part kv.Span, content entry) {
	extended := s.findExtendedIndex(part.Start)
	if extended == nil || extended == extended.Table.Primary {
		return
	}
	var rowKeys [][]byte
	remainingCount := progress.chooseLimit(true)
	content.visitPairs(part, progress.reverse, s.clock.Timestamp, func(key, stored []byte) bool {
		if kv.IsExpired(key, stored, s.clock.Timestamp) {
			if table, rowKey := s.findRowKeyInDoubt(kv.Pair{Key: key, Value: stored}); table != nil {
				rowKeys = append(rowKeys, rowKey)
			}
		}
		remainingCount--
		return remainingCount > 0
	})
	if len(rowKeys) > 0 {
		_ = s.Prefetch(rowKeys) // the error is s.err
	}
}
