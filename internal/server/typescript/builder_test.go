package typescript

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// selectRows returns for each selection the ids of its rows as a JSON string, or the message of its error. The selections see these arguments.
func selectRows(t *testing.T, selections ...string) (results []string) {
	const arguments = `{"yes": true, "no": false, "name": "depot", "value": "north"}`
	source := `const isNorth = (q) => q.eq(q.field("depot"), "north"), isCheap = (q) => q.lt(q.field("rate"), 2);
		var MATCH_ALL = true;
		const findTruck = (q, isChosen) => isChosen ? q.field("truck") : undefined;
		function chooseCondition(q, isFirst) { if (isFirst) return isNorth(q); else return isCheap(q); }
		export const seed = mutation(({ db }) => Promise.all([["a", "north", 1], ["b", "north", 2, "t1"], ["c", "south", 1]]
			.map(([id, depot, rate, truck]) => db.insert("loads", { id, depot, rate, truck }))));
		const args = { yes: v.boolean(), no: v.boolean(), name: v.string(), value: v.string() };`
	for index, selection := range selections {
		source += fmt.Sprintf(`export const list%d = query({ args, handler: async ({ db }, { yes, no, name, value }) => {
			try { return (await db.query("loads").%s.collect()).map(({ id }) => id).join("") } catch {}
		} });`, index, selection)
	}
	app := newTestApp(t, source)
	app.requireValue("app:seed", "{}")
	for index := range selections {
		outcome, err := app.run(fmt.Sprint("app:list", index), arguments)
		require.NoError(t, err)
		if outcome.Thrown != nil {
			outcome.Value = []byte(outcome.Thrown.Message)
		}
		results = append(results, string(outcome.Value))
	}
	return results
}

// checkSelections takes pairs of a selection and a part of its result.
func checkSelections(t *testing.T, cases [][2]string) {
	t.Parallel()
	var selections []string
	for _, testCase := range cases {
		selections = append(selections, testCase[0])
	}
	for index, result := range selectRows(t, selections...) {
		assert.Contains(t, result, cases[index][1], cases[index][0])
	}
}

func TestOperatorThatWouldMisreadAnExpressionFailsTheRun(t *testing.T) {
	const conditionRefusal, fieldRefusal, pathRefusal = "cannot read a condition", "cannot read q.field()", "the first names a field"
	checkSelections(t, [][2]string{
		{`filter((q) => { const depot = q.field("depot"); return q.and(q.neq(depot, "south"), depot !== "north") })`, fieldRefusal},
		{`filter((q) => { const differs = (field, constant) => field !== constant; return q.and(differs(q.field("depot"), "south")) })`, fieldRefusal},
		{`filter((q) => { const isNotDear = (builder) => builder.field("rate") !== 2; return q.and(isNotDear(q)) })`, fieldRefusal},
		{`filter((q) => { const truck = findTruck(q, yes); return q.and(q.neq(truck, ""), truck !== "t1") })`, fieldRefusal},
		{`filter((q) => { const truck = q.field("truck"); return q.and(truck !== undefined, q.neq(truck, "")) })`, fieldRefusal},
		{`filter((q) => { const truck = q.field("truck"); return q.and(truck ? q.neq(truck, "t1") : false) })`, fieldRefusal},
		{`filter((q) => { const truck = q.field("truck"); if (!truck) return q.or(); return q.neq(truck, "t1") })`, fieldRefusal},
		{`filter((q) => { switch (q.field("depot")) { case "north": return isCheap(q); default: return q.or() } })`, fieldRefusal},
		{`filter((q) => q.and(isCheap(q), q.field("depot") === q.field("truck")))`, conditionRefusal},
		{`filter((q) => q.and(isCheap(q), q.eq(q.field("rate"), 1) === true))`, conditionRefusal},
		{`filter((q) => chooseCondition(q, yes) || isCheap(q))`, conditionRefusal},
		{`filter((q) => q.or(...[isNorth(q)]) || isCheap(q))`, conditionRefusal},
		{`filter(({ eq: equals, field }) => equals(field("rate"), 1) || equals(field("rate"), 2))`, conditionRefusal},
		{`filter((q) => { const { eq, field } = q; return eq(field("rate"), 1) || eq(field("rate"), 2) })`, conditionRefusal},
		{`filter((q) => { let any = false; for (const rate of [1, 2]) any ||= q.eq(q.field("rate"), rate); return any })`, conditionRefusal},
		{`filter((q) => [1, 2].map((rate) => q.eq(q.field("rate"), rate)).reduce((any, next) => any || next))`, conditionRefusal},
		{`filter((q) => { const list = [isNorth(q), isCheap(q)]; return list.reduce((any, next) => any || next, false) })`, conditionRefusal},
		{`filter((q) => { const by = { a: isNorth(q), b: isCheap(q) }; return by.a && by.b })`, conditionRefusal},
		{`filter((q) => q.and(isCheap(q), [1, 2].every((rate) => q.eq(q.field("rate"), rate))))`, conditionRefusal},
		{`filter((q) => q.and(isCheap(q), ...Object.entries({ depot: "north" }).map(([path, value]) => q.neq(path, value))))`, pathRefusal},
		{`filter((q) => q.and(isCheap(q), ...Object.entries({ [name]: value }).map(([path, value]) => q.eq(path, value))))`, pathRefusal},
		{`filter((q) => q.and(isCheap(q), ...["truck"].map((path) => q.neq(path, undefined))))`, pathRefusal},
		{`filter((q) => q.eq(name, value))`, pathRefusal},
		{`filter((q) => q.and(isNorth(q), ["t1"].includes(q.field("truck"))))`, fieldRefusal},
		{`filter((q) => q.and(isNorth(q), typeof q.field("truck") === "string"))`, fieldRefusal},
		{`filter((q) => { let all = true; for (const rate of [1, 2]) all &&= q.neq(q.field("rate"), rate); return all })`, conditionRefusal},
		{`filter((q) => { const list = []; list.push(isNorth(q), isCheap(q)); return list.reduce((any, next) => any || next) })`, conditionRefusal},
		{`withIndex("by_depot", (q) => { Object.entries({ depot: "north" }).map(([path, value]) => q.eq(path, value)); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { const b = q.eq("depot", "north"); let r = b.gt("rate", 1); if (yes) r = b.lt("rate", 5); return r })`, "drops a condition"},
		{`withIndex("by_depot", (q) => q.eq("depot", "south") || q.eq("depot", "north"))`, "cannot join ranges"},
		{`withIndex("by_depot", (q) => { const inDepot = (depot) => q.eq("depot", depot); return inDepot("south") || inDepot("north") })`, "cannot join ranges"},
		{`withIndex("by_depot", (q) => { const narrow = (range) => range.eq("depot", "north"); narrow(q); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { yes && q.eq("depot", "north"); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { ["north"].forEach((depot) => q.eq("depot", depot)); return q })`, "drops a condition"},
	})
}

func TestPredicateMayTestWhetherItHasAnExpression(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => { let condition; if (yes) condition = isNorth(q); if (!condition) condition = isCheap(q); return condition })`, `"ab"`},
		{`filter((q) => { let condition = null; if (yes) condition = isNorth(q); return condition ?? isCheap(q) })`, `"ab"`},
		{`filter((q) => { var condition; if (yes) condition = isNorth(q); return condition ?? isCheap(q) })`, `"ab"`},
		{`filter((q) => { const byName = { depot: isNorth(q), rate: isCheap(q) }; return byName[name] ?? byName.rate })`, `"ab"`},
		{`filter((q) => q.neq(q.field("depot"), (yes ? q.field("truck") : undefined) ?? value))`, `"abc"`},
		{`filter((q) => q.eq(findTruck(q, yes) ?? q.field("depot"), undefined))`, `"ac"`},
		{`filter((q) => { const truck = findTruck(q, yes); return truck === undefined ? isCheap(q) : q.eq(truck, "t1") })`, `"b"`},
		{`filter((q) => ((field = q.field("depot")) => q.eq(field, "t1"))(q.field("truck")))`, `"b"`},
		{`filter((q) => { const depot = q.field("depot"), chosen = yes ? q.field("truck") : depot; return q.eq(chosen, chosen === depot ? value : "t1") })`, `"b"`},
		{`filter((q) => { const chosen = yes ? q.field("truck") : "none"; return chosen === "none" ? isCheap(q) : q.eq(chosen, "t1") })`, `"b"`},
		{`filter((q) => ((list) => (list.length === 1 ? list[0] : q.and(...list)))([isNorth(q), no && isCheap(q)].filter(Boolean)))`, `"ab"`},
		{`filter((q) => { const list = [yes && isNorth(q)].filter(Boolean); return list.length > 0 ? q.and(...list) : isCheap(q) })`, `"ab"`},
		{`filter((q) => { let all; for (const next of [isNorth(q), isCheap(q)]) all = all ? q.and(all, next) : next; return all })`, `"a"`},
		{`filter((q) => { let any = false; for (const id of "ac") { const next = q.eq(q.field("id"), id); any = any ? q.or(any, next) : next } return any })`, `"ac"`},
		{`filter((q) => [isNorth(q), isCheap(q)].reduce((all, next) => (all ? q.and(all, next) : next)))`, `"a"`},
		{`filter((q) => [no ? isNorth(q) : undefined, isCheap(q)].reduce((all, next) => (all && next ? q.and(all, next) : all || next)))`, `"ac"`},
		{`filter((q) => { const list = [], add = (condition) => condition && list.push(condition); add(isNorth(q)); return q.and(...list) })`, `"ab"`},
		{`filter((q) => { const first = chooseCondition(q, yes); return first ? q.and(first, isCheap(q)) : isCheap(q) })`, `"a"`},
		{`filter((q) => { const own = { field: (path) => (path ? q.field(path) : undefined) }; return q.eq(own.field("truck") ?? value, undefined) })`, `"ac"`},
		{`filter((q) => { const first = isNorth(q); return first && no ? q.and(first, isCheap(q)) : first })`, `"ab"`},
		{`filter((q) => { const list = [isNorth(q)]; list.push(no && isCheap(q)); return list.reduce((a, b) => (a && b ? q.and(a, b) : a)) })`, `"ab"`},
		{`filter((q) => { const list = [isNorth(q)]; list.push(yes ? isCheap(q) : null); return list.reduce((a, b) => (b && q.and(a, b)) || a) })`, `"a"`},
		{`filter((q) => { const by = { rate: q.field("rate"), truck: q.field("truck") }; return q.lt(by.rate, 2) })`, `"ac"`},
		{`filter((q) => q.and(q.neq(name, "selected"), isCheap(q)))`, `"ac"`},
		{`filter((q) => q.or(q.and(q.neq(["depot"][0], "selected"), isNorth(q)), isCheap(q)))`, `"abc"`},
		{`filter((q) => q.or(q.eq(name, value), isCheap(q)))`, `"ac"`},
		{`filter((row) => ((number) => number.gt(1) || number.eq(0))({ gt: (bound) => row.rate > bound && {}, eq: () => false }))`, `"b"`},
		{`withIndex("by_depot", (q) => (yes && q.eq("depot", "south")) || q.eq("depot", "north"))`, `"c"`},
		{`withIndex("by_depot", (q) => { ["south"].forEach((depot) => (q = q.eq("depot", depot))); return q })`, `"c"`},
		{`withIndex("by_depot", (q) => { const narrow = (depot) => (q = q.eq("depot", depot)); narrow("south"); return q })`, `"c"`},
	})
}

func TestComparisonInAHelperFailsAtAnyRow(t *testing.T) {
	app := newTestApp(t, `export const seed = mutation(async ({ db }) => {
			for (let rate = 10; rate < 50; rate++) await db.insert("loads", { id: "a" + rate, depot: "north", rate });
		});
		const isNotLast = (field) => field !== 49;
		export const list = query(({ db }) => db.query("loads").filter((q) => q.and(isNotLast(q.field("rate")))).collect());`)
	require.ErrorContains(t, checkListQuery(t, app), "cannot read q.field()")
}

// Each would select other rows if the operator or the name applied to the row.
func TestAmbiguousExpressionFailsTheRunWhereverItsOperandsWereStored(t *testing.T) {
	const conditionRefusal, fieldRefusal, pathRefusal = "cannot read a condition", "cannot read q.field()", "the first names a field"
	const stored = `const by = { a: isNorth(q), b: isCheap(q), truck: q.field("truck") }; `
	checkSelections(t, [][2]string{
		{`filter((q) => (yes && isNorth(q)) || (yes && isCheap(q)))`, conditionRefusal},
		{`filter((q) => { ` + stored + `return by.a || by.b })`, conditionRefusal},
		{`filter((q) => { ` + stored + `return by.a || by.b || true })`, conditionRefusal},
		{`filter((q) => { ` + stored + `return (by.a || by.b) ?? true })`, conditionRefusal},
		{`filter((q) => { ` + stored + `by.a ||= by.b; return by.a })`, conditionRefusal},
		{`filter((q) => { ` + stored + `return q.eq(by.truck ?? "", "") })`, fieldRefusal},
		{`filter((q) => { ` + stored + `return q.eq(by.truck || "", "") })`, fieldRefusal},
		{`filter((q) => q.eq(findTruck(q, yes) || q.field("depot"), "north"))`, fieldRefusal},
		{`filter((q) => { const either = (a, b) => a || b; return either(isNorth(q), isCheap(q)) })`, conditionRefusal},
		{`filter((q) => { let any; for (const next of new Set([isNorth(q), isCheap(q)])) any = any || next; return any })`, conditionRefusal},
		{`filter((q) => q.eq(name, "north"))`, pathRefusal},
		{`withIndex("by_depot", (q) => { const narrow = (range) => (yes ? range.eq("depot", "north") : range); narrow(q); return q })`, "drops a condition"},
		{`withIndex("by_depot", (q) => { const north = q.eq("depot", "north"); return q })`, "drops a condition"},
	})
}

func TestExpressionWithOneMeaningIsAccepted(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => chooseCondition(q, yes) || true)`, `"ab"`},
		{`filter((q) => (yes && isNorth(q)) || q.and())`, `"ab"`},
		{`filter((q) => { let any; for (const next of [isNorth(q), isCheap(q)]) any = (any && q.or(any, next)) || next; return any })`, `"abc"`},
		{`filter((q) => { const north = yes ? isNorth(q) : undefined; return q.and(!north || north, north && isCheap(q)) })`, `"a"`},
		{`filter((q) => q.and(isNorth(q), Boolean(new (class {})() || notDeclared)))`, `"ab"`},
		{`withIndex("by_depot", (q) => (value && q.eq("depot", value)) || q)`, `"ab"`},
		{`filter((q) => { const by = { a: isNorth(q) }; return by.a || by.b ? by.a : isCheap(q) })`, `"ab"`},
		{`filter((q) => { const by = { a: isNorth(q), b: isCheap(q) }; return by.a && by.b && q.and(by.a, q.not(by.b)) })`, `"b"`},
		{`filter((q) => { const by = { a: isNorth(q) }, isMissing = !by.a; return isMissing ? isCheap(q) : by.a })`, `"ab"`},
		{`filter((q) => q.and(q.neq(value, "all"), isCheap(q)))`, `"ac"`},
		{`withIndex("by_depot", (q) => { const north = q.eq("depot", "north"), cheap = north.lt("rate", 2); return no ? cheap : north })`, `"ab"`},
		{`withIndex("by_depot", (q) => { const cheap = q.eq("depot", "north").lt("rate", 2); if (no) return cheap; return q })`, `"abc"`},
		{`withIndex("by_depot", (q) => { const north = q.eq("depot", "north"); return { north, cheap: north.lt("rate", 2) }[value] })`, `"ab"`},
	})
}

func TestDefaultThatIsConstantOrOnlyTestedIsAccepted(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => (value && isNorth(q)) || q.eq(1, 1))`, `"ab"`},
		{`filter((q) => (no && isNorth(q)) || q.eq(1, 1))`, `"abc"`},
		{`filter((q) => (yes && isNorth(q)) || q.eq(true, true))`, `"ab"`},
		{`filter((q) => { const all = q.and(); return (yes && isNorth(q)) || all })`, `"ab"`},
		{`filter((q) => { const by = { north: isNorth(q) }, fail = () => { throw new Error("unknown view") }; return by[value] || fail() })`, `"ab"`},
		{`filter((q) => { const a = yes && isNorth(q), b = no && isCheap(q); return a && b ? q.and(a, b) : a || b || true })`, `"ab"`},
		{`filter((q) => { const a = yes && isNorth(q), b = yes && isCheap(q); return Boolean(a || b) ? q.and(a, b) : true })`, `"a"`},
		{`withIndex("by_depot", (q) => { const north = q.eq("depot", "north"), by = { cheap: north.lt("rate", 2) }; return no ? by.cheap : north })`, `"ab"`},
		{`filter((q) => { const matchAll = (builder) => builder.and(true); return (value && isNorth(q)) || matchAll(q) })`, `"ab"`},
		{`filter((q) => { const a = yes && isNorth(q), b = yes && isCheap(q), hasAny = a || b; return hasAny ? q.and(a, b) : true })`, `"a"`},
		{`filter((q) => { function fail() { throw new Error("unknown field") } return q.eq(findTruck(q, yes) || fail(), "t1") })`, `"b"`},
	})
}

func TestAlternativeThatResemblesAConstantFailsTheRun(t *testing.T) {
	const conditionRefusal, fieldRefusal = "cannot read a condition", "cannot read q.field()"
	const stored = `const by = { a: isNorth(q), b: isCheap(q), truck: q.field("truck") }; `
	cases := [][2]string{
		{`const isAdmin = yes; return by.a || isAdmin`, conditionRefusal},
		{`const isAdmin = yes ? true : false; return by.a || isAdmin`, conditionRefusal},
		{`let isAdmin; if (yes) isAdmin = true; return by.a || isAdmin`, conditionRefusal},
		{`var isAdmin; if (yes) isAdmin = true; return by.a || isAdmin`, conditionRefusal},
		{`const isAdmin = () => { if (yes) return true }; return by.a || isAdmin()`, conditionRefusal},
		{`const getCheap = () => { if (yes) return by.b; throw new Error("unknown view") }; return by.a || getCheap()`, conditionRefusal},
		{`return by.a || (yes && true)`, conditionRefusal},
		{`return by.a || q.eq(value, "north")`, conditionRefusal},
		{`return by.a || q.eq("depot", "south")`, conditionRefusal},
		{`return by.a || q.eq(yes ? 1 : 0, 1)`, conditionRefusal},
		{`return by.a || q.and(...[by.b])`, conditionRefusal},
		{`return by.a || by.b || q.eq(1, 1)`, conditionRefusal},
		{`const cheap = by.b; return by.a || no || cheap || true`, conditionRefusal},
		{`const any = by.a || by.b; return any ? any : true`, conditionRefusal},
		{`const any = by.a || by.b, getAny = () => any; return any && getAny()`, conditionRefusal},
		{`const Boolean = (condition) => condition; return Boolean(by.a || by.b)`, conditionRefusal},
		{`const truck = by.truck ?? null; return q.eq(truck, null)`, fieldRefusal},
		{`const truck = by.truck ?? null; return q.or(truck === null, q.eq(truck, "t1"))`, fieldRefusal},
		{`const truck = by.truck || null; return truck ? q.eq(truck, "t1") : by.b`, fieldRefusal},
		{`return by.a || MATCH_ALL`, conditionRefusal},
		{`return by.a || q.eq(MATCH_ALL, true)`, conditionRefusal},
		{`const isAdmin = () => { if (no) throw new Error("no admin"); return true }; return by.a || isAdmin()`, conditionRefusal},
		{`const truck = by.truck ?? ""; return truck ? q.eq(truck, "") : true`, fieldRefusal},
	}
	for index := range cases {
		cases[index][0] = `filter((q) => { ` + stored + cases[index][0] + ` })`
	}
	checkSelections(t, cases)
}

// The name is "depot", and no row has one of these constants in that field.
func TestConstantThatEqualsTheNameOfAFieldIsAccepted(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => q.neq(name, "selected"))`, `"abc"`},
		{`filter((q) => q.neq(["depot"][0], "selected"))`, `"abc"`},
		{`filter((q) => q.eq(name, "admin"))`, `""`},
		{`filter((q) => q.eq(value, "admin"))`, `""`},
		{`filter((q) => q.eq(name, "depot")).filter((q) => isNorth(q))`, `"ab"`},
		{`filter((q) => (no ? isNorth(q) : q.eq(name, name)))`, `"abc"`},
	})
}

func TestExpressionWithinATryBlockSelectsItsRows(t *testing.T) {
	const valid, invalid = `q.eq(q.field("depot"), JSON.parse('"north"'))`, `q.eq(q.field("depot"), JSON.parse(value))`
	checkSelections(t, [][2]string{
		{`filter((q) => { try { return ` + valid + ` } catch { return true } })`, `"ab"`},
		{`filter((q) => { try { return ` + valid + ` } catch (error) { return false } })`, `"ab"`},
		{`filter((q) => { try { return ` + valid + ` } catch { throw new Error("invalid text") } })`, `"ab"`},
		{`filter((q) => { let north; try { north = ` + valid + ` } finally { return north ?? true } })`, `"ab"`},
		{`filter((q) => { const attempt = (build) => { try { return build(q) } catch {} }; return attempt(isNorth) ?? true })`, `"ab"`},
		{`filter((q) => { try { return ` + invalid + ` } catch { return true } })`, `"abc"`},
		{`filter((q) => { try { return ` + invalid + ` } catch { return false } })`, `""`},
		{`filter((q) => { try { return ` + invalid + ` } catch { return isCheap(q) } })`, `"ac"`},
		{`filter((q) => { try { return q.field("depot") === "north" } catch { return true } })`, "cannot read q.field()"},
		{`filter((row) => { try { return row.truck.startsWith("t") } catch { return row.id === "c" } })`, `"bc"`},
		{`filter((row) => { try { return (row.truck ?? 0).startsWith("t") } catch { return row.id === "a" } })`, `"ab"`},
		{`filter(((count) => (row) => { count++; try { return row.truck.length > 5 } catch { return count === 3 } })(0))`, `"c"`},
	})
}

func TestPredicateMayReturnABooleanAfterBuildingACondition(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => { const north = isNorth(q); return yes ? true : north })`, `"abc"`},
		{`filter((q) => { const north = isNorth(q); return yes ? false : north })`, `""`},
		{`filter((q) => ({ depot: isNorth(q) })[value] ?? true)`, `"abc"`},
		{`filter((q) => !isNorth(q))`, "cannot read a condition"},
		{`filter((q) => { const by = { a: isNorth(q), b: isCheap(q) }; return by.a && !by.b })`, "cannot read a condition"},
		{`filter((q) => [isNorth(q), isCheap(q)].every(Boolean))`, "cannot read a condition"},
	})
}

func TestOperandThatNoRowCanHoldFailsTheRun(t *testing.T) {
	checkSelections(t, [][2]string{
		{`filter((q) => q.gt(q.field("rate"), BigInt("2")))`, "cannot compare a bigint"},
		{`filter((q) => q.eq(2n, q.field("rate")))`, "cannot compare a bigint"},
		{`filter((q) => q.gt(q.field("rate"), Date.now))`, "cannot compare a function"},
		{`filter((q) => q.neq(q.field("truck"), Symbol()))`, "cannot compare a symbol"},
		{`filter((q) => q.and(q.lt(1n, 2n), isNorth(q)))`, `"ab"`},
	})
}

// loadTaggedApp has a row with the tags ["cold"], and a query that compares path with "cold" without q.field.
func loadTaggedApp(t *testing.T, path string) *testApp {
	app, err := loadApp(t, writeApp(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ loads: defineTable({ id: v.string(), tags: v.array(v.string()) }).primaryKey(["id"]) });`,
		"app.ts": testImports + `export const seed = mutation(({ db }) => db.insert("loads", { id: "a", tags: ["cold"] }));
			export const list = query(({ db }) => db.query("loads").filter((q) => q.eq(JSON.parse('"` + path + `"'), "cold")).collect());`,
	}), defaultLimits)
	require.NoError(t, err)
	app.requireValue("app:seed", "{}")
	return app
}

func TestNameOfAnArrayFieldWithoutTheBuilderFailsTheRun(t *testing.T) {
	require.Contains(t, loadTaggedApp(t, "tags").requireThrown("app:list").Message, "the first names a field")
}

func TestCheckedLogicalOperatorsKeepTheirResults(t *testing.T) {
	app := newTestApp(t, `class Box { constructor(value) { this.value = value } }
		function* listValues(box) { try { for (const each of [box]) yield each && (yield each.value) } finally { yield "end" } }
		export const run = query(async () => {
			const [box, none] = [new Box(1), undefined], values = listValues(box), assigned = { a: box, b: none };
			assigned.a &&= box.value; assigned.b ||= box;
			return [box && box.value, none && none.value, box && (await box) && (none || box.value), (box || none).value, none ?? -1,
				{ copy: box && box.value }, assigned, values.next().value, values.return().value];
		});`)
	require.JSONEq(t, `[1, null, 1, 1, -1, {"copy": 1}, {"a": 1, "b": {"value": 1}}, 1, "end"]`, app.requireValue("app:run", "{}"))
}

// Each differs only in its intent from a predicate that the tests above accept.
func TestKnownIssueMistakeThatEqualsAValidFilterSelectsWrongRows(t *testing.T) {
	for selection, expected := range map[string]string{
		`filter((q) => q.and(q.eq(name, value), isCheap(q)))`:                                                                      `"a"`,
		`filter((q) => { const by = { a: isNorth(q), b: isCheap(q) }; return q.or(by.a && by.b, q.and(by.a, false)) })`:            `"a"`,
		`filter((q) => { const coalesce = (a, b) => a ?? b; return q.eq(coalesce(q.field("truck"), q.field("depot")), "north") })`: `"a"`,

		// A literal condition is taken as a default.
		`filter((q) => { const by = { a: isNorth(q) }; return by.a || q.not(false) })`: `"abc"`,

		// The name of the field is the second operand, or equals the other one.
		`filter((q) => q.eq("north", name))`: `"ab"`,
		`filter((q) => q.gt(name, name))`:    `"abc"`,
	} {
		var violation error
		if result := selectRows(t, selection)[0]; result[0] == '"' && result != expected {
			violation = fmt.Errorf("%s selected the rows %s, expected %s or an error", selection, result, expected)
		}
		knownissue.ExpectFailure(t, violation)
	}

	// The path leads into an array, so it names no field.
	outcome, err := loadTaggedApp(t, "tags.0").run("app:list", "{}")
	require.NoError(t, err)
	var violation error
	if outcome.Thrown == nil && string(outcome.Value) == "[]" {
		violation = errors.New(`q.eq(path, "cold") with the path "tags.0" selected no rows, expected the row a or an error`)
	}
	knownissue.ExpectFailure(t, violation)
}

// Each resembles a mistake that the tests above refuse.
func TestKnownIssueValidFilterThatEqualsAMistakeIsRefused(t *testing.T) {
	require.Equal(t, []string{`""`, `"ac"`}, selectRows(t, `filter((q) => q.eq(value, "south"))`, `filter((q) => (no && isNorth(q)) || isCheap(q))`), "other arguments")
	expectedResults := map[string]string{
		`filter((q) => { let condition = false; if (yes) condition = isNorth(q); return condition || isCheap(q) })`:     `"ab"`,
		`filter((q) => { let condition = null; if (yes) condition = isNorth(q); return condition || isCheap(q) })`:      `"ab"`,
		`filter((q) => { const byName = { depot: isNorth(q), rate: isCheap(q) }; return byName[name] || byName.rate })`: `"ab"`,
		`filter((q) => q.eq(findTruck(q, yes) || q.field("depot"), undefined))`:                                         `"ac"`,
		`filter((q) => q.neq(q.field("depot"), (yes ? q.field("truck") : undefined) ?? "north"))`:                       `"abc"`,

		// Other spellings of the same defaults.
		`filter((q) => { var condition; if (yes) condition = isNorth(q); return condition || isCheap(q) })`:                                        `"ab"`,
		`filter((q) => { const own = { field: (path) => (path ? q.field(path) : undefined) }; return q.eq(own.field("truck") ?? "", undefined) })`: `"ac"`,

		// A named true may be a flag, and null may stand for an absent value.
		`filter((q) => { const all = true; return (yes && isNorth(q)) || all })`:                                                        `"ab"`,
		`filter((q) => { const by = { north: q.field("truck") }, field = by[value] ?? null; return field ? q.eq(field, "t1") : true })`: `"b"`,
		`filter((q) => { const field = (yes && q.field("truck")) || null; return field ? q.eq(field, "t1") : true })`:                   `"b"`,
		`filter((q) => (value && isNorth(q)) || MATCH_ALL)`:                                                                             `"ab"`,
		`filter((q) => { const field = findTruck(q, yes) ?? null; return field === null ? true : q.eq(field, "t1") })`:                  `"b"`,

		// The string names a field, and a row has the other constant in that field.
		`filter((q) => q.eq(name, "south"))`: `""`,

		// The range reaches the return through a helper.
		`withIndex("by_depot", (q) => { const pick = (...ranges) => ranges.at(-1), north = q.eq("depot", "north"); return pick(north.lt("rate", 2), north) })`: `"ab"`,
	}
	selections := slices.Sorted(maps.Keys(expectedResults))
	for index, result := range selectRows(t, selections...) {
		var violation error
		if selection, expected := selections[index], expectedResults[selections[index]]; result != expected {
			require.Regexp(t, "cannot read|names a field|drops a condition", result, selection)
			violation = fmt.Errorf("the result of %s is %s, expected %s", selection, result, expected)
		}
		knownissue.ExpectFailure(t, violation)
	}
}
