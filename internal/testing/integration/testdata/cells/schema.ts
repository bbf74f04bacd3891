import { defineSchema, defineTable, v } from "readset/server";

export default defineSchema({ cells: defineTable({ key: v.string(), count: v.number() }).primaryKey(["key"]) });
