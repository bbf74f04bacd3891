package table

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// RowViolation is a row that the schema being deployed refuses. Its text is for the admin.
type RowViolation struct {
	Text string
}

func (v *RowViolation) Error() string { return v.Text }

const runningWritePrefix = "a running mutation wrote a row that violates it: "

// appendChangeWrites appends what table.Change adds to the write of the row in pairs[0].
func (s *Session) appendChangeWrites(pairs []kv.Pair, table *schema.Table, change *rowChange) ([]kv.Pair, error) {
	extended, err := s.applyChange(pairs, table, change)
	switch {
	case err == nil:
		return extended, nil
	case s.err != nil || s.exceedsReadLimit(): // the run failed, not the row
		return nil, err
	case table.Change.ViolationKey == nil:
		return nil, schema.NewRedactedError(err, "table %q, under the schema that is being deployed", table.Name)
	}
	report := runningWritePrefix + newRowViolation(table, pairs[0].Value, err).Text
	return append(pairs, kv.Pair{Key: table.Change.ViolationKey, Value: []byte(report)}), nil
}

// appendQueueWrites queues each new value that only the target's Go code can check. An entry is keyed by the value, so an
// enumeration needs only a few. It holds the table's prefix, and a row with that value and the primary key.
func (s *Session) appendQueueWrites(pairs []kv.Pair, table *schema.Table, oldFields, fields []value.Value) ([]kv.Pair, error) {
	for id, field := range fields {
		if !table.Change.Successor.Columns[id].IsCheckDeferred() || field.Kind == value.Absent || oldFields != nil && oldFields[id] == field {
			continue
		}
		digest := sha256.Sum256(field.AppendKey(fmt.Appendf(nil, "%s %d ", table.Name, id)))
		key := slices.Concat(table.Change.QueuePrefix, digest[:])
		switch existing, err := s.read(key); {
		case err != nil:
			return nil, err
		case existing != nil:
			continue
		case table.Change.ViolationKey == nil:
			return nil, s.Abort(function.NewError(errorcode.Unavailable, "an upgrade of the Go app is checking table %q", table.Name))
		}
		example := make([]value.Value, len(fields))
		for _, column := range append(slices.Clip(table.Primary.Columns), &table.Columns[id]) {
			example[column.ID] = fields[column.ID]
		}
		pairs = append(pairs, kv.Pair{Key: key, Value: value.AppendRow(slices.Clone(table.Primary.Prefix), example)})
	}
	return pairs, nil
}

// CheckQueueEntry checks a value that appendQueueWrites wrote for one of tables. The error is a *RowViolation, unless the entry is corrupt.
func CheckQueueEntry(tables []*schema.Table, entry []byte) error {
	for _, table := range tables {
		row, isMatch := bytes.CutPrefix(entry, table.Primary.Prefix)
		if !isMatch {
			continue
		}
		fields, absent := make([]value.Value, len(table.Change.Successor.Columns)), make([]value.Value, len(table.Change.Successor.Columns))
		if err := value.Row(row).Decode(fields); err != nil {
			return fmt.Errorf("a queued value of table %q: %w", table.Name, err)
		}
		if err := table.Change.Successor.CheckUpdate(absent, fields); err != nil {
			return &RowViolation{Text: runningWritePrefix + newRowViolation(table, row, err).Text}
		}
		return nil
	}
	return fmt.Errorf("a queued value belongs to no table: %w", value.ErrCorruptRow)
}

func (s *Session) applyChange(pairs []kv.Pair, table *schema.Table, change *rowChange) ([]kv.Pair, error) {
	if change.fields != nil {
		if err := table.CheckChange(change.fields); err != nil {
			return nil, err
		}
	}
	return s.appendIndexWrites(pairs, table.Change.NewIndexes, change, true)
}

func newRowViolation(table *schema.Table, row value.Row, cause error) *RowViolation {
	const maxExampleLength = 1000
	// The caller has decoded or encoded the row, so neither call fails.
	example, _ := table.AppendRowJSON(nil, row)
	key := []byte{'['}
	for _, column := range table.Primary.Columns {
		component, _ := row.Get(column.ID)
		key = append(component.AppendJSON(key), ',')
	}
	problem := function.GetMessage(cause)
	if failure, ok := errors.AsType[*function.Error](cause); ok && failure.Detail != "" {
		problem = failure.Detail
	}
	return &RowViolation{Text: fmt.Sprintf("table %q: %v; the row with primary key %s is %.*s",
		table.Name, problem, value.CloseList(key, ']'), maxExampleLength, example)}
}
