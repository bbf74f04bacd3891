import { mutation, query, v, type QueryCtx } from "readset/server";
import { requireRow } from "./rows";
import { posting } from "./schema";

const BOARD_LENGTH = 25;

/** The best paying open loads of a depot. Everyone who watches a depot shares one run. */
export const loadBoard = query({
  args: { depot: v.string() },
  handler: (ctx, { depot }) => readBoard(ctx, depot),
});

/** The load board together with the driver's own row, so every driver gets a different result. */
export const personalBoard = query({
  args: { depot: v.string(), driver: v.optional(v.string()) },
  handler: async (ctx, args) => {
    const id = await resolveDriver(ctx, args.driver);
    const driver = requireRow(await ctx.db.get("drivers", id), "drivers", id);
    return { driver: driver.name, truck: driver.truck, board: await readBoard(ctx, args.depot) };
  },
});

/** The same result as `personalBoard`. Its subscribers share the run of `loadBoard`. */
export const composedBoard = query({
  args: { depot: v.string(), driver: v.optional(v.string()) },
  handler: async (ctx, args) => {
    const id = await resolveDriver(ctx, args.driver);
    const driver = requireRow(await ctx.db.get("drivers", id), "drivers", id);
    const board: Awaited<ReturnType<typeof readBoard>> = await ctx.runQuery("loads:loadBoard", { depot: args.depot });
    return { driver: driver.name, truck: driver.truck, board };
  },
});

/** The loads that were offered to the driver. */
export const driverOffers = query({
  args: { driver: v.optional(v.string()) },
  handler: async (ctx, args) => {
    const driver = await resolveDriver(ctx, args.driver);
    const offers = await ctx.db
      .query("offers")
      .withIndex("primary", (q) => q.eq("driver", driver))
      .collect();
    return Promise.all(
      offers.map(async (offer) => {
        const load = requireRow(await ctx.db.get("loads", offer.load), "loads", offer.load);
        const shipper = requireRow(await ctx.db.get("shippers", load.shipper), "shippers", load.shipper);
        return {
          load: load.id,
          state: load.state,
          destination: load.destination,
          pay: load.rate + offer.bonus,
          shipper: shipper.name,
        };
      }),
    );
  },
});

/** Books an open load for a truck that is free from the load's pickup to its delivery. */
export const claimLoad = mutation({
  args: { load: v.string(), truck: v.string() },
  requestHome: { table: "loads", args: ["load"] },
  handler: async (ctx, { load: id, truck }): Promise<"claimed" | "unavailable" | "truck_booked"> => {
    const load = await ctx.db.get("loads", id);
    if (load?.state !== "open") return "unavailable";

    // This range read alone prevents double booking: a concurrent claim of another load for the
    // same truck inserts into the range, and so conflicts with this one.
    const bookings = await ctx.db
      .query("bookings")
      .withIndex("primary", (q) => q.eq("truck", truck))
      .collect();
    if (bookings.some((booking) => booking.pickupAt < load.deliverBy && load.pickupAt < booking.deliverBy)) {
      return "truck_booked";
    }

    const { pickupAt, deliverBy, notes } = load;
    await ctx.db.insert("bookings", { truck, load: id, pickupAt, deliverBy, notes });
    await ctx.db.patch("loads", id, { state: "claimed", truck });
    return "claimed";
  },
});

/** Opens a load. Posting an existing id replaces that load and releases its booking. */
export const postLoad = mutation({
  args: posting,
  requestHome: { table: "loads", args: ["id"] },
  handler: async (ctx, fields) => {
    const previous = await ctx.db.get("loads", fields.id);
    const load = { ...fields, state: "open" };
    if (previous === null) {
      await ctx.db.insert("loads", load);
    } else {
      if (previous.truck !== undefined) await ctx.db.delete("bookings", [previous.truck, previous.id]);
      await ctx.db.replace("loads", fields.id, load);
    }
    return { releasedTruck: previous?.truck ?? null };
  },
});

async function readBoard(ctx: QueryCtx, id: string) {
  const depot = requireRow(await ctx.db.get("depots", id), "depots", id);
  const openLoads = await ctx.db
    .query("loads")
    .withIndex("by_depot", (q) => q.eq("depot", id).eq("state", "open"))
    .order("desc")
    .take(BOARD_LENGTH);
  const loads = await Promise.all(
    openLoads.map(async (load) => {
      const shipper = requireRow(await ctx.db.get("shippers", load.shipper), "shippers", load.shipper);
      return {
        id: load.id,
        destination: load.destination,
        rate: load.rate,
        pickupAt: load.pickupAt,
        deliverBy: load.deliverBy,
        shipper: shipper.name,
        shipperRating: shipper.rating,
      };
    }),
  );
  return { name: depot.name, city: depot.city, notice: depot.notice, loads };
}

/** Returns the caller's own driver id. Only a dispatcher may name a driver instead. */
async function resolveDriver(ctx: QueryCtx, requestedDriver: string | undefined): Promise<string> {
  const identity = await ctx.auth.getUserIdentity();
  if (identity === null) throw new Error("the caller is not signed in");
  if (requestedDriver === undefined) return identity.subject;
  if (identity["role"] !== "dispatcher") throw new Error('the argument "driver" requires the role "dispatcher"');
  return requestedDriver;
}
