import { defineSchema, defineTable, v } from "readset/server";

const schema = defineSchema({
  postings: defineTable({
    reference: v.string(),
    shipper: v.string(),
    /** The reference and the shipper, for the search. */
    keywords: v.array(v.string()),
    equipment: v.string(),
    state: v.union(v.literal("open"), v.literal("claimed")),
    rate: v.number(),
    city: v.string(),
    latitude: v.number(),
    longitude: v.number(),
  })
    .index("by_equipment", ["equipment", "state", "rate"])
    .aggregateIndex("per_equipment", ["state", "equipment"], { sum: ["rate"] })
    .geoIndex("by_position", { latitude: "latitude", longitude: "longitude", filterFields: ["state", "equipment"] })
    .searchIndex("by_keyword", { searchField: "keywords", filterFields: ["state", "equipment"] }),
});

export default schema;

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
