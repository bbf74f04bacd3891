// The server evaluates this module in every VM, before the app's own code, and calls its exports.

import type { MutationCtx, QueryCtx } from "../context.js";
import type { CronsDefinition, RecurringJob } from "../crons.js";
import { APPLICATION_ERROR_MARKER, ApplicationError } from "../errors.js";
import type { FunctionDefinition } from "../functions.js";
import type { RouteDefinition, RouterDefinition } from "../http.js";
import { DECLARATIONS_KEY, DEFINITIONS_KEY, refuseExtraArguments } from "../options.js";
import type { Schema } from "../schema.js";
import { definitionStacks, describeDefinitions } from "./definitions.js";
import { installGlobals } from "./globals.js";
import type { Host } from "./host.js";
import { createAuth } from "./identity.js";
import { defineBuiltIn, formatValue } from "./platform.js";
import { createQueryFactory } from "./query.js";
import { createScheduler, getFunctionName } from "./scheduler.js";

export { refuseBigInts } from "./globals.js";
export { installProcess } from "./platform.js";
export { checkOperand } from "./query.js";
export { copyFields, copyKey, stringify } from "./values.js";
export { refuseExtraArguments };

const declarationLists: (RouteDefinition | RecurringJob)[][] = [];

/** Returns the contexts that handlers receive. */
export function install(host: Host): [QueryCtx, MutationCtx] {
  installGlobals(host);
  defineBuiltIn(globalThis, DECLARATIONS_KEY, declarationLists);
  defineBuiltIn(globalThis, DEFINITIONS_KEY, definitionStacks);
  const auth = createAuth(host);
  const query = createQueryFactory(host);
  const { get, insert, patch, replace } = host;
  // A query gets the write methods too, so that it fails with the server's explanation.
  const db = { get, query, insert, patch, replace, delete: host.delete };
  const runQuery: QueryCtx["runQuery"] = async (callee, args, ...extra: []) => {
    refuseExtraArguments("runQuery", extra);
    return host.runQuery(getFunctionName(callee), args ?? {});
  };
  const isPast: QueryCtx["isPast"] = (time, ...extra: []) => {
    refuseExtraArguments("isPast", extra);
    return host.isPast(typeof time === "number" || time instanceof Date ? Number(time) : NaN);
  };
  return [
    { db, auth, runQuery, isPast },
    { db, auth, runQuery, isPast, scheduler: createScheduler(host) },
  ];
}

/** Lists the functions among a module's exports. */
export function describeFunctions(module: Record<string, FunctionDefinition | undefined>) {
  return Object.entries(module).flatMap(([name, definition]) => {
    if (definition?.isReadsetFunction !== true) return [];
    const { kind, visibility, argumentFields, returns, requestHome, clockGranularityMs, policy, rateLimit } =
      definition;
    const argumentType = { type: "object", fields: argumentFields };
    return [
      { name, kind, visibility, arguments: argumentType, returns, requestHome, clockGranularityMs, policy, rateLimit },
    ];
  });
}

/** Lists the routes of the router that is the module's default export. Their JSON form omits the handlers. */
export function listRoutes(module: { default?: RouterDefinition }) {
  const routes = module.default?.readsetRoutes;
  return Array.isArray(routes)
    ? routes.map((route) => ({ ...route, toJSON: () => ({ ...route, handler: null }) }))
    : [];
}

/** Lists the recurring jobs among a module's exports, one of which may have several names. */
export function describeRecurringJobs(module: Record<string, CronsDefinition | undefined>) {
  const lists = [...new Set(Object.values(module))].map((crons) => crons?.readsetRecurringJobs);
  return lists.filter(Array.isArray).flat(); // the result of createApi has every property
}

/** Names the routes and recurring jobs that a module and its imports have declared, and those that it exports. */
export function describeDeclarations(module: any, host: Host) {
  const describe = (declaration: RouteDefinition | RecurringJob) =>
    "name" in declaration
      ? `the recurring job "${declaration.name}"`
      : `the route ${declaration.method} ${declaration.path}${declaration.isPrefix ? "*" : ""}`;
  return {
    declared: declarationLists.flat().map(describe),
    exported: [...listRoutes(module), ...describeRecurringJobs(module)].map(describe),
    ...describeDefinitions(module, host),
  };
}

/** Returns the schema in the server's format. */
export function describeSchema(module: { default?: Schema }) {
  const tables = module.default?.tables;
  if (tables === undefined) throw new TypeError("the default export must be the result of defineSchema()");
  return { tables: Object.entries(tables).map(([name, table]) => ({ name, ...table.description })) };
}

/** Separates what the caller may see of a thrown value from what only the log gets. */
export function describeError(thrown: any): [detail: string, message: string | undefined, data: unknown] {
  let detail = "";
  let cause = thrown;
  for (let depth = 0; depth < 8; depth++) {
    detail += `${formatValue(cause)}\n${cause?.stack ?? ""}`;
    if ((cause = cause?.cause) === undefined) break;
    detail += "caused by ";
  }
  const isForCaller = thrown?.[APPLICATION_ERROR_MARKER] === true;
  return isForCaller ? [detail, `${thrown.message}`, thrown.data] : [detail, undefined, undefined];
}

export function createError(message: string, stack?: string): Error {
  const error = new Error(message);
  if (stack !== undefined) error.stack = stack;
  return error;
}

/** `dataJson` is empty if the error has no data. */
export function createApplicationError(message: string, dataJson: string): Error {
  return new ApplicationError(message, dataJson === "" ? undefined : JSON.parse(dataJson));
}
