package schema

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/index/array"
	"github.com/readset/readset/internal/server/index/geo"
	"github.com/readset/readset/internal/server/index/ordered"
	"github.com/readset/readset/internal/server/index/search"
	"github.com/readset/readset/internal/server/index/unique"
	"github.com/readset/readset/internal/server/value"
)

// IndexDefinition declares an index that is ordered by Fields, then by the primary key. A field may be a path into objects,
// such as "drop.zip", and one field may be an array. With another Type, Fields are those of a group, or the filter fields.
type IndexDefinition struct {
	Name     string     `json:"name"`
	Fields   []string   `json:"fields"`
	IsUnique bool       `json:"unique,omitzero"`
	Type     index.Type `json:"type,omitzero"`
	// ValueFields are the summed fields, the latitude and the longitude, or the searched field.
	ValueFields []string `json:"valueFields,omitempty"`
}

// Equal compares everything but the names.
func (d IndexDefinition) Equal(other IndexDefinition) bool {
	return slices.Equal(d.Fields, other.Fields) && d.IsUnique == other.IsUnique && d.Type == other.Type && slices.Equal(d.ValueFields, other.ValueFields)
}

// Index is the primary index, whose values are the rows, or a secondary index.
type Index struct {
	index.Descriptor
	Kind  index.Kind
	Table *Table
	// Columns hold the declared fields, the whole primary key, and then the value fields. The entries of a row depend on nothing else.
	Columns []*Column
}

func newIndexKind(descriptor *index.Descriptor) index.Kind {
	switch descriptor.Type {
	case index.Aggregate:
		return aggregate.New(descriptor)
	case index.Geo:
		return geo.Kind{Descriptor: descriptor}
	case index.Search:
		return search.Kind{Descriptor: descriptor}
	}
	var kind index.Kind = ordered.Kind{Descriptor: descriptor}
	if fieldIndex := slices.IndexFunc(descriptor.Fields, isArrayField); fieldIndex >= 0 {
		kind = array.Kind{Descriptor: descriptor, FieldIndex: fieldIndex}
	}
	if descriptor.IsUnique {
		kind = unique.Kind{Kind: kind, PrefixBytes: len(descriptor.Prefix)}
	}
	return kind
}

func isArrayField(field index.Field) bool { return field.IsArray }

// compileIndex requires the verified definition of t. The primary index declares no fields.
func (t *Table) compileIndex(definition *TableDefinition, declared IndexDefinition, id uint64) *Index {
	compiled := &Index{Table: t, Descriptor: index.Descriptor{
		Name: declared.Name, TableName: t.Name, Prefix: GetIndexPrefix(id), DeclaredCount: len(declared.Fields), IsUnique: declared.IsUnique, Type: declared.Type,
	}}
	keyNames := slices.Concat(declared.Fields, definition.getPrimaryKey())
	for fieldIndex, field := range definition.mustResolveFields(slices.Concat(keyNames, declared.ValueFields)) {
		columnName, _, _ := strings.Cut(field.Name, ".")
		column := t.columnsByName[columnName]
		field.ColumnID, compiled.Columns = column.ID, append(compiled.Columns, column)
		if fieldIndex >= len(keyNames) {
			compiled.ValueFields = append(compiled.ValueFields, field)
		} else if fieldIndex < len(declared.Fields) || !declared.IsUnique && declared.Type == index.Ordered {
			compiled.Fields = append(compiled.Fields, field)
		}
	}
	compiled.Kind = newIndexKind(&compiled.Descriptor)
	return compiled
}

// IsPrimary reports whether the values of the index are rows.
func (i *Index) IsPrimary() bool { return i == i.Table.Primary }

// AppendKey appends the key of the row that has fields. The index must be primary.
func (i *Index) AppendKey(dst []byte, fields []value.Value) []byte {
	dst = append(dst, i.Prefix...)
	for _, column := range i.Columns {
		dst = fields[column.ID].AppendKey(dst)
	}
	return dst
}

// hasSameEntries reports whether an index of t has the same entries as an index of other, for a row that is valid in both tables.
func (t *TableDefinition) hasSameEntries(declared IndexDefinition, other *TableDefinition, otherDeclared IndexDefinition) bool {
	names := slices.Concat(declared.Fields, declared.ValueFields)
	return declared.Equal(otherDeclared) &&
		slices.IndexFunc(t.mustResolveFields(names), isArrayField) == slices.IndexFunc(other.mustResolveFields(names), isArrayField)
}

// FindExtendedIndex returns "table.index" for the first index that is unique or has a nested or array field, or else "".
func (d Definition) FindExtendedIndex() string {
	isExtended := func(field index.Field) bool { return field.IsArray || len(field.Path) > 0 }
	for _, table := range d.Tables {
		for _, declared := range table.Indexes {
			if declared.IsUnique || slices.ContainsFunc(table.mustResolveFields(declared.Fields), isExtended) {
				return table.Name + "." + declared.Name
			}
		}
	}
	return ""
}

func (t *TableDefinition) verifyKey(names []string, isPrimary bool) error {
	if len(names) == 0 || len(names) > MaxKeyFieldCount {
		return fmt.Errorf("has %d fields, expected 1 to %d", len(names), MaxKeyFieldCount)
	}
	hasArray := false
	for nameIndex, name := range names {
		switch field, err := t.resolveField(name); {
		case err != nil:
			return err
		case slices.Contains(names[:nameIndex], name):
			return fmt.Errorf("field %q is listed twice", name)
		case isPrimary && (field.IsArray || len(field.Path) > 0):
			return fmt.Errorf("field %q is an array or is nested, which only an index allows", name)
		case isPrimary && field.Kinds.Has(value.Absent):
			return fmt.Errorf("field %q must not be optional", name)
		case field.IsArray && hasArray:
			return fmt.Errorf("field %q is a second array, and the limit is one", name)
		case field.IsArray:
			hasArray = true
		}
	}
	return nil
}

// mustResolveFields requires names that verifyKey accepts.
func (t *TableDefinition) mustResolveFields(names []string) []index.Field {
	fields := make([]index.Field, len(names))
	for nameIndex, name := range names {
		var err error
		if fields[nameIndex], err = t.resolveField(name); err != nil {
			panic(fmt.Sprintf("verified table %q: %v", t.Name, err))
		}
	}
	return fields
}

// resolveField describes the field with the path name, except for its ColumnID.
func (t *TableDefinition) resolveField(name string) (index.Field, error) {
	path := strings.Split(name, ".")
	var resolved pathResolver
	resolved.visit(&Validator{Type: TypeObject, Fields: t.getAllFields()}, path)
	if len(resolved.validators) == 0 {
		return index.Field{}, fmt.Errorf("field %q is not declared%s", name, resolved.advice)
	}
	indexed, elements, hasOtherType := &Validator{Type: TypeUnion, Members: resolved.validators}, &Validator{Type: TypeUnion}, false
	for _, validator := range resolved.validators {
		if validator.Type == TypeArray {
			elements.Members = append(elements.Members, validator.Element)
		} else if validator.GetKinds() != 1<<value.Null {
			hasOtherType = true
		}
	}
	field := index.Field{Name: name, Path: path[1:], IsArray: len(elements.Members) > 0 && !hasOtherType}
	if field.IsArray {
		indexed = elements
	} else if resolved.mayBeAbsent {
		field.Kinds = 1 << value.Absent
	}
	if len(indexed.Members) == 1 {
		indexed = indexed.Members[0]
	}
	field.Kinds, field.Type = field.Kinds|indexed.GetKinds(), indexed
	if field.Kinds.Has(value.Composite) {
		return index.Field{}, fmt.Errorf("field %q may hold an array or object, which has no order; an index takes a scalar, or an array of scalars", name)
	}
	return field, nil
}

// pathResolver collects what a validator allows at a path.
type pathResolver struct {
	validators  []*Validator // none is a union
	mayBeAbsent bool
	advice      string // for a path that leads nowhere
}

func (r *pathResolver) visit(validator *Validator, path []string) {
	switch {
	case validator.Type == TypeUnion:
		for _, member := range validator.Members {
			r.visit(member, path)
		}
	case len(path) == 0 || validator.Type == TypeAny:
		r.validators = append(r.validators, validator)
	case validator.Type == TypeRecord:
		r.mayBeAbsent = true
		r.visit(validator.Element, path[1:])
	case validator.Type == TypeArray:
		r.mayBeAbsent, r.advice = true, "; a path leads through objects, not through arrays"
	default:
		member := findField(validator.Fields, path[0])
		r.mayBeAbsent = r.mayBeAbsent || member == nil || member.IsOptional
		if member != nil {
			r.visit(member.Validator, path[1:])
		}
	}
}

// ListExclusiveKeys yields, with its unique index, each key that only the row with fields may have. It omits the keys of invalid fields.
func (t *Table) ListExclusiveKeys(fields []value.Value) iter.Seq2[*Index, []byte] {
	return func(yield func(*Index, []byte) bool) {
		for _, candidate := range t.Indexes {
			if !candidate.IsUnique {
				continue
			}
			entries, _ := candidate.Kind.AppendEntries(nil, fields, nil)
			for _, entry := range entries {
				if entry.IsExclusive && len(entry.Key) <= index.MaxKeyBytes && !yield(candidate, entry.Key) {
					return
				}
			}
		}
	}
}
