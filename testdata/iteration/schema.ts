import { defineSchema, defineTable, v } from "readset/server";

export default defineSchema({
  items: defineTable({ id: v.number(), rank: v.number(), value: v.number() })
    .primaryKey(["id"])
    .index("by_rank", ["rank"]),
});
