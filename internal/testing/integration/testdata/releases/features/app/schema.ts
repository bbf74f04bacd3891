import { defineSchema, defineTable, v } from "readset/server";

export default defineSchema({
  loads: defineTable({
    id: v.integer(),
    reference: v.string(),
    state: v.string(),
    rate: v.number(),
    lat: v.number(),
    lng: v.number(),
    shipper: v.string(),
    drop: v.object({ zip: v.string() }),
    tags: v.array(v.string()),
  })
    .primaryKey(["id"])
    .index("by_reference", ["reference"], { unique: true })
    .index("by_zip", ["drop.zip"])
    .index("by_tag", ["tags"])
    .aggregateIndex("per_state", ["state"], { sum: ["rate"] })
    .geoIndex("by_position", { latitude: "lat", longitude: "lng", filterFields: ["state"] })
    .searchIndex("by_shipper", { searchField: "shipper", filterFields: ["state"] }),
  offers: defineTable({ id: v.integer(), sentAt: v.number() }).primaryKey(["id"]).expireAfter("sentAt", { days: 1000 }),
});
