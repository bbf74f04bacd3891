import { mutation, query, v } from "readset/server";
import { requireRow } from "./rows";
import { checkpoint } from "./schema";

const ROUTE_LENGTH = 24;
const ROUTE_PERIOD_SECONDS = 7 * 24 * 60 * 60;
const PRUNE_BATCH_SIZE = 1000;

/** A truck, its newest position and its next stops. */
export const routeView = query({
  args: { truck: v.string() },
  handler: async (ctx, { truck: id }) => {
    const truck = requireRow(await ctx.db.get("trucks", id), "trucks", id);
    const newest = await ctx.db
      .query("checkpoints")
      .withIndex("primary", (q) => q.eq("truck", id))
      .order("desc")
      .first();
    const nextStops = await ctx.db
      .query("stops")
      .withIndex("by_truck", (q) => q.eq("truck", id))
      .take(ROUTE_LENGTH);
    const stops = await Promise.all(
      nextStops.map(async (stop) => {
        const facility = requireRow(await ctx.db.get("facilities", stop.facility), "facilities", stop.facility);
        return { id: stop.id, arriveBy: stop.arriveBy, facility: facility.name, city: facility.city };
      }),
    );
    const position = newest && {
      recordedAt: newest.recordedAt,
      latitude: newest.latitude,
      longitude: newest.longitude,
      speed: newest.speed,
    };
    return { plate: truck.plate, status: truck.status, position, stops };
  },
});

/** Stores a GPS reading. */
export const recordCheckpoint = mutation({
  args: checkpoint,
  requestHome: { table: "checkpoints", args: ["truck"] },
  handler: async (ctx, row) => {
    await ctx.db.insert("checkpoints", row);
    return null;
  },
});

/** Deletes a truck's oldest checkpoints that were recorded before `before`, and returns their count. */
export const pruneCheckpoints = mutation({
  args: { truck: v.string(), before: v.number() },
  requestHome: { table: "checkpoints", args: ["truck"] },
  handler: async (ctx, { truck, before }) => {
    const expired = await ctx.db
      .query("checkpoints")
      .withIndex("primary", (q) => q.eq("truck", truck).lt("recordedAt", before))
      .take(PRUNE_BATCH_SIZE);
    for (const { recordedAt } of expired) await ctx.db.delete("checkpoints", [truck, recordedAt]);
    return expired.length;
  },
});

/**
 * Completes a truck's next stop and returns its id. Routes repeat weekly, so the stop moves to the end. If `stop` is
 * given and another is next, it changes nothing and returns null.
 */
export const completeStop = mutation({
  args: { truck: v.string(), stop: v.optional(v.string()) },
  handler: async (ctx, { truck, stop: expectedId }) => {
    const stop = await ctx.db
      .query("stops")
      .withIndex("by_truck", (q) => q.eq("truck", truck))
      .first();
    if (stop === null || (expectedId ?? stop.id) !== stop.id) return null;
    await ctx.db.patch("stops", stop.id, { arriveBy: stop.arriveBy + ROUTE_PERIOD_SECONDS });
    return stop.id;
  },
});
