package readset_test

import (
	"cmp"
	"encoding/json"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/typescript"
)

// Random programs that write while they iterate run on three interpreters: a model, a Go mutation and
// the TypeScript mutation in testdata/iteration. All must visit the same rows.

// keyCount is the range of ids and ranks. It spans several batches of an iterator.
const keyCount = 200

type item struct {
	ID    int `json:"id"`
	Rank  int `json:"rank"`
	Value int `json:"value"`
}

// itemRange selects the items whose Field is in [Lower, Upper) and whose value is a multiple of Divisor.
type itemRange struct {
	Field        string `json:"field"`
	Lower        int    `json:"lower"`
	Upper        int    `json:"upper"`
	IsDescending bool   `json:"isDescending"`
	Divisor      int    `json:"divisor"`
}

// step is a write relative to the current row, or an iteration that runs Body on each row.
type step struct {
	Operation  string      `json:"operation"`
	IDOffset   int         `json:"idOffset"`
	RankOffset int         `json:"rankOffset"`
	IsAwaited  bool        `json:"isAwaited"`
	Ranges     []itemRange `json:"ranges"`
	Limit      int         `json:"limit"`
	Body       []step      `json:"body,omitempty"`
}

func (s step) deriveItem(current item) item {
	return item{(current.ID + s.IDOffset) % keyCount, (current.Rank + s.RankOffset) % keyCount, current.Value + 1}
}

const pageCount = 3 // of a "paginate" step

func drawWrite(t *rapid.T) step {
	offsets := rapid.OneOf(rapid.SampledFrom([]int{0, 1, keyCount - 1}), rapid.IntRange(0, keyCount-1))
	return step{
		Operation: rapid.SampledFrom([]string{"insert", "patch", "replace", "delete"}).Draw(t, "write"),
		IDOffset:  offsets.Draw(t, "idOffset"), RankOffset: offsets.Draw(t, "rankOffset"), IsAwaited: rapid.Bool().Draw(t, "isAwaited"),
	}
}

func drawRange(t *rapid.T) itemRange {
	return itemRange{
		Field: rapid.SampledFrom([]string{"id", "rank"}).Draw(t, "field"),
		Lower: rapid.IntRange(0, keyCount).Draw(t, "lower"), Upper: keyCount - rapid.IntRange(0, keyCount).Draw(t, "upperMargin"),
		IsDescending: rapid.Bool().Draw(t, "isDescending"), Divisor: rapid.IntRange(1, 3).Draw(t, "divisor"),
	}
}

// drawIteration nests one iteration for each further element of maxLimits.
func drawIteration(t *rapid.T, maxLimits ...int) step {
	drawn := step{
		Operation: rapid.SampledFrom([]string{"loop", "interleave", "take", "paginate", "filter"}).Draw(t, "iteration"),
		Ranges:    []itemRange{drawRange(t), drawRange(t)},
		Limit:     maxLimits[0] - rapid.IntRange(0, maxLimits[0]-1).Draw(t, "limitMargin"),
	}
	drawn.Body = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step {
		if len(maxLimits) > 1 && drawn.Operation != "filter" && rapid.IntRange(0, 3).Draw(t, "nesting") == 3 {
			return drawIteration(t, maxLimits[1:]...)
		}
		return drawWrite(t)
	}), 1, 3).Draw(t, "body")
	return drawn
}

// itemModel searches all rows for each one that it visits.
type itemModel struct {
	rows    map[int]item
	visited []item
}

// findNext returns the first row of selected after last, which is nil at the start.
func (m *itemModel) findNext(selected itemRange, last *item) (next *item) {
	getField := func(row *item) int {
		if selected.Field == "id" {
			return row.ID
		}
		return row.Rank
	}
	isBefore := func(a, b *item) bool {
		if selected.IsDescending {
			a, b = b, a
		}
		return cmp.Or(getField(a)-getField(b), a.ID-b.ID) < 0
	}
	for _, row := range m.rows {
		isSelected := selected.Lower <= getField(&row) && getField(&row) < selected.Upper && row.Value%selected.Divisor == 0
		if isSelected && (last == nil || isBefore(last, &row)) && (next == nil || isBefore(&row, next)) {
			next = new(row)
		}
	}
	return next
}

// open returns a function that returns the next row of selected, and always nil once it has returned nil.
func (m *itemModel) open(selected itemRange) func() *item {
	var last *item
	isDone := false
	return func() *item {
		if !isDone {
			last = m.findNext(selected, last)
			isDone = last == nil
		}
		return last
	}
}

func (m *itemModel) runSteps(steps []step, current item) {
	for _, next := range steps {
		visit := func(row *item) {
			if row != nil {
				m.visited = append(m.visited, *row)
				m.runSteps(next.Body, *row)
			}
		}
		visitPage := func(readRow func() *item) {
			page := make([]*item, next.Limit)
			for index := range page {
				page[index] = readRow()
			}
			for _, row := range page {
				visit(row)
			}
		}
		written := next.deriveItem(current)
		switch _, exists := m.rows[written.ID]; next.Operation {
		case "loop", "filter":
			readRow := m.open(next.Ranges[0])
			for range next.Limit {
				visit(readRow())
			}
		case "interleave":
			readers := []func() *item{m.open(next.Ranges[0]), m.open(next.Ranges[1])}
			for count := range next.Limit {
				visit(readers[count%2]())
			}
		case "take":
			visitPage(m.open(next.Ranges[0]))
		case "paginate":
			readRow := m.open(next.Ranges[0])
			for range pageCount {
				visitPage(readRow)
			}
		case "delete":
			delete(m.rows, written.ID)
		default:
			if exists != (next.Operation == "insert") {
				m.rows[written.ID] = written
			}
		}
	}
}

// goInterpreter panics on an error of a read, which fails the mutation.
type goInterpreter struct {
	ctx     *readset.MutationContext
	items   *readset.Table[item]
	byRank  *readset.Index[item]
	visited []item
}

func mustSucceed[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

func (g *goInterpreter) buildQuery(selected itemRange) readset.Selection[item] {
	query := g.items.Query(g.ctx)
	if selected.Field == "rank" {
		query = g.byRank.Query(g.ctx)
	}
	if query = query.Gte(selected.Lower).Lt(selected.Upper); selected.IsDescending {
		query = query.Desc()
	}
	if selected.Divisor == 1 {
		return query
	}
	return query.Filter(func(row *item) bool { return row.Value%selected.Divisor == 0 })
}

func (g *goInterpreter) runStep(next step, current item) {
	visit := func(rows ...item) {
		for _, row := range rows {
			g.visited = append(g.visited, row)
			for _, nested := range next.Body {
				g.runStep(nested, row)
			}
		}
	}
	// A write fails if the row exists, or does not.
	switch written := next.deriveItem(current); next.Operation {
	case "loop":
		count := 0
		for row, err := range g.buildQuery(next.Ranges[0]).All() {
			visit(mustSucceed(row, err))
			if count++; count == next.Limit {
				break
			}
		}
	case "interleave":
		var readers []func() (item, error, bool)
		for _, selected := range next.Ranges {
			readRow, stop := iter.Pull2(g.buildQuery(selected).All())
			defer stop()
			readers = append(readers, readRow)
		}
		for count := range next.Limit {
			if row, err, exists := readers[count%2](); exists {
				visit(mustSucceed(row, err))
			}
		}
	case "take":
		visit(mustSucceed(g.buildQuery(next.Ranges[0]).Take(next.Limit))...)
	case "paginate":
		options := readset.PaginationOptions{NumItems: next.Limit}
		for range pageCount {
			page := mustSucceed(g.buildQuery(next.Ranges[0]).Paginate(options))
			visit(page.Rows...)
			options.Cursor = &page.ContinueCursor
		}
	case "filter":
		mustSucceed(g.buildQuery(next.Ranges[0]).Filter(func(row *item) bool { visit(*row); return true }).Take(next.Limit))
	case "insert":
		_ = g.items.Insert(g.ctx, &written)
	case "patch":
		_ = g.items.Patch(g.ctx, readset.Fields{"rank": written.Rank, "value": written.Value}, written.ID)
	case "replace":
		_ = g.items.Replace(g.ctx, &written)
	case "delete":
		_ = g.items.Delete(g.ctx, written.ID)
	}
}

func startGoInterpreter(t *testing.T) *catalogtest.Node {
	app := readset.NewApp()
	app.Version = "1"
	items := readset.NewTable[item](app, "items", "id")
	byRank := items.NewIndex("by_rank", "rank")
	readset.Mutation(app, "steps:run", func(ctx *readset.MutationContext, arguments map[string]json.RawMessage) ([]item, error) {
		var steps []step
		err := json.Unmarshal(arguments["steps"], &steps)
		interpreter := goInterpreter{ctx: ctx, items: items, byRank: byRank}
		for _, next := range steps {
			interpreter.runStep(next, item{})
		}
		return interpreter.visited, err
	})
	return catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
}

func startTypeScriptInterpreter(t *testing.T) *catalogtest.Node {
	node := catalogtest.Start(t, catalog.Config{
		Store:      kvtest.NewStore(host.NewSystem()),
		LoadBundle: func(bundle []byte) (catalog.Code, error) { return typescript.Load(bundle, slog.Default()) },
	})
	bundle, err := typescript.Build("testdata/iteration")
	require.NoError(t, err)
	_, err = node.Deploy(t.Context(), bundle, catalog.DeployOptions{})
	require.NoError(t, err)
	return node
}

func TestIterationMatchesModel(t *testing.T) {
	for language, start := range map[string]func(*testing.T) *catalogtest.Node{"Go": startGoInterpreter, "TypeScript": startTypeScriptInterpreter} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			node := start(t)
			rapid.Check(t, func(t *rapid.T) {
				runSteps := func(steps ...step) (visited []item) {
					result, err := node.Call("steps:run", string(mustSucceed(json.Marshal(map[string]any{"steps": steps}))))
					require.NoError(t, err)
					require.NoError(t, json.Unmarshal([]byte(result), &visited))
					return visited
				}
				visitAll := func(body ...step) step {
					return step{Operation: "take", Ranges: []itemRange{{Field: "id", Upper: keyCount, Divisor: 1}}, Limit: keyCount, Body: body}
				}
				runSteps(visitAll(step{Operation: "delete"}))

				var inserts []step
				idStride, rankStride := rapid.IntRange(1, 3).Draw(t, "idStride"), rapid.IntRange(0, keyCount).Draw(t, "rankStride")
				for id := 0; id < keyCount; id += idStride {
					inserts = append(inserts, step{Operation: "insert", IDOffset: id})
				}
				// Each row passes its value plus one to the next, so that a divisor selects some rows.
				inserts = append(inserts, step{
					Operation: "loop", Ranges: visitAll().Ranges, Limit: keyCount, Body: []step{{Operation: "patch", IDOffset: idStride, RankOffset: rankStride}},
				})
				model := itemModel{rows: map[int]item{}}
				iterations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step { return drawIteration(t, keyCount, 4) }), 1, 2).Draw(t, "steps")
				for _, steps := range [][]step{inserts, iterations} {
					model.visited = []item{}
					model.runSteps(steps, item{})
					require.Equal(t, model.visited, runSteps(steps...))
				}
				committed := slices.SortedFunc(maps.Values(model.rows), func(a, b item) int { return a.ID - b.ID })
				require.Equal(t, append([]item{}, committed...), runSteps(visitAll()))
			})
		})
	}
}
