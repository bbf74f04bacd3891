// The TypeScript version of the functions of app.go.
import { type QueryCtx, mutation, query, v } from "readset/server";

const table = "typescriptItems";
const text = "x".repeat(160);
const args = { group: v.string(), start: v.number(), count: v.number(), isScattered: v.boolean() };

interface Items {
  group: string;
  start: number;
  count: number;
  isScattered: boolean;
}

function makeID(items: Items, rank: number): string {
  const number = items.isScattered ? Math.imul(rank, 0x9e3779b1) >>> 0 : rank;
  return `${items.group}/${String(number).padStart(10, "0")}`;
}

function scanItems(ctx: QueryCtx, items: Items) {
  return ctx.db
    .query(table)
    .withIndex("primary", (q) => q.gte("id", makeID(items, items.start)).lt("id", `${items.group}0`))
    .take(items.count);
}

function sumAmounts(rows: { amount: number }[]): number {
  return rows.reduce((sum, row) => sum + row.amount, 0);
}

export const list = query({ args, handler: scanItems });

export const sumScan = query({ args, handler: async (ctx, items) => sumAmounts(await scanItems(ctx, items)) });

export const sumIndex = query({
  args,
  handler: async (ctx, { group, start, count }) =>
    sumAmounts(
      await ctx.db
        .query(table)
        .withIndex("by_rank", (q) => q.eq("group", group).gte("rank", start))
        .take(count),
    ),
});

export const sumChain = query({
  args,
  handler: async (ctx, items) => {
    let sum = 0;
    for (let rank = items.start; rank < items.start + items.count; rank++) {
      sum += (await ctx.db.get(table, makeID(items, rank)))?.amount ?? 0;
    }
    return sum;
  },
});

export const insert = mutation({
  args,
  handler: async (ctx, items) => {
    for (let rank = items.start; rank < items.start + items.count; rank++) {
      await ctx.db.insert(table, { id: makeID(items, rank), group: items.group, rank, amount: 1, text });
    }
    return items.count;
  },
});

export const increment = mutation({
  args,
  handler: async (ctx, items) => {
    let sum = 0;
    for (let rank = items.start; rank < items.start + items.count; rank++) {
      const id = makeID(items, rank);
      const amount = ((await ctx.db.get(table, id))?.amount ?? 0) + 1;
      await ctx.db.patch(table, id, { amount });
      sum += amount;
    }
    return sum;
  },
});

export const remove = mutation({
  args,
  handler: async (ctx, items) => {
    for (let rank = items.start; rank < items.start + items.count; rank++) {
      await ctx.db.delete(table, makeID(items, rank));
    }
    return items.count;
  },
});
