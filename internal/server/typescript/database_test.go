package typescript

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// seedLoads defines a mutation that inserts loads "l0" to "l9". The even ones are in depot "a",
// and a load's rate is ten times its number.
const seedLoads = `
export const seed = mutation((ctx) => Promise.all(Array.from({ length: 10 }, (_, n) =>
  ctx.db.insert("loads", { id: "l" + n, depot: n % 2 ? "b" : "a", rate: 10 * n }))));
const ids = (rows) => rows.map((row) => row.id).join(" ");`

// newSeededApp returns an app whose function "app:test" is a mutation with the body.
func newSeededApp(t *testing.T, body string) *testApp {
	app := newTestApp(t, seedLoads+`
		export const test = mutation(async (ctx) => {
			const { db } = ctx, loads = db.query("loads");
			const inDepot = (refine = (q) => q) => loads.withIndex("by_depot", (q) => refine(q.eq("depot", "a")));
			`+body+`
		});`)
	app.requireValue("app:seed", "{}")
	return app
}

func TestDatabaseResults(t *testing.T) {
	for body, expected := range map[string]string{
		`return db.get("loads", "l3")`: `{"id":"l3","depot":"b","rate":30}`,
		`return [await db.get("loads", "none"), await db.get("bookings", ["t", 1])]`:                                                 `[null,null]`,
		`return ids(await loads.take(2)) + ids(await loads.take(0))`:                                                                 `"l0 l1"`,
		`return ids(await inDepot().order("desc").collect())`:                                                                        `"l8 l6 l4 l2 l0"`,
		`return ids(await inDepot((q) => q.gt("rate", 20).lte("rate", 60)).collect())`:                                               `"l4 l6"`,
		`return ids(await inDepot((q) => q.gte("rate", 20).lt("rate", 60)).collect())`:                                               `"l2 l4"`,
		`return ids(await loads.withIndex("primary", (q) => q.gt("id", "l7")).take(5))`:                                              `"l8 l9"`,
		`return (await inDepot((q) => q.eq("rate", 40).eq("id", "l4")).unique()).id`:                                                 `"l4"`,
		`return [await inDepot((q) => q.eq("rate", 1)).unique(), await db.query("notes").first()]`:                                   `[null,null]`,
		`return ids(await loads.filter((row) => row.rate > 20).filter((row) => row.depot === "b").take(2))`:                          `"l3 l5"`,
		`let count = 0; return ids(await loads.filter(() => count++ < 2).collect())`:                                                 `"l0 l1"`,
		`return ids(await loads.filter((q) => q.and(q.gt(q.field("rate"), 60), q.neq(q.field("id"), "l8"))).collect())`:              `"l7 l9"`,
		`return ids(await loads.filter((q) => q.or(q.lt(q.field("id"), "l1"), q.not(q.eq(q.field("truck"), undefined)))).collect())`: `"l0"`,
		`const seen = []; for await (const row of inDepot()) seen.push(row); return ids(seen)`:                                       `"l0 l2 l4 l6 l8"`,

		`return db.insert("bookings", { day: 1, truck: "t" })`:                                                                                   `["t",1]`,
		`const id = await db.insert("notes", { text: "x" }); return (await db.get("notes", id))._id === id`:                                      `true`,
		`await db.patch("loads", "l1", { truck: "t" }); return db.get("loads", "l1")`:                                                            `{"id":"l1","depot":"b","rate":10,"truck":"t"}`,
		`db.patch("loads", "l1", { truck: "t" }); db.patch("loads", "l1", { truck: undefined }); return db.get("loads", "l1")`:                   `{"id":"l1","depot":"b","rate":10}`,
		`db.replace("loads", "l1", { depot: "a", rate: 99 }); db.delete("loads", "l0"); return ids(await inDepot().collect())`:                   `"l2 l4 l6 l8 l1"`,
		`const before = db.get("loads", "l1"); await db.delete("loads", "l1"); return [(await before).id, await db.delete("loads", "l1")]`:       `["l1",false]`,
		`const row = { text: "first" }; const id = db.insert("notes", row); row.text = "changed"; return (await db.get("notes", await id)).text`: `"first"`,
		`const row = await db.get("loads", "l1"); row.rate = 0; return (await db.get("loads", "l1")).rate`:                                       `10`,
		`await db.patch("loads", "l1", { extra: { list: [1.5, "é😀\0", null], at: new Date(0) } }); return (await db.get("loads", "l1")).extra`:   `{"at":"1970-01-01T00:00:00.000Z","list":[1.5,"é😀\u0000",null]}`,
		`await db.patch("loads", "l1", new (class { truck = new Date(0) })()); return (await db.get("loads", "l1")).truck`:                       `"1970-01-01T00:00:00.000Z"`,
		`return db.insert("loads", { id: "l1", depot: "a", rate: 0 }).catch(() => "caught")`:                                                     `"caught"`,
		`const id = await ctx.scheduler.runAfter(1000, "app:seed"); return [await ctx.scheduler.cancel(id), await ctx.scheduler.cancel(id)]`:     `[true,false]`,
	} {
		assert.JSONEq(t, expected, newSeededApp(t, body).requireValue("app:test", "{}"), body)
	}
}

func TestAnyArrayIsACompositeKey(t *testing.T) {
	for _, key := range []string{
		`Object.freeze(["t", 1])`, `Object.seal(["t", 1])`, `new Proxy(["t", 1], {})`, `((key) => { key[1] = 1; key[0] = "t"; return key })([])`,
	} {
		body := `await db.insert("bookings", { day: 1, truck: "t" }); const key = ` + key + `;
			await db.patch("bookings", key, {}); return [(await db.get("bookings", key)).day, await db.delete("bookings", key)]`
		assert.JSONEq(t, `[1,true]`, newSeededApp(t, body).requireValue("app:test", "{}"), key)
	}
}

func TestGetterOfAKeyCanUseTheDatabase(t *testing.T) {
	const body = `for (const day of [1, 2]) await db.insert("bookings", { day, truck: "t" });
		const key = Object.defineProperty(["t"], 1, { get() { db.delete("bookings", ["t", 2]); return 1 } });
		key[Symbol.iterator] = undefined;
		return [await db.get("bookings", key), ...await db.query("bookings").collect()].map((row) => row?.day)`
	assert.JSONEq(t, `[1,1]`, newSeededApp(t, body).requireValue("app:test", "{}"))
}

func TestDatabaseMisuseIsExplained(t *testing.T) {
	for body, expected := range map[string]string{
		`await db.get("lods", "l1")`:                                               `"lods"`,
		`await db.get("l1")`:                                                       `the last argument of db.get(table, key) is undefined`,
		`await db.patch("l1", { rate: 1 })`:                                        `db.patch(table, key, fields)`,
		`return { loads }`:                                                         `a query is not a value`,
		`await db.get("loads", 1)`:                                                 `field "id": expected a string, got a number`,
		`await db.get("loads", { id: "l1" })`:                                      `field "id": expected a string`,
		`await db.get("bookings", "t")`:                                            `has 2 fields, got 1`,
		`await db.insert("loads", { id: "x", depot: "a" })`:                        `rate`,
		`await db.insert("loads", { id: "x", depot: "a", rate: NaN })`:             `rate`,
		`await db.insert("notes", { text: "x", color: "red" })`:                    `no field "color"`,
		`await db.insert("notes", { text: "\ud800" })`:                             `field "text": a string is not valid Unicode`,
		`await db.insert("notes", "text")`:                                         `must be an object`,
		`await db.patch("loads", "l1", { extra: 1n })`:                             `bigint`,
		`await db.patch("loads", "l1", { extra: [NaN] })`:                          `NaN, which cannot be stored`,
		`await db.patch("loads", "l1", { extra: new Set([1]) })`:                   `a Map or a Set`,
		`await db.patch("loads", "l1", db.get("loads", "l2"))`:                     `is an await missing?`,
		`await db.patch("loads", "none", { rate: 1 })`:                             `no row`,
		`db.insert("loads", { id: "l1", depot: "a", rate: 0 })`:                    `already has a row`,
		`[1].forEach(async () => { await db.patch("loads", "x", {}) })`:            `no row`,
		`await loads.withIndex("by_rate").first()`:                                 `"by_rate"`,
		`await loads.withIndex("by_depot", (q) => q.eq("rate", 1)).first()`:        `the next field is "depot"`,
		`await loads.withIndex("by_depot", (q) => { q.eq("depot", "a") }).first()`: `must return its range`,
		`await inDepot((q) => q.gt("rate", 1).eq("rate", 2)).first()`:              `cannot follow a bound`,
		`await inDepot((q) => q.gt("rate", 1).gte("rate", 2)).first()`:             `repeats a bound`,
		`await inDepot().unique()`:                                                 `more than one row`,
		`for await (const _ of loads.withIndex("by_rate"));`:                       `"by_rate"`,
		`for await (const _ of loads.filter((row) => row.truck.length));`:          `'length' of undefined`,
		`await loads.take(1.5)`:                                                    `whole number`,
		`await loads.take()`:                                                       `whole number`,
		`await loads.filter(async () => false).first()`:                            `cannot be async`,
		`await loads.filter((row) => row.truck.length).first()`:                    `'length' of undefined`,
		`await loads.paginate({ numItems: 2, cursor: "bad" })`:                     `cursor`,
		`await ctx.scheduler.runAfter(0, "app:none")`:                              `no such mutation`,
		`await ctx.scheduler.runAt(new Date("never"), "app:seed")`:                 `valid date`,
		`return { load: db.get("loads", "l1") }`:                                   `the field "load" is a Promise`,
	} {
		thrown := newSeededApp(t, body).requireThrown("app:test")
		assert.Contains(t, thrown.Detail, expected, body)
		if !strings.HasPrefix(body, "return") && !strings.Contains(body, "scheduler") {
			assert.Contains(t, thrown.Detail, "app.ts:", body)
		}
	}
}

func TestForAwaitSeesTheMutationsWrites(t *testing.T) {
	for body, expected := range map[string]string{
		`for (const n of [0, 1, 2, 3]) db.patch("loads", "l" + n, { rate: 10 });
		for await (const row of loads.withIndex("primary", (q) => q.lt("id", "l3"))) {
			const next = await db.get("loads", "l" + (Number(row.id[1]) + 1));
			await db.patch("loads", next.id, { rate: next.rate + row.rate });
			await db.patch("loads", row.id, { rate: 0 });
		}
		return (await loads.take(4)).map((row) => row.rate)`: `[0,0,0,40]`,
		`const seen = [];
		for await (const row of inDepot()) {
			seen.push(row);
			if (row.id === "l0") db.delete("loads", "l4"), db.insert("loads", { id: "new", depot: "a", rate: 70 });
		}
		return ids(seen)`: `"l0 l2 l6 new l8"`,
	} {
		assert.JSONEq(t, expected, newSeededApp(t, body).requireValue("app:test", "{}"), body)
	}
}

// An iterator reuses its result only if the function cannot tell.
func TestAsyncIteratorProtocol(t *testing.T) {
	for body, expected := range map[string]string{
		`const first = await rows.next(), second = await rows.next(); return ids([first.value, second.value])`:          `"l0 l2"`,
		`return ids((await Promise.all([rows.next(), rows.next()])).map((result) => result.value))`:                     `"l0 l2"`,
		`const first = rows.next(); await rows.next(); return (await first).value.id`:                                   `"l0"`,
		`const first = rows.next().then((result) => result.value.id); rows.next(); return first`:                        `"l0"`,
		`(await rows.next()).done = true; return (await rows.next()).done`:                                              `false`,
		`delete (await rows.next()).value; (await rows.next()).extra = 1; return Object.keys(await rows.next())`:        `["value","done"]`,
		`const seen = new WeakSet([await rows.next()]); return seen.has(await rows.next())`:                             `false`,
		`await rows.next(); const rest = []; for await (const row of rows) rest.push(row); return ids(rest)`:            `"l2 l4 l6 l8"`,
		`for await (const _ of rows) break; await loads.first(); return rows.next()`:                                    `{"done":true}`,
		`return [await rows.return(1), await rows.next()]`:                                                              `[{"value":1,"done":true},{"done":true}]`,
		`for await (const _ of rows); db.insert("loads", { id: "x", depot: "a", rate: 999 }); return rows.next()`:       `{"done":true}`,
		`const own = loads.filter(() => void own.return())[Symbol.asyncIterator](); return own.next()`:                  `{"done":true}`,
		`const own = loads.filter((row) => row.a.b)[Symbol.asyncIterator](); return own.next().catch(() => own.next())`: `{"done":true}`,
	} {
		app := newSeededApp(t, `const rows = inDepot()[Symbol.asyncIterator](); `+body)
		assert.JSONEq(t, expected, app.requireValue("app:test", "{}"), body)
	}
}

func TestForAwaitNeedsNoMoreMemoryThanItsRows(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 16 << 20 // the rows take 10 MiB, and a promise and a result for each would take 14 MiB
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + `
		export const write = mutation((ctx) => { for (let day = 0; day < 1000; day++) ctx.db.insert("bookings", { truck: "t", day }) });
		export const read = query(async (ctx) => {
			let count = 0;
			while (count < 45000) for await (const _ of ctx.db.query("bookings")) count++;
			return count;
		});`}), limits)
	require.NoError(t, err)
	app.requireValue("app:write", "{}")
	assert.Equal(t, "45000", app.requireValue("app:read", "{}"))
}

func TestPagesJoin(t *testing.T) {
	app := newSeededApp(t, `
		const even = loads.filter((row) => row.depot === "a").order("desc");
		const first = await even.paginate({ numItems: 2, cursor: null });
		await db.insert("loads", { id: "l7x", depot: "a", rate: 0 });
		const pinned = await even.paginate({ numItems: 2, cursor: null, endCursor: first.continueCursor });
		const rest = await even.paginate({ numItems: 9, cursor: first.continueCursor });
		return [first, pinned, rest].map((result) => [ids(result.page), result.isDone]);`)
	assert.JSONEq(t, `[["l8 l6",false],["l8 l7x l6",false],["l4 l2 l0",true]]`, app.requireValue("app:test", "{}"))
}

func TestOperationsAwaitedTogetherShareARoundTrip(t *testing.T) {
	for body, expectedCount := range map[string]int{
		`await Promise.all([db.get("loads", "l1"), db.get("loads", "l2"), db.get("bookings", ["t", 1])])`: 1,
		`await Promise.all([1, 2, 3].map((day) => db.insert("bookings", { truck: "t", day })))`:           1,
		`await Promise.all(["l1", "l2", "l3"].map(async (id) => {
			const load = await db.get("loads", id);
			await db.get("bookings", ["t", load.rate]);
		}))`: 2,
		`await db.get("loads", "l1"); await db.get("loads", "l2")`: 2,
	} {
		app := newSeededApp(t, body)
		app.snapshot.cachedKeys = map[string]bool{}
		app.requireValue("app:test", "{}")
		assert.Equal(t, expectedCount, app.snapshot.roundTripCount, body)
	}
}

func TestStorageFailureCannotBeCaught(t *testing.T) {
	for _, read := range []string{`db.get("loads", "l1")`, `loads.first()`, `loads[Symbol.asyncIterator]().next()`, `Promise.all([db.get("loads", "l1"), db.get("loads", "l2")])`} {
		for _, failure := range []error{errors.New("connection lost"), function.NewError(errorcode.Unavailable, "no majority")} {
			app := newSeededApp(t, `try { await `+read+` } catch { return "wrong" } return "right"`)
			app.snapshot.err = failure
			_, err := app.run("app:test", "{}")
			require.ErrorIs(t, err, failure, read)
			app.snapshot.err = nil
			assert.Equal(t, `"right"`, app.requireValue("app:test", "{}"))
		}
	}
}

func TestLargeRuns(t *testing.T) {
	app := newTestApp(t, `
		export const write = mutation({ args: { truck: v.string() }, handler: async (ctx, { truck }) => {
			await Promise.all(Array.from({ length: 10000 }, (_, day) => ctx.db.insert("bookings", { truck, day })));
		}});
		export const read = query(async (ctx) => (await ctx.db.query("bookings").collect()).length);
		export const writeWide = mutation(async (ctx) => {
			const id = await ctx.db.insert("notes", { text: "x".repeat(1 << 20) });
			return (await ctx.db.get("notes", id)).text.length;
		});`)
	for _, truck := range "abcde" {
		app.requireValue("app:write", `{"truck":"`+string(truck)+`"}`)
	}
	assert.Equal(t, "50000", app.requireValue("app:read", "{}"))
	assert.Equal(t, "1048576", app.requireValue("app:writeWide", "{}"))
}

func TestAnEndlessRangeIsRefused(t *testing.T) {
	app := newTestApp(t, `export const read = query((ctx) => ctx.db.query("loads").withIndex("by_depot", (q) => {
		for (let count = 0; count < 1000; count++) q = q.eq("depot", "d");
		return q;
	}).collect());`)
	assert.Contains(t, app.requireThrown("app:read").Message, "the range has more than 256 conditions")
}

func TestACorruptRowEndsTheRun(t *testing.T) {
	app := newTestApp(t, `
		export const write = mutation((ctx) => ctx.db.insert("bookings", { truck: "t", day: 1 }));
		export const read = query((ctx) => ctx.db.get("bookings", ["t", 1]).catch(() => "caught"));`)
	app.requireValue("app:write", "{}")
	stored, _ := app.snapshot.pairs.Min()
	for name, row := range map[string][]byte{
		"unknown version":  append([]byte{0xff}, stored.Value[1:]...),
		"truncated string": stored.Value[:2],
		"extra fields":     slices.Concat(stored.Value, stored.Value[1:]),
	} {
		app.snapshot.pairs.Set(kv.Pair{Key: stored.Key, Value: row})
		_, err := app.run("app:read", "{}")
		failure, isClassified := errors.AsType[*function.Error](err)
		require.True(t, isClassified, "%s: %v", name, err)
		assert.Contains(t, failure.Message+failure.Detail, value.ErrCorruptRow.Error(), name)
	}
}

func TestLoopsThatKeepNothingRunInBoundedMemory(t *testing.T) {
	const rowCount = 8000
	loops := map[string]string{
		"forAwait":  `for await (const row of rows) sum += row.rate;`,
		"next":      `for (let iterator = rows[Symbol.asyncIterator](), step; !(step = await iterator.next()).done; ) sum += step.value.rate;`,
		"generator": `for await (const row of (async function* () { yield* rows; })()) sum += row.rate;`,
		"filter":    `await rows.filter((row) => void (sum += row.rate)).collect();`,
		"get":       `for await (const { id } of rows) sum += (await db.get("loads", id)).rate;`,
		"take":      `for await (const { id } of rows) sum += (await rows.withIndex("primary", (q) => q.eq("id", id)).take(1))[0].rate;`,
		"keepSome":  `const kept = []; for await (const row of rows) if (row.id.endsWith("000")) kept.push(row); for (const row of kept) sum += row.extra[0].length;`,
	}
	source := testImports + `export const seed = mutation({ args: { start: v.number() }, handler({ db }, { start }) {
		for (let n = 0; n < 100; n++) db.insert("loads", { id: String(1e6 + start + n), depot: "é", rate: 1, extra: ["x".repeat(1000)] });
	} });`
	for name, loop := range loops {
		source += `export const ` + name + ` = query(async ({ db }) => { const rows = db.query("loads"); let sum = 0; ` + loop + ` return sum; });`
	}
	limits := defaultLimits
	limits.MemoryBytes = 4 << 20
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": source}), limits)
	require.NoError(t, err)
	for start := 0; start < rowCount; start += 100 {
		app.requireValue("app:seed", fmt.Sprintf(`{"start":%d}`, start))
	}
	for name := range loops {
		t.Run(name, func(t *testing.T) {
			app.t = t
			require.Equal(t, fmt.Sprint(rowCount), app.requireValue("app:"+name, "{}"))
		})
	}
}

func TestReplaceKeepsTheFieldsThatTheBundleDoesNotDeclare(t *testing.T) {
	app := newTestApp(t, `export const replace = mutation(async ({ db }) => {
		await db.insert("loads", { id: "a", depot: "d", rate: 1, truck: "t", hazard: "3" });
		await db.replace("loads", "a", { depot: "e", rate: 2 });
		return db.get("loads", "a");
	});`)
	code := app.program.(*program).code
	extended := schema.Definition{Tables: slices.Clone(code.GetDefinition().Tables)}
	loads := extended.FindTable("loads")
	loads.Fields = append(slices.Clone(loads.Fields), schema.Field{Name: "hazard", Validator: &schema.Validator{Type: schema.TypeString}, IsOptional: true})
	var err error
	app.program, err = code.Bind(schema.Compile(schema.Layout{}.Evolve(extended), nil))
	require.NoError(t, err)
	require.JSONEq(t, `{"id":"a","depot":"e","rate":2,"hazard":"3"}`, app.requireValue("app:replace", "{}"))
}
