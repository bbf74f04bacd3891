import { ApplicationError, mutation, paginationOptsValidator, query, v } from "readset/server";

export const list = query({
  args: { list: v.string() },
  handler: (ctx, { list }) => {
    if (list === "") throw new ApplicationError("the list needs a name");
    return ctx.db
      .query("tasks")
      .withIndex("by_list", (q) => q.eq("list", list))
      .collect();
  },
});

export const page = query({
  args: { list: v.string(), paginationOpts: paginationOptsValidator },
  handler: (ctx, { list, paginationOpts }) =>
    ctx.db
      .query("tasks")
      .withIndex("by_list", (q) => q.eq("list", list))
      .paginate(paginationOpts),
});

/** Adds a task or moves it. Returns whether it is new. */
export const put = mutation({
  args: { id: v.string(), list: v.string(), rank: v.number() },
  handler: async (ctx, task) => {
    if (task.rank < 0) throw new ApplicationError("rank must not be negative", { rank: task.rank });
    const isNew = (await ctx.db.get("tasks", task.id)) === null;
    await (isNew ? ctx.db.insert("tasks", task) : ctx.db.replace("tasks", task.id, task));
    return isNew;
  },
});

export const remove = mutation({
  args: { id: v.string() },
  handler: (ctx, { id }) => ctx.db.delete("tasks", id),
});

export const viewer = query(async (ctx) => (await ctx.auth.getUserIdentity())?.subject ?? null);
