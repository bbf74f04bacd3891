// Append-only lists. No mutation is idempotent, so each execution that commits leaves an entry.
import { ApplicationError, internalMutation, mutation, query, v } from "readset/server";
import type { MutationCtx, QueryCtx } from "readset/server";

async function readTail(ctx: QueryCtx, list: string, length: number) {
  const rows = await ctx.db
    .query("entries")
    .withIndex("primary", (q) => q.eq("list", list))
    .order("desc")
    .take(length);
  return { list, count: (rows[0]?.index ?? -1) + 1, ids: rows.map((row) => row.id).reverse() };
}

async function appendEntry(ctx: MutationCtx, list: string, id: string) {
  await ctx.db.insert("entries", { list, index: (await readTail(ctx, list, 1)).count, id });
}

// getExpectedTail in history_test.go is the model of this query.
export const getTail = query({
  args: { list: v.string() },
  handler: async (ctx, { list }) => {
    const tail = await readTail(ctx, list, 8);
    if (tail.count % 13 === 3) throw new ApplicationError("count is 3 modulo 13", { list, count: tail.count });
    return tail;
  },
});

export const getPage = query({
  args: { list: v.string(), start: v.number() },
  handler: async (ctx, { list, start }) => {
    const range = ctx.db.query("entries").withIndex("primary", (q) => q.eq("list", list).gte("index", start));
    return (await range.take(1000)).map((row) => row.id);
  },
});

export const append = mutation({
  args: {
    id: v.string(),
    lists: v.array(v.string()),
    writeCount: v.number(),
    job: v.optional(v.object({ list: v.string(), delayMs: v.number() })),
    cancelJobId: v.optional(v.string()),
    shouldThrow: v.boolean(),
  },
  handler: async (ctx, { id, lists, writeCount, job, cancelJobId, shouldThrow }) => {
    const counts = await Promise.all(lists.map(async (list) => (await readTail(ctx, list, 1)).count));
    for (const list of lists.slice(0, writeCount)) await appendEntry(ctx, list, id);
    const dueTime = Date.now() + (job?.delayMs ?? 0);
    const jobId = job && (await ctx.scheduler.runAt(dueTime, "lists:runJob", { list: job.list, id, dueTime }));
    const reply = { counts, jobId, wasCanceled: cancelJobId && (await ctx.scheduler.cancel(cancelJobId)) };
    if (shouldThrow) throw new ApplicationError("shouldThrow is true", reply);
    return reply;
  },
});

export const runJob = internalMutation({
  args: { list: v.string(), id: v.string(), dueTime: v.number() },
  handler: (ctx, { list, id, dueTime }) => appendEntry(ctx, list, Date.now() < dueTime ? `${id} before dueTime` : id),
});
