package table

import (
	"math"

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

// AddPrefetch checks a primary key as Get does, and queues its row for Prefetch.
func (s *Session) AddPrefetch(table *schema.Table, key []value.Value) error {
	extended, err := appendRowKey(s.queued.buffer, table, key)
	if err != nil {
		return err
	}
	s.queued.add(extended)
	if len(s.queued.keys) == maxBatchSize {
		return s.Prefetch()
	}
	return nil
}

// Prefetch loads the queued rows in one storage round trip, so that Get finds them cached.
func (s *Session) Prefetch() error { return s.prefetchBatch(&s.queued) }

func appendRowKey(dst []byte, table *schema.Table, key []value.Value) ([]byte, error) {
	if len(key) != len(table.Primary.Columns) {
		return nil, function.NewUsageError("the primary key of table %q has %d fields, got %d values",
			table.Name, len(table.Primary.Columns), len(key))
	}
	return appendKeyPrefix(dst, table.Primary, key)
}

// appendKeyPrefix appends the prefix of the keys whose first fields equal values.
func appendKeyPrefix(dst []byte, index *schema.Index, values []value.Value) ([]byte, error) {
	start := len(dst)
	dst = append(dst, index.Prefix...)
	for position, component := range values {
		if err := checkKeyComponent(index, position, component); err != nil {
			return nil, err
		}
		dst = component.AppendKey(dst)
	}
	return dst, checkKeySize(index, dst[start:])
}

// checkKeyComponent refuses a value of a type that the field cannot hold. It would match no row,
// which hides the mistake.
func checkKeyComponent(index *schema.Index, position int, component value.Value) error {
	if position >= len(index.Columns) {
		return function.NewUsageError("index %q of table %q has only %d fields, with the primary key",
			index.Name, index.Table.Name, len(index.Columns))
	}
	column := index.Columns[position]
	if column.Kinds.Has(component.Kind) && !math.IsNaN(component.Number) {
		return nil
	}
	actual := component.Kind.String()
	if column.Kinds.Has(component.Kind) {
		actual = "NaN"
	}
	return function.NewUsageError("index %q of table %q: field %q: expected %v, got %s",
		index.Name, index.Table.Name, column.Name, column.Validator, actual)
}

func checkKeySize(index *schema.Index, key []byte) error {
	if len(key) > MaxKeyBytes {
		return function.NewLimitError("index %q of table %q: the key of %d bytes exceeds the limit of %d",
			index.Name, index.Table.Name, len(key), MaxKeyBytes)
	}
	return nil
}
