package readset

import (
	"fmt"
	"maps"
	"slices"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// Fields maps JSON field names to new values. nil removes an optional field.
type Fields map[string]any

// Insert adds a row, or fails if its primary key exists. A generated key is stored in *row.
func (t *Table[Row]) Insert(ctx *MutationContext, row *Row) error {
	return t.write(ctx, row, (*table.Session).Insert)
}

// Put is Insert that replaces an existing row. In a table without secondary indexes it reads
// nothing, which saves a storage round trip.
func (t *Table[Row]) Put(ctx *MutationContext, row *Row) error {
	return t.write(ctx, row, (*table.Session).Put)
}

// Replace overwrites the row that has the primary key of *row, or fails if there is none.
func (t *Table[Row]) Replace(ctx *MutationContext, row *Row) error {
	return t.write(ctx, row, func(session *table.Session, target *schema.Table, fields []value.Value) error {
		return session.Replace(target, target.GetPrimaryKey(fields), fields, nil)
	})
}

func (t *Table[Row]) write(ctx *MutationContext, row *Row, apply func(*table.Session, *schema.Table, []value.Value) error) error {
	access := t.open(ctx)
	fields := access.getFields()
	clear(fields)
	if err := access.codec.Encode(row, fields); err != nil {
		return access.describeError(err)
	}
	if err := apply(access.session, access.table, fields); err != nil || !access.table.HasGeneratedKey {
		return err
	}
	return access.codec.SetGeneratedKey(fields[access.table.Primary.Columns[0].ID], row)
}

// Patch changes some fields of the row with the primary key, or fails if there is none.
func (t *Table[Row]) Patch(ctx *MutationContext, fields Fields, key ...any) error {
	access := t.open(ctx)
	assignments := make([]table.Assignment, 0, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		column := access.table.FindColumn(name)
		if column == nil {
			return access.describeError(fmt.Errorf("field %q: no such field is declared", schema.RedactName(name)))
		}
		converted, err := codec.ConvertValue(fields[name])
		if err == nil {
			err = access.codec.CheckAssignable(name, converted)
		}
		if err != nil {
			return access.describeError(fmt.Errorf("field %q: %w", name, err))
		}
		assignments = append(assignments, table.Assignment{ColumnID: column.ID, Value: converted})
	}
	convertedKey, err := access.convertKey(key)
	if err != nil {
		return err
	}
	return access.session.Patch(access.table, convertedKey, assignments)
}

// Delete removes the row with the primary key, if there is one.
func (t *Table[Row]) Delete(ctx *MutationContext, key ...any) error {
	access := t.open(ctx)
	converted, err := access.convertKey(key)
	if err == nil {
		_, err = access.session.Delete(access.table, converted)
	}
	return err
}
