import { refuse, REFUSE_KEY } from "../options.js";
import type { Host } from "./host.js";
import { installLocales } from "./locale.js";
import { defineBuiltIn, installPlatform } from "./platform.js";

/** Replaces every source of nondeterminism, corrects built-ins, and adds those that the engine lacks. */
export function installGlobals(host: Host): void {
  const globals = globalThis as Record<string, unknown>;
  for (const name of ["Atomics", "SharedArrayBuffer", "WeakRef", "FinalizationRegistry"]) delete globals[name];
  limitIteratorDepth(globals["Iterator"]);
  correctAsUintN();
  refuseLastMatch();
  globals["Date"] = createDate(host);
  installLocales(host, host.getTime);
  Math.random = host.getRandom;
  defineBuiltIn(globals, REFUSE_KEY, host.refuse);
  defineBuiltIn(Array, "fromAsync", collectAsync);
  // The bundler translates `using` to calls of the methods with these keys.
  for (const name of ["dispose", "asyncDispose"]) defineBuiltIn(Symbol, name, Symbol.for(`Symbol.${name}`));
  installPlatform(host);
}

/**
 * The comparisons of a module that names no source of bigints are compiled without their correction for bigints.
 * This stops such a module from reaching a source by a computed name.
 */
export function refuseBigInts(): void {
  for (const name of ["BigInt", "BigInt64Array", "BigUint64Array", "getBigInt64", "getBigUint64"]) {
    const owner: any = name in globalThis ? globalThis : DataView.prototype;
    const fail = () => refuse(`${name} is not supported under a computed name; write the name in the module's source`);
    owner[name] = new Proxy(owner[name], { apply: fail, construct: fail });
  }
}

/** The engine does not remember the last match, so these legacy properties would be undefined. */
function refuseLastMatch(): void {
  const get = () =>
    refuse("RegExp.$1 and the other static results of a match are not supported; use the result of exec()");
  for (const name of "$1 $2 $3 $4 $5 $6 $7 $8 $9 $_ $& $+ $` $' input lastMatch lastParen leftContext rightContext".split(
    " ",
  )) {
    Object.defineProperty(RegExp, name, { get, configurable: true });
  }
}

async function collectAsync(source: any, convert?: (element: unknown, index: number) => unknown, receiver?: unknown) {
  const elements: unknown[] = [];
  for await (const element of (source[Symbol.asyncIterator] ?? source[Symbol.iterator]) ? source : Array.from(source)) {
    elements.push(convert === undefined ? element : await convert.call(receiver, element, elements.length));
  }
  return elements;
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
