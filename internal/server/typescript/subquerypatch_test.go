package typescript

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
)

const tracedSubqueries = `
	export const item = query({ args: { id: v.string() }, handler: ({ db }, { id }) => db.get("items", id) });
	export const newest = query(({ db }) => db.query("events").order("desc").first());
	export const nested = query(async (ctx) => ({ ...await ctx.runQuery("app:item", { id: "i1" }), nested: await ctx.runQuery("app:newest") }));
	export const computed = query(async ({ db }) => { const row = await db.get("items", "i0"); return { ...row, text: row?.text + "!" }; });
	export const firstTwo = query(({ db }) => db.query("items").take(2));
	export const group = query(({ db }) => db.query("items").withIndex("by_group", (q) => q.eq("group", "g")).collect());
	export const mixed = query(async (ctx) => [await ctx.runQuery("app:nested"), (await ctx.db.get("items", "i2"))?.rank ?? 0, ...await ctx.runQuery("app:firstTwo")]);`

// scheduledApp subscribes to each of its queries. Its scheduler checks only the first patch of a function.
type scheduledApp struct {
	t         *testing.T
	node      *catalogtest.Node
	scheduler *scheduler.Scheduler
	sources   []string
}

type discardingSink struct{}

func (discardingSink) DeliverResult(*scheduler.Result, kv.Timestamp, time.Duration) {}
func (discardingSink) DeliverStale(string)                                          {}
func (discardingSink) DeliverError(*function.Error, bool)                           {}

// newScheduledApp is newTracedApp with a scheduler, and with tracedSubqueries.
func newScheduledApp(t *testing.T, sources ...string) *scheduledApp {
	module := testImports + tracedSubqueries + formatQueries(sources)
	bundle, err := Build(writeApp(t, map[string]string{"schema.ts": tracedSchema, "app.ts": module, "rows.ts": testImports + tracedWriter}))
	require.NoError(t, err)
	system := host.NewSystem()
	store := kvtest.NewStore(system)
	node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: func(bundle []byte) (catalog.Code, error) { return Load(bundle, slog.New(slog.DiscardHandler)) }})
	_, err = node.Deploy(t.Context(), bundle, catalog.DeployOptions{})
	require.NoError(t, err)
	pool := batch.NewPool(system, 2, store.Flush)
	a := &scheduledApp{t, node, scheduler.New(scheduler.Config{
		Host: system, Store: store, Cache: node.Cache, Catalog: node.Catalog, Pool: pool, PatchCheckInterval: math.MaxUint64,
	}), sources}
	t.Cleanup(pool.Close)
	t.Cleanup(a.scheduler.Close)
	for _, write := range listInitialWrites() {
		node.MustCall(t, "rows:put", write)
	}
	for index := range sources {
		_, err := a.scheduler.Subscribe(newQueryRequest(index), discardingSink{})
		require.NoError(t, err)
		a.requireExactResult(index)
		a.requireExactResult(index) // follows the registration of the read set
	}
	return a
}

func newQueryRequest(index int) scheduler.Request {
	return scheduler.Request{Function: fmt.Sprint("app:q", index), Arguments: []byte("{}")}
}

// requireExactResult compares the subscribed result with a run that has no trace and shares no subquery.
func (a *scheduledApp) requireExactResult(index int) {
	request := newQueryRequest(index)
	actual, _, err := a.scheduler.Query(request, time.Minute)
	require.NoError(a.t, err, a.sources[index])
	expected, err := a.node.Call(request.Function, "{}")
	require.Equal(a.t, err != nil, actual.Thrown != nil, a.sources[index])
	require.Equal(a.t, expected, string(actual.Value), a.sources[index])
}

func (a *scheduledApp) countPatches() map[string]uint64 {
	counts := map[string]uint64{}
	for _, statistics := range a.scheduler.GetStatistics().Functions {
		counts[statistics.Function] = statistics.PatchCount
	}
	return counts
}

func TestOnlyCopiedAndUnusedMembersOfASubqueryArePatched(t *testing.T) {
	t.Parallel()
	formatSource := func(result string) string {
		return `async handler(ctx) { const row = await ctx.runQuery("app:item", { id: "i0" }), rows = await ctx.runQuery("app:firstTwo"); return ` + result + `; } }`
	}
	patched := []string{`row`, `{ label: row.text }`, `{ ...row, extra: row.rank + 1 }`, `rows.map((row) => ({ label: row.text }))`, `rows[1].text`, `"text" in row`}
	var sources []string
	for _, result := range append(patched, `row.text`, `JSON.stringify(rows)`, `{ row, date: new Date(0) }`) {
		sources = append(sources, "{ "+formatSource(result))
	}
	sources = append(sources, `{ returns: v.object({ label: v.string() }), `+formatSource(`{ label: row.text }`))
	app := newScheduledApp(t, sources...)
	app.node.MustCall(t, "rows:put", formatWrite("items", `"i0"`, `{"text":"é\n"}`))
	for index, source := range sources {
		app.requireExactResult(index)
		assert.Equal(t, index < len(patched), app.countPatches()[newQueryRequest(index).Function] > 0, source)
	}
}

func generateParentQuery(random *rand.Rand) string {
	chooseRow := func() string {
		return chooseElement(random, `runQuery("app:item", { id: "i0" })`, `runQuery("app:item", { id: "i1" })`, `runQuery("app:newest")`,
			`runQuery("app:nested")`, `runQuery("app:computed")`, `db.get("items", "i0")`)
	}
	reads := fmt.Sprintf(`let a = await ctx.%s ?? {}, b = await ctx.%s ?? {}, rows = await ctx.%s;`, chooseRow(), chooseRow(),
		chooseElement(random, `runQuery("app:firstTwo")`, `runQuery("app:group")`, `runQuery("app:mixed")`, `runQuery("app:item", { id: "i" + a.rank }).then((row) => [row ?? {}])`))
	return formatGeneratedQuery(random, "ctx", reads)
}

func TestGeneratedPatchesThroughSubqueriesEqualRuns(t *testing.T) {
	for seed := range *patchSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const writeCount = 40
			random, sources := rand.New(rand.NewPCG(seed, 0)), make([]string, 40)
			for index := range sources {
				sources[index] = generateParentQuery(random)
			}
			app := newScheduledApp(t, sources...)
			for step := range writeCount {
				app.node.MustCall(t, "rows:put", generateWrite(random, step))
				for index := range sources[random.IntN(2)*len(sources)/2:] { // the others may coalesce commits
					app.requireExactResult(index)
				}
			}
			var patchCount uint64
			for _, count := range app.countPatches() {
				patchCount += count
			}
			t.Logf("%d patches", patchCount)
			require.Greater(t, patchCount, uint64(writeCount))
		})
	}
}
