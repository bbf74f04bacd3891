package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// Schema is a Layout prepared for lookups. It and its parts are immutable.
type Schema struct {
	Definition Definition
	Tables     []*Table // parallel to Definition.Tables
	// Hash changes when the tables and indexes that functions can read change.
	Hash uint64
	// ExtendedIndexes has all indexes of the tables that have an ExtensionTime, the primary indexes included.
	ExtendedIndexes []*Index

	tablesByName map[string]*Table
}

// Table is one table of a Schema.
type Table struct {
	Name            string
	Columns         []Column // by column id
	Primary         *Index
	Indexes         []*Index // the secondary indexes that functions can read
	HasGeneratedKey bool
	Lifetime        *Lifetime // or nil
	// HasStaleExpiries means that a change of the lifetime has yet to reach some rows, so that their stored expiry may differ from
	// ComputeExpiry. It always equals the expiry of the row's index entries.
	HasStaleExpiries bool
	// ExtensionTime, unless 0, means that a row whose stored expiry is above it lives until ComputeExtendedExpiry.
	ExtensionTime kv.Timestamp
	// Change is what a schema change in progress requires of the rows, or nil.
	Change *Change

	columnsByName map[string]*Column
	labels        []string
}

// Column is a field of a table. An unused column id has an empty name and no validator.
type Column struct {
	Field
	ID    int
	Kinds value.KindSet // includes value.Absent if the field is optional

	needsGoCode bool // a value must pass CheckGoValue
	isQueued    bool // without CheckGoValue, a value goes to Change.QueuePrefix instead of failing
}

// Target is the schema that is being deployed.
type Target struct {
	Layout Layout
	// ViolationKey is where a mutation reports that it wrote a row which Layout refuses; the deploy
	// then fails. If it is nil, the write fails instead.
	ViolationKey []byte
	// GoCheck is nil unless the target's Go code must check values.
	GoCheck *GoCheck
}

// GoCheck describes the checks of a Go upgrade that the servers of the previous version cannot make.
type GoCheck struct {
	// Fields lists by table those whose decoders may have changed, even if their validators have not.
	Fields map[string][]string `json:"fields"`
	// QueueID is the id of an index in which those servers leave the values that they write, for the target's code to check.
	QueueID uint64 `json:"queueId"`
}

// Change is the difference between a table and its successor in a Target. While it is pending,
// every write is checked against both definitions and maintains the indexes of both. So one pass
// over the existing rows establishes the successor for all rows.
type Change struct {
	ViolationKey []byte // of the Target
	// IsDropped means that the successor does not keep the rows, so there must be none.
	IsDropped bool
	// Successor is set if some rows of the table may violate it.
	Successor *Table
	// NewIndexes are maintained by writes, but not readable until they are backfilled.
	NewIndexes []*Index
	// QueuePrefix is that of GoCheck.QueueID, or nil.
	QueuePrefix []byte
}

// Compile prepares active. target is nil unless a schema change is in progress.
func Compile(active Layout, target *Target) *Schema {
	encoded, err := json.Marshal(active.Tables)
	if err != nil {
		panic(fmt.Sprintf("encode verified layout: %v", err))
	}
	compiled := &Schema{Definition: active.GetDefinition(), Hash: xxhash.Sum64(encoded), tablesByName: map[string]*Table{}}
	successors := map[uint64]*TableLayout{}
	if target != nil {
		for position, layout := range target.Layout.Tables {
			successors[layout.PrimaryID] = &target.Layout.Tables[position]
		}
	}
	for _, layout := range active.Tables {
		table := compileTable(&layout)
		if target != nil {
			table.Change = computeChange(&layout, successors[layout.PrimaryID], target)
		}
		compiled.Tables = append(compiled.Tables, table)
		compiled.tablesByName[table.Name] = table
	}
	return compiled
}

func compileTable(layout *TableLayout) *Table {
	definition := &layout.Definition
	table := &Table{
		Name:            definition.Name,
		Columns:         make([]Column, len(layout.Columns)),
		HasGeneratedKey: definition.hasGeneratedKey(),
		Lifetime:        definition.Lifetime,
		columnsByName:   map[string]*Column{},
		labels:          make([]string, len(layout.Columns)),
	}
	for _, field := range definition.getAllFields() {
		id := slices.Index(layout.Columns, field.Name)
		table.Columns[id] = Column{Field: field, ID: id, Kinds: field.Validator.GetKinds(), needsGoCode: field.Validator.NeedsGoCode()}
		if field.IsOptional {
			table.Columns[id].Kinds |= 1 << value.Absent
		}
		table.columnsByName[field.Name] = &table.Columns[id]
		table.labels[id] = string(value.AppendString(nil, field.Name)) + ":"
	}
	table.Primary = table.compileIndex(definition, IndexDefinition{Name: PrimaryIndexName}, layout.PrimaryID)
	for position, index := range definition.Indexes {
		compiled := table.compileIndex(definition, index, layout.IndexIDs[position])
		compiled.TermFormat = layout.TermFormat
		table.Indexes = append(table.Indexes, compiled)
	}
	return table
}

func computeChange(current, next *TableLayout, target *Target) *Change {
	if next == nil {
		return &Change{ViolationKey: target.ViolationKey, IsDropped: true}
	}
	change, successor := &Change{ViolationKey: target.ViolationKey}, compileTable(next)
	var recheckedFields []string
	if target.GoCheck != nil {
		recheckedFields, change.QueuePrefix = target.GoCheck.Fields[successor.Name], GetIndexPrefix(target.GoCheck.QueueID)
	}
	if len(recheckedFields) > 0 || !includesFields(next.Definition.Fields, current.Definition.Fields) {
		change.Successor = successor
		for _, field := range current.Definition.Fields {
			column := successor.FindColumn(field.Name)
			if column == nil {
				continue
			}
			if column.Validator.Includes(field.Validator) && !slices.Contains(recheckedFields, field.Name) {
				column.needsGoCode = false // the current code checks it
			}
			column.isQueued = column.needsGoCode && change.QueuePrefix != nil
		}
	}
	for position, id := range next.IndexIDs {
		if !slices.Contains(current.IndexIDs, id) {
			change.NewIndexes = append(change.NewIndexes, successor.Indexes[position])
		}
	}
	if change.Successor == nil && change.NewIndexes == nil {
		return nil
	}
	return change
}

// GetIndexPrefix returns the prefix of the keys of an index. None is a prefix of another.
func GetIndexPrefix(id uint64) []byte {
	return slices.Clip(binary.AppendUvarint([]byte{kv.TablePrefix}, id))
}

// FindTable returns the table called name, or a *function.Error.
func (s *Schema) FindTable(name string) (*Table, error) {
	if table := s.tablesByName[name]; table != nil {
		return table, nil
	}
	return nil, function.NewError(errorcode.FunctionError, "the schema has no table %.200q", name)
}

// FindIndex returns the index called name, which may be "primary", or a *function.Error.
func (t *Table) FindIndex(name string) (*Index, error) {
	if name == PrimaryIndexName {
		return t.Primary, nil
	}
	for _, index := range t.Indexes {
		if index.Name == name {
			return index, nil
		}
	}
	return nil, function.NewError(errorcode.FunctionError, "table %q has no index %.200q", t.Name, name)
}

// FindColumn returns the column of the field called name, or nil.
func (t *Table) FindColumn(name string) *Column { return t.columnsByName[name] }

// GetPrimaryKey returns the primary key of the row that has fields.
func (t *Table) GetPrimaryKey(fields []value.Value) []value.Value {
	key := make([]value.Value, len(t.Primary.Columns))
	for position, column := range t.Primary.Columns {
		key[position] = fields[column.ID]
	}
	return key
}

// AppendRowJSON appends a row of the table as a JSON object.
func (t *Table) AppendRowJSON(dst []byte, row value.Row) ([]byte, error) {
	return row.AppendJSON(dst, t.labels)
}

// ParseFields converts a JSON object to fields by column id. It refuses undeclared names, and
// leaves the other checks to CheckFields.
func (t *Table) ParseFields(text []byte) ([]value.Value, error) {
	members, err := value.ParseRowObject(bytes.TrimSuffix(text, []byte("\n")), len(t.Columns))
	if err != nil {
		return nil, err
	}
	fields := make([]value.Value, len(t.Columns))
	for _, member := range members {
		column := t.FindColumn(member.Name)
		if column == nil {
			return nil, newUndeclaredViolation(member.Name)
		}
		fields[column.ID] = member.Value
	}
	return fields, nil
}

// Check checks one field as CheckFields does, but for Field.CheckGoValue.
func (c *Column) Check(field *value.Value) error {
	if violation := c.check(field); violation != nil {
		return violation.prependPath(c.Name)
	}
	return nil
}

// CheckFields checks fields, which are indexed by column id, and makes the text of each Composite
// canonical. It returns nil or a *Violation.
func (t *Table) CheckFields(fields []value.Value) error { return t.CheckUpdate(nil, fields) }

// CheckUpdate is CheckFields for the fields that differ from oldFields. A value that an earlier release accepted
// must not keep the rest of its row from changing.
func (t *Table) CheckUpdate(oldFields, fields []value.Value) error {
	for id := range t.Columns {
		column := &t.Columns[id]
		if column.Validator == nil || id < len(oldFields) && oldFields[id] == fields[id] {
			continue
		}
		field := getField(fields, id)
		violation := column.check(field)
		if violation == nil && column.needsGoCode && field.Kind != value.Absent {
			violation = column.checkGoValue(*field)
		}
		if violation != nil {
			return violation.prependPath(column.Name)
		}
	}
	return nil
}

// CheckChange checks fields against t.Change, which must be set. It returns nil or a *Violation.
func (t *Table) CheckChange(fields []value.Value) error {
	switch {
	case t.Change.IsDropped:
		return &Violation{Problem: "the table is removed or gets another primary key, so it must have no rows"}
	case t.Change.Successor == nil:
		return nil
	}
	for id, field := range fields {
		if field.Kind != value.Absent && t.Change.Successor.Columns[id].Validator == nil {
			return newUndeclaredViolation(t.Columns[id].Name)
		}
	}
	return t.Change.Successor.CheckFields(fields)
}

// getField allows for the columns that only a successor has.
func getField(fields []value.Value, id int) *value.Value {
	if id < len(fields) {
		return &fields[id]
	}
	return &value.Value{}
}
