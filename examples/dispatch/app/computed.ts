// The live queries again, each with a summary that is computed from the fields that traffic changes. A server cannot
// patch these results, so `readset-bench dispatch --queries computed` measures full runs.
import { query, v, type QueryCtx, type RegisteredFunction } from "readset/server";
import { locateCity, measureMiles } from "./cities";
import * as depots from "./depots";
import * as fleet from "./fleet";
import * as loads from "./loads";
import * as routes from "./routes";

/** Runs the handler of `definition` as part of the current run. */
function callHandler<Args, Result>(
  definition: RegisteredFunction<"query", "public", Args, Result>,
  ctx: QueryCtx,
  args: Args,
): Promise<Result> {
  return (definition as unknown as { handler: (ctx: QueryCtx, args: Args) => Promise<Result> }).handler(ctx, args);
}

export const routeView = query({
  args: { truck: v.string() },
  handler: async (ctx, args) => {
    const view = await callHandler(routes.routeView, ctx, args);
    const nextStop = view.stops[0];
    const milesToNextStop = view.position && nextStop ? measureMiles(view.position, locateCity(nextStop.city)) : 0;
    return { view, summary: { milesToNextStop, isDriving: view.status.startsWith("driving") } };
  },
});

export const loadBoard = query({
  args: { depot: v.string() },
  handler: async (ctx, args) => {
    const view = await callHandler(loads.loadBoard, ctx, args);
    return { view, summary: summarizeBoard(view) };
  },
});

export const personalBoard = query({
  args: { depot: v.string(), driver: v.optional(v.string()) },
  handler: async (ctx, args) => {
    const view = await callHandler(loads.personalBoard, ctx, args);
    return { view, summary: summarizeBoard(view.board) };
  },
});

export const driverOffers = query({
  args: { driver: v.optional(v.string()) },
  handler: async (ctx, args) => {
    const view = await callHandler(loads.driverOffers, ctx, args);
    const openPay = view.reduce((sum, offer) => (offer.state === "open" ? sum + offer.pay : sum), 0);
    return { view, summary: { openPay } };
  },
});

export const depotQueue = query({
  args: { depot: v.string() },
  handler: async (ctx, args) => {
    const view = await callHandler(depots.depotQueue, ctx, args);
    return { view, summary: { arrivalSpanSeconds: (view.at(-1)?.arrivedAt ?? 0) - (view[0]?.arrivedAt ?? 0) } };
  },
});

export const fleetRoster = query({
  args: { team: v.string() },
  handler: async (ctx, args) => {
    const view = await callHandler(fleet.fleetRoster, ctx, args);
    const summary = { availableCount: 0, drivingCount: 0, otherCount: 0 };
    for (const { status } of view.trucks) {
      if (status.startsWith("available")) summary.availableCount++;
      else if (status.startsWith("driving")) summary.drivingCount++;
      else summary.otherCount++;
    }
    return { view, summary };
  },
});

function summarizeBoard(board: { city: string; notice: string; loads: { rate: number; destination: string }[] }): {
  noticeLength: number;
  ratesPerMile: number[];
} {
  const origin = locateCity(board.city);
  const ratesPerMile = board.loads.map(
    (load) => Math.floor((100 * load.rate) / measureMiles(origin, locateCity(load.destination))) / 100,
  );
  return { noticeLength: board.notice.length, ratesPerMile };
}
