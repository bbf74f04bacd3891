// Every run copies this code with the heap, so it only converts arguments, and the server does the rest.

import { refuse } from "../options.js";

/** The function of the server that implements locales. */
export interface LocaleHost {
  /**
   * Fails the run if a locale or option is not supported, and does nothing more without operands.
   * The operands are a time (null for the resolved options) and whether to return parts, a number, or two strings.
   */
  applyLocale(kind: string, locales: unknown, options?: unknown, first?: unknown, second?: unknown): any;
}

type Method = (this: any, first?: any, second?: any, third?: any) => unknown;
type BoundFormat = (first?: unknown, second?: unknown) => unknown;

const STANDARD_MEMBERS =
  " DisplayNames DurationFormat ListFormat Locale PluralRules RelativeTimeFormat Segmenter getCanonicalLocales" +
  " supportedValuesOf supportedLocalesOf formatToParts formatRange formatRangeToParts resolvedOptions ";

/** Returns a prototype with the members of ECMA-402 that are not implemented. Their use fails the run. */
function createUnsupportedMembers(ownerName: string): any {
  const get = (target: any, name: string | symbol, receiver: unknown) => {
    if (typeof name !== "string" || !STANDARD_MEMBERS.includes(` ${name} `)) return Reflect.get(target, name, receiver);
    const fail = () => refuse(`${ownerName}.${name} is not supported`);
    // Libraries create formatters that they may never use, but a Locale also to validate its name.
    function construct(): object {
      return new.target === undefined || name === "Locale" ? fail() : new Proxy({}, { get: fail });
    }
    // A library that missed a method would fall back to other rules, as Luxon does for the first day of a week.
    construct.prototype = new Proxy({}, { has: () => true });
    return (target[name] ??= Object.assign(construct, { supportedLocalesOf: fail }));
  };
  return new Proxy({}, { get });
}

/** Adds `Intl`, and replaces the engine's locale methods, which ignore their arguments. */
export function installLocales({ applyLocale }: LocaleHost, getTime: () => number): void {
  const toDecimal = (value: unknown) =>
    typeof value === "bigint" || typeof value === "string" ? `${value}` : Number(value);
  const toTime = (date: unknown) => (date === undefined ? getTime() : Number(date));
  // The properties exist, and stay not enumerable. A method needs less memory than a function, which has a prototype.
  const replaceMethods = (constructor: any, methods: Record<string, Method>) =>
    Object.assign(constructor.prototype, methods);

  for (const name of ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"]) {
    replaceMethods(Date, {
      [name](locales, options) {
        const time = this.getTime();
        return Number.isNaN(time) ? "Invalid Date" : applyLocale(name, locales, options, time);
      },
    });
  }
  for (const constructor of [Number, BigInt]) {
    replaceMethods(constructor, {
      toLocaleString(locales: unknown, options: unknown) {
        return applyLocale("NumberFormat", locales, options, toDecimal(this.valueOf()));
      },
    });
  }
  for (const constructor of [Array, Object.getPrototypeOf(Uint8Array)]) {
    replaceMethods(constructor, {
      toLocaleString(locales: unknown, options: unknown) {
        return Array.from(this, (element: any) => element?.toLocaleString(locales, options)).join();
      },
    });
  }
  for (const name of ["UpperCase", "LowerCase"]) {
    replaceMethods(String, {
      ["toLocale" + name](locales) {
        applyLocale("caseMapping", locales);
        return (`${this}` as any)["to" + name]();
      },
    });
  }
  replaceMethods(String, {
    localeCompare(other, locales, options) {
      return applyLocale("Collator", locales, options, `${this}`, `${other}`);
    },
  });

  const intl: Record<string, unknown> = Object.create(createUnsupportedMembers("Intl"));
  (globalThis as Record<string, unknown>)["Intl"] = intl;
  function addConstructor(kind: string, createMethods: (apply: BoundFormat) => object) {
    // This is not a class, since it may be called without `new`.
    function construct(locales: unknown, options: object | undefined): object {
      applyLocale(kind, locales, options);
      const apply = applyLocale.bind(undefined, kind, Array.isArray(locales) ? [...locales] : locales, { ...options });
      return Object.setPrototypeOf(createMethods(apply), construct.prototype);
    }
    const unsupported = createUnsupportedMembers(`Intl.${kind}`);
    Object.setPrototypeOf(construct.prototype, unsupported);
    intl[kind] = Object.assign(construct, { supportedLocalesOf: () => unsupported.supportedLocalesOf() });
  }
  addConstructor("DateTimeFormat", (apply) => ({
    format: (date: unknown) => apply(toTime(date)),
    formatToParts: (date: unknown) => apply(toTime(date), true),
    resolvedOptions: () => apply(null),
  }));
  addConstructor("NumberFormat", (apply) => ({ format: (value: unknown) => apply(toDecimal(value)) }));
  addConstructor("Collator", (apply) => ({
    compare: (first: unknown, second: unknown) => apply(`${first}`, `${second}`),
  }));
}
