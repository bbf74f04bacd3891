package table

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Assignment sets one field in a patch. An Absent value removes the field.
type Assignment struct {
	ColumnID int
	Value    value.Value
}

// Insert adds a row, or fails if its primary key exists. fields has one element per column. If the
// table has a generated key and fields lacks it, Insert sets it in fields.
func (s *Session) Insert(table *schema.Table, fields []value.Value) error {
	isNewKey, err := s.prepareFields(table, fields)
	if err != nil {
		return err
	}
	rowKey := table.Primary.AppendKey(nil, fields)
	if !isNewKey {
		existing, err := s.readValue(rowKey, true)
		if err != nil {
			return err
		}
		if existing != nil {
			return function.NewUsageError("table %q already has a row with this primary key", table.Name)
		}
	}
	return s.writeRow(table, rowKey, nil, fields)
}

// Put is Insert that replaces an existing row. In a table without secondary indexes it reads
// nothing, so it needs no storage round trip and conflicts with no committed write.
func (s *Session) Put(table *schema.Table, fields []value.Value) error {
	isNewKey, err := s.prepareFields(table, fields)
	if err != nil {
		return err
	}
	rowKey := table.Primary.AppendKey(nil, fields)
	var oldFields []value.Value
	if !isNewKey && (len(table.Indexes) > 0 || table.Change != nil) {
		if oldFields, err = s.readFields(table, rowKey, true); err != nil {
			return err
		}
	}
	return s.writeRow(table, rowKey, oldFields, fields)
}

// Replace overwrites the row with the primary key, or fails if there is none. fields has one
// element per column, and may lack the primary key. If the caller's own declaration of the table is not nil, a
// field that both fields and declaration lack keeps its value.
func (s *Session) Replace(table *schema.Table, key, fields []value.Value, declaration *schema.TableDefinition) error {
	return s.update(table, key, func(oldFields []value.Value) []value.Value {
		for _, column := range table.Primary.Columns {
			if fields[column.ID].Kind == value.Absent {
				fields[column.ID] = oldFields[column.ID]
			}
		}
		for id, oldField := range oldFields {
			if declaration != nil && fields[id].Kind == value.Absent && oldField.Kind != value.Absent && isUndeclared(table, id, declaration) {
				fields[id] = oldField
			}
		}
		return fields
	})
}

// isUndeclared reports whether a column is a current field of table that declaration lacks.
func isUndeclared(table *schema.Table, columnID int, declaration *schema.TableDefinition) bool {
	name := table.Columns[columnID].Name
	current := table.FindColumn(name)
	return current != nil && current.ID == columnID && !slices.ContainsFunc(declaration.Fields, func(field schema.Field) bool { return field.Name == name })
}

// Patch changes some fields of the row with the primary key, or fails if there is none.
func (s *Session) Patch(table *schema.Table, key []value.Value, assignments []Assignment) error {
	return s.update(table, key, func(oldFields []value.Value) []value.Value {
		fields := slices.Clone(oldFields)
		for _, assignment := range assignments {
			fields[assignment.ColumnID] = assignment.Value
		}
		return fields
	})
}

// Delete removes the row with the primary key, and reports whether it existed.
func (s *Session) Delete(table *schema.Table, key []value.Value) (bool, error) {
	rowKey, oldFields, err := s.readForUpdate(table, key)
	if err != nil || oldFields == nil {
		return false, err
	}
	return true, s.writeRow(table, rowKey, oldFields, nil)
}

func (s *Session) update(table *schema.Table, key []value.Value, derive func(oldFields []value.Value) []value.Value) error {
	rowKey, oldFields, err := s.readForUpdate(table, key)
	if err != nil {
		return err
	}
	if oldFields == nil {
		return function.NewUsageError("table %q has no row with this primary key", table.Name)
	}
	fields := derive(oldFields)
	for _, column := range table.Primary.Columns {
		if fields[column.ID] != oldFields[column.ID] {
			return function.NewUsageError("table %q: field %q is part of the primary key and cannot change", table.Name, column.Name)
		}
	}
	if err := checkFields(table, oldFields, fields); err != nil {
		return err
	}
	return s.writeRow(table, rowKey, oldFields, fields)
}

func (s *Session) readForUpdate(table *schema.Table, key []value.Value) (rowKey []byte, fields []value.Value, err error) {
	if err := s.checkWritable(); err != nil {
		return nil, nil, err
	}
	if rowKey, err = appendRowKey(nil, table, key); err != nil {
		return nil, nil, err
	}
	fields, err = s.readFields(table, rowKey, false)
	return rowKey, fields, err
}

// readFields returns nil fields if the row is absent.
func (s *Session) readFields(table *schema.Table, rowKey []byte, isBeforeWrite bool) ([]value.Value, error) {
	row, err := s.readValue(rowKey, isBeforeWrite)
	if err != nil || row == nil {
		return nil, err
	}
	fields := make([]value.Value, len(table.Columns))
	if err := value.Row(row).Decode(fields); err != nil {
		return nil, s.AbortCorrupt(err)
	}
	return fields, nil
}

// prepareFields checks a whole row, and reports whether it generated its key.
func (s *Session) prepareFields(table *schema.Table, fields []value.Value) (isNewKey bool, err error) {
	if err := s.checkWritable(); err != nil {
		return false, err
	}
	keyField := &fields[table.Primary.Columns[0].ID]
	if isNewKey = table.HasGeneratedKey && keyField.Kind == value.Absent; isNewKey {
		*keyField = s.getIDSequence().GenerateKey()
	}
	if err := checkFields(table, nil, fields); err != nil {
		return false, err
	}
	s.key = table.Primary.AppendKey(s.key[:0], fields)
	return isNewKey, table.Primary.CheckKeySize(s.key)
}

func checkFields(table *schema.Table, oldFields, fields []value.Value) error {
	if err := table.CheckUpdate(oldFields, fields); err != nil {
		return schema.NewRedactedError(err, "table %q", table.Name)
	}
	return nil
}

// writeRow moves a row from oldFields to fields; nil means absent.
func (s *Session) writeRow(table *schema.Table, rowKey []byte, oldFields, fields []value.Value) error {
	pairs := append(make([]kv.Pair, 0, 8), kv.Pair{Key: rowKey})
	if fields != nil {
		s.key = value.AppendRow(s.key[:0], fields)
		if len(s.key) > MaxRowBytes {
			return newRowSizeError(table, fields, len(s.key))
		}
		pairs[0].Value = bytes.Clone(s.key)
	}
	change := rowChange{rowKey[len(table.Primary.Prefix):], oldFields, fields, false}
	expiry := table.ComputeExpiry(fields)
	change.changesExpiry = table.HasStaleExpiries || expiry != table.ComputeExpiry(oldFields)
	pairs, err := s.appendIndexWrites(pairs, table.Indexes, &change, false)
	if err == nil && table.Change != nil {
		pairs, err = s.appendChangeWrites(pairs, table, &change)
	}
	addExpiry(pairs, expiry)
	if err == nil && table.Change != nil && table.Change.Successor != nil {
		pairs, err = s.appendQueueWrites(pairs, table, oldFields, fields)
	}
	if err != nil {
		return err
	}
	return s.write(pairs...)
}

// addExpiry makes the rows and index entries among pairs expire at expiry, unless that is 0.
func addExpiry(pairs []kv.Pair, expiry kv.Timestamp) {
	for index := 0; expiry != 0 && index < len(pairs); index++ {
		if pair := &pairs[index]; pair.Key[0] == kv.TablePrefix {
			pair.Value = kv.AddExpiry(pair.Value, expiry)
		}
	}
}

func newRowSizeError(table *schema.Table, fields []value.Value, rowBytes int) error {
	largestID := 0
	for id, field := range fields {
		if len(field.Text) > len(fields[largestID].Text) {
			largestID = id
		}
	}
	return function.NewLimitError("table %q: the row of %d bytes exceeds the limit of %d; its largest field is %q",
		table.Name, rowBytes, MaxRowBytes, table.Columns[largestID].Name)
}
