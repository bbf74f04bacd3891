import { defineSchema, defineTable, v } from "readset/server";

// Every id starts with its district, so the rows of a district are stored together.
// Times are seconds since the Unix epoch.

export const depot = { id: v.string(), name: v.string(), city: v.string(), notice: v.string(), notes: v.string() };

export const shipper = { id: v.string(), name: v.string(), rating: v.number(), notes: v.string() };

export const facility = { id: v.string(), name: v.string(), city: v.string(), notes: v.string() };

export const driver = { id: v.string(), name: v.string(), phone: v.string(), truck: v.string(), notes: v.string() };

export const truck = {
  id: v.string(),
  plate: v.string(),
  status: v.string(),
  statusChangeCount: v.number(),
  notes: v.string(),
};

export const team = { id: v.string(), name: v.string(), trucks: v.array(v.string()) };

export const stop = {
  id: v.string(),
  truck: v.string(),
  facility: v.string(),
  arriveBy: v.number(),
  notes: v.string(),
};

export const checkpoint = {
  truck: v.string(),
  recordedAt: v.number(),
  latitude: v.number(),
  longitude: v.number(),
  speed: v.number(),
  telemetry: v.string(),
};

/** The fields of a load that its shipper sets. */
export const posting = {
  id: v.string(),
  depot: v.string(),
  shipper: v.string(),
  destination: v.string(),
  rate: v.number(),
  pickupAt: v.number(),
  deliverBy: v.number(),
  notes: v.string(),
};

/** `state` is "open" or "claimed". Only a claimed load has a `truck`. */
export const load = { ...posting, state: v.string(), truck: v.optional(v.string()) };

export const booking = {
  truck: v.string(),
  load: v.string(),
  pickupAt: v.number(),
  deliverBy: v.number(),
  notes: v.string(),
};

export const offer = { driver: v.string(), load: v.string(), bonus: v.number(), notes: v.string() };

export const queueEntry = { driver: v.string(), depot: v.string(), arrivedAt: v.number(), notes: v.string() };

const schema = defineSchema({
  bookings: defineTable(booking).primaryKey(["truck", "load"]),
  checkpoints: defineTable(checkpoint).primaryKey(["truck", "recordedAt"]),
  depots: defineTable(depot).primaryKey(["id"]),
  drivers: defineTable(driver).primaryKey(["id"]),
  facilities: defineTable(facility).primaryKey(["id"]),
  loads: defineTable(load).primaryKey(["id"]).index("by_depot", ["depot", "state", "rate"]),
  offers: defineTable(offer).primaryKey(["driver", "load"]),
  queueEntries: defineTable(queueEntry).primaryKey(["driver"]).index("by_depot", ["depot", "arrivedAt"]),
  shippers: defineTable(shipper).primaryKey(["id"]),
  stops: defineTable(stop).primaryKey(["id"]).index("by_truck", ["truck", "arriveBy"]),
  teams: defineTable(team).primaryKey(["id"]),
  trucks: defineTable(truck).primaryKey(["id"]),
});

export default schema;

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
