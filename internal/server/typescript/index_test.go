package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const indexedSchema = `
import { defineSchema, defineTable, v } from "readset/server";
const loads = defineTable({
  id: v.number(), reference: v.optional(v.string()), state: v.string(), tags: v.array(v.string()),
  drop: v.optional(v.union(v.null(), v.object({ zip: v.string(), docks: v.optional(v.array(v.number())) }))),
  stops: v.optional(v.array(v.object({ zip: v.string() }))), extra: v.optional(v.any()),
}).primaryKey(["id"]);`

func TestIndexKinds(t *testing.T) {
	for body, expected := range map[string]string{
		`find("by_reference", (q) => q.eq("reference", "r1"))`:                                   `[1]`,
		`find("by_reference", (q) => q.eq("reference", undefined))`:                              `[3,4]`,
		`find("by_zip", (q) => q.gte("drop.zip", ""))`:                                           `[2,1]`,
		`find("by_zip", (q) => q.eq("drop.zip", undefined))`:                                     `[3,4]`,
		`find("by_tag", (q) => q.eq("state", "open").contains("tags", "a"))`:                     `[1,3]`,
		`find("by_tag", (q) => q.in("state", ["open", "done"]).contains("tags", "a"))`:           `[1,2,3]`,
		`find("by_dock", (q) => q.contains("drop.docks", 7))`:                                    `[2]`,
		`find("primary", (q) => q.in("id", Object.freeze([4, 1, 4, 9])))`:                        `[1,4]`,
		`find("primary", (q) => q.in("id", new Set([2])))`:                                       `[2]`,
		`find("primary", (q) => q.in("id", []))`:                                                 `[]`,
		`find("by_tag", (q) => q.in("state", "open"))`:                                           `in() takes an array`,
		`find("primary", (q) => q.in("id", [1, "2"]))`:                                           `expected a number, got a string`,
		`find("primary", (q) => q.in("id", Array.from({ length: 1025 }, (_, n) => n)))`:          `exceed the limit of 1024`,
		`find("primary", (q) => q.in("id", Array(4000).fill(2)))`:                                `[2]`,
		`find("by_reference", (q) => q.in("reference", Array(100).fill("x".repeat(1e6))))`:       `a string of 1000000 bytes exceeds the limit of 4096`,
		`db.get("loads", "x".repeat(1e6))`:                                                       `a string of 1000000 bytes exceeds the limit of 4096`,
		`db.patch("loads", 3, { reference: "x".repeat(9e6), state: "x".repeat(9e6), tags: [] })`: `its fields up to \"state\" have 18000000`,
		`find("by_tag", (q) => q.eq("state", "open"))`:                                           `must select one of its elements with contains`,
		`find("by_tag", (q) => q.eq("state", "open").in("tags", ["a", "b"]))`:                    `must select one of its elements with contains`,
		`find("primary", (q) => q.contains("id", 1))`:                                            `is not an array`,
		`db.patch("loads", 3, { tags: Array(1025).fill("a") })`:                                  `the 1025 elements of field \"tags\" exceed the limit of 1024`,
		`db.patch("loads", 3, { reference: "r1" })`:                                              `unique index \"by_reference\" of table \"loads\": another row has the same \"reference\""`,
	} {
		app, err := loadApp(t, writeApp(t, map[string]string{
			"schema.ts": indexedSchema + `export default defineSchema({ loads: loads.index("by_reference", ["reference"], { unique: true })
				.index("by_zip", ["drop.zip"], { unique: false }).index("by_tag", ["state", "tags"]).index("by_dock", ["drop.docks"]) });`,
			"app.ts": testImports + `export const test = mutation(async ({ db }) => {
				await db.insert("loads", { id: 1, reference: "r1", state: "open", tags: ["a", "b", "a"], drop: { zip: "60601" } });
				await db.insert("loads", { id: 2, reference: "r2", state: "done", tags: ["a"], drop: { zip: "46402", docks: [7] } });
				await db.insert("loads", { id: 3, state: "open", tags: ["a"], drop: null });
				await db.insert("loads", { id: 4, state: "open", tags: [] });
				const find = async (index, range) => (await db.query("loads").withIndex(index, range).collect()).map((row) => row.id);
				try { return await ` + body + `; } catch (error) { return error.message; }
			});`,
		}), defaultLimits)
		require.NoError(t, err)
		require.Contains(t, app.requireValue("app:test", "{}"), expected, body)
	}
}

func TestInvalidIndexIsRefused(t *testing.T) {
	for declaration, expected := range map[string]string{
		`index("i", ["state"], { unique: "yes" })`: `"unique" must be true or false`,
		`index("i", ["state"], { sparse: true })`:  `does not support the option "sparse"`,
		`index("i", ["state"], true)`:              `must be an object`,
		`index("i", ["drop.zap"])`:                 `field "drop.zap" is not declared`,
		`index("i", ["stops.zip"])`:                `not through arrays`,
		`index("i", ["stops"])`:                    `has no order`,
		`index("i", ["drop"])`:                     `has no order`,
		`index("i", ["extra.zip"])`:                `has no order`,
		`index("i", ["tags", "drop.docks"])`:       `a second array`,
		`primaryKey(["tags"])`:                     `only an index allows`,
	} {
		schema := indexedSchema + `export default defineSchema({ loads: loads.` + declaration + ` });`
		_, err := loadApp(t, writeApp(t, map[string]string{"schema.ts": schema}), defaultLimits)
		require.ErrorContains(t, err, expected)
	}
}

const offersSchema = `
import { defineSchema, defineTable, v } from "readset/server";
const offers = defineTable({
  id: v.number(), state: v.string(), rate: v.optional(v.number()), shipper: v.string(), tags: v.array(v.string()),
  at: v.optional(v.object({ lat: v.number(), lng: v.number() })),
}).primaryKey(["id"]);`

func TestIndexTypes(t *testing.T) {
	t.Parallel()
	cases := [][2]string{
		{`offers.withAggregateIndex("totals").count()`, `3`},
		{`offers.withAggregateIndex("all").sum("at.lat")`, `83`},
		{`offers.withAggregateIndex("totals", (q) => q.eq("state", "open")).sum("rate")`, `0.1`},
		{`offers.withAggregateIndex("totals", (q) => q.eq("state", "gone")).sum("rate")`, `0`},
		{`offers.withAggregateIndex("totals").sum("id")`, `has no sum of \"id\"`},
		{`offers.filter(() => true).withAggregateIndex("totals").count()`, `cannot have a filter()`},
		{`offers.withAggregateIndex("primary").count()`, `is an ordered index; query it with withIndex`},
		{`ids(offers.withIndex("totals"))`, `is an aggregate index; query it with withAggregateIndex`},
		{`near((q) => q.near({ latitude: 43, longitude: -87 }))`, `[2,1]`},
		{`near((q) => q.near({ latitude: 43, longitude: -87 }, { maxMeters: 112_000 }))`, `[2]`},
		{`near((q) => q.eq("state", "open").within({ south: 0, west: 170, north: 50, east: -80 }))`, `[1]`},
		{`near((q) => q.near({ latitude: 91, longitude: 0 }))`, `a latitude must be between -90 and 90`},
		{`near((q) => q.near({ latitude: 0, lng: 0 }))`, `a longitude must be between -180 and 180`},
		{`near((q) => q.near({ latitude: 0, longitude: 0 }, { maxMeters: -1 }))`, `not negative`},
		{`near((q) => q.within({ south: 1, west: 0, north: 0, east: 0 }))`, `south must not be greater than north`},
		{`near((q) => q.eq("state", "open"))`, `query it with withGeoIndex, and near or within`},
		{`near((q) => q.search("shipper", "a"))`, `does not apply to a geospatial index`},
		{`db.patch("offers", 1, { at: { lat: 0, lng: 181 } })`, `fields \"at.lat\" and \"at.lng\": a longitude must be between`},
		{`find((q) => q.search("shipper", "ACM"))`, `[2,1]`},
		{`find((q) => q.search("shipper", "48213").in("rate", [0.1]).eq("state", "open"))`, `[1]`},
		{`find((q) => q.search("shipper", "muller").eq("rate", undefined))`, `[3]`},
		{`find((q) => q.search("shipper", " "))`, `[]`},
		{`ids(offers.withSearchIndex("by_tag", (q) => q.search("tags", "cold ha")))`, `[1]`},
		{`ids(offers.withSearchIndex("by_tag", (q) => q.search("tags", "a")).order("desc"))`, `cannot be reversed`},
		{`find((q) => q.search("state", "a"))`, `the searchField is \"shipper\"`},
		{`find((q) => q.search("shipper", "a").eq("id", 1))`, `not one of filterFields`},
		{`find((q) => q.search("shipper", "a").eq("state", 1))`, `expected a string, got a number`},
		{`db.patch("offers", 1, { shipper: Array.from({ length: 1025 }, (_, n) => n).join(" ") })`, `1025 distinct terms of field \"shipper\" exceed the limit of 1024`},
	}
	for _, testCase := range cases {
		app, err := loadApp(t, writeApp(t, map[string]string{
			"schema.ts": offersSchema + `export default defineSchema({ offers: offers.aggregateIndex("totals", ["state"], { sum: ["rate"] })
				.aggregateIndex("all", [], { sum: ["at.lat"] }).geoIndex("by_position", { latitude: "at.lat", longitude: "at.lng", filterFields: ["state"] })
				.searchIndex("by_shipper", { searchField: "shipper", filterFields: ["state", "rate"] }).searchIndex("by_tag", { searchField: "tags" }) });`,
			"app.ts": testImports + `export const test = mutation(async ({ db }) => {
				await db.insert("offers", { id: 1, state: "open", rate: 0.1, shipper: "Acme LD-48213", tags: ["Cold chain", "hazmat"], at: { lat: 41, lng: -87 } });
				await db.insert("offers", { id: 2, state: "done", rate: 1e30, shipper: "Acme", tags: ["cold"], at: { lat: 42, lng: -87 } });
				void db.insert("offers", { id: 3, state: "open", shipper: "Müller", tags: [] });
				const offers = db.query("offers"), ids = async (rows) => (await rows.take(5)).map((row) => row.id);
				const near = (range) => ids(offers.withGeoIndex("by_position", range)), find = (range) => ids(offers.withSearchIndex("by_shipper", range));
				try { return await ` + testCase[0] + `; } catch (error) { return error.message; }
			});`,
		}), defaultLimits)
		require.NoError(t, err)
		if actual := app.requireValue("app:test", "{}"); actual[0] == '"' && len(testCase[1]) > 5 {
			require.Contains(t, actual, testCase[1], testCase[0])
		} else {
			require.Equal(t, testCase[1], actual, testCase[0])
		}
	}
}

func TestInvalidIndexTypeIsRefused(t *testing.T) {
	for declaration, expected := range map[string]string{
		`aggregateIndex("i", ["tags"])`:                            `would have a row several times`,
		`aggregateIndex("i", [], { sum: ["state"] })`:              `field "state" must be a number`,
		`aggregateIndex("i", [], { sum: "rate" })`:                 `expected an array of field names`,
		`aggregateIndex("i", [], { max: ["rate"] })`:               `does not support the option "max"`,
		`geoIndex("i", { latitude: "at.lat" })`:                    `needs the options`,
		`geoIndex("i", { latitude: "rate", longitude: "rate" })`:   `listed twice`,
		`geoIndex("i", { latitude: "at.lat", longitude: "at.x" })`: `field "at.x" is not declared`,
		`searchIndex("i", { searchField: "rate" })`:                `field "rate" must be a string`,
	} {
		_, err := loadApp(t, writeApp(t, map[string]string{"schema.ts": offersSchema + `export default defineSchema({ offers: offers.` + declaration + ` });`}), defaultLimits)
		require.ErrorContains(t, err, expected)
	}
}
