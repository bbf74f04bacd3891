import { mutation, query, v } from "readset/server";
import { requireRow } from "./rows";
import { queueEntry } from "./schema";

const QUEUE_LENGTH = 25;

/** The drivers who have waited longest at a depot. */
export const depotQueue = query({
  args: { depot: v.string() },
  handler: async (ctx, { depot }) => {
    const entries = await ctx.db
      .query("queueEntries")
      .withIndex("by_depot", (q) => q.eq("depot", depot))
      .take(QUEUE_LENGTH);
    return Promise.all(
      entries.map(async (entry) => {
        const driver = requireRow(await ctx.db.get("drivers", entry.driver), "drivers", entry.driver);
        return { driver: driver.id, name: driver.name, phone: driver.phone, arrivedAt: entry.arrivedAt };
      }),
    );
  },
});

/** Adds a driver to a depot's queue. Returns false if the driver already waits at any depot. */
export const joinQueue = mutation({
  args: queueEntry,
  requestHome: { table: "queueEntries", args: ["driver"] },
  handler: async (ctx, entry) => {
    if ((await ctx.db.get("queueEntries", entry.driver)) !== null) return false;
    await ctx.db.insert("queueEntries", entry);
    return true;
  },
});

/** Removes a driver from the queue. Returns false if the driver was not waiting. */
export const leaveQueue = mutation({
  args: { driver: v.string() },
  requestHome: { table: "queueEntries", args: ["driver"] },
  handler: async (ctx, { driver }) => {
    if ((await ctx.db.get("queueEntries", driver)) === null) return false;
    await ctx.db.delete("queueEntries", driver);
    return true;
  },
});

/** Sets the notice on a depot's load board and returns the previous one. */
export const setNotice = mutation({
  args: { depot: v.string(), notice: v.string() },
  requestHome: { table: "depots", args: ["depot"] },
  handler: async (ctx, { depot: id, notice }) => {
    const depot = requireRow(await ctx.db.get("depots", id), "depots", id);
    await ctx.db.patch("depots", id, { notice });
    return depot.notice;
  },
});
