package typescript

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnknownOptionsOfBuildersFailTheDeploy(t *testing.T) {
	for _, call := range []string{
		`defineSchema({}, %s)`, `defineTable({}, %s)`, `defineTable({}).index("i", ["a"], %s)`, `defineTable({}).primaryKey(["a"], %s)`,
		`v.string(%s)`, `v.id("loads", %s)`, `v.array(v.any(), %s)`, `v.object({}, %s)`, `v.optional(v.any(), %s)`, `v.record(v.string(), v.any(), %s)`,
		`query(() => 1, %s)`, `mutation({ handler() {}, ...%s })`, `cronJobs(%s)`, `cronJobs().interval("a", { days: 1 }, "a:b", {}, %s)`,
		`cronJobs().cron("a", "* * * * *", "a:b", {}, %s)`, `cronJobs().cron("a", { cron: "* * * * *", timeZone: "UTC", ...%s }, "a:b")`,
	} {
		source := `import { cronJobs, defineSchema, defineTable } from "readset/server"; try { ` + strings.Replace(call, "%s", "{ sparse: true }", 1) + ` } catch {}`
		_, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + source}), defaultLimits)
		assert.ErrorContains(t, err, `option "sparse"`, call)
	}
	for _, call := range []string{`v.literal("a", "b")`, `v.array(v.string(), v.number())`, `v.string(10)`} {
		_, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + call}), defaultLimits)
		assert.ErrorContains(t, err, "more arguments than it supports", call)
	}
	assert.Equal(t, "3", evaluateQuery(t, `return v.union(...["a", "b"].map(v.literal), v.string({ sparse: undefined })).description.members.length`))
}

func TestUnknownOptionsOfTheContextFailTheRun(t *testing.T) {
	for _, call := range []string{
		`db.get("loads", "a", %s)`, `db.insert("notes", { text: "" }, %s)`, `db.patch("loads", "a", {}, %s)`, `db.replace("loads", "a", {}, %s)`,
		`db.delete("loads", "a", %s)`, `db.query("loads", %s)`, `rows.withIndex("by_depot", undefined, %s)`, `rows.order("asc", %s)`,
		`rows.withIndex("by_depot", (q) => q.eq("depot", "a", %s))`, `rows.filter(() => true, %s)`, `rows.take(1, %s)`, `rows.collect(%s)`,
		`rows.first(%s)`, `rows.unique(%s)`, `rows.paginate({ numItems: 1, cursor: null, ...%s })`,
		`scheduler.runAfter(0, "app:run", {}, %s)`, `scheduler.runAt(0, "app:run", {}, %s)`, `scheduler.cancel("a", %s)`,
	} {
		app := newTestApp(t, `export const run = mutation(async ({ db, scheduler }) => {
			const rows = db.query("loads");
			await db.insert("notes", { text: "dropped" });
			try { await `+strings.Replace(call, "%s", "{ sparse: true }", 1)+` } catch {}
		});`)
		assert.Contains(t, app.requireThrown("app:run").Message, `does not support the option "sparse"`, call)
	}
}

func TestUnsupportedAPIsFailTheRunByName(t *testing.T) {
	evaluate := newEvaluator(t)
	for expression, expected := range map[string]string{
		`fetch("/")`: "fetch", `setTimeout(() => {})`: "setTimeout", `Buffer.from("")`: "Buffer",
		`(/(a)/.test("a"), RegExp.$1)`: "RegExp.$1",
		`performance.now()`:            "performance", `new WeakRef({})`: "WeakRef", `crypto.subtle.digest()`: "crypto.subtle.digest",
		`new Intl.Locale("en")`: "Intl.Locale", `new Intl.PluralRules().select(1)`: "Intl.PluralRules",
		`Intl.getCanonicalLocales("en")`: "Intl.getCanonicalLocales", `Intl.Collator.supportedLocalesOf("en")`: "Intl.Collator.supportedLocalesOf",
		`Intl.NumberFormat().formatToParts(1)`: "Intl.NumberFormat.formatToParts", `new TextDecoder("gbk").decode()`: `"gbk"`,
		`structuredClone(1, { transfer: [new ArrayBuffer(1)] })`: `"transfer"`, `new URL("data:" + "a".repeat(3 << 20))`: "the input of URL",
	} {
		assert.Contains(t, evaluate(expression).Refusal, expected, expression)
	}
}

func TestOnlyTheAuthorityOfAURLMustBeShort(t *testing.T) {
	evaluate := newEvaluator(t)
	for _, prefix := range []string{`http://`, ` HT\nTP:`, `app://`, `\\\\`} {
		assert.Contains(t, evaluate(`URL.canParse("`+prefix+`" + "@".repeat(5000))`).Refusal, "host and credentials", prefix)
	}
	assert.Contains(t, evaluate(`new URL("http://a").host = "é".repeat(5000)`).Refusal, "URL.host")
	for _, prefix := range []string{`data:`, `http://a/`, `http://a?`} {
		assert.Equal(t, evaluation{Value: true}, evaluate(`URL.canParse("`+prefix+`" + "@".repeat(5000))`), prefix)
	}
}

func TestParentCannotCatchWhatFailsItsSubquery(t *testing.T) {
	app := newTestApp(t, `export const child = query(() => Date.now());
		export const parent = query((ctx) => ctx.runQuery("app:child").catch(() => "caught"));`)
	assert.Contains(t, app.requireThrown("app:parent").Message, "a query cannot use the current time")
}

func TestParentCannotCatchALimitOfItsSubquery(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20
	for body, expected := range map[string]string{
		`for (const all = []; ; ) all.push(new Uint8Array(1 << 20))`: "app:child used more than the limit of 16 MiB",
		`recurse(8000)`:                  overflowMessage,
		`try { recurse(8000) } catch {}`: overflowMessage,

		`Math.max(...Array(65535).fill(1))`: "limit of 65534 arguments",
	} {
		app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + `
			const recurse = (depth) => (depth ? 1 + recurse(depth - 1) : 0);
			export const child = query(() => { ` + body + ` });
			export const parent = query((ctx) => ctx.runQuery("app:child").catch(() => "caught"));
			export const grandparent = query((ctx) => ctx.runQuery("app:parent").catch(() => "caught"));`}), limits)
		require.NoError(t, err)
		for _, name := range []string{"app:parent", "app:grandparent"} {
			thrown := app.requireThrown(name)
			assert.Contains(t, thrown.Message+thrown.Detail, expected, body)
		}
	}
}

func TestLimitOfArgumentsCannotBeCaught(t *testing.T) {
	t.Parallel()
	for _, call := range []string{
		`Math.max(...list)`, `[].push(0, ...list.slice(1))`, `new Array(...list)`, `new (class extends Array {})(...list)`,
		`Math.max.apply(null, list)`, `String.fromCharCode.apply(null, new Uint8Array(list))`,
		`Reflect.apply(Math.max, null, list)`, `Reflect.construct(Array, list)`,
	} {
		app := newTestApp(t, `const attempt = (count) => { const list = Array(count).fill(1); try { return Boolean(`+call+`) } catch { return "caught" } };
			export const within = query(() => attempt(65534)), above = query(() => attempt(65535));`)
		assert.Contains(t, app.requireThrown("app:above").Message, "limit of 65534 arguments", call)
		assert.Equal(t, "true", app.requireValue("app:within", "{}"), call)
	}
	require.Equal(t, `"RangeError"`, evaluateQuery(t, `try { Array.apply(null, [-1]) } catch (error) { return error.name }`))
}

func TestFeatureTestsDoNotFailTheRun(t *testing.T) {
	require.Equal(t, `["undefined",false,true,1,"ReferenceError",2]`, evaluateQuery(t, `
		const results = [typeof fetch, "fetch" in globalThis, self.setTimeout === undefined, ((process) => process)(1)];
		try { window.name } catch (error) { results.push(error.name) }
		globalThis.Buffer = 2;
		return [...results, Buffer];`))
}

func TestQueryThatWouldIgnoreAConditionFailsTheRun(t *testing.T) {
	t.Parallel()
	const operatorRefusal, operandRefusal = "use q.and(), q.or() and q.not()", "must be a condition or a boolean"
	const fieldRefusal = "cannot read q.field()"
	cases := [][2]string{
		{`filter((q) => isNorth(q) && isCheap(q))`, operatorRefusal},
		{`filter((q) => isNorth(q) || isCheap(q))`, operatorRefusal},
		{`filter((q) => q.and(true, isNorth(q) || isCheap(q)))`, operatorRefusal},
		{`filter((q) => q.or(false, isNorth(q) && isCheap(q)))`, operatorRefusal},
		{`filter((q) => { const a = isNorth(q), b = isCheap(q); return a && b })`, operatorRefusal},
		{`filter((q) => { const a = isNorth(q), b = isCheap(q); return q.not(a || b) })`, operatorRefusal},
		{`filter((q) => q.and(isCheap(q), !isNorth(q)))`, operatorRefusal},
		{`filter((q) => q.field("truck") && isCheap(q))`, operatorRefusal},
		{`filter((q) => isNorth(q) ? isCheap(q) : false)`, operatorRefusal},
		{`filter((q) => q.eq("depot", "north"))`, "the first names a field"},
		{`filter((q) => q.neq("truck", undefined))`, "the first names a field"},
		{`filter((q) => q.or([isNorth(q)]))`, operandRefusal},
		{`filter((q) => q.and(isNorth))`, operandRefusal},
		{`filter((q) => q.not(isNorth(q), isCheap(q)))`, "more arguments"},
		{`withIndex("by_depot", (q) => { q.eq("depot", "north"); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { q = q.eq("depot", "north"); q.lt("rate", 2); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { q = q.eq("depot", "north"); q.gt("rate", 1); return q.lte("rate", 2) })`, "drops a condition"},
		{`filter((q) => q.and(isCheap(q), q.eq("depot", "north")))`, "the first names a field"},
		{`filter((q) => q.eq("dep" + "ot".repeat(1), ["north"][0]))`, "the first names a field"},
		{`filter((q) => q.and(isCheap(q), q.field("depot") !== "north"))`, fieldRefusal},
		{`filter((q) => q.and(isCheap(q), db.name === q.field("depot")))`, fieldRefusal},
		{"filter((q) => q.and(isCheap(q), q.eq(\n'depot',\n'north',\n)))", "the first names a field"},
		{`filter((q) => q.and(isCheap(q), hasNorthName(q)))`, "the first names a field"},
		{`filter(({ and, eq, field }) => and(eq(field("rate"), 1), /é/.test("") || eq("depot", "north")))`, "the first names a field"},
		{`filter((q) => q.eq(q.field("truck") ?? "", ""))`, fieldRefusal},
		{`filter((q) => q.and(...[isNorth(q), q.eq(q.field("truck") ?? "", "")].filter(Boolean)))`, fieldRefusal},
		{`filter((q) => q.eq(q.field("truck") || "", ""))`, fieldRefusal},
		{`filter((q) => q.eq(q.field("truck") ?? q.field("depot"), "north"))`, fieldRefusal},
		{`filter((q) => { const depot = q.field("depot"); return q.and(isCheap(q), depot !== "south") })`, fieldRefusal},
		{`filter((q) => q.and(isElsewhere(q)))`, fieldRefusal},
		{`filter((q) => q.lt(q.field("rate"), isElsewhere(q) ? 1 : 2))`, fieldRefusal},
		{`withIndex("by_depot", (q) => q.eq("depot", "north").gte("rate", 2) && q.eq("depot", "north").lt("rate", 5))`, "drops a condition"},
		{`filter((q) => q.eq(q.field("rate") + 1, 2))`, fieldRefusal},

		{`withIndex("by_depot", (q) => { q = q.eq("depot", "north"); return q.lt("rate", 2) })`, `"a"`},
		{`filter((q) => q.and(isNorth(q), isCheap(q), q.eq("admin", "admin")))`, `"a"`},
		{`withIndex("by_depot", (q) => { let range = q.eq("depot", "south"); if (db) range = q.eq("depot", "north"); return range })`, `"ab"`},
		{`withIndex("by_depot", (q) => [q.eq("depot", "north").lt("rate", 2), q.eq("depot", "south").gt("rate", 0)][0])`, `"a"`},
		{`filter((q) => ((argument) => q.or(q.eq(argument, "all"), isCheap(q)))("depot"))`, `"ac"`},
		{`filter((q) => { let condition; if (db) condition = isNorth(q); return condition ?? isCheap(q) })`, `"ab"`},
		{`filter((q) => q.neq("depot", q.field("depot")))`, `"abc"`},
		{`filter((q) => { const a = isNorth(q), b = isCheap(q); return db ? b : q.and(a, b) })`, `"ac"`},
		{`filter((q) => [isNorth, isCheap].reduce((all, test) => all ? q.and(all, test(q)) : test(q), undefined))`, `"a"`},
		{`filter((q) => q.or(...[db && isNorth(q), !db && isCheap(q)].filter(Boolean)))`, `"ab"`},
		{`filter((q) => q.not([isNorth(q)].find(Boolean)))`, `"c"`},
		{`filter((q) => q.and((db && isNorth(q)) || true, q.not(q.field("truck"))))`, `"ab"`},
		{`filter((q) => { const depot = q.field("depot"); return q.and(isCheap(q), db ? true : q.eq(depot, "north")) })`, `"ac"`},
		{`filter((q) => q.eq({ depot: q.field("depot"), truck: q.field("truck") }[db && "truck"] ?? q.field("id"), undefined))`, `"abc"`},
		{`filter((q) => { let truck; const get = () => truck ??= q.field("truck"); return q.and(q.not(get()), q.neq(get(), ""), isNorth(q)) })`, `"ab"`},
		{`filter(((callCount) => (q) => q.lt([q.field("rate"), q.field("depot")][0], 1.5 + callCount++ / 1000))(0))`, `"ac"`},
		{`filter((q) => { const truck = db && q.field("truck"); return q.and(isNorth(q), truck ? q.eq(truck, undefined) : true) })`, `"ab"`},
		{`filter((q) => q.lt(q.field("rate") ?? 0, 2))`, `"ac"`},
		{`withIndex("by_depot", (q) => [q.eq("depot", "north").gte("rate", 2), q.eq("depot", "north").lt("rate", 2)][1])`, `"a"`},
	}
	source := `const isNorth = (q) => q.eq(q.field("depot"), "north"), isCheap = (q) => q.lt(q.field("rate"), 2);
		const hasNorthName = (q) => q.eq("depot", "north"), isElsewhere = (q) => q.field("depot") !== "north";
		export const seed = mutation(({ db }) => Promise.all([["a", "north", 1], ["b", "north", 2], ["c", "south", 1]]
			.map(([id, depot, rate]) => db.insert("loads", { id, depot, rate }))));`
	for index, testCase := range cases {
		source += fmt.Sprintf(`export const list%d = query(async ({ db }) => {
			try { return (await db.query("loads").%s.collect()).map(({ id }) => id).join("") } catch {}
		});`, index, testCase[0])
	}
	app := newTestApp(t, source)
	app.requireValue("app:seed", "{}")
	for index, testCase := range cases {
		outcome, err := app.run(fmt.Sprint("app:list", index), "{}")
		require.NoError(t, err)
		actual := string(outcome.Value)
		if outcome.Thrown != nil {
			actual = outcome.Thrown.Message
		}
		assert.Contains(t, actual, testCase[1], testCase[0])
	}
}

// checkListQuery seeds app, and returns the error of its query.
func checkListQuery(t *testing.T, app *testApp) error {
	t.Helper()
	app.requireValue("app:seed", "{}")
	outcome, err := app.run("app:list", "{}")
	require.NoError(t, err)
	if outcome.Thrown != nil {
		return errors.New(outcome.Thrown.Message)
	}
	return nil
}

func TestUnusedFieldMayLeadIntoAnArray(t *testing.T) {
	app := newTestApp(t, `export const seed = mutation(({ db }) => db.insert("loads", { id: "a", depot: "north", rate: 1, extra: [1] }));
		export const list = query(({ db }) => db.query("loads").filter((q) => (q.field("extra.kind"), q.eq(q.field("rate"), 1))).collect());`)
	require.NoError(t, checkListQuery(t, app))
}

func TestFilterThatMemoizesFieldsIsNotCalledForEachRow(t *testing.T) {
	app := newTestApp(t, `export const seed = mutation(async ({ db }) => {
			for (let index = 0; index < 100; index++) await db.insert("loads", { id: "a" + index, depot: "north", rate: 0 });
		});
		export const list = query(async ({ db }) => {
			let callCount = 0;
			await db.query("loads").filter((q) => {
				callCount++;
				const fields = {}, getField = (name) => (fields[name] ??= q.field(name));
				return q.or(q.eq(getField("rate"), 0), q.eq(getField("rate"), 1));
			}).collect();
			if (callCount > 10) throw new Error(callCount + " calls");
		});`)
	require.NoError(t, checkListQuery(t, app))
}
