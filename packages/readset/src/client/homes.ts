// The homes of request ids, as in docs/protocol.md.

import { bytesToHex } from "@noble/hashes/utils.js";
import { MAX_HOME_BYTES, type Call, type HomeRules } from "./protocol.js";

/** Returns the new UUID `requestId` with the home that `rules` give. That is another id, so a retry must not compute it again. */
export function addHome(requestId: string, call: Call, rules: HomeRules): string {
  const rule = rules[call.function];
  if (typeof rule?.prefix !== "string") return requestId; // also for an inherited property, such as "constructor"
  let home = rule.prefix;
  for (const name of rule.args) {
    const component = encodeComponent((call.args as Record<string, unknown> | null)?.[name]);
    if (component === undefined) break;
    home += bytesToHex(Uint8Array.from(component));
  }
  return `${requestId}.${home.slice(0, 2 * MAX_HOME_BYTES)}`;
}

/** Encodes `value` as storage does in a key. Returns undefined for a missing value, an array or an object. */
function encodeComponent(value: unknown): number[] | undefined {
  if (value === null) return [2];
  if (typeof value === "boolean") return [value ? 4 : 3];
  if (typeof value === "number") {
    const bytes = new Uint8Array(8);
    new DataView(bytes.buffer).setFloat64(0, -Math.abs(value));
    return [5, ...bytes.map((byte) => (value < 0 ? ~byte : byte))];
  }
  if (typeof value !== "string") return undefined;
  const bytes = [...new TextEncoder().encode(value.slice(0, MAX_HOME_BYTES))];
  return [6, ...bytes.flatMap((byte) => (byte <= 1 ? [1, byte + 1] : [byte])), 0];
}
