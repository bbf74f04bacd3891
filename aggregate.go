package readset

import (
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
)

// AggregateIndex keeps the number of rows, and exact sums of their fields, for every prefix of some fields.
type AggregateIndex[Row any] struct{ index *Index[Row] }

// NewAggregateIndex declares an aggregate index that groups the rows by fields, which may be empty. sumFields are the numeric
// fields that Sum accepts. All are JSON field names, and may be paths. Mutations that write one group do not conflict.
func (t *Table[Row]) NewAggregateIndex(name string, fields []string, sumFields ...string) *AggregateIndex[Row] {
	return &AggregateIndex[Row]{t.declareIndex(schema.IndexDefinition{Name: name, Type: index.Aggregate, Fields: fields, ValueFields: sumFields})}
}

// Query selects all rows.
func (i *AggregateIndex[Row]) Query(ctx Context) Aggregation[Row] {
	return Aggregation[Row]{i.index.Query(ctx)}
}

// Aggregation is a range of an aggregate index. Its methods return a narrower copy, as those of Selection do, or read a total.
type Aggregation[Row any] struct{ rows Selection[Row] }

// Eq selects the rows whose next index fields equal values. nil matches an absent field.
func (a Aggregation[Row]) Eq(values ...any) Aggregation[Row] {
	return Aggregation[Row]{a.rows.Eq(values...)}
}

// In selects the rows whose next index field equals one of values, which may also be a single slice.
func (a Aggregation[Row]) In(values ...any) Aggregation[Row] {
	return Aggregation[Row]{a.rows.In(values...)}
}

// Gt selects the rows whose next index field is greater than bound. A bound reads one total for each value of that field.
func (a Aggregation[Row]) Gt(bound any) Aggregation[Row] { return Aggregation[Row]{a.rows.Gt(bound)} }

// Gte selects the rows whose next index field is at least bound.
func (a Aggregation[Row]) Gte(bound any) Aggregation[Row] { return Aggregation[Row]{a.rows.Gte(bound)} }

// Lt selects the rows whose next index field is less than bound.
func (a Aggregation[Row]) Lt(bound any) Aggregation[Row] { return Aggregation[Row]{a.rows.Lt(bound)} }

// Lte selects the rows whose next index field is at most bound.
func (a Aggregation[Row]) Lte(bound any) Aggregation[Row] { return Aggregation[Row]{a.rows.Lte(bound)} }

// Count returns the number of selected rows.
func (a Aggregation[Row]) Count() (int, error) {
	access, err := a.rows.open()
	if err != nil {
		return 0, err
	}
	count, err := access.session.Count(&a.rows.query)
	return int(count), err
}

// Sum returns the float64 nearest to the exact sum of field over the selected rows. A nil field counts as 0.
func (a Aggregation[Row]) Sum(field string) (float64, error) {
	access, err := a.rows.open()
	if err != nil {
		return 0, err
	}
	return access.session.Sum(&a.rows.query, field)
}
