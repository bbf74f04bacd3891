import { defineSchema, defineTable, v } from "readset/server";

export default defineSchema({ counters: defineTable({ id: v.string(), count: v.number() }).primaryKey(["id"]) });
