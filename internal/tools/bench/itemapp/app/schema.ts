import { defineSchema, defineTable, v } from "readset/server";

const schema = defineSchema({
  typescriptItems: defineTable({
    id: v.string(),
    group: v.string(),
    rank: v.number(),
    amount: v.number(),
    text: v.string(),
  })
    .primaryKey(["id"])
    .index("by_rank", ["group", "rank"]),
});
export default schema;

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
