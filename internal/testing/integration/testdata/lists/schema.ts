import { defineSchema, defineTable, v } from "readset/server";

// The key includes id, so two appends at one index conflict only through the range that they read.
export default defineSchema({
  entries: defineTable({ list: v.string(), index: v.number(), id: v.string() }).primaryKey(["list", "index", "id"]),
});
