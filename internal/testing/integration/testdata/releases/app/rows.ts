import { ApplicationError, internalMutation, mutation, paginationOptsValidator, query, v } from "readset/server";

// A change without fields deletes its row, and one without a key inserts a row with a generated key.
export const apply = mutation({
  args: {
    requestName: v.string(),
    changes: v.optional(v.array(v.object({ table: v.string(), key: v.optional(v.any()), fields: v.optional(v.any()) }))),
    jobDueTime: v.optional(v.number()),
    cancelJobId: v.optional(v.string()),
    shouldThrow: v.optional(v.boolean()),
  },
  handler: async (ctx, { requestName, changes = [], jobDueTime, cancelJobId, shouldThrow }) => {
    const token = crypto.randomUUID();
    const writes = [];
    for (let { table, key, fields } of changes) {
      const row = { ...fields, requestName, token };
      if (fields === undefined) await ctx.db.delete(table, key);
      else if (key === undefined || (await ctx.db.get(table, key)) === null) key = await ctx.db.insert(table, row);
      else await ctx.db.replace(table, key, row);
      writes.push({ table, key, row: await ctx.db.get(table, key) });
    }
    const jobId = jobDueTime && (await ctx.scheduler.runAt(jobDueTime, "rows:runJob", { requestName }));
    const canceledJobId = cancelJobId && (await ctx.scheduler.cancel(cancelJobId)) ? cancelJobId : undefined;
    if (shouldThrow) throw new ApplicationError("shouldThrow is true", { token });
    return { token, subject: (await ctx.auth.getUserIdentity())?.subject, writes, jobId, canceledJobId };
  },
});

export const runJob = internalMutation({
  args: { requestName: v.string() },
  handler: (ctx, row) => ctx.db.insert("jobRuns", row),
});

export const getPage = query({
  args: { table: v.string(), index: v.string(), options: paginationOptsValidator },
  handler: (ctx, { table, index, options }) => ctx.db.query(table).withIndex(index).paginate(options),
});
