package engine

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Table describes one file of an engine.
type Table struct {
	FirstKey  []byte
	ByteCount int64
}

// TableLister is a Reader that knows the sizes of its files.
type TableLister interface {
	// ListTables returns the tables that start in [lower, upper), by their first keys.
	ListTables(lower, upper []byte) ([]Table, error)
	// EstimateBytes returns the size of the tables' blocks that hold [lower, upper).
	EstimateBytes(lower, upper []byte) (int64, error)
}

// ListTables implements TableLister.
func (e *pebbleEngine) ListTables(lower, upper []byte) (tables []Table, _ error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	for _, info := range slices.Concat(levels...) {
		if bytes.Compare(info.Smallest.UserKey, lower) >= 0 {
			tables = append(tables, Table{info.Smallest.UserKey, int64(info.Size)})
		}
	}
	slices.SortFunc(tables, func(a, b Table) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
	return tables, err
}

// EstimateBytes implements TableLister.
func (e *pebbleEngine) EstimateBytes(lower, upper []byte) (int64, error) {
	byteCount, err := e.db.EstimateDiskUsage(lower, upper)
	return int64(byteCount), err
}

// AddTable implements Engine.
func (e *pebbleEngine) AddTable(pairs iter.Seq2[[]byte, []byte]) error {
	path, writer, err := e.createStagedTable()
	if err != nil {
		return err
	}
	for key, value := range pairs {
		if err = writer.Set(key, value); err != nil {
			break
		}
	}
	// After an error the node stops, and the next OpenPebble removes the file.
	if err = errors.Join(err, writer.Close()); err == nil {
		err = e.ingestTables([]string{path})
	}
	if err != nil {
		return fmt.Errorf("add a table: %w", err)
	}
	return nil
}
