package table

import (
	"slices"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// maxBatchSize limits the rows of one scan or prefetch.
const maxBatchSize = 4096

// Get returns the row with the primary key, or nil.
func (s *Session) Get(table *schema.Table, key []value.Value) (value.Row, error) {
	rowKey, err := appendRowKey(s.key[:0], table, key)
	if err != nil {
		return nil, err
	}
	s.key = rowKey
	return s.read(rowKey)
}

// KeyBatch packs encoded row keys into one reusable buffer. The zero value is empty.
type KeyBatch struct {
	buffer []byte
	keys   [][]byte
}

// AddKey checks a primary key as Session.Get does, and appends it.
func (b *KeyBatch) AddKey(table *schema.Table, key []value.Value) error {
	extended, err := appendRowKey(b.buffer, table, key)
	if err == nil {
		b.add(extended)
	}
	return err
}

// add takes the result of appending one key to b.buffer.
func (b *KeyBatch) add(extended []byte) {
	b.keys = append(b.keys, slices.Clip(extended[len(b.buffer):]))
	b.buffer = extended
}

// Reset empties the batch.
func (b *KeyBatch) Reset() { b.buffer, b.keys = b.buffer[:0], b.keys[:0] }

// GetBatch calls visit with the row of each key, or nil, in order. It reads the uncached rows in few
// storage round trips.
func (s *Session) GetBatch(batch *KeyBatch, visit func(value.Row) error) error {
	for keys := range slices.Chunk(batch.keys, maxBatchSize) {
		if err := s.prefetchKeys(keys); err != nil {
			return err
		}
		for _, key := range keys {
			row, err := s.read(key)
			if err == nil {
				err = visit(row)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// AddPrefetch checks a primary key as Get does, and queues its row for Prefetch.
func (s *Session) AddPrefetch(table *schema.Table, key []value.Value) error {
	if err := s.queued.AddKey(table, key); err != nil {
		return err
	}
	s.addMarkerKeys(&s.queued, table, s.queued.keys[len(s.queued.keys)-1:])
	return s.prefetchIfFull()
}

func (s *Session) prefetchIfFull() error {
	if len(s.queued.keys) < maxBatchSize {
		return nil
	}
	return s.Prefetch()
}

// Prefetch loads the queued rows in one storage round trip, so that Get finds them cached.
func (s *Session) Prefetch() error {
	defer s.queued.Reset()
	return s.prefetchKeys(s.queued.keys)
}

// prefetchKeys loads keys if one round trip can replace several.
func (s *Session) prefetchKeys(keys [][]byte) error {
	if s.err == nil && len(keys) > 1 {
		if err := s.call.Snapshot.Prefetch(keys); err != nil {
			return s.Abort(err)
		}
	}
	return s.err
}

func appendRowKey(dst []byte, table *schema.Table, key []value.Value) ([]byte, error) {
	if len(key) != len(table.Primary.Columns) {
		return nil, function.NewUsageError("the primary key of table %q has %d fields, got %d values",
			table.Name, len(table.Primary.Columns), len(key))
	}
	primary, start := table.Primary, len(dst)
	dst = append(dst, primary.Prefix...)
	for fieldIndex, component := range key {
		if !primary.Accepts(fieldIndex, component) {
			return nil, primary.NewComponentError(fieldIndex, component)
		}
		dst = component.AppendKey(dst)
	}
	return dst, primary.CheckKeySize(dst[start:])
}
