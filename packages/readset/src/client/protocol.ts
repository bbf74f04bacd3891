// The WebSocket protocol of docs/protocol.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { v7, validate, version } from "uuid";
import type { JsonValue } from "../server/validators.js";
import { ReadsetError, toError, type ErrorCode } from "./errors.js";
import { createRandomBytes, decodeUtf8 } from "./platform.js";

export const PROTOCOL_VERSION = 1;
export const MAX_GROUP_SIZE = 64;
export const MAX_MIN_INTERVAL_MS = 3_600_000;
export const MAX_HOME_BYTES = 64;
/** A server closes the connection on a message above 16 MiB. The margin is for the fields around a call. */
const MAX_CALL_BYTES = 16 * 1024 * 1024 - 4096;

export interface Call {
  function: string;
  args: unknown;
}

export interface PingLine {
  type: "ping";
  id?: number;
  delayMs?: number;
}

export interface HeartbeatLine {
  type: "heartbeat";
  id?: number;
  timeMs?: number;
  lagMs?: number;
}

export type ClientLine =
  | { type: "authenticate"; token: string }
  | ({ type: "subscribe"; id: number; minIntervalMs?: number; resume?: { timestamp: number; hash?: string } } & (
      Call | { group: Call[] }
    ))
  | { type: "unsubscribe"; id: number }
  | PingLine
  | { type: "advance"; id: number; timestamp: number }
  | ({ type: "query"; id: number } & Call)
  | ({ type: "mutation"; id: number; requestId: string; sequence?: number } & Call);

export interface ErrorBody {
  code: ErrorCode;
  message: string;
  retryable: boolean;
  retryAfterMs?: number;
  data?: JsonValue;
  detail?: string;
}

/** A line about one subscription or request. */
export type AddressedLine = { stale?: boolean } & (
  | { type: "result"; id: number; timestamp: number; value: unknown }
  | { type: "delta"; id: number; timestamp: number; splices: (number | string)[] }
  | { type: "unchanged"; id: number; timestamp: number }
  | { type: "stale"; id: number; timestamp?: undefined }
  | { type: "reply"; id: number; timestamp: number; value: unknown }
  | { type: "error"; id: number; timestamp?: number; ended?: boolean; error: ErrorBody }
);

/** How to compute the home of a request id, by the name of the mutation. */
export type HomeRules = Record<string, { prefix: string; args: string[] }>;

export interface HelloLine {
  type: "hello";
  homes?: HomeRules;
  version: number;
  heartbeatIntervalMs: number;
  /** Servers up to release 7038974d omit it. */
  wallClockMs?: number;
  delayMs?: number;
  avoid?: boolean;
  servers?: string[];
}

export type ConnectionLine =
  | HeartbeatLine
  | ({ id?: undefined } & (
      | HelloLine
      | { type: "authenticated"; expiresInMs?: number }
      | { type: "error"; error: ErrorBody }
      | { type: "clock"; wallClockMs: number }
      | { type: "homes"; homes?: HomeRules }
      | { type: "servers"; servers: string[] }
      | { type: "move"; servers?: string[]; maxDelayMs?: number }
      | { type: "drain"; servers?: string[] }
    ));

const encoder = new TextEncoder();

/** Returns a new id for the `requestId` option. The servers accept it for 24 hours. */
export function createRequestId(): string {
  // Without `msecs`, the library never goes below the highest time that it has seen, even that of a wrong clock.
  return createDatedRequestId(Date.now());
}

/** Returns a new request id with the time `timeMs`. */
export function createDatedRequestId(timeMs: number): string {
  return v7({ msecs: timeMs, random: createRandomBytes() });
}

/** A UUIDv7 starts with its time, as 12 hexadecimal digits. */
export function getRequestTimeMs(requestId: string): number {
  return parseInt(requestId.replace("-", "").slice(0, 12), 16);
}

export function checkRequestId(requestId: string): void {
  // An id that a client generated may end with a home.
  const uuid = String(requestId).replace(new RegExp(`\\.([0-9a-f]{2}){1,${MAX_HOME_BYTES}}$`, "i"), "");
  if (typeof requestId !== "string" || !validate(uuid) || version(uuid) !== 7) {
    throw new ReadsetError("invalid_request", `requestId must be a UUIDv7, got ${JSON.stringify(requestId)}`);
  }
}

export function decodeError(body: ErrorBody): ReadsetError {
  return new ReadsetError(body.code, body.message, body);
}

/** Returns JSON with sorted keys, so that equal values have equal text. It refuses what JSON would alter silently. */
export function stringifyCanonical(root: unknown): string {
  return JSON.stringify(root, function (this: Record<string, unknown>, key, value: unknown) {
    if (value === null && getClassName(this[key]) === "Date") throw new TypeError(`"${key}" is an invalid Date`);
    if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`"${key}" is ${value}`);
    if (typeof value === "function") throw new TypeError(`"${key}" is a function`);
    if (value instanceof Map || value instanceof Set) throw new TypeError(`"${key}" is a ${value.constructor.name}`);
    if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
    const entries = Object.entries(value);
    if (entries.length === 0 && getClassName(value) !== "Object") {
      throw new TypeError(`"${key}" has the class ${getClassName(value)}, whose content JSON would lose`);
    }
    return Object.fromEntries(entries.sort(([a], [b]) => (a < b ? -1 : 1)));
  });
}

/** Returns "Object" for an instance of an app's own class. */
function getClassName(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Returns a copy of `calls`, which later changes to the caller's objects do not affect. */
export function copyCalls<Calls extends Call | Call[]>(calls: Calls): Calls {
  let text: string;
  try {
    text = stringifyCanonical(calls);
  } catch (cause) {
    throw new ReadsetError("invalid_arguments", `args must be JSON: ${toError(cause).message}`, { cause });
  }
  const byteCount = encoder.encode(text).length;
  if (byteCount > MAX_CALL_BYTES) {
    throw new ReadsetError("limit_exceeded", `args has ${byteCount} bytes; the limit is ${MAX_CALL_BYTES}`);
  }
  return JSON.parse(text) as Calls;
}

/** Returns the exact text of the value in a `result` line, to which later deltas refer. */
export function extractValueBytes(lineText: string): Uint8Array {
  const field = '"value":';
  return encoder.encode(lineText.slice(lineText.indexOf(field) + field.length, -1));
}

export function applySplices(previous: Uint8Array, splices: readonly (number | string)[]): Uint8Array {
  let offset = 0;
  const parts: Uint8Array[] = [];
  for (let index = 0; index < splices.length; index += 3) {
    const [retainCount, deleteCount, insertedText] = splices.slice(index, index + 3);
    if (!isCount(retainCount) || !isCount(deleteCount) || typeof insertedText !== "string") {
      throw new Error(`splice ${index / 3} is not two counts and a string`);
    }
    parts.push(concatBytes(previous.subarray(offset, offset + retainCount), encoder.encode(insertedText)));
    offset += retainCount + deleteCount;
  }
  if (offset > previous.length) throw new Error(`splices end at byte ${offset} of a value of ${previous.length}`);
  parts.push(previous.subarray(offset));

  // Spreading `parts` into concatBytes would overflow the stack on a delta with many splices.
  const next = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  offset = 0;
  for (const part of parts) {
    next.set(part, offset);
    offset += part.length;
  }
  return next;
}

function isCount(value: unknown): value is number {
  return typeof value === "number" && Number.isInteger(value) && value >= 0;
}

export function parseValue(bytes: Uint8Array): unknown {
  return JSON.parse(decodeUtf8(bytes));
}

export function hashValue(bytes: Uint8Array): string {
  return bytesToHex(sha256(bytes).subarray(0, 16));
}

export function hashText(text: string): string {
  return hashValue(encoder.encode(text));
}
