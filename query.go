package readset

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"

	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// Index orders the rows of a table by some fields, then by the primary key.
type Index[Row any] struct {
	table    *Table[Row]
	position int // in tableBinding.indexes
}

// NewIndex declares an index on JSON field names. A name may be a path into nested structs, such as "drop.zip". One field
// may be a slice, whose elements Selection.Contains finds.
func (t *Table[Row]) NewIndex(name string, fields ...string) *Index[Row] {
	return t.declareIndex(schema.IndexDefinition{Name: name, Fields: fields})
}

// NewUniqueIndex is NewIndex for fields that no two rows may share: a write of a duplicate fails. A row in which one of the
// fields is nil is never a duplicate.
func (t *Table[Row]) NewUniqueIndex(name string, fields ...string) *Index[Row] {
	return t.declareIndex(schema.IndexDefinition{Name: name, Fields: fields, IsUnique: true})
}

func (t *Table[Row]) declareIndex(declared schema.IndexDefinition) *Index[Row] {
	t.checkKeyFields(declared.Fields)
	definition := &t.declaration.definition
	definition.Indexes = append(definition.Indexes, declared)
	return &Index[Row]{table: t, position: len(definition.Indexes)}
}

// Query selects all rows, in index order.
func (i *Index[Row]) Query(ctx Context) Selection[Row] {
	return Selection[Row]{ctx: ctx, index: *i}
}

// Query selects all rows, in primary key order.
func (t *Table[Row]) Query(ctx Context) Selection[Row] {
	return Selection[Row]{ctx: ctx, index: Index[Row]{table: t}}
}

// Selection is a range of an index. Its methods return a narrower copy, or read the rows.
type Selection[Row any] struct {
	ctx    Context
	index  Index[Row]
	query  table.Query // without its Index
	filter func(*Row) bool
	err    error
}

// Eq selects the rows whose next index fields equal values. nil matches an absent field.
func (s Selection[Row]) Eq(values ...any) Selection[Row] {
	var buffer [4]value.Value
	converted, err := appendKey(buffer[:0], values)
	s.reserveConditions(len(converted))
	for _, component := range converted {
		s.query.Conditions = append(s.query.Conditions, index.Condition{Value: component})
	}
	return s.fail(err)
}

// In selects the rows whose next index field equals one of values, which may also be a single slice. The rows are merged in
// the order of the fields that follow the last Eq, In or Contains.
func (s Selection[Row]) In(values ...any) Selection[Row] {
	if len(values) == 1 && reflect.ValueOf(values[0]).Kind() == reflect.Slice {
		list := reflect.ValueOf(values[0])
		values = make([]any, list.Len())
		for valueIndex := range values {
			values[valueIndex] = list.Index(valueIndex).Interface()
		}
	}
	converted, err := appendKey(make([]value.Value, 0, len(values)), values)
	condition, _ := index.NewSetCondition(len(converted), func(valueIndex int) (value.Value, error) { return converted[valueIndex], nil })
	s.reserveConditions(1)
	s.query.Conditions = append(s.query.Conditions, condition)
	return s.fail(err)
}

// Contains selects the rows whose next index field, a slice, has element. Each query of an index on a slice needs it.
func (s Selection[Row]) Contains(element any) Selection[Row] {
	converted, err := convertKeyComponent(element)
	s.reserveConditions(1)
	s.query.Conditions = append(s.query.Conditions, index.Condition{Operator: index.Contains, Value: converted})
	return s.fail(err)
}

// reserveConditions lets s append conditionCount conditions without changing the Selection that it was copied from.
func (s *Selection[Row]) reserveConditions(conditionCount int) {
	if s.query.Lower.Kind != index.Unbounded || s.query.Upper.Kind != index.Unbounded {
		*s = s.fail(errors.New("call Eq before Gt, Gte, Lt and Lte, and likewise In and Contains"))
	}
	s.query.Conditions = slices.Grow(slices.Clip(s.query.Conditions), conditionCount)
}

// Gt selects the rows whose next index field is greater than bound.
func (s Selection[Row]) Gt(bound any) Selection[Row] {
	err := setBound(&s.query.Lower, index.Exclusive, bound)
	return s.fail(err)
}

// Gte selects the rows whose next index field is at least bound.
func (s Selection[Row]) Gte(bound any) Selection[Row] {
	err := setBound(&s.query.Lower, index.Inclusive, bound)
	return s.fail(err)
}

// Lt selects the rows whose next index field is less than bound.
func (s Selection[Row]) Lt(bound any) Selection[Row] {
	err := setBound(&s.query.Upper, index.Exclusive, bound)
	return s.fail(err)
}

// Lte selects the rows whose next index field is at most bound.
func (s Selection[Row]) Lte(bound any) Selection[Row] {
	err := setBound(&s.query.Upper, index.Inclusive, bound)
	return s.fail(err)
}

func setBound(target *index.Bound, kind index.BoundKind, bound any) (err error) {
	if target.Kind != index.Unbounded {
		return errors.New("a range has at most one lower and one upper bound")
	}
	target.Kind = kind
	target.Value, err = convertKeyComponent(bound)
	return err
}

func (s Selection[Row]) fail(err error) Selection[Row] {
	if s.err == nil {
		s.err = err
	}
	return s
}

// Desc reverses the order.
func (s Selection[Row]) Desc() Selection[Row] {
	s.query.Descending = true
	return s
}

// Filter keeps the rows for which accept is true. The other rows are still read, so a change to
// one re-runs the query: prefer an index. accept must not retain its argument.
func (s Selection[Row]) Filter(accept func(*Row) bool) Selection[Row] {
	if previous := s.filter; previous != nil {
		s.filter = func(row *Row) bool { return previous(row) && accept(row) }
	} else {
		s.filter = accept
	}
	return s
}

// Collect returns all rows.
func (s Selection[Row]) Collect() ([]Row, error) { return s.take(math.MaxInt, 0) }

// All yields the rows one at a time, and ends after the first error. Each step sees the writes that
// the mutation has made so far: a row that is deleted ahead of the loop is skipped, and one that is
// inserted or moved ahead of it is yielded.
func (s Selection[Row]) All() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := s.visitRows(yield); err != nil {
			var zero Row
			yield(zero, err)
		}
	}
}

func (s Selection[Row]) visitRows(yield func(Row, error) bool) error {
	access, err := s.open()
	if err != nil {
		return err
	}
	iterator, err := access.session.Scan(&s.query, table.LoopBatchSize)
	if err != nil {
		return err
	}
	// Close is not deferred: with iter.Pull, yield may return when another run has the session.
	for buffer := access.allocateRows(1)[:0]; ; s.ctx.getRun() {
		stored, err := iterator.Next()
		if err != nil || stored == nil {
			iterator.Close()
			return err
		}
		accepted, err := s.appendAccepted(&access, buffer, stored)
		if err != nil || len(accepted) > 0 && !yield(accepted[0], nil) {
			return err
		}
	}
}

// Take returns the first count rows, or all if there are fewer.
func (s Selection[Row]) Take(count int) ([]Row, error) {
	if count < 0 {
		s = s.fail(fmt.Errorf("the count of Take must not be negative, got %d", count))
	}
	return s.take(count, count)
}

// First returns the first row, or nil if there is none.
func (s Selection[Row]) First() (*Row, error) { return s.takeSingle(1) }

// Unique returns the only row, or nil if there is none. It fails if there are several.
func (s Selection[Row]) Unique() (*Row, error) { return s.takeSingle(2) }

func (s Selection[Row]) takeSingle(count int) (row *Row, err error) {
	rows, err := s.take(count, count)
	switch len(rows) {
	case 1:
		row = &rows[0]
	case 2:
		access := s.index.table.open(s.ctx)
		err = access.describeError(errors.New("more than one row matches Unique"))
	}
	return row, err
}

func (s *Selection[Row]) open() (tableAccess[Row], error) {
	access := s.index.table.open(s.ctx)
	s.query.Index = access.indexes[s.index.position]
	return access, access.describeError(s.err)
}

func (s *Selection[Row]) take(count, expectedCount int) ([]Row, error) {
	const maxPreallocatedCount = 128
	access, err := s.open()
	if err != nil {
		return nil, err
	}
	iterator, err := access.session.Scan(&s.query, expectedCount)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	rows := access.allocateRows(min(expectedCount, maxPreallocatedCount))[:0]
	for len(rows) < count {
		stored, err := iterator.Next()
		if err != nil {
			return nil, err
		}
		if stored == nil {
			break
		}
		if rows, err = s.appendAccepted(&access, rows, stored); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (s *Selection[Row]) appendAccepted(access *tableAccess[Row], rows []Row, stored value.Row) ([]Row, error) {
	if len(rows) == cap(rows) {
		rows = append(access.allocateRows(max(2*len(rows), 1))[:0], rows...)
	}
	var zero Row
	extended := append(rows, zero)
	row := &extended[len(rows)]
	if err := access.decode(stored, row); err != nil {
		return nil, err
	}
	if s.filter != nil && !s.filter(row) {
		return extended[:len(rows)], nil
	}
	return extended, nil
}

// PaginationOptions selects a page. Clients send it as an argument.
type PaginationOptions struct {
	// NumItems is the size of the page. It is ignored when EndCursor is set.
	NumItems int `json:"numItems"`
	// Cursor is the ContinueCursor of the previous page, or nil for the first page.
	Cursor *string `json:"cursor"`
	// EndCursor is this page's own earlier ContinueCursor. It pins the end of the page, so that
	// live pages join with no gap or duplicate while rows come and go.
	EndCursor *string `json:"endCursor,omitempty"`
}

// Page is the result of Paginate.
type Page[Row any] struct {
	Rows           []Row  `json:"page"`
	IsDone         bool   `json:"isDone"`
	ContinueCursor string `json:"continueCursor"`
}

// Paginate returns one page of the rows.
func (s Selection[Row]) Paginate(options PaginationOptions) (Page[Row], error) {
	access, err := s.open()
	if err != nil {
		return Page[Row]{}, err
	}
	request := table.PageRequest{ItemCount: options.NumItems}
	if options.Cursor != nil {
		request.Cursor = *options.Cursor
	}
	if options.EndCursor != nil {
		request.EndCursor = *options.EndCursor
	}
	var rows []Row
	end, err := access.session.Paginate(&s.query, request, func(stored value.Row) (isAccepted bool, err error) {
		rowCount := len(rows)
		rows, err = s.appendAccepted(&access, rows, stored)
		return len(rows) > rowCount, err
	})
	if err != nil {
		return Page[Row]{}, err
	}
	return Page[Row]{Rows: rows, IsDone: end.IsDone, ContinueCursor: end.ContinueCursor}, nil
}
