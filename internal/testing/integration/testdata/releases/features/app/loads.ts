import { action, mutation, query, v } from "readset/server";

const shippers = ["Acme Freight", "Müller & Søn", "上海物流", "한국 물류", "Acme™ Foods", "TRLU4821937", "हिन्दी परिवहन"];
const lifetimeMs = 1000 * 24 * 60 * 60 * 1000;

// Writes the loads 0 to 39, and deletes every fifth.
export const writeLoads = mutation({
  args: { revision: v.integer() },
  handler: async (ctx, { revision }) => {
    for (let id = 0; id < 40; id++) {
      const step = id + revision;
      await ctx.db.delete("loads", id);
      if (step % 5 === 0) continue;
      await ctx.db.insert("loads", {
        id,
        reference: `LD-${id}`,
        state: step % 3 === 0 ? "claimed" : "open",
        rate: step * 10.25,
        lat: 40 + (step % 11) / 4,
        lng: -90 + id / 8,
        shipper: shippers[step % shippers.length],
        drop: { zip: `6060${step % 4}` },
        tags: ["hazmat", "reefer", "oversize"].slice(step % 4),
      });
    }
  },
});

// One of the two offers expires after a minute.
export const insertOffers = mutation({
  args: { revision: v.integer() },
  handler: async (ctx, { revision }) => {
    await ctx.db.insert("offers", { id: revision, sentAt: Date.now() });
    await ctx.db.insert("offers", { id: -revision, sentAt: Date.now() - lifetimeMs + 60_000 });
  },
});

export const insertDuplicate = mutation(async (ctx) => {
  const first = await ctx.db.query("loads").first();
  await ctx.db.insert("loads", { ...first, id: 1000 });
});

export const readIndexes = query(async (ctx) => {
  const loads = () => ctx.db.query("loads");
  const listIds = async (range) => (await range.collect()).map((load) => load.id);
  return {
    rows: await loads().collect(),
    unique: await listIds(loads().withIndex("by_reference")),
    nested: await listIds(loads().withIndex("by_zip", (q) => q.eq("drop.zip", "60601"))),
    array: await listIds(loads().withIndex("by_tag", (q) => q.contains("tags", "reefer"))),
    count: await loads().withAggregateIndex("per_state", (q) => q.eq("state", "open")).count(),
    sum: await loads().withAggregateIndex("per_state").sum("rate"),
    near: await listIds(loads().withGeoIndex("by_position", (q) => q.eq("state", "open").near({ latitude: 41, longitude: -88 }))),
    found: await listIds(loads().withSearchIndex("by_shipper", (q) => q.search("shipper", "muller"))),
  };
});

export const search = query({
  args: { text: v.string() },
  handler: async (ctx, { text }) =>
    (await ctx.db.query("loads").withSearchIndex("by_shipper", (q) => q.search("shipper", text)).collect()).map((load) => load.shipper),
});

export const listOffers = query(async (ctx) => (await ctx.db.query("offers").collect()).map((offer) => offer.id));

export const getKeyLength = action(() => process.env.SMS_KEY.length);

export const scheduleAction = mutation((ctx) => ctx.scheduler.runAfter(lifetimeMs, "loads:getKeyLength", {}));
