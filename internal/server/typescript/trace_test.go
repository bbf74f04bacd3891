package typescript

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

var patchSeedCount = flag.Uint64("patch-seeds", 5, "number of seeds of the tests TestGeneratedPatches*, each with up to 100 queries and 60 commits")

const tracedSchema = `import { defineSchema, defineTable, v } from "readset/server";
	const fields = { id: v.string(), group: v.string(), rank: v.number(), text: v.string(), flag: v.boolean(),
		optional: v.optional(v.string()), mixed: v.any(), nested: v.any() };
	export default defineSchema({
		items: defineTable(fields).primaryKey(["id"]).index("by_group", ["group", "rank"]),
		events: defineTable(fields).primaryKey(["group", "rank"]),
	});`

const tracedWriter = `export const put = mutation({ args: { table: v.string(), key: v.any(), fields: v.any() }, async handler({ db }, { table, key, fields }) {
	const previous = await db.get(table, key), defaults = { id: "e", group: "g", rank: 1, text: "t", flag: true, optional: "o", mixed: 1, nested: { rank: 1 } };
	await db.delete(table, key);
	if (fields) await db.insert(table, { ...(previous ?? defaults), ...fields, ...(fields.optional === null && { optional: undefined }),
		...(table === "items" ? { id: key } : { group: key[0], rank: key[1] }) });
} });`

// spanSnapshot records the read set of a run.
type spanSnapshot struct {
	*memorySnapshot
	spans []kv.Span
}

func (s *spanSnapshot) CountSpans() int { return len(s.spans) }

func (s *spanSnapshot) Get(key []byte) ([]byte, error) {
	s.spans = append(s.spans, kv.Span{Start: bytes.Clone(key)})
	return s.memorySnapshot.Get(key)
}

func (s *spanSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	recorded := kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	defer func() { s.spans = append(s.spans, recorded) }()
	return s.memorySnapshot.Scan(span, reverse, expectedCount, func(key, value []byte) bool {
		switch {
		case visit(key, value):
			return true
		case reverse:
			recorded.Start = key
		default:
			recorded.End = kv.GetSuccessor(key)
		}
		return false
	})
}

// commitHistory is a patch.History of the data before a commit, at timestamp 0, and after it.
type commitHistory [2]*memorySnapshot

func (h commitHistory) PeekValue(key []byte, at kv.Timestamp) ([]byte, bool) {
	stored, err := h[at].Get(key)
	return stored, err == nil
}

func (h commitHistory) PeekRange(span kv.Span, reverse bool, at kv.Timestamp, visit func(key, stored []byte) bool) bool {
	return h[at].Scan(span, reverse, 0, visit) == nil
}

// tracedApp keeps the results of its queries current, as the scheduler does.
type tracedApp struct {
	*testApp
	sandbox *instance
	queries []*tracedQuery
	history commitHistory
}

type tracedQuery struct {
	*boundFunction
	source string
	result []byte
	spans  []kv.Span
	trace  patch.Trace
}

// newTracedApp takes the argument of query() for each query. The tables start with the items i0 to i3 and one event.
func newTracedApp(t *testing.T, sources ...string) *tracedApp {
	loaded, err := loadApp(t, writeApp(t, map[string]string{"schema.ts": tracedSchema, "app.ts": testImports + formatQueries(sources), "rows.ts": testImports + tracedWriter}), defaultLimits)
	require.NoError(t, err)
	app := &tracedApp{testApp: loaded}
	for index, source := range sources {
		app.queries = append(app.queries, &tracedQuery{boundFunction: app.findFunction(fmt.Sprint("app:q", index)).(*boundFunction), source: source})
	}
	app.sandbox, err = newInstance(app.queries[0].program.code, app.queries[0].module, false, (*instance).prepareModule)
	require.NoError(t, err)
	t.Cleanup(app.sandbox.vm.Close)
	app.commitWrites(listInitialWrites()...)
	return app
}

// formatQueries exports a query q0, q1 and so on for each source.
func formatQueries(sources []string) string {
	var module strings.Builder
	for index, source := range sources {
		fmt.Fprintf(&module, "export const q%d = query(%s);\n", index, source)
	}
	return module.String()
}

func listInitialWrites() (writes []string) {
	for index := range 4 {
		writes = append(writes, formatWrite("items", fmt.Sprintf(`"i%d"`, index), "{}"))
	}
	return append(writes, formatWrite("events", `["g",0]`, "{}"))
}

func formatWrite(table, key, fields string) string {
	return fmt.Sprintf(`{"table":%q,"key":%s,"fields":%s}`, table, key, fields)
}

func (a *tracedApp) commitWrites(writes ...string) {
	a.history = commitHistory{{pairs: a.snapshot.pairs.Copy()}, a.snapshot}
	for _, write := range writes {
		a.requireValue("rows:put", write)
	}
}

// refreshQuery patches the result for the last commit, or else runs the query. Its error reports a difference from an untraced run.
func (a *tracedApp) refreshQuery(q *tracedQuery) (isPatched bool, _ error) {
	if len(q.trace) > 0 {
		var patcher patch.Patcher
		request := patch.Request{History: a.history, To: 1, ChangedKeys: patch.AllKeys, ReadSet: new(spanList(q.spans)), Trace: q.trace, Result: q.result}
		q.result, isPatched = patcher.Apply(&request)
		q.trace = patcher.Trace
	}
	if !isPatched {
		snapshot, recorder := &spanSnapshot{memorySnapshot: a.snapshot}, new(patch.Recorder)
		recorder.Begin(snapshot)
		outcome, err := a.sandbox.runFunction(q.boundFunction, &function.Call{Arguments: []byte("{}"), Snapshot: snapshot, Recorder: recorder}, nil)
		require.NoError(a.t, err, q.source)
		q.result, q.spans, q.trace = outcome.Value, snapshot.spans, recorder.AppendTrace(nil)
	}
	expected, err := a.run(q.name, "{}")
	require.NoError(a.t, err, q.source)
	if !bytes.Equal(expected.Value, q.result) {
		return isPatched, fmt.Errorf("expected %s, got %s (patched: %t) from %s", expected.Value, q.result, isPatched, q.source)
	}
	return isPatched, nil
}

func TestOnlyCopiedAndUnusedFieldsArePatched(t *testing.T) {
	for result, expected := range map[string]bool{
		`row`: true, `{ label: row.text }`: true, `{ ...row, extra: row.rank + 1 }`: true, `{ label: row?.text ?? null }`: true,
		`{ label: row.flag ? row.text : row.id }`: true, `{ outer: { inner: row.text }.inner }`: true, `row.nested`: true, `"text" in row`: true,
		`db.query("items").withIndex("by_group").filter((q) => q.field("flag")).take(2)`: true, `db.query("items").paginate({ numItems: 2 })`: true,

		`row.text`: false, `{ label: row.text + "" }`: false, `{ label: row.text || "" }`: false, `JSON.stringify(row)`: false,
		`{ row, date: new Date(0) }`: false, `db.query("items").filter((q) => q.neq(q.field("text"), "")).collect()`: false,
	} {
		app := newTracedApp(t, `async ({ db }) => { const row = await db.get("items", "i0"); return `+result+`; }`)
		_, err := app.refreshQuery(app.queries[0])
		require.NoError(t, err)
		app.commitWrites(formatWrite("items", `"i0"`, `{"text":"é\n"}`))
		isPatched, err := app.refreshQuery(app.queries[0])
		require.NoError(t, err)
		assert.Equal(t, expected, isPatched, result)
	}
}

func TestLazyFieldsSurviveTheCycleCollector(t *testing.T) {
	app := newTracedApp(t, `async ({ db }) => {
		const rows = await db.query("items").collect();
		for (let n = 0; n < 40; n++) { const cycle = { ...rows[n % 4], bytes: new ArrayBuffer(1e6) }; cycle.self = cycle; }
		return rows.map((row) => ({ ...row, size: row.text.length }));
	}`)
	_, err := app.refreshQuery(app.queries[0])
	require.NoError(t, err)
	require.Contains(t, string(app.queries[0].result), `"size":1`)
	require.Empty(t, app.queries[0].trace, "a run with a large heap is not patched")
}

func generateQuery(random *rand.Rand) string {
	selection := `db.query(` + chooseElement(random, `"items")`, `"events").order("desc")`, `"events")`, `"items").withIndex("by_group", (q) => q.eq("group", a.group ?? ""))`,
		`"items").withIndex("primary", (q) => q.in("id", ["i1", "i3"]))`) +
		chooseElement(random, "", "", "", `.filter((a) => a.@Field)`, `.filter((q) => q.neq(q.field("text"), "t"))`, `.filter((q) => q.eq(q.field("nested.rank"), 1))`)
	reads := expandTemplate(random, fmt.Sprintf(`let a = await db.get("items", "i0") ?? {}, b = await %s ?? {}, rows = await %s;`,
		chooseElement(random, `db.get("items", "i0")`, `db.get("items", "i1")`, `db.get("items", "i" + a.rank)`, `db.query("events").order("desc").first()`),
		chooseElement(random, selection+`.take(2)`, selection+`.collect()`, `Array.fromAsync(`+selection+`)`,
			selection+`.paginate({ numItems: 2 }).then(({ page, ...end }) => [...page, end])`)), 0)
	return formatGeneratedQuery(random, "{ db }", reads)
}

// formatGeneratedQuery returns a query that uses the variables a, b and rows, which reads declares.
func formatGeneratedQuery(random *rand.Rand, parameter, reads string) string {
	if random.IntN(8) == 0 {
		reads = `new ArrayBuffer(600e3);` + reads // from then on, the run frees what it drops
	}
	returns, body := "undefined", generateFunctionBody(random)
	if random.IntN(8) == 0 {
		member := chooseElement(random, `v.string()`, `v.integer()`, `v.literal(true)`, `v.union(v.literal("t"), v.literal(1))`, `v.object({ rank: v.literal(1) })`)
		returns, body = `v.array(v.object({ copy: `+member+` }))`, expandTemplate(random, `return [{ copy: @Row.@Field }];`, 0)
	}
	return `{ returns: ` + returns + `, async handler(` + parameter + `) { ` + reads + body + ` } }`
}

func generateWrite(random *rand.Rand, step int) string {
	text := chooseElement(random, `"t"`, `""`, `"é😀"`, `"\"\\\n\u0000\u2028<"`, `"`+strings.Repeat("long", 40)+`"`)
	number := chooseElement(random, "0", "1", "2", "3", "-1.5", "1e21", "1e-7")
	fields := chooseElement(random, `{"text":`+text+`}`, `{"text":`+text+`,"mixed":`+number+`}`, `{"rank":`+number+`}`, `{"group":`+chooseElement(random, `"g"`, `"h"`)+`}`,
		`{"flag":true}`, `{"flag":false}`, `{"optional":`+text+`}`, `{"mixed":`+chooseElement(random, text, number, "null")+`}`,
		`{"nested":`+chooseElement(random, `[`+text+`]`, `{"rank":`+number+`,"10":1,"9":2}`)+`}`, chooseElement(random, `{"optional":null}`, `null`))
	if random.IntN(4) == 0 {
		return formatWrite("events", fmt.Sprintf(`["g",%d]`, step/4), fields)
	}
	return formatWrite("items", chooseElement(random, `"i0"`, `"i0"`, `"i1"`, `"i2"`, `"i3"`), fields)
}

// patchCounts counts the refreshes that were compared, those that were patches, and the patches that changed a result.
type patchCounts struct{ refreshCount, patchCount, changeCount int }

// compareGeneratedPatches returns the first difference. prepare may change the VM of the traced runs.
func compareGeneratedPatches(t *testing.T, seed uint64, counts *patchCounts, prepare func(*instance)) error {
	random, sources := rand.New(rand.NewPCG(seed, 0)), make([]string, 100)
	for index := range sources {
		sources[index] = generateQuery(random)
	}
	app := newTracedApp(t, sources...)
	prepare(app.sandbox)
	for step := range 60 {
		app.commitWrites([]string{generateWrite(random, step), generateWrite(random, step)}[:1+step%2]...)
		for _, q := range app.queries {
			previous := q.result
			isPatched, err := app.refreshQuery(q)
			if err != nil {
				return err
			}
			counts.refreshCount++
			if isPatched {
				counts.patchCount++
			}
			if isPatched && !bytes.Equal(previous, q.result) {
				counts.changeCount++
			}
		}
	}
	return nil
}

func TestGeneratedPatchesEqualRuns(t *testing.T) {
	var counts patchCounts
	for seed := range *patchSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { require.NoError(t, compareGeneratedPatches(t, seed, &counts, func(*instance) {})) })
	}
	t.Logf("%+v", counts)
	require.Greater(t, counts.changeCount, counts.refreshCount/100)
}

// unmarkedSource loads one column without marking it.
type unmarkedSource struct {
	*instance
	columnID int32
}

func (s unmarkedSource) LoadValue(id quickjs.LazyID) (quickjs.Value, error) {
	if field := &s.trace.fields[id-1]; field.columnID == s.columnID {
		defer func(row patch.RowID) { field.row = row }(field.row)
		field.row = 0
	}
	return s.instance.LoadValue(id)
}

func TestGeneratedPatchesRevealAMissedRead(t *testing.T) {
	for columnID := int32(1); columnID < 8; columnID++ { // no write changes id, the first column
		err := compareGeneratedPatches(t, 0, new(patchCounts), func(i *instance) { i.vm.SetLazySource(unmarkedSource{i, columnID}) })
		assert.ErrorContains(t, err, "patched: true", "column %d", columnID)
	}
}

type spanList []kv.Span

func (l *spanList) ReadSpan() (span kv.Span, isPresent bool) {
	if len(*l) == 0 {
		return span, false
	}
	span, *l = (*l)[0], (*l)[1:]
	return span, true
}
