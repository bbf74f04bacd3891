package readset

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// Table is a table whose rows are the struct Row. A field is optional if it is a pointer or has the
// tag option omitempty or omitzero.
type Table[Row any] struct {
	app         *App
	position    int // in app.tables
	declaration *tableDeclaration
}

// Key is the components of a composite primary key.
type Key []any

type tableDeclaration struct {
	definition schema.TableDefinition
	bindCodec  func(*schema.Table) (rowCodec any, err error)
}

// tableBinding is a table in the schema of one catalog version.
type tableBinding struct {
	table    *schema.Table
	indexes  []*schema.Index // the primary index, then the others in declaration order
	rowCodec any             // *codec.RowCodec[Row]
}

// NewTable declares a table. primaryKey lists JSON field names; without any, the table has a
// generated key, which is stored in the string field "_id" if Row has one.
func NewTable[Row any](app *App, name string, primaryKey ...string) *Table[Row] {
	rowCodec := codec.For[Row]()
	fields, err := rowCodec.BuildRowFields()
	app.recordFailure("table", name, err)
	if len(primaryKey) == 0 {
		fields = slices.DeleteFunc(fields, func(field schema.Field) bool {
			return field.Name == schema.GeneratedKeyField && field.Validator.Type == schema.TypeString
		})
	}
	declared := &Table[Row]{app: app, position: len(app.tables), declaration: &tableDeclaration{
		definition: schema.TableDefinition{Name: name, Fields: fields, PrimaryKey: primaryKey},
		bindCodec:  func(table *schema.Table) (any, error) { return rowCodec.BindTable(table) },
	}}
	declared.checkKeyFields(primaryKey)
	app.tables = append(app.tables, declared.declaration)
	return declared
}

// ExpireAfter makes each row expire lifetime after the time in field, which is the JSON name of a number of milliseconds since the
// Unix epoch. A row in which that field is nil never expires. It returns t.
func (t *Table[Row]) ExpireAfter(field string, lifetime time.Duration) *Table[Row] {
	definition := &t.declaration.definition
	if definition.Lifetime != nil {
		t.app.recordFailure("table", definition.Name, errors.New("ExpireAfter is called twice"))
	}
	if lifetime%time.Millisecond != 0 {
		t.app.recordFailure("table", definition.Name, fmt.Errorf("the lifetime %v is not a multiple of 1ms", lifetime))
	}
	definition.Lifetime = &schema.Lifetime{Field: field, Millis: lifetime.Milliseconds()}
	return t
}

func (t *Table[Row]) checkKeyFields(names []string) {
	for _, name := range names {
		t.app.recordFailure("table", t.declaration.definition.Name, codec.For[Row]().DeclareKeyField(name, t.declaration.definition.Fields))
	}
}

func (d *tableDeclaration) bind(tables *schema.Schema) (*tableBinding, error) {
	table, err := tables.FindTable(d.definition.Name)
	if err != nil {
		return nil, err
	}
	binding := &tableBinding{table: table, indexes: []*schema.Index{table.Primary}}
	for _, declared := range d.definition.Indexes {
		index, err := table.FindIndex(declared.Name)
		if err != nil {
			return nil, err
		}
		binding.indexes = append(binding.indexes, index)
	}
	binding.rowCodec, err = d.bindCodec(table)
	return binding, err
}

// tableAccess is a Table within one run.
type tableAccess[Row any] struct {
	*run
	*tableBinding
	position int
	codec    *codec.RowCodec[Row]
}

func (t *Table[Row]) open(ctx Context) tableAccess[Row] {
	current := ctx.getRun()
	if current.program.app != t.app {
		panic("readset: table " + t.declaration.definition.Name + " belongs to another App")
	}
	binding := current.program.tables[t.position]
	return tableAccess[Row]{current, binding, t.position, binding.rowCodec.(*codec.RowCodec[Row])}
}

// Get returns the row with the primary key, or nil if there is none.
func (t *Table[Row]) Get(ctx Context, key ...any) (*Row, error) {
	access := t.open(ctx)
	converted, err := access.convertKey(key)
	if err != nil {
		return nil, err
	}
	return access.get(converted)
}

// Join returns for each source the row of table whose primary key is getKey(source), or nil if
// there is none. The key is a single value, a Key, or a nil pointer for no row. Unlike a loop over
// Get, Join reads all uncached rows in one storage round trip.
func Join[Row, Source, K any](ctx Context, table *Table[Row], sources []Source, getKey func(*Source) K) ([]*Row, error) {
	access := table.open(ctx)
	keys := access.borrowJoinKeys() // getKey may call Join
	defer access.returnJoinKeys(keys)
	for index := range sources {
		key, err := access.convertJoinKey(getKey(&sources[index]))
		if err != nil {
			return nil, err
		}
		if len(key) == 1 && key[0].Kind == value.Absent {
			continue
		}
		if err := keys.batch.AddKey(access.table, key); err != nil {
			return nil, err
		}
		keys.sourceIndexes = append(keys.sourceIndexes, index)
	}
	rows, decoded := access.allocatePointers(len(sources)), access.allocateRows(len(keys.sourceIndexes))
	position := -1
	err := access.session.GetBatch(&keys.batch, func(stored value.Row) error {
		if position++; stored == nil {
			return nil
		}
		rows[keys.sourceIndexes[position]] = &decoded[position]
		return access.decode(stored, &decoded[position])
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// joinKeys holds the keys of one Join, except those that are a nil pointer.
type joinKeys struct {
	batch         table.KeyBatch
	sourceIndexes []int
}

// convertJoinKey is convertKey for a single value or a Key.
func (r *run) convertJoinKey(key any) ([]value.Value, error) {
	if text, isString := key.(string); isString {
		r.key = append(r.key[:0], value.NewString(text))
		return r.key, nil
	}
	return r.convertKey([]any{key})
}

func (r *run) borrowJoinKeys() *joinKeys {
	keys := r.idleJoinKeys
	if r.idleJoinKeys = nil; keys == nil {
		return new(joinKeys)
	}
	return keys
}

func (r *run) returnJoinKeys(keys *joinKeys) {
	keys.batch.Reset()
	keys.sourceIndexes, r.idleJoinKeys = keys.sourceIndexes[:0], keys
}

func (a *tableAccess[Row]) get(key []value.Value) (row *Row, err error) {
	stored, err := a.session.Get(a.table, key)
	if stored != nil && err == nil {
		row = &a.allocateRows(1)[0]
		if err := a.decode(stored, row); err != nil {
			return nil, err
		}
	}
	return row, err
}

// getFields returns a buffer with one field per column, which is valid until the next call.
func (a *tableAccess[Row]) getFields() []value.Value {
	if len(a.fields) < len(a.table.Columns) {
		a.fields = make([]value.Value, len(a.table.Columns))
	}
	return a.fields[:len(a.table.Columns)]
}

func (a *tableAccess[Row]) decode(stored value.Row, target *Row) error {
	err := a.codec.Decode(stored, target)
	if err != nil && errors.Is(err, value.ErrCorruptRow) {
		return a.session.AbortCorrupt(err)
	}
	if row := a.session.GetLastRow(); row != 0 {
		hasFields := a.codec.TraceRow(target, a.call.Recorder, row)
		if hasFields { // a run without a Field needs no trace
			a.call.Recorder.Complete()
		}
	}
	return a.describeError(err)
}

func (a *tableAccess[Row]) describeError(err error) error {
	if err == nil {
		return nil
	}
	failure := function.NewError(errorcode.FunctionError, "table %q: %v", a.table.Name, err)
	if cause, hasData := errors.AsType[*codec.DataError](err); hasData { // each wrapper only adds a prefix
		failure.Message, failure.Detail = strings.TrimSuffix(failure.Message, cause.Error())+cause.Redacted, failure.Message
	}
	return failure
}
