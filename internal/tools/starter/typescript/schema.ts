import { defineSchema, defineTable, v } from "readset/server";

const schema = defineSchema({
  // Without .primaryKey([...]), each row gets a generated `_id`.
  loads: defineTable({
    destination: v.string(),
    rate: v.number(),
    state: v.union(v.literal("open"), v.literal("claimed")),
    truck: v.optional(v.string()),
  }).index("by_state", ["state", "rate"]),
});
export default schema;

// This gives `ctx.db` the types of the tables above.
declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
