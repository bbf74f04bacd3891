// Package index defines what every kind of index provides: the entries of a row, and the spans of a query. Entries are ordinary
// keys, and spans are ordinary reads. So package table writes, backfills, scans and paginates the kinds alike. A Ranker chooses its
// spans as it reads, and an aggregate index has deltas instead of entries.
//
// Each kind is a subpackage. schema.newIndexKind selects one for a declaration.
package index

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// MaxKeyBytes limits the encoded key of a row or an entry.
const MaxKeyBytes = kv.MaxKeyBytes / 2

// Kind maps rows and queries to the keys of one index. It is immutable, and its errors are *function.Error.
type Kind interface {
	// AppendEntries appends, sorted and distinct by key, the entries of a row. fields are indexed by column id, and
	// primaryKey is the key of the row without its table's prefix.
	AppendEntries(dst []Entry, fields []value.Value, primaryKey []byte) ([]Entry, error)
	// AppendSpans appends, sorted and disjoint, the spans that hold one entry for each row in selected. It reuses the keys
	// in the spare capacity of dst.
	AppendSpans(dst []Span, selected Range) ([]Span, error)
}

// Type says which queries an index answers. It is stored in the catalog.
type Type string

// The types.
const (
	Ordered   Type = ""
	Aggregate Type = "aggregate"
	Geo       Type = "geo"
	Search    Type = "search"
)

// Describe names the type in errors.
func (t Type) Describe() string {
	return map[Type]string{Ordered: "an ordered index", Aggregate: "an aggregate index", Geo: "a geospatial index", Search: "a search index"}[t]
}

// Descriptor is what a Kind knows of its index.
type Descriptor struct {
	Name      string
	TableName string
	Prefix    []byte // of every key
	// Fields are the fields that a Range can name, in order: the declared fields, then the primary key in an Ordered index that is not unique.
	Fields        []Field
	DeclaredCount int // of Fields; 0 for the primary index
	IsUnique      bool
	Type          Type
	// ValueFields are the fields that a type other than Ordered sums, locates or searches.
	ValueFields []Field
	TermFormat  TermFormat // of a Search index
}

// TermFormat names the rules by which a Search index computes the terms of a text. It is stored.
type TermFormat int

// The term formats.
const (
	// FirstTerms are those of release 7038974d. They serve only until the index has been rebuilt.
	FirstTerms TermFormat = iota
	// TermsByCategory keeps symbols apart from words, and removes all invisible characters and optional marks.
	TermsByCategory

	LatestTerms = TermsByCategory
)

// Field is a column, or a part of a column, by which an index sorts.
type Field struct {
	Name     string // such as "drop.zip"
	ColumnID int
	Path     []string // the member names that lead from the column to the field
	// IsArray means that the index has the field's elements, which Kinds and Type then describe.
	IsArray bool
	Kinds   value.KindSet
	Type    fmt.Stringer
}

// GetColumn returns the field's column. fields may lack a column that a pending schema change adds.
func (f *Field) GetColumn(fields []value.Value) value.Value {
	if f.ColumnID < len(fields) {
		return fields[f.ColumnID]
	}
	return value.Value{}
}

// GetValue returns a field that is no array.
func (f *Field) GetValue(fields []value.Value) (value.Value, error) {
	if len(f.Path) == 0 {
		return f.GetColumn(fields), nil
	}
	tree, isFound, err := f.FindTree(fields)
	if !isFound {
		return value.Value{}, err
	}
	return value.ConvertTree(tree), nil
}

// FindTree follows Path in a composite column. It finds nothing if a step is not an object with that member.
func (f *Field) FindTree(fields []value.Value) (tree value.Tree, isFound bool, err error) {
	column := f.GetColumn(fields)
	if column.Kind != value.Composite {
		return nil, false, nil
	}
	if tree, err = value.ParseTree([]byte(column.Text)); err != nil {
		return nil, false, function.NewUsageError("field %q is in a value that is not valid JSON", f.Name)
	}
	for _, name := range f.Path {
		object, _ := tree.(map[string]value.Tree)
		if tree, isFound = object[name]; !isFound {
			return nil, false, nil
		}
	}
	return tree, true, nil
}

// String names the index in errors.
func (d *Descriptor) String() string { return fmt.Sprintf("index %q of table %q", d.Name, d.TableName) }

// NewTypeError describes a query that needs another Type of index.
func (d *Descriptor) NewTypeError() error {
	usage := map[Type]string{
		Ordered: "withIndex", Aggregate: "withAggregateIndex, and count or sum",
		Geo: "withGeoIndex, and near or within", Search: "withSearchIndex and search",
	}
	return function.NewUsageError("%v is %s; query it with %s", d, d.Type.Describe(), usage[d.Type])
}

// DescribeDuplicate says that a row has the fields of otherRow in this unique index.
func (d *Descriptor) DescribeDuplicate(otherRow string) string {
	var names []string
	for _, field := range d.Fields {
		names = append(names, strconv.Quote(field.Name))
	}
	return fmt.Sprintf("duplicate in unique %v: %s has the same %s", d, otherRow, strings.Join(names, " and "))
}

// GetSpan returns the keys of the index.
func (d *Descriptor) GetSpan() kv.Span {
	return kv.Span{Start: d.Prefix, End: kv.GetPrefixEnd(d.Prefix)}
}

// CheckKeySize returns a *function.Error if key exceeds MaxKeyBytes.
func (d *Descriptor) CheckKeySize(key []byte) error {
	if len(key) > MaxKeyBytes {
		return d.newKeySizeError(len(key))
	}
	return nil
}

func (d *Descriptor) newKeySizeError(keyBytes int) error {
	return function.NewLimitError("%v: the key of %d bytes exceeds the limit of %d", d, keyBytes, MaxKeyBytes)
}
