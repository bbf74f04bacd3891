import { createDomException, type WebHost } from "./host.js";

const ERROR_CLASSES = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
const UNCLONEABLE_TAG = /^(Promise|Symbol|Weak(Map|Set)|(Async)?Generator|.* Iterator|URL(SearchParams)?)$/;

/** `copies` holds the copy of each object that was already visited, which keeps cycles and shared references. */
function cloneValue(value: any, copies: Map<unknown, unknown>): any {
  if (Object(value) !== value && typeof value !== "symbol") return value;
  if (copies.has(value)) return copies.get(value);
  const copy = createEmptyCopy(value, copies);
  copies.set(value, copy);
  const copyProperty = (name: string, enumerable: boolean) =>
    Object.defineProperty(copy, name, {
      value: cloneValue(value[name], copies),
      enumerable,
      writable: true,
      configurable: true,
    });
  if (copy instanceof Map) {
    for (const [key, element] of [...value]) copy.set(cloneValue(key, copies), cloneValue(element, copies));
  } else if (copy instanceof Set) {
    for (const element of [...value]) copy.add(cloneValue(element, copies));
  } else if (copy instanceof Error) {
    for (const name of ["stack", "message", "cause"]) if (Object.hasOwn(value, name)) copyProperty(name, false);
  } else if (Array.isArray(copy) || Object.getPrototypeOf(copy) === Object.prototype) {
    for (const name of Object.keys(value)) copyProperty(name, true);
  }
  return copy;
}

/** Returns an object of the same built-in class, without the members that may refer back to `value`. */
function createEmptyCopy(value: any, copies: Map<unknown, unknown>): object {
  const tag = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (typeof value !== "object" || UNCLONEABLE_TAG.test(tag)) {
    throw createDomException(`${tag} could not be cloned.`, "DataCloneError");
  }
  if (Array.isArray(value)) return new Array<unknown>(value.length);
  if (value instanceof Map) return new Map();
  if (value instanceof Set) return new Set();
  if (value instanceof Date) return new Date(value.getTime());
  if (value instanceof RegExp) return new RegExp(value.source, value.flags);
  if (value instanceof ArrayBuffer) return value.slice(0);
  if (value instanceof Error) return new (ERROR_CLASSES.find(({ name }) => name === value.name) ?? Error)();
  if (ArrayBuffer.isView(value)) {
    const length = value instanceof DataView ? value.byteLength : (value as Uint8Array).length;
    return new (globalThis as any)[tag](cloneValue(value.buffer, copies), value.byteOffset, length);
  }
  return ["Boolean", "Number", "String", "BigInt"].includes(tag) ? Object(value.valueOf()) : {};
}

export function createGlobals(host: WebHost): Record<string, unknown> {
  return {
    structuredClone(value: unknown, options?: { transfer?: unknown[] } | null): unknown {
      if (options?.transfer?.length) host.refuse('structuredClone() does not support the option "transfer"');
      return cloneValue(value, new Map());
    },
  };
}
