package table

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// model is the reference: a map of rows that every query sorts and filters.
type model map[[2]value.Value][]value.Value

func compareValues(a, b value.Value) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Text, b.Text))
}

func compareRows(query *Query, a, b []value.Value) int {
	if query.Descending {
		a, b = b, a
	}
	for _, column := range query.Index.Columns {
		if order := compareValues(a[column.ID], b[column.ID]); order != 0 {
			return order
		}
	}
	return 0
}

func (m model) run(query *Query) (rows [][]value.Value) {
	isWithin := func(bound Bound, fields []value.Value, sign int) bool {
		if bound.Kind == Unbounded {
			return true
		}
		order := sign * compareValues(fields[query.Index.Columns[len(query.Equal)].ID], bound.Value)
		return order > 0 || order == 0 && bound.Kind == Inclusive
	}
	for _, fields := range m {
		isMatch := isWithin(query.Lower, fields, 1) && isWithin(query.Upper, fields, -1)
		for position, expected := range query.Equal {
			isMatch = isMatch && fields[query.Index.Columns[position].ID] == expected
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
}

func drawLoad(t *rapid.T) (key [2]value.Value, fields []value.Value) {
	for _, generator := range fieldGenerators {
		fields = append(fields, generator.Draw(t, "field"))
	}
	return [2]value.Value(fields), fields
}

func drawQuery(t *rapid.T, table *schema.Table) *Query {
	query := &Query{
		Index:      rapid.SampledFrom([]*schema.Index{table.Primary, table.Indexes[0], table.Indexes[1]}).Draw(t, "index"),
		Descending: rapid.Bool().Draw(t, "descending"),
	}
	columns := query.Index.Columns
	for _, column := range columns[:rapid.IntRange(0, 2).Draw(t, "equalCount")] {
		query.Equal = append(query.Equal, fieldGenerators[column.ID].Draw(t, "equal"))
	}
	for _, bound := range []*Bound{&query.Lower, &query.Upper} {
		if len(query.Equal) < len(columns) {
			bound.Kind = rapid.SampledFrom([]BoundKind{Unbounded, Unbounded, Inclusive, Exclusive}).Draw(t, "bound")
			bound.Value = fieldGenerators[columns[len(query.Equal)].ID].Draw(t, "value")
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
		err, isValid = session.Replace(f.loads, key[:], fields), exists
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
	if require.Equal(t, isValid, err == nil, "%v", err); isValid {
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
				require.Len(t, f.pairs, 3*len(rows), "one row and two index entries each")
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
