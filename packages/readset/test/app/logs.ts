import { mutation, query, v } from "readset/server";

export const read = query({
  args: { id: v.string() },
  handler: async (ctx, { id }) => (await ctx.db.get("logs", id))?.entries ?? [],
});

export const append = mutation({
  args: { id: v.string(), entry: v.number() },
  requestHome: { table: "logs", args: ["id"] },
  handler: async (ctx, { id, entry }) => {
    const log = await ctx.db.get("logs", id);
    if (log) await ctx.db.patch("logs", id, { entries: [...log.entries, entry] });
    else await ctx.db.insert("logs", { id, entries: [entry] });
  },
});
