import { tagClasses, type UrlComponents, type WebHost } from "./host.js";

type Pair = [name: string, value: string];

const SETTABLE_COMPONENTS = "href protocol username password host hostname port pathname search hash".split(" ");

function toWellFormed(value: unknown): string {
  return (`${value}` as unknown as { toWellFormed(): string }).toWellFormed();
}

/** Encodes `text` as application/x-www-form-urlencoded. */
function encodeFormComponent(text: string): string {
  return encodeURIComponent(text).replace(/%20|[!'()~]/g, (match) =>
    match === "%20" ? "+" : `%${match.charCodeAt(0).toString(16).toUpperCase()}`,
  );
}

function convertToPair(entry: Iterable<unknown>): Pair {
  const pair = Object(entry) === entry ? Array.from(entry, toWellFormed) : [];
  if (pair.length !== 2) throw new TypeError("Each query pair must be an iterable [name, value] tuple");
  return pair as Pair;
}

export function createGlobals(host: WebHost): Record<string, unknown> {
  function parseQuery(query: string): Pair[] {
    const members = query.replace(/^\?/, "").split("&").filter(Boolean);
    return members.map((member) => {
      const [name = "", ...valueParts] = member.split("=");
      return [host.decodeFormComponent(name), host.decodeFormComponent(valueParts.join("="))];
    });
  }

  /** Sets the pairs of the `searchParams` of a URL, and the function that writes their changes back. */
  let linkParameters: (parameters: URLSearchParams, query: string, onChange: (query: string) => void) => void;

  class URLSearchParams {
    #pairs: Pair[];
    #onChange: ((query: string) => void) | undefined;

    static {
      linkParameters = (parameters, query, onChange) => {
        parameters.#pairs = parseQuery(query);
        parameters.#onChange = onChange;
      };
    }

    constructor(initial: any = "") {
      if (Object(initial) !== initial) this.#pairs = parseQuery(toWellFormed(initial ?? ""));
      else this.#pairs = Array.from(initial[Symbol.iterator] ? initial : Object.entries(initial), convertToPair);
    }

    #setPairs(pairs: Pair[]): void {
      this.#pairs = pairs;
      this.#onChange?.(this.toString());
    }

    #findPairs(name: unknown, value?: unknown): Pair[] {
      const [expectedName, expectedValue] = convertToPair([name, value]);
      return this.#pairs.filter(
        (pair) => pair[0] === expectedName && (value === undefined || pair[1] === expectedValue),
      );
    }

    get size(): number {
      return this.#pairs.length;
    }

    append(name: unknown, value: unknown): void {
      this.#pairs.push(convertToPair([name, value]));
      this.#setPairs(this.#pairs);
    }

    delete(name: unknown, value?: unknown): void {
      const deleted = new Set(this.#findPairs(name, value));
      this.#setPairs(this.#pairs.filter((pair) => !deleted.has(pair)));
    }

    get(name: unknown): string | null {
      return this.#findPairs(name)[0]?.[1] ?? null;
    }

    getAll(name: unknown): string[] {
      return this.#findPairs(name).map((pair) => pair[1]);
    }

    has(name: unknown, value?: unknown): boolean {
      return this.#findPairs(name, value).length > 0;
    }

    set(name: unknown, value: unknown): void {
      const [first] = this.#findPairs(name);
      if (first === undefined) return this.append(name, value);
      first[1] = toWellFormed(value);
      this.#setPairs(this.#pairs.filter((pair) => pair === first || pair[0] !== first[0]));
    }

    sort(): void {
      this.#setPairs(this.#pairs.sort(([left], [right]) => Number(left > right) - Number(left < right)));
    }

    /** The iterators see changes that are made during the iteration. */
    *entries(): Generator<Pair> {
      for (let index = 0; index < this.#pairs.length; index++) yield [...this.#pairs[index]!];
    }

    *keys(): Generator<string> {
      for (const [name] of this.entries()) yield name;
    }

    *values(): Generator<string> {
      for (const [, value] of this.entries()) yield value;
    }

    [Symbol.iterator](): Generator<Pair> {
      return this.entries();
    }

    forEach(visit: (value: string, name: string, parameters: this) => void, receiver?: unknown): void {
      for (const [name, value] of this.entries()) visit.call(receiver, value, name, this);
    }

    toString(): string {
      return this.#pairs.map((pair) => pair.map(encodeFormComponent).join("=")).join("&");
    }
  }

  const parseUrl = (input: unknown, base?: unknown) =>
    host.parseUrl(`${input}`, base === undefined ? undefined : `${base}`);

  function requireUrl(input: unknown, base?: unknown): UrlComponents {
    const components = parseUrl(input, base);
    if (components !== null) return components;
    throw Object.assign(new TypeError("Invalid URL"), { code: "ERR_INVALID_URL", input: `${input}` });
  }

  class URL {
    #components: UrlComponents;
    #parameters: URLSearchParams | undefined;

    static {
      for (const name of SETTABLE_COMPONENTS) {
        Object.defineProperty(this.prototype, name, {
          enumerable: true,
          configurable: true,
          get(this: URL) {
            return this.#components[name];
          },
          set(this: URL, value: unknown) {
            this.#setComponent(name, `${value}`);
            if (name === "href" || name === "search") this.#updateParameters();
          },
        });
      }
    }

    static canParse(input: unknown, base?: unknown): boolean {
      return parseUrl(input, base) !== null;
    }

    static parse(input: unknown, base?: unknown): URL | null {
      return parseUrl(input, base) && new URL(input, base);
    }

    constructor(input: unknown, base?: unknown) {
      this.#components = requireUrl(input, base);
    }

    #setComponent(name: string, value: string): void {
      this.#components = name === "href" ? requireUrl(value) : host.setUrlComponent(this.#components.href, name, value);
    }

    #updateParameters(): void {
      if (this.#parameters === undefined) return;
      linkParameters(this.#parameters, this.#components.search, (query) => this.#setComponent("search", query));
    }

    get origin(): string {
      return this.#components["origin"]!;
    }

    get searchParams(): URLSearchParams {
      if (this.#parameters === undefined) {
        this.#parameters = new URLSearchParams();
        this.#updateParameters();
      }
      return this.#parameters;
    }

    toString(): string {
      return this.#components.href;
    }

    toJSON(): string {
      return this.#components.href;
    }
  }

  return tagClasses({ URL, URLSearchParams });
}
