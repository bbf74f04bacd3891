package table

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// model is the reference: a map of rows that every query sorts and filters.
type model map[[2]value.Value][]value.Value

func compareValues(a, b value.Value) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Text, b.Text))
}

// listFieldValues returns the value of an index field in a row, or its distinct elements.
func listFieldValues(field index.Field, row []value.Value) (values []value.Value) {
	var tree any
	if column := row[field.ColumnID]; column.Kind != value.Composite && !field.IsArray {
		return []value.Value{column}
	} else if json.Unmarshal([]byte(column.Text), &tree) != nil {
		return nil
	}
	isFound := true
	for _, name := range field.Path {
		tree, isFound = tree.(map[string]any)[name]
	}
	switch elements, _ := tree.([]any); {
	case field.IsArray:
		for _, element := range elements {
			values = append(values, value.ConvertTree(element))
		}
		return slices.Compact(slices.SortedFunc(slices.Values(values), compareValues))
	case isFound:
		return []value.Value{value.ConvertTree(tree)}
	}
	return []value.Value{{}}
}

// compareRows orders by the fields after the conditions, and then by the fields of the conditions.
func compareRows(query *Query, a, b []value.Value) int {
	if query.Descending {
		a, b = b, a
	}
	getSortKey := func(row []value.Value) (key []value.Value) {
		for _, field := range query.Index.Fields {
			if field.IsArray {
				key = append(key, query.Conditions[len(key)].Value)
			} else {
				key = append(key, listFieldValues(field, row)...)
			}
		}
		if query.Index.IsUnique && slices.ContainsFunc(key, isMissing) {
			key = append(key, row[:2]...)
		}
		return key
	}
	aKey, bKey, count := getSortKey(a), getSortKey(b), len(query.Conditions)
	return cmp.Or(slices.CompareFunc(aKey[count:], bKey[count:], compareValues), slices.CompareFunc(aKey, bKey, compareValues))
}

func isMissing(field value.Value) bool { return field.Kind <= value.Null }

func hasCommonValue(a, b []value.Value) bool {
	return slices.ContainsFunc(a, func(element value.Value) bool { return slices.Contains(b, element) })
}

func (m model) hasDuplicate(table *schema.Table, row []value.Value) bool {
	for key, other := range m {
		isDistinct := func(field index.Field) bool {
			return !hasCommonValue(slices.DeleteFunc(listFieldValues(field, row), isMissing), listFieldValues(field, other))
		}
		for _, candidate := range table.Indexes {
			if candidate.IsUnique && key != [2]value.Value(row) && !slices.ContainsFunc(candidate.Fields, isDistinct) {
				return true
			}
		}
	}
	return false
}

// countKeys returns the number of rows and index entries.
func (m model) countKeys(table *schema.Table) int {
	keyCount := len(m)
	for _, row := range m {
		for _, candidate := range table.Indexes {
			entryCount := 1
			for _, field := range candidate.Fields {
				entryCount *= len(listFieldValues(field, row))
			}
			keyCount += entryCount
		}
	}
	return keyCount
}

func (m model) run(query *Query) (rows [][]value.Value) {
	isWithin := func(bound index.Bound, fields []value.Value, sign int) bool {
		if bound.Kind == index.Unbounded {
			return true
		}
		order := sign * compareValues(listFieldValues(query.Index.Fields[len(query.Conditions)], fields)[0], bound.Value)
		return order > 0 || order == 0 && bound.Kind == index.Inclusive
	}
	for _, fields := range m {
		isMatch := isWithin(query.Lower, fields, 1) && isWithin(query.Upper, fields, -1)
		for fieldIndex, condition := range query.Conditions {
			if condition.Operator != index.In {
				condition.Values = []value.Value{condition.Value}
			}
			isMatch = isMatch && hasCommonValue(listFieldValues(query.Index.Fields[fieldIndex], fields), condition.Values)
		}
		if isMatch {
			rows = append(rows, fields)
		}
	}
	slices.SortFunc(rows, func(a, b []value.Value) int { return compareRows(query, a, b) })
	return rows
}

var fieldGenerators = []*rapid.Generator[value.Value]{
	depotID: rapid.Map(rapid.SampledFrom([]string{"a", "a\x00", ""}), value.NewString),
	idID:    rapid.Map(rapid.SampledFrom([]float64{0, 1, -1, 2, 3, 4, 5}), value.NewNumber),
	rateID:  rapid.Map(rapid.SampledFrom([]float64{-2, 0, 0.5, 7}), value.NewNumber), // the key of -2 ends in 0xff
	truckID: rapid.SampledFrom([]value.Value{{}, value.NewString("t"), value.NewString("u")}),
	noteID:  rapid.SampledFrom([]value.Value{{}, {Kind: value.Composite, Text: "[1]"}}),
	dropID:  newCompositeGenerator(`{}`, `{"zip":null}`, `{"zip":"y"}`, `{"docks":[1,2],"zip":"z"}`, `{"docks":[2,2]}`, `{"docks":[],"zip":"z"}`),
	tagsID:  newCompositeGenerator(`[]`, `["p"]`, `["q","p","q"]`, `["q"]`),
}

// partGenerators draw the values of the index fields that are not whole columns.
var partGenerators = map[string]*rapid.Generator[value.Value]{
	"drop.zip":   rapid.SampledFrom([]value.Value{{}, {Kind: value.Null}, value.NewString("y"), value.NewString("z")}),
	"drop.docks": rapid.Map(rapid.SampledFrom([]float64{1, 2}), value.NewNumber),
	"tags":       rapid.Map(rapid.SampledFrom([]string{"p", "q"}), value.NewString),
}

func newCompositeGenerator(texts ...string) *rapid.Generator[value.Value] {
	values := []value.Value{{}}
	for _, text := range texts {
		values = append(values, value.Value{Kind: value.Composite, Text: text})
	}
	return rapid.SampledFrom(values)
}

func getGenerator(field index.Field) *rapid.Generator[value.Value] {
	return cmp.Or(partGenerators[field.Name], fieldGenerators[field.ColumnID])
}

func drawLoad(t *rapid.T) (key [2]value.Value, fields []value.Value) {
	for _, generator := range fieldGenerators {
		fields = append(fields, generator.Draw(t, "field"))
	}
	return [2]value.Value(fields), fields
}

func drawQuery(t *rapid.T, table *schema.Table) *Query {
	query := &Query{
		Index:      rapid.SampledFrom(append([]*schema.Index{table.Primary}, table.Indexes...)).Draw(t, "index"),
		Descending: rapid.Bool().Draw(t, "descending"),
	}
	fields := query.Index.Fields
	minCount := 1 + slices.IndexFunc(fields, func(field index.Field) bool { return field.IsArray })
	for _, field := range fields[:rapid.IntRange(minCount, 2).Draw(t, "conditionCount")] {
		condition := index.Condition{Value: getGenerator(field).Draw(t, "value")}
		if field.IsArray {
			condition.Operator = index.Contains
		} else if rapid.Bool().Draw(t, "isSet") {
			condition = index.Condition{Operator: index.In, Values: rapid.SliceOfN(getGenerator(field), 0, 5).Draw(t, "values")}
		}
		query.Conditions = append(query.Conditions, condition)
	}
	for _, bound := range []*index.Bound{&query.Lower, &query.Upper} {
		if len(query.Conditions) < len(fields) {
			bound.Kind = rapid.SampledFrom([]index.BoundKind{index.Unbounded, index.Unbounded, index.Inclusive, index.Exclusive}).Draw(t, "bound")
			bound.Value = getGenerator(fields[len(query.Conditions)]).Draw(t, "value")
		}
	}
	return query
}

// writeRandomly applies one write to the session and to the model.
func writeRandomly(t *rapid.T, f *fixture, session *Session, rows model) {
	key, fields := drawLoad(t)
	old, exists := rows[key]
	var err error
	isValid := true
	switch rapid.IntRange(0, 4).Draw(t, "operation") {
	case 0:
		err = session.Put(f.loads, fields)
	case 1:
		err, isValid = session.Insert(f.loads, fields), !exists
	case 2:
		err, isValid = session.Replace(f.loads, key[:], fields, nil), exists
	case 3:
		assignment := Assignment{ColumnID: rapid.IntRange(rateID, noteID).Draw(t, "column")}
		assignment.Value = fields[assignment.ColumnID]
		if err, isValid = session.Patch(f.loads, key[:], []Assignment{assignment}), exists; exists {
			fields = slices.Clone(old)
			fields[assignment.ColumnID] = assignment.Value
		}
	default:
		existed, err := session.Delete(f.loads, key[:])
		require.NoError(t, err)
		require.Equal(t, exists, existed)
		delete(rows, key)
		return
	}
	isValid = isValid && !rows.hasDuplicate(f.loads, fields)
	require.Equal(t, isValid, err == nil, "%v", err)
	if isValid {
		rows[key] = fields
	}
}

func writeBatch(t *rapid.T, f *fixture, rows model, count int) []kv.Pair {
	session := f.open(function.Mutation)
	for range count {
		writeRandomly(t, f, session, rows)
	}
	return f.commit(session)
}

func TestSessionMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, rows := newFixture(t), model{}
		writeBatch(t, f, rows, 40)
		session := f.open(function.Mutation)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) { writeRandomly(t, f, session, rows) },
			"get": func(t *rapid.T) {
				key, _ := drawLoad(t)
				row, err := session.Get(f.loads, key[:])
				require.NoError(t, err)
				require.Equal(t, rows[key], f.decode(row))
			},
			"scan while writing": func(t *rapid.T) {
				query := drawQuery(t, f.loads)
				iterator, err := session.Scan(query, rapid.IntRange(0, 3).Draw(t, "expectedCount"))
				require.NoError(t, err)
				defer iterator.Close()
				for last := []value.Value(nil); ; {
					remaining := slices.DeleteFunc(rows.run(query), func(fields []value.Value) bool {
						return last != nil && compareRows(query, fields, last) <= 0
					})
					row, err := iterator.Next()
					require.NoError(t, err)
					if last = f.decode(row); len(remaining) == 0 {
						require.Nil(t, row)
						return
					}
					require.Equal(t, remaining[0], last)
					if rapid.Bool().Draw(t, "writes") {
						writeRandomly(t, f, session, rows)
					}
				}
			},
			"commit": func(t *rapid.T) {
				f.commit(session)
				require.Len(t, f.pairs, rows.countKeys(f.loads))
				session = f.open(function.Mutation)
			},
		})
	})
}

func takeRows(f *fixture, query *Query, count int) (rows [][]value.Value) {
	iterator, err := f.open(function.Query).Scan(query, count)
	require.NoError(f.t, err)
	for len(rows) < count {
		row, err := iterator.Next()
		if require.NoError(f.t, err); row == nil {
			break
		}
		rows = append(rows, f.decode(row))
	}
	return rows
}

func TestWriteThatChangesResultTouchesReadSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, rows := newFixture(t), model{}
		writeBatch(t, f, rows, 30)
		for range 20 {
			query, count := drawQuery(t, f.loads), rapid.IntRange(1, 5).Draw(t, "count")
			before := takeRows(f, query, count)
			recorded := fixture{reads: f.reads}
			writes := writeBatch(t, f, rows, 1)
			if !slices.ContainsFunc(writes, func(write kv.Pair) bool { return recorded.isRead(write.Key) }) {
				require.Equal(t, before, takeRows(f, query, count))
			}
		}
	})
}

func TestPinnedPagesJoinUnderWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, rows := newFixture(t), model{}
		writeBatch(t, f, rows, 40)
		query, itemCount := drawQuery(t, f.loads), rapid.IntRange(1, 4).Draw(t, "itemCount")
		isRefused := func(fields []value.Value) bool { return fields[noteID].Kind != value.Absent }
		readPage := func(request PageRequest) (page [][]value.Value, end PageEnd) {
			end, err := f.open(function.Query).Paginate(query, request, func(row value.Row) (bool, error) {
				if isRefused(f.decode(row)) {
					return false, nil
				}
				page = append(page, f.decode(row))
				return true, nil
			})
			require.NoError(t, err)
			return page, end
		}
		cursors := []string{""}
		for isDone := false; !isDone; {
			page, end := readPage(PageRequest{ItemCount: itemCount, Cursor: cursors[len(cursors)-1]})
			require.Equal(t, len(page) < itemCount, end.IsDone)
			cursors, isDone = append(cursors, end.ContinueCursor), end.IsDone
			writeBatch(t, f, rows, 3)
		}
		joined := model{}
		var ordered [][]value.Value
		for position, cursor := range cursors[1:] {
			page, end := readPage(PageRequest{Cursor: cursors[position], EndCursor: cursor})
			require.Equal(t, cursor, end.ContinueCursor)
			ordered = append(ordered, page...)
		}
		maps.Copy(joined, rows)
		maps.DeleteFunc(joined, func(_ [2]value.Value, fields []value.Value) bool { return isRefused(fields) })
		require.Equal(t, joined.run(query), ordered)
	})
}
