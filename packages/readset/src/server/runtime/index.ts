// The server evaluates this module in every VM, before the app's own code, and calls its exports.

import type { MutationCtx, QueryCtx, ScheduledFunction, Scheduler } from "../context.js";
import type { CronsDefinition } from "../crons.js";
import { APPLICATION_ERROR_MARKER } from "../errors.js";
import type { FunctionDefinition } from "../functions.js";
import type { Schema } from "../schema.js";
import { formatValue, installGlobals } from "./globals.js";
import type { Host } from "./host.js";
import { createAuth } from "./identity.js";
import { createQueryFactory } from "./query.js";

/** Returns the contexts that handlers receive. */
export function install(host: Host): [QueryCtx, MutationCtx] {
  installGlobals(host);
  const auth = createAuth(host);
  const query = createQueryFactory(host);
  const { get, insert, patch, replace } = host;
  // A query gets the write methods too, so that it fails with the server's explanation.
  const db = { get, query, insert, patch, replace, delete: host.delete };
  return [
    { db, auth },
    { db, auth, scheduler: createScheduler(host) },
  ];
}

function createScheduler(host: Host): Scheduler {
  async function runAt(time: number | Date, mutation: ScheduledFunction<never>, args: object = {}) {
    return host.schedule(Number(time), typeof mutation === "string" ? mutation : mutation.functionName, args);
  }
  return {
    runAt,
    runAfter: (delayMilliseconds, mutation, args) =>
      runAt(host.getTime() + Number(delayMilliseconds), mutation as ScheduledFunction<never>, args),
    cancel: async (id) => host.cancel(id),
  } as Scheduler;
}

/** Lists the functions among a module's exports. */
export function describeFunctions(module: Record<string, FunctionDefinition | undefined>) {
  return Object.entries(module).flatMap(([name, definition]) => {
    if (definition?.isReadsetFunction !== true) return [];
    const { kind, visibility, argumentFields, returns } = definition;
    return [{ name, kind, visibility, arguments: { type: "object", fields: argumentFields }, returns }];
  });
}

/** Lists the recurring jobs among a module's exports, one of which may have several names. */
export function describeRecurringJobs(module: Record<string, CronsDefinition | undefined>) {
  const lists = [...new Set(Object.values(module))].map((crons) => crons?.readsetRecurringJobs);
  return lists.filter(Array.isArray).flat(); // the result of createApi has every property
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

/** Returns the components of a primary key as a plain array. */
export function copyKey(key: unknown): unknown[] {
  return Array.isArray(key) ? Array.from({ length: key.length }, (_, index): unknown => key[index]) : [key];
}

/** Returns the own enumerable properties of an object, and the declared fields that it inherits, as data properties. */
export function copyFields(fields: Record<string, unknown>, declaredNames: string[]): object {
  if (Array.isArray(fields)) throw new TypeError("expected an object of fields, got an array");
  const copy = { ...checkSerializable("", fields, false) };
  for (const name of listInheritedNames(fields)) {
    if (declaredNames.includes(name)) copy[name] = fields[name];
  }
  if (Object.keys(copy).length === 0) checkSerializable("", fields, true);
  if (typeof fields["toJSON"] === "function") checkJsonFields(Object(fields["toJSON"]("")), copy, declaredNames);
  return copy;
}

/** Refuses a row whose `toJSON` gives a declared field a value that a write of `properties` would lose. */
function checkJsonFields(json: object, properties: Record<string, unknown>, declaredNames: string[]): void {
  for (const [name, value] of Object.entries(json)) {
    if (value === undefined || !declaredNames.includes(name)) continue;
    if (stringifySorted(value) !== stringifySorted(properties[name]))
      throw new TypeError(
        `toJSON() and the properties of the row give different values for the field "${name}"; pass a plain object`,
      );
  }
}

/** Returns JSON that does not depend on the order of members, as a stored value does not. */
function stringifySorted(value: unknown): string | undefined {
  const text: string | undefined = nativeStringify(value);
  const sortMembers = (_name: string, part: unknown) =>
    typeof part !== "object" || part === null || Array.isArray(part)
      ? part
      : Object.fromEntries(Object.entries(part).sort(([a], [b]) => (a < b ? -1 : 1)));
  return text && nativeStringify(JSON.parse(text), sortMembers);
}

/** Lists what an object's prototypes define as its content: getters, enumerable values and `toJSON`. */
function listInheritedNames(object: object): string[] {
  const prototype = Object.getPrototypeOf(object);
  if (prototype === null || prototype === Object.prototype) return [];
  return Object.entries(Object.getOwnPropertyDescriptors(prototype))
    .filter(
      ([name, { get, enumerable, value }]) => get || name === "toJSON" || (enumerable && typeof value !== "function"),
    )
    .map(([name]) => name)
    .concat(listInheritedNames(prototype));
}

function hasOnlyInheritedContent(value: unknown): boolean {
  if (typeof value !== "object" || value === null || Array.isArray(value) || ArrayBuffer.isView(value)) return false;
  return Object.keys(value).length === 0 && listInheritedNames(value).length > 0;
}

/** Captured before the app's code runs, since the server relies on its output being JSON. */
const nativeStringify = JSON.stringify;

/** JSON.stringify, except that it refuses the values that would silently lose their content. */
export function stringify(root: unknown, isStored: boolean): string {
  return nativeStringify(root, (field, value) => checkSerializable(field, value, isStored)) ?? "null";
}

function checkSerializable<T>(field: string, value: T, isStored: boolean): T {
  let problem: string | undefined;
  if (value instanceof Promise) problem = "a Promise; is an await missing?";
  else if (value instanceof Map || value instanceof Set) problem = "a Map or a Set, which JSON cannot represent";
  else if (typeof value === "function") problem = "a function, which JSON cannot represent";
  else if (isStored && typeof value === "number" && !Number.isFinite(value))
    problem = `${value}, which cannot be stored`;
  else if (isStored && hasOnlyInheritedContent(value))
    problem = "an object whose properties are all inherited, which JSON omits; copy them to a plain object";
  if (problem !== undefined)
    throw new TypeError(`${field === "" ? "the value" : `the field "${field}"`} is ${problem}`);
  return value;
}
