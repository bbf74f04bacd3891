// The TypeScript version of the functions of actions.go.
import {
  type ActionCtx,
  action,
  ApplicationError,
  internalAction,
  internalMutation,
  mutation,
  v,
} from "readset/server";

const table = "typescriptItems";
const message = { id: v.string(), url: v.string() };

async function postMessage(ctx: ActionCtx, { id, url }: { id: string; url: string }): Promise<string> {
  const response = await fetch(url, { method: "POST", headers: { "Idempotency-Key": ctx.jobId ?? "" }, body: id });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.text();
}

export const claim = mutation({
  args: {
    items: v.object({ group: v.string(), start: v.number(), count: v.number(), isScattered: v.literal(false) }),
    url: v.string(),
    fails: v.boolean(),
  },
  handler: async (ctx, { items: { group, start, count }, url, fails }) => {
    for (let rank = start; rank < start + count; rank++) {
      const id = `${group}/${String(rank).padStart(10, "0")}`;
      await ctx.scheduler.runAfter(0, "typescriptActions:notify", { id, url });
      await ctx.db.insert(table, { id, group, rank, amount: 0, text: "" });
    }
    if (fails) throw new ApplicationError("refused");
    return count;
  },
});

export const post = action({ args: message, handler: postMessage });

export const notify = internalAction({
  args: message,
  retry: { initialBackoffMs: 100 },
  handler: async (ctx, { id, url }) => {
    const text = await postMessage(ctx, { id, url });
    await ctx.runMutation("typescriptActions:storeAnswer", { id, text }, { idempotencyKey: ctx.jobId });
  },
});

export const storeAnswer = internalMutation({
  args: { id: v.string(), text: v.string() },
  handler: async (ctx, { id, text }) => {
    const item = await ctx.db.get(table, id);
    await ctx.db.patch(table, id, { amount: (item?.amount ?? 0) + 1, text });
  },
});
