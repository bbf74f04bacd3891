import { defineSchema, defineTable, v } from "readset/server";

// Each run of a mutation draws a new token, so a second run of a request shows in its rows and its reply.
const origin = { requestName: v.string(), token: v.string() };

export default defineSchema({
  loads: defineTable({
    ...origin,
    id: v.string(),
    status: v.union(v.literal("open"), v.literal("claimed")),
    rate: v.number(),
    isHazardous: v.optional(v.boolean()),
    stops: v.optional(v.array(v.object({ city: v.string(), miles: v.integer() }))),
    details: v.optional(v.any()),
  })
    .primaryKey(["id"])
    .index("by_status", ["status", "rate"]),
  trucks: defineTable({ ...origin, depot: v.string(), number: v.integer(), load: v.optional(v.id("loads")) })
    .index("by_load", ["load"])
    .primaryKey(["depot", "number"]),
  events: defineTable(origin).index("by_request", ["requestName"]),
  jobRuns: defineTable({ requestName: v.string() }),
  recurringRuns: defineTable({ jobName: v.string() }),
});
