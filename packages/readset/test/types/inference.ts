// `npm run typecheck` fails if a type below is not inferred, or if a marked mistake compiles.

import {
  createApi,
  cronJobs,
  defineSchema,
  defineTable,
  internalMutation,
  mutation,
  paginationOptsValidator,
  query,
  v,
  type FunctionReference,
  type Key,
  type PaginationResult,
  type Row,
} from "readset/server";

type IsEqual<A, B> = (<T>() => T extends A ? 1 : 2) extends <T>() => T extends B ? 1 : 2 ? true : false;
type Expect<Condition extends true> = Condition;

export const schema = defineSchema({
  loads: defineTable({
    id: v.string(),
    depot: v.string(),
    state: v.union(v.literal("open"), v.literal("claimed")),
    rate: v.number(),
    truck: v.optional(v.string()),
  })
    .index("by_depot", ["depot", "state", "rate"])
    .primaryKey(["id"]),
  bookings: defineTable({ truck: v.string(), day: v.integer() }).primaryKey(["truck", "day"]),
  offers: defineTable({
    id: v.number(),
    state: v.string(),
    depot: v.number(),
    rate: v.optional(v.number()),
    shipper: v.string(),
    at: v.object({ lat: v.number(), lng: v.number() }),
  })
    .primaryKey(["id"])
    .aggregateIndex("per_depot", ["state", "depot"], { sum: ["rate"] })
    .aggregateIndex("all", [])
    .geoIndex("by_position", { latitude: "at.lat", longitude: "at.lng", filterFields: ["state"] })
    .searchIndex("by_shipper", { searchField: "shipper", filterFields: ["state", "depot"] }),
  shipments: defineTable({
    id: v.number(),
    reference: v.optional(v.string()),
    state: v.string(),
    tags: v.optional(v.array(v.string())),
    drop: v.optional(v.object({ zip: v.string() })),
  })
    .primaryKey(["id"])
    .index("by_reference", ["reference"], { unique: true })
    .index("by_zip", ["drop.zip"])
    .index("by_tag", ["state", "tags"]),
  notes: defineTable(v.object({ tags: v.record(v.string(), v.array(v.boolean())) })),
});

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}

// @ts-expect-error an index on an undeclared field
defineTable({ id: v.string() }).index("by_name", ["name"]);
// @ts-expect-error only a field can be optional
v.array(v.optional(v.string()));

export const functions = {
  board: query({
    args: { depot: v.string(), paginationOpts: paginationOptsValidator },
    handler: (ctx, { depot, paginationOpts }) =>
      ctx.db
        .query("loads")
        .withIndex("by_depot", (q) =>
          q.eq("depot", depot).eq("state", "open").eq("rate", 1).gt("id", "a").lt("id", "b"),
        )
        .filter((load) => load.rate > 1)
        .filter((q) => q.or(q.eq(q.field("truck"), undefined), q.gt(q.field("rate"), 1)))
        .paginate(paginationOpts),
  }),
  note: mutation((ctx) => ctx.db.insert("notes", { tags: {} })),
  release: mutation({
    args: { id: v.string(), reason: v.optional(v.string()) },
    handler: (ctx, { id }) => ctx.db.patch("loads", id, { state: "open", truck: undefined }),
  }),
  mistakes: internalMutation(async ({ db }) => {
    // @ts-expect-error an unknown table
    await db.get("lods", "l1");
    // @ts-expect-error half of a composite key
    await db.get("bookings", "t");
    // @ts-expect-error a missing field
    await db.insert("bookings", { truck: "t" });
    // @ts-expect-error a value outside the union
    await db.patch("loads", "l1", { state: "lost" });
    // @ts-expect-error an unknown index
    db.query("loads").withIndex("by_rate");
    // @ts-expect-error a skipped index field
    db.query("loads").withIndex("by_depot", (q) => q.gt("rate", 1));
    // @ts-expect-error a bound of the wrong type
    db.query("bookings").withIndex("primary", (q) => q.eq("truck", "t").lt("day", "monday"));
    // @ts-expect-error a comparison of different types
    db.query("loads").filter((q) => q.eq(q.field("rate"), "high"));
    const [path, value] = ["depot" as "depot" | "truck", "north" as string];
    // @ts-expect-error a path without q.field
    db.query("loads").filter((q) => q.and(q.eq(path, value), q.gt(q.field("rate"), 1)));
  }),
  // @ts-expect-error a query cannot write
  write: query((ctx) => typeof ctx.db.insert),
};

export const declaredResults = [
  query({ returns: v.union(v.literal("open"), v.null()), handler: () => "open" }),
  query({ returns: v.literal("open"), handler: async (ctx) => (await ctx.auth.getUserIdentity(), "open") }),
  mutation({ returns: v.null(), handler: (ctx) => ctx.db.patch("loads", "l1", {}) }),
  // @ts-expect-error a result outside `returns`
  query({ returns: v.number(), handler: (ctx) => ctx.db.get("loads", "l1") }),
] as const;

export const api = createApi<{ app: typeof functions }>();

export const schedule = mutation(async ({ scheduler }) => {
  await scheduler.runAfter(1, api.app.release, { id: "l1" });
  await scheduler.runAt(new Date(), "app:mistakes", { any: "arguments" });
  // @ts-expect-error an argument of the wrong type
  await scheduler.runAfter(1, api.app.release, { id: 1 });
});

export const crons = cronJobs();
crons.cron("release", { cron: "0 6 * * *", timeZone: "America/Chicago" }, api.app.release, { id: "l1" });
// @ts-expect-error an argument of the wrong type
crons.interval("release", { minutes: 5 }, api.app.release, { id: 1 });

type DateTree = Date | DateTree[];
interface Offer {
  dueAt: Date;
  acceptedAt?: Date | null;
  window: [Date, number];
  stops: readonly { at: Date }[];
  price: { toJSON(): number };
  extra: unknown;
  next?: Offer;
}
export const serializedResults = [query(() => ({}) as Offer), query(() => [] as DateTree)] as const;
type SerializedOffer = NonNullable<(typeof serializedResults)[0]["types"]>["result"];

export type Checks = [
  Expect<IsEqual<SerializedOffer["dueAt" | "acceptedAt"], string | null | undefined>>,
  Expect<IsEqual<SerializedOffer["window"], [string, number]>>,
  Expect<IsEqual<SerializedOffer["stops"], readonly { at: string }[]>>,
  Expect<IsEqual<SerializedOffer["price"], number>>,
  Expect<IsEqual<SerializedOffer["extra"], unknown>>,
  Expect<IsEqual<NonNullable<SerializedOffer["next"]>["dueAt"], string>>,
  Expect<IsEqual<NonNullable<(typeof declaredResults)[1]["types"]>["result"], "open">>,
  Expect<IsEqual<Row<"notes">, { _id: string; tags: Record<string, boolean[]> }>>,
  Expect<IsEqual<Row<"loads">["state"], "open" | "claimed">>,
  Expect<IsEqual<Key<"loads">, string>>,
  Expect<IsEqual<Key<"bookings">, readonly [string, number]>>,
  Expect<IsEqual<keyof typeof api.app, "board" | "note" | "release" | "write">>,
  Expect<IsEqual<NonNullable<typeof api.app.board.types>["result"], PaginationResult<Row<"loads">>>>,
  Expect<IsEqual<NonNullable<typeof api.app.note.types>["result"], string>>,
  Expect<
    IsEqual<typeof api.app.release, FunctionReference<"mutation", { id: string; reason?: string | undefined }, null>>
  >,
];
