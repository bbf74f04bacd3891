package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/value"
)

func (t *TableDefinition) verifyIndex(declared IndexDefinition) error {
	if declared.Type == index.Ordered && len(declared.ValueFields) == 0 {
		return t.verifyKey(declared.Fields, false)
	}
	valueCount := len(declared.ValueFields)
	isComplete := declared.Type == index.Aggregate || declared.Type == index.Geo && valueCount == 2 || declared.Type == index.Search && valueCount == 1
	if !isComplete || declared.IsUnique {
		return errors.New("its type and its options do not fit together")
	}
	if declared.Type == index.Aggregate && t.Lifetime != nil {
		return errors.New("an aggregate cannot count rows that expire, since expiry is no write; remove the index or expireAfter")
	}
	for _, names := range [][]string{declared.Fields, declared.ValueFields} {
		if len(names) == 0 {
			continue
		}
		if err := t.verifyKey(names, false); err != nil {
			return err
		}
	}
	if arrayIndex := slices.IndexFunc(t.mustResolveFields(declared.Fields), isArrayField); arrayIndex >= 0 {
		return fmt.Errorf("field %q is an array, so %s would have a row several times", declared.Fields[arrayIndex], declared.Type.Describe())
	}
	expectedKind := value.Number
	if declared.Type == index.Search {
		expectedKind = value.String
	}
	for _, field := range t.mustResolveFields(declared.ValueFields) {
		if field.Kinds&^(1<<value.Absent|1<<value.Null) != 1<<expectedKind || field.IsArray && declared.Type != index.Search {
			return fmt.Errorf("field %q must be %v, which may be optional or null", field.Name, expectedKind)
		}
	}
	return nil
}

// FindTypedIndex returns "table.index" for the first aggregate, geospatial or search index, or else "".
func (d Definition) FindTypedIndex() string {
	for _, table := range d.Tables {
		for _, declared := range table.Indexes {
			if declared.Type != index.Ordered {
				return table.Name + "." + declared.Name
			}
		}
	}
	return ""
}

// ListAggregates returns the aggregate indexes that writes maintain.
func (s *Schema) ListAggregates() (kinds []*aggregate.Kind) {
	for _, table := range s.Tables {
		for _, candidate := range table.ListMaintainedIndexes() {
			if kind, isAggregate := candidate.Kind.(*aggregate.Kind); isAggregate {
				kinds = append(kinds, kind)
			}
		}
	}
	return kinds
}

// ListMaintainedIndexes returns the secondary indexes, with those that are being built.
func (t *Table) ListMaintainedIndexes() []*Index {
	return slices.Concat(t.Indexes, cmp.Or(t.Change, &Change{}).NewIndexes)
}
