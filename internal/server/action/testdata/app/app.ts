// The same functions as newGoApp in app_test.go.

import {
  action,
  ApplicationError,
  internalAction,
  internalMutation,
  internalQuery,
  mutation,
  query,
  v,
} from "readset/server";

export const count = internalQuery({
  args: { id: v.string() },
  handler: async (ctx, { id }) => (await ctx.db.get("counters", id))?.count ?? 0,
});

export const increment = internalMutation({
  args: { id: v.string() },
  handler: async (ctx, { id }) => {
    if (id === "refused") throw new ApplicationError("refused", { id });
    const count = ((await ctx.db.get("counters", id))?.count ?? 0) + 1;
    await (count === 1 ? ctx.db.insert("counters", { id, count }) : ctx.db.patch("counters", id, { count }));
    return count;
  },
});

export const incrementOnce = action({
  args: { id: v.string(), key: v.string() },
  handler: async (ctx, { id, key }) => {
    const result = await ctx.runMutation("app:increment", { id }, { idempotencyKey: key || undefined });
    return [result, await ctx.runQuery("app:count", { id })];
  },
});

export const post = action({
  args: { url: v.string() },
  retry: { maxAttempts: 3, initialBackoffMs: 10 },
  handler: async (ctx, { url }) => {
    const body = (await ctx.auth.getUserIdentity())?.subject ?? "anonymous";
    const { signal } = new AbortController(); // lifts the timeout of the request, which a test may hold for longer
    const response = await fetch(url, { method: "POST", headers: { "Idempotency-Key": ctx.jobId ?? "" }, body, signal });
    if (!response.ok) throw new ApplicationError(`status ${response.status}`);
    return response.text();
  },
});

export const postBriefly = internalAction({
  args: { url: v.string() },
  timeoutMs: 50,
  handler: (ctx, args) => ctx.runAction("app:post", args),
});

export const schedulePost = mutation({
  args: { url: v.string(), fails: v.boolean() },
  handler: async (ctx, { url, fails }) => {
    const id = await ctx.scheduler.runAfter(0, "app:post", { url });
    if (fails) throw new ApplicationError("failed");
    return id;
  },
});

export const scheduleIncrement = action({
  args: { id: v.string() },
  handler: async (ctx, { id }) => {
    await ctx.scheduler.runAfter(0, "app:increment", { id });
    return ctx.scheduler.cancel(await ctx.scheduler.runAfter(3_600_000, "app:increment", { id }));
  },
});

export const variable = query({
  args: { name: v.string() },
  handler: async (ctx, { name }) => [process.env[name] ?? "unset", (await ctx.db.get("counters", name))?.count ?? 0],
});

export const leak = action({
  args: { name: v.string() },
  handler: (_, { name }) => {
    console.log("the key is", { key: process.env[name] });
    throw new ApplicationError(`bad key ${process.env[name]}`, { keys: [`<${process.env[name]}>`] });
  },
});

const limited = {
  args: { fails: v.boolean() },
  rateLimit: { count: 3, periodMs: 86_400_000 },
  handler: (_: unknown, { fails }: { fails: boolean }) => {
    if (fails) throw new ApplicationError("failed");
  },
};
export const limitedMutation = mutation(limited);
export const limitedAction = action(limited);
