package typescript

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteReadsInheritedFieldsOrFails(t *testing.T) {
	app := newTestApp(t, `class Change { #truck = "T7"; get truck() { return this.#truck; } get label() { return "derived"; } }
		const patchLoad = (fields) => mutation(async (ctx) => {
			await ctx.db.insert("loads", { id: "L1", depot: "A", rate: 1 });
			await ctx.db.patch("loads", "L1", fields);
			return ctx.db.get("loads", "L1");
		});
		export const misspelled = patchLoad(new (class { get lorry() { return "T7"; } })());
		export const converted = patchLoad(new (class { toJSON() { return { truck: "T7" }; } })());
		export const nested = patchLoad({ extra: [new Change()] });
		export const inherited = patchLoad(Object.setPrototypeOf(new Change(), Object.assign(Object.create(Change.prototype), { rate: 2 })));`)
	for _, name := range []string{"app:misspelled", "app:converted", "app:nested"} {
		assert.Contains(t, app.requireThrown(name).Detail, "properties are all inherited")
	}
	require.JSONEq(t, `{"id":"L1","depot":"A","rate":2,"truck":"T7"}`, app.requireValue("app:inherited", "{}"))
}

func TestWriteFailsIfToJSONGivesAnotherValue(t *testing.T) {
	app := newTestApp(t, `const insertLoad = (json) => mutation(async (ctx) => {
			await ctx.db.insert("loads", new (class { id = "L1"; depot = "A"; rate = 1; extra = [new Date(0)]; toJSON() { return json; } })());
			return ctx.db.get("loads", "L1");
		});
		export const additional = insertLoad({ id: "L1", truck: "T7" });
		export const different = insertLoad({ id: "L1", rate: 100 });
		export const consistent = insertLoad({ id: "L1", extra: [new Date(0).toJSON()], truck: undefined, label: "derived" });`)
	assert.Contains(t, app.requireThrown("app:additional").Detail, `different values for the field "truck"`)
	assert.Contains(t, app.requireThrown("app:different").Detail, `different values for the field "rate"`)
	require.JSONEq(t, `{"id":"L1","depot":"A","rate":1,"extra":["1970-01-01T00:00:00.000Z"]}`, app.requireValue("app:consistent", "{}"))
}

func TestToJSONMayOrderMembersDifferently(t *testing.T) {
	app := newTestApp(t, `export const insert = mutation((ctx) => ctx.db.insert("loads", new (class {
		id = "L1"; depot = "A"; rate = 1; extra = [{ lng: 1, lat: 2 }];
		toJSON() { return { extra: [{ lat: 2, lng: 1 }] }; }
	})()));`)
	app.requireValue("app:insert", "{}")
}

func TestErrorForAnUnpairedSurrogateQuotesNoText(t *testing.T) {
	for _, extra := range []string{`["\ud800secret"]`, `["\udc00secret"]`, `{ "\ud800secret": 1 }`} {
		app := newTestApp(t, `export const insert = mutation((ctx) => ctx.db.insert("loads", { id: "L1", depot: "A", rate: 1, extra: `+extra+` }));`)
		message := app.requireThrown("app:insert").Message
		require.Contains(t, message, "surrogate")
		require.NotContains(t, message, "sec")
	}
}

func TestDateReadsALowercaseTimestamp(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `return ["2027-01-07t09:30:00z", "2027-01-07T09:30:00.000z", "2027-01-07t11:30:00+02:00"]
		.filter((text) => Date.parse(text) !== 1799314200000 || new Date(text).getTime() !== 1799314200000);`))
}

func newAppWithTable(t *testing.T, fields, source string) *testApp {
	app, err := loadApp(t, writeApp(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ items: defineTable(` + fields + `) });`,
		"app.ts": testImports + source,
	}), defaultLimits)
	require.NoError(t, err)
	return app
}

func TestFilterSeesAnAbsentFieldThatObjectsInherit(t *testing.T) {
	app := newAppWithTable(t, `{ constructor: v.optional(v.string()) }`, `export const count = mutation(async (ctx) => {
		for (const row of [{}, {}, { constructor: "Mack" }]) await ctx.db.insert("items", row);
		return (await ctx.db.query("items").filter((q) => q.eq(q.field("constructor"), undefined)).collect()).length;
	});`)
	require.Equal(t, "2", app.requireValue("app:count", "{}"))
}

func TestErrorMessagesQuoteNoData(t *testing.T) {
	const validator = `v.optional(v.object({
		record: v.optional(v.record(v.string(), v.number())),
		union: v.optional(v.union(v.object({ a: v.null() }), v.object({ b: v.null() }))),
	}))`
	calls := []string{
		`ctx.scheduler.cancel("secret")`, `ctx.scheduler.runAt(4711e20, "app:run", {})`, `ctx.db.query("items").take(-4711)`,
		`ctx.db.query("items").paginate({ numItems: 4711.5, cursor: null })`, `ctx.db.insert("items", { "secret@example": 1 })`,
	}
	for _, data := range []string{`{ record: { secret: null } }`, `{ secret: 1 }`, `{ union: { secret: 1 } }`, `{ record: { secret: "\ud800" } }`} {
		calls = append(calls, `ctx.db.insert("items", { data: `+data+` })`, `ctx.scheduler.runAfter(0, "app:run", { data: `+data+` })`)
	}
	for position, call := range calls {
		app := newAppWithTable(t, `{ data: `+validator+` }`, `export const run = mutation({ args: { data: `+validator+` }, handler: (ctx) => `+call+` });`)
		thrown := app.requireThrown("app:run")
		assert.NotRegexp(t, `secret|711|`+opaqueMessage, thrown.Message, call)
		if position >= 5 {
			assert.Contains(t, thrown.Detail, "secret", "the admin gets the path of %s", call)
		}
	}
}

func TestLongIteratorChainFailsTheRun(t *testing.T) {
	for _, link := range []string{
		`chain.drop(0)`, `chain.map((element) => element)`, `Iterator.concat(chain)`,
		`Iterator.from(Object.setPrototypeOf(chain, { next: chain.next }))`,
	} {
		evaluate := newEvaluator(t) // its VM is not reusable after an overflow
		walkChain := `((length) => { let chain = [7].values(); while (length--) chain = ` + link + `; return chain.next().value; })`
		assert.Equal(t, evaluation{Value: 7.0}, evaluate(walkChain+`(100)`), link)
		assert.Contains(t, evaluate(walkChain+`(5000)`).Refusal, "stack overflow", link)
	}
	const closed = `Array(5000).fill().reduce((chain) => chain.drop(0), (function* () {})()).return()`
	assert.Contains(t, newEvaluator(t)(closed).Refusal, "stack overflow")
}

func TestCaughtStackOverflowFailsOnlyItsRun(t *testing.T) {
	const isValid = `const measure = (depth) => depth && 1 + measure(depth - 1); const isValid = (depth) => { try { return measure(depth) > 0; } catch { return false; } };`
	app := newTestApp(t, isValid+`export const shallow = query(() => isValid(3000)), deep = query(() => isValid(9000));`)
	for range 2 {
		assert.Equal(t, "true", app.requireValue("app:shallow", "{}"))
		assert.Contains(t, app.requireThrown("app:deep").Message, "stack overflow")
	}
	_, err := loadApp(t, writeApp(t, map[string]string{"app.ts": isValid + `export const result = isValid(9000);`}), defaultLimits)
	assert.ErrorContains(t, err, "stack overflow")
}

func TestResultThatJSONTurnsIntoNullFailsWithItsPath(t *testing.T) {
	for result, expected := range map[string]string{
		`NaN`: `the value is NaN`,
		`{ first: { ids: [1] }, stops: [{}, { rate: 1 / 0 }] }`: `the field "stops[1].rate" is Infinity`,
		`[[], [null, new Number(-Infinity)]]`:                   `the field "[1][1]" is -Infinity`,
		`{ price: { toJSON: () => ({ cents: NaN }) } }`:         `the field "price.cents" is NaN`,
		`{ due: new Date("soon") }`:                             `the field "due" is an invalid Date`,
	} {
		app := newTestApp(t, `const handler = () => (`+result+`);
			export const read = query(handler), write = mutation(handler), checked = query({ returns: v.any(), handler });`)
		assert.Contains(t, app.requireThrown("app:read").Message, expected)
		assert.Contains(t, app.requireThrown("app:write").Message, expected)
		checked := app.requireThrown("app:checked")
		assert.Equal(t, opaqueMessage, checked.Message)
		assert.Contains(t, checked.Detail, expected)
	}
}

func TestFilterFollowsAPathOrFails(t *testing.T) {
	app := newAppWithTable(t, `{ id: v.number(), drop: v.optional(v.union(v.null(), v.object({ zip: v.string() }))),
		rates: v.optional(v.record(v.string(), v.string())), stops: v.optional(v.array(v.any())), extra: v.optional(v.any()) }`, `
		export const seed = mutation((ctx) => [{ drop: { zip: "60601" } }, { drop: { zip: "1" }, rates: { a: "60601" } }, { drop: null },
			{ extra: { a: { b: "60601" }, list: ["60601"] } }].forEach((row, id) => ctx.db.insert("items", { id, ...row })));
		export const find = query({ args: { path: v.string() }, handler: (ctx, { path }) => Promise.all(["eq", "neq"].map(async (operator) =>
			(await ctx.db.query("items").filter((q) => q[operator](q.field(path), "60601")).collect()).map(({ id }) => id).sort())).catch(() => "caught") });`)
	app.requireValue("app:seed", "{}")
	for path, expected := range map[string]string{
		"drop.zip": "[[0],[1,2,3]]", "rates.a": "[[1],[0,2,3]]", "extra.a.b": "[[3],[0,1,2]]", "extra.a.b.length": "[[],[0,1,2,3]]",
	} {
		assert.Equal(t, expected, app.requireValue("app:find", `{"path":"`+path+`"}`), path)
	}
	for _, path := range []string{"dropp", "drop.zipp", "drop.zip.code", "stops.zip", "extra.list.first"} {
		outcome, err := app.run("app:find", `{"path":"`+path+`"}`)
		require.NoError(t, err)
		require.NotNil(t, outcome.Thrown, path)
		assert.Contains(t, outcome.Thrown.Message, `"`+path+`"`)
	}
}
