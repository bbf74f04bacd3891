import { internalMutation, mutation, paginationOptsValidator, query, v, type MutationCtx } from "readset/server";
import { EQUIPMENT_TYPES, HUBS } from "./region";

const RESULT_LENGTH = 25;
const SHIPPERS = ["Acme Steel", "Müller & Søn", "O'Hare Produce", "Prairie Grain", "Lakeside Paper", "Núñez Foods"];

const equipment = v.array(v.string());

/** The open loads for any of the equipment types, best paying first. */
export const listBoard = query({
  args: { equipment, paginationOpts: paginationOptsValidator },
  handler: (ctx, args) =>
    ctx.db
      .query("postings")
      .withIndex("by_equipment", (q) => q.in("equipment", args.equipment).eq("state", "open"))
      .order("desc")
      .paginate(args.paginationOpts),
});

/** The number and the value of the open loads of each equipment type. It reads no rows. */
export const listTotals = query({
  args: {},
  handler: (ctx) =>
    Promise.all(
      EQUIPMENT_TYPES.map(async (type) => {
        const open = ctx.db
          .query("postings")
          .withAggregateIndex("per_equipment", (q) => q.eq("state", "open").eq("equipment", type));
        return { equipment: type, count: await open.count(), value: await open.sum("rate") };
      }),
    ),
});

export const findNearest = query({
  args: { equipment, latitude: v.number(), longitude: v.number() },
  handler: (ctx, args) =>
    ctx.db
      .query("postings")
      .withGeoIndex("by_position", (q) => q.eq("state", "open").in("equipment", args.equipment).near(args))
      .take(RESULT_LENGTH),
});

export const searchLoads = query({
  args: { equipment, text: v.string() },
  handler: (ctx, args) =>
    ctx.db
      .query("postings")
      .withSearchIndex("by_keyword", (q) =>
        q.search("keywords", args.text).eq("state", "open").in("equipment", args.equipment),
      )
      .take(RESULT_LENGTH),
});

/** Returns whether the load was still open. */
/** `reference` lets a page name the load in a claim that it has restored after a reload. */
export const claimPosting = mutation({
  args: { id: v.string(), reference: v.optional(v.string()) },
  handler: async (ctx, { id }) => {
    if ((await ctx.db.get("postings", id))?.state !== "open") return false;
    await ctx.db.patch("postings", id, { state: "claimed" });
    return true;
  },
});

export const postRandomLoads = internalMutation({
  args: { count: v.number() },
  handler: async (ctx, { count }) => {
    for (let number = 0; number < count; number++) await postRandomLoad(ctx);
  },
});

/** Posts a load, and withdraws the oldest. */
export const simulateTurnover = internalMutation({
  args: {},
  handler: async (ctx) => {
    const oldest = await ctx.db.query("postings").first();
    if (oldest !== null) await ctx.db.delete("postings", oldest._id);
    await postRandomLoad(ctx);
  },
});

function postRandomLoad(ctx: MutationCtx) {
  const [hub, shipper, reference] = [
    chooseRandom(HUBS),
    chooseRandom(SHIPPERS),
    `LD-${10_000 + Math.floor(Math.random() * 90_000)}`,
  ];
  return ctx.db.insert("postings", {
    reference,
    shipper,
    keywords: [reference, shipper],
    equipment: chooseRandom(EQUIPMENT_TYPES),
    state: "open",
    rate: 400 + Math.floor(Math.random() * 4000),
    city: hub.name,
    latitude: hub.latitude + Math.random() - Math.random(),
    longitude: hub.longitude + 2 * (Math.random() - Math.random()),
  });
}

function chooseRandom<Choice>(choices: Choice[]): Choice {
  return choices[Math.floor(Math.random() * choices.length)]!;
}
