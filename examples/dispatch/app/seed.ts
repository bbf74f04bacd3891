import { internalMutation, v } from "readset/server";
import * as fields from "./schema";

/** Inserts a batch of rows into any of the tables. Only the admin may call it. */
export const insertRows = internalMutation({
  args: {
    bookings: v.optional(v.array(v.object(fields.booking))),
    checkpoints: v.optional(v.array(v.object(fields.checkpoint))),
    depots: v.optional(v.array(v.object(fields.depot))),
    drivers: v.optional(v.array(v.object(fields.driver))),
    facilities: v.optional(v.array(v.object(fields.facility))),
    loads: v.optional(v.array(v.object(fields.load))),
    offers: v.optional(v.array(v.object(fields.offer))),
    queueEntries: v.optional(v.array(v.object(fields.queueEntry))),
    shippers: v.optional(v.array(v.object(fields.shipper))),
    stops: v.optional(v.array(v.object(fields.stop))),
    teams: v.optional(v.array(v.object(fields.team))),
    trucks: v.optional(v.array(v.object(fields.truck))),
  },
  handler: async (ctx, batch) => {
    // Inserts that are awaited together check their keys in one storage round trip.
    const tables = Object.keys(batch) as (keyof typeof batch)[];
    await Promise.all(tables.flatMap((table) => (batch[table] ?? []).map((row) => ctx.db.insert(table, row))));
    return null;
  },
});
