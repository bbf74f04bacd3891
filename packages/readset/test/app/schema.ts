import { defineSchema, defineTable, v } from "readset/server";

const schema = defineSchema({
  tasks: defineTable({ id: v.string(), list: v.string(), rank: v.number() })
    .primaryKey(["id"])
    .index("by_list", ["list", "rank"]),
  logs: defineTable({ id: v.string(), entries: v.array(v.number()) }).primaryKey(["id"]),
});
export default schema;

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
