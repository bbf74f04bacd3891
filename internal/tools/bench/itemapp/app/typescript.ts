// The TypeScript version of the functions of app.go.
import { type MutationCtx, type QueryCtx, mutation, query, v } from "readset/server";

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

export const sumFourScans = query({
  args,
  handler: async (ctx, items) => {
    let sum = 0;
    for (let scan = 0; scan < 4; scan++) sum += sumAmounts(await scanItems(ctx, items));
    return sum;
  },
});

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

async function insertItems(ctx: MutationCtx, items: Items) {
  for (let rank = items.start; rank < items.start + items.count; rank++) {
    await ctx.db.insert(table, { id: makeID(items, rank), group: items.group, rank, amount: 1, text });
  }
  return items.count;
}

async function incrementItems(ctx: MutationCtx, items: Items) {
  let sum = 0;
  for (let rank = items.start; rank < items.start + items.count; rank++) {
    const id = makeID(items, rank);
    const amount = ((await ctx.db.get(table, id))?.amount ?? 0) + 1;
    await ctx.db.patch(table, id, { amount });
    sum += amount;
  }
  return sum;
}

export const insert = mutation({ args, handler: insertItems });

export const increment = mutation({ args, handler: incrementItems });

export const remove = mutation({
  args,
  handler: async (ctx, items) => {
    for (let rank = items.start; rank < items.start + items.count; rank++) {
      await ctx.db.delete(table, makeID(items, rank));
    }
    return items.count;
  },
});

export const race = mutation({
  args,
  handler: async (ctx, items) => {
    if (await ctx.db.get(table, makeID(items, items.start))) return 0;
    await insertItems(ctx, items);
    return incrementItems(ctx, { ...items, start: 0, count: 1 });
  },
});

export const takeHead = mutation({
  args,
  handler: async (ctx, items) => {
    const [head] = await scanItems(ctx, { ...items, count: 1 });
    if (!head) return -1;
    await ctx.db.delete(table, head.id);
    return head.rank;
  },
});

function spin(_ctx: unknown, { count }: Items): number {
  const iterationsPerUnit = 1000;
  let state = 1;
  for (let iteration = 0; iteration < count * iterationsPerUnit; iteration++) {
    state = (Math.imul(state, 1664525) + 1013904223) | 0;
  }
  return count * (state & 1);
}

export const spinQuery = query({ args, handler: spin });

export const spinMutation = mutation({ args, handler: spin });

export const countValues = mutation({
  args: { values: v.array(v.number()) },
  handler: (_ctx, { values }) => values.length,
});
