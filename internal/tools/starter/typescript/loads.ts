import { ApplicationError, mutation, query, v } from "readset/server";

/** The best paying open loads. Subscribers get a new result whenever it changes. */
export const board = query({
  args: {},
  handler: (ctx) =>
    ctx.db
      .query("loads")
      .withIndex("by_state", (q) => q.eq("state", "open"))
      .order("desc")
      .take(25),
});

/** Adds an open load and returns its id. */
export const post = mutation({
  args: { destination: v.string(), rate: v.number() },
  handler: (ctx, { destination, rate }) => {
    if (destination.trim() === "") throw new ApplicationError("A load needs a destination.");
    return ctx.db.insert("loads", { destination, rate, state: "open" });
  },
});

/** Returns whether the truck got the load. Of concurrent claims, exactly one does. */
export const claim = mutation({
  args: { id: v.id("loads"), truck: v.string() },
  handler: async (ctx, { id, truck }) => {
    const load = await ctx.db.get("loads", id);
    if (load?.state !== "open") return false;
    await ctx.db.patch("loads", id, { state: "claimed", truck });
    return true;
  },
});
