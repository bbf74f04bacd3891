package table

import (
	"fmt"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// RowViolation is a row that the schema being deployed refuses. Its text is for the admin.
type RowViolation struct {
	Text string
}

func (v *RowViolation) Error() string { return v.Text }

// BackfillRow checks an existing row against table.Change, and appends its entries in the new
// indexes. The error is a *RowViolation, unless the row is corrupt.
func BackfillRow(entries []kv.Pair, table *schema.Table, row kv.Pair) ([]kv.Pair, error) {
	fields := make([]value.Value, len(table.Columns))
	if err := value.Row(row.Value).Decode(fields); err != nil {
		return nil, fmt.Errorf("table %q, key %q: %w", table.Name, row.Key, err)
	}
	entries, err := applyChange(entries, table, row.Key, nil, fields)
	if err != nil {
		return nil, newRowViolation(table, row.Value, err)
	}
	return entries, nil
}

// appendChangeWrites appends what table.Change adds to the write of the row in pairs[0].
func appendChangeWrites(pairs []kv.Pair, table *schema.Table, oldFields, fields []value.Value) ([]kv.Pair, error) {
	extended, err := applyChange(pairs, table, pairs[0].Key, oldFields, fields)
	switch {
	case err == nil:
		return extended, nil
	case table.Change.ViolationKey == nil:
		return nil, function.NewUsageError("table %q, under the schema that is being deployed: %s", table.Name, function.GetMessage(err))
	}
	report := "a running mutation wrote a row that violates it: " + newRowViolation(table, pairs[0].Value, err).Text
	return append(pairs, kv.Pair{Key: table.Change.ViolationKey, Value: []byte(report)}), nil
}

func applyChange(pairs []kv.Pair, table *schema.Table, rowKey []byte, oldFields, fields []value.Value) ([]kv.Pair, error) {
	if fields != nil {
		if err := table.CheckChange(fields); err != nil {
			return nil, err
		}
	}
	return appendIndexWrites(pairs, table.Change.NewIndexes, rowKey, oldFields, fields)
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
	return &RowViolation{Text: fmt.Sprintf("table %q: %v; the row with primary key %s is %.*s",
		table.Name, function.GetMessage(cause), value.CloseList(key, ']'), maxExampleLength, example)}
}
