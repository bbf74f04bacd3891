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
		`find("by_reference", (q) => q.eq("reference", "r1"))`:                          `[1]`,
		`find("by_reference", (q) => q.eq("reference", undefined))`:                     `[3,4]`,
		`find("by_zip", (q) => q.gte("drop.zip", ""))`:                                  `[2,1]`,
		`find("by_zip", (q) => q.eq("drop.zip", undefined))`:                            `[3,4]`,
		`find("by_tag", (q) => q.eq("state", "open").contains("tags", "a"))`:            `[1,3]`,
		`find("by_tag", (q) => q.in("state", ["open", "done"]).contains("tags", "a"))`:  `[1,2,3]`,
		`find("by_dock", (q) => q.contains("drop.docks", 7))`:                           `[2]`,
		`find("primary", (q) => q.in("id", Object.freeze([4, 1, 4, 9])))`:               `[1,4]`,
		`find("primary", (q) => q.in("id", new Set([2])))`:                              `[2]`,
		`find("primary", (q) => q.in("id", []))`:                                        `[]`,
		`find("by_tag", (q) => q.in("state", "open"))`:                                  `in() takes an array`,
		`find("primary", (q) => q.in("id", [1, "2"]))`:                                  `expected a number, got a string`,
		`find("primary", (q) => q.in("id", Array.from({ length: 1025 }, (_, n) => n)))`: `exceed the limit of 1024`,
		`find("by_tag", (q) => q.eq("state", "open"))`:                                  `must select one of its elements with contains`,
		`find("by_tag", (q) => q.eq("state", "open").in("tags", ["a", "b"]))`:           `must select one of its elements with contains`,
		`find("primary", (q) => q.contains("id", 1))`:                                   `is not an array`,
		`db.patch("loads", 3, { tags: Array(1025).fill("a") })`:                         `the 1025 elements of field \"tags\" exceed the limit of 1024`,
		`db.patch("loads", 3, { reference: "r1" })`:                                     `unique index \"by_reference\" of table \"loads\": another row has the same \"reference\""`,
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
