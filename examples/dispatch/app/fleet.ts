import { mutation, query, v } from "readset/server";
import { requireRow } from "./rows";

/** The status of every truck of a team. */
export const fleetRoster = query({
  args: { team: v.string() },
  handler: async (ctx, { team: id }) => {
    const team = requireRow(await ctx.db.get("teams", id), "teams", id);
    const trucks = await Promise.all(
      team.trucks.map(async (truckId) => {
        const truck = requireRow(await ctx.db.get("trucks", truckId), "trucks", truckId);
        return { id: truck.id, status: truck.status };
      }),
    );
    return { name: team.name, trucks };
  },
});

/** Sets a truck's status and returns how many times it has been set. */
export const setStatus = mutation({
  args: { truck: v.string(), status: v.string() },
  requestHome: { table: "trucks", args: ["truck"] },
  handler: async (ctx, { truck: id, status }) => {
    const truck = requireRow(await ctx.db.get("trucks", id), "trucks", id);
    const statusChangeCount = truck.statusChangeCount + 1;
    await ctx.db.patch("trucks", id, { status, statusChangeCount });
    return statusChangeCount;
  },
});

/** A truck's bookings, and the times of its checkpoints from `since` on. */
export const truckHistory = query({
  args: { truck: v.string(), since: v.number() },
  handler: async (ctx, { truck: id, since }) => {
    const truck = requireRow(await ctx.db.get("trucks", id), "trucks", id);
    const bookings = await ctx.db
      .query("bookings")
      .withIndex("primary", (q) => q.eq("truck", id))
      .collect();
    const checkpoints = await ctx.db
      .query("checkpoints")
      .withIndex("primary", (q) => q.eq("truck", id).gte("recordedAt", since))
      .collect();
    return {
      statusChangeCount: truck.statusChangeCount,
      bookedLoads: bookings.map((booking) => booking.load),
      checkpointTimes: checkpoints.map((checkpoint) => checkpoint.recordedAt),
    };
  },
});
