import type { Host } from "./host.js";
import { installLocales } from "./locale.js";

/** Replaces every source of nondeterminism, and adds `Intl`, `console` and `crypto.randomUUID`. */
export function installGlobals(host: Host): void {
  const globals = globalThis as Record<string, unknown>;
  for (const name of ["Atomics", "SharedArrayBuffer", "WeakRef", "FinalizationRegistry"]) delete globals[name];
  limitIteratorDepth(globals["Iterator"]);
  correctAsUintN();
  globals["Date"] = createDate(host);
  installLocales(host, host.getTime);
  Math.random = host.getRandom;
  globals["crypto"] = { randomUUID: () => generateUuid(host) };
  globals["console"] = Object.fromEntries(
    ["debug", "log", "info", "warn", "error"].map((level) => [
      level,
      (...values: unknown[]) => host.log(level, values.map(formatValue).join(" ")),
    ]),
  );
}

/**
 * The engine's iterators that wrap another call its native methods without checking the depth of the stack, so a long
 * chain of them would end the server. A JavaScript function in between is checked.
 */
function limitIteratorDepth(iteratorClass: any): void {
  const wrapper = iteratorClass.from({ next: () => ({ done: true }) });
  for (const iterator of [wrapper, wrapper.drop(0), iteratorClass.concat()]) {
    const prototype = Object.getPrototypeOf(iterator);
    for (const name of ["next", "return"]) {
      const nativeMethod = prototype[name];
      prototype[name] = function () {
        return nativeMethod.call(this);
      };
    }
  }
}

/** The engine's `BigInt.asUintN` can return the signed value, which is too small by 2 ** `bits`. */
function correctAsUintN(): void {
  const nativeAsUintN = BigInt.asUintN.bind(BigInt);
  BigInt.asUintN = function asUintN(bits, value) {
    const bitCount = Math.trunc(bits);
    const result = nativeAsUintN(bitCount, value);
    return result < 0n ? result + (1n << BigInt(bitCount)) : result;
  };
}

/** RFC 3339 allows a lowercase `t` and `z`, which the engine refuses. */
function capitalizeTimestamp(text: string): string {
  const hasLowercase = text.includes("t") || text.endsWith("z");
  return hasLowercase && /^[-+\d]+t[-+\d:.]+z?$/i.test(text) ? text.toUpperCase() : text;
}

function createDate(host: Host): unknown {
  const NativeDate = globalThis.Date;
  function GuardedDate(...parts: unknown[]) {
    if (new.target === undefined) return new NativeDate(host.getTime()).toString();
    if (parts.length === 1 && typeof parts[0] === "string") parts[0] = capitalizeTimestamp(parts[0]);
    return Reflect.construct(NativeDate, parts.length === 0 ? [host.getTime()] : parts, new.target);
  }
  GuardedDate.prototype = NativeDate.prototype;
  NativeDate.prototype.constructor = Object.defineProperty(GuardedDate, "name", { value: "Date" });
  const parse = (text: unknown) => NativeDate.parse(capitalizeTimestamp(`${text}`));
  return Object.assign(GuardedDate, { now: host.getTime, parse, UTC: NativeDate.UTC });
}

function generateUuid(host: Host): string {
  return "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx".replace(/[xy]/g, (placeholder) => {
    const digit = Math.floor(host.getRandom() * 16);
    return (placeholder === "x" ? digit : 8 + (digit % 4)).toString(16);
  });
}

/** Returns text for the log. */
export function formatValue(value: unknown): string {
  if (typeof value !== "object" || value === null || value instanceof Error) return String(value);
  try {
    return JSON.stringify(value);
  } catch {
    return Object.prototype.toString.call(value);
  }
}
