import type { Host } from "./host.js";

/** The globals that each module of web/ creates. */
const WEB_GLOBALS = {
  url: ["URL", "URLSearchParams"],
  encoding: ["TextEncoder", "TextDecoder", "atob", "btoa"],
  clone: ["structuredClone"],
  exception: ["DOMException"],
  environment: ["readsetVariables"],
};

/** Defines a property as built-ins are defined, which is not enumerable. */
export function defineBuiltIn(target: object, name: PropertyKey, value: unknown): void {
  Object.defineProperty(target, name, { value, writable: true, configurable: true });
}

/** Adds what browsers and Node.js both provide beyond the language, as far as it needs no I/O. */
export function installPlatform(host: Host): void {
  for (const [moduleName, names] of Object.entries(WEB_GLOBALS)) {
    defineLazyGlobals(names, () => host.importWebModule(moduleName).createGlobals(host));
  }
  Object.assign(globalThis, { self: globalThis, crypto: createCrypto(host), console: createConsole(host) });
  defineBuiltIn(globalThis, "queueMicrotask", (callback: () => void) => {
    if (typeof callback !== "function") throw new TypeError("queueMicrotask() takes a function");
    void Promise.resolve().then(() => void callback());
  });
  defineBuiltIn(Error, "captureStackTrace", (target: object, topFunction?: { name: string }) => {
    const frames = `${new Error().stack}`.split("\n");
    const topIndex = frames.findIndex((frame) => frame.startsWith(`    at ${topFunction?.name} (`));
    defineBuiltIn(target, "stack", frames.slice(Math.max(topIndex, 0) + 1).join("\n"));
  });
}

/**
 * Follows the top-level code, for which `process` stays undefined: libraries test for it there, and could not read a variable.
 * Code that tests for Node.js reads `versions` without a further test.
 */
export function installProcess(): void {
  if ("process" in globalThis) return;
  defineLazyGlobals(["process"], () => ({ process: { env: (globalThis as any).readsetVariables, versions: {} } }));
}

/** Defines globals whose first use calls `create`. Returns a function that gives the result of that one call. */
export function defineLazyGlobals<Created extends object>(names: string[], create: () => Created): () => Created {
  let created: Created | undefined;
  const getCreated = () => (created ??= create());
  for (const name of names) {
    Object.defineProperty(globalThis, name, {
      configurable: true,
      get: () => getCreated()[name as keyof Created],
      set: (value) => defineBuiltIn(globalThis, name, value),
    });
  }
  return getCreated;
}

function createCrypto(host: Host): object {
  const getRandomInteger = (limit: number) => Math.floor(host.getSecureRandom() * limit);
  return {
    randomUUID: () =>
      "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx".replace(/[xy]/g, (placeholder) => {
        const digit = getRandomInteger(16);
        return (placeholder === "x" ? digit : 8 + (digit % 4)).toString(16);
      }),
    getRandomValues(array: Uint8Array) {
      if (!/int/i.test(array[Symbol.toStringTag])) throw new TypeError("getRandomValues() takes an integer array");
      const bytes = new Uint8Array(array.buffer, array.byteOffset, array.byteLength);
      bytes.set(bytes.map(() => getRandomInteger(256)));
      return array;
    },
    subtle: createMethodStubs(
      (name) => () =>
        host.refuse(
          `crypto.subtle.${name}() is not supported here; actions have digest, importKey, sign, verify, encrypt and decrypt`,
        ),
    ),
  };
}

/** Every method of `console` writes its arguments to the log. The server takes the level from the method's name. */
function createConsole(host: Host): object {
  return createMethodStubs((name) => (...values) => {
    if (name === "assert" && values.splice(0, 1, "Assertion failed")[0]) return;
    host.log(name, values.map(formatWithCause).join(" "));
  });
}

/** Returns an object that has a method of any name. */
function createMethodStubs(createMethod: (name: string) => (...values: unknown[]) => unknown): object {
  return new Proxy<any>(
    {},
    {
      // `await` and JSON.stringify probe for the last two names.
      get: (target, name) =>
        typeof name !== "string" || name in target || name === "then" || name === "toJSON"
          ? target[name]
          : createMethod(name),
    },
  );
}

/** The error of `fetch` has its reason only in its cause. */
function formatWithCause(value: unknown): string {
  const hasCause = value instanceof Error && value.cause !== undefined;
  return formatValue(value) + (hasCause ? ` (caused by ${formatValue(value.cause)})` : "");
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
