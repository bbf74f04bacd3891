import { mutation, query, v } from "readset/server";
import type { QueryCtx } from "readset/server";

const getCount = async (ctx: QueryCtx, key: string) => (await ctx.db.get("cells", key))?.count ?? 0;

export const get = query({
  args: { key: v.string(), variant: v.optional(v.number()) },
  handler: (ctx, { key }) => getCount(ctx, key),
});

export const getOwn = query({
  args: {},
  handler: async (ctx) => getCount(ctx, (await ctx.auth.getUserIdentity())!.subject),
});

export const increment = mutation({
  args: { keys: v.array(v.string()), readKeys: v.optional(v.array(v.string())), jobKey: v.optional(v.string()) },
  handler: async (ctx, { keys, readKeys, jobKey }) => {
    for (const key of readKeys ?? []) await getCount(ctx, key);
    for (const key of keys) {
      const count = (await getCount(ctx, key)) + 1;
      await (count === 1 ? ctx.db.insert("cells", { key, count }) : ctx.db.patch("cells", key, { count }));
    }
    if (jobKey) await ctx.scheduler.runAfter(0, "cells:increment", { keys: [jobKey] });
  },
});
