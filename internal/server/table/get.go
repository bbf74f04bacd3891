package table

import (
	"math"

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

// GetMany calls visit with each of count rows, or with nil for an absent one. It reads the
// uncached rows in batches. getKey returns the primary key at a position, which is used only until
// its next call. Neither callback may use the session.
func (s *Session) GetMany(table *schema.Table, count int,
	getKey func(position int) ([]value.Value, error), visit func(position int, row value.Row) error,
) error {
	for start := 0; start < count; start += maxBatchSize {
		s.batch.reset()
		for position := start; position < min(count, start+maxBatchSize); position++ {
			key, err := getKey(position)
			if err != nil {
				return err
			}
			extended, err := appendRowKey(s.batch.buffer, table, key)
			if err != nil {
				return err
			}
			s.batch.add(extended)
		}
		if err := s.prefetchBatch(); err != nil {
			return err
		}
		for offset, rowKey := range s.batch.keys {
			row, err := s.read(rowKey)
			if err == nil {
				err = visit(start+offset, row)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func appendRowKey(dst []byte, table *schema.Table, key []value.Value) ([]byte, error) {
	if len(key) != len(table.Primary.Columns) {
		return nil, newUsageError("the primary key of table %q has %d fields, got %d values",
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
		return newUsageError("index %q of table %q has only %d fields, with the primary key",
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
	return newUsageError("index %q of table %q: field %q: expected %v, got %s",
		index.Name, index.Table.Name, column.Name, column.Validator, actual)
}

func checkKeySize(index *schema.Index, key []byte) error {
	if len(key) > MaxKeyBytes {
		return newLimitError("index %q of table %q: the key of %d bytes exceeds the limit of %d",
			index.Name, index.Table.Name, len(key), MaxKeyBytes)
	}
	return nil
}
