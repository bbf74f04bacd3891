import type { HeaderPair } from "./host.js";

export type HeadersInit = Iterable<Iterable<string>> | Record<string, string>;

function normalizeName(name: unknown): string {
  const text = `${name}`;
  if (!/^[\w!#$%&'*+.^`|~-]+$/.test(text)) throw new TypeError(`"${text}" is not a valid header name`);
  return text.toLowerCase();
}

/** The error omits the value, which may be a credential. */
function normalizeValue(name: string, value: unknown): string {
  // A pattern for the trailing white space would take quadratic time in a run of spaces inside the value.
  const text = /[^ \t\r\n](?:.*[^ \t\r\n])?/s.exec(`${value}`)?.[0] ?? "";
  if (/[\0\r\n]/.test(text)) throw new TypeError(`the value of the header "${name}" has a line break or a NUL`);
  if (/[^\0-\xff]/.test(text)) {
    throw new TypeError(`the value of the header "${name}" has a character above U+00FF; use encodeURIComponent()`);
  }
  return text;
}

export class Headers {
  readonly #valuesByName = new Map<string, string[]>();

  constructor(init: HeadersInit = []) {
    for (const entry of Symbol.iterator in init ? init : Object.entries(init)) {
      const pair = [...entry];
      if (pair.length !== 2) throw new TypeError("each header must be a pair of a name and a value");
      this.append(pair[0], pair[1]);
    }
  }

  append(name: unknown, value: unknown): void {
    const key = normalizeName(name);
    const values = this.#valuesByName.get(key) ?? [];
    values.push(normalizeValue(key, value));
    this.#valuesByName.set(key, values);
  }

  set(name: unknown, value: unknown): void {
    const key = normalizeName(name);
    this.#valuesByName.set(key, [normalizeValue(key, value)]);
  }

  get(name: unknown): string | null {
    const key = normalizeName(name);
    return this.#valuesByName.get(key)?.join(key === "cookie" ? "; " : ", ") ?? null;
  }

  getSetCookie(): string[] {
    return [...(this.#valuesByName.get("set-cookie") ?? [])];
  }

  has(name: unknown): boolean {
    return this.#valuesByName.has(normalizeName(name));
  }

  delete(name: unknown): void {
    this.#valuesByName.delete(normalizeName(name));
  }

  forEach(callback: (value: string, name: string, headers: Headers) => void, receiver?: unknown): void {
    for (const [name, value] of this) callback.call(receiver, value, name, this);
  }

  entries(): IterableIterator<HeaderPair> {
    const listValues = (name: string) => (name === "set-cookie" ? this.getSetCookie() : [this.get(name)!]);
    const names = [...this.#valuesByName.keys()].sort();
    return names.flatMap((name) => listValues(name).map((value): HeaderPair => [name, value])).values();
  }

  keys(): IterableIterator<string> {
    return Array.from(this, ([name]) => name).values();
  }

  values(): IterableIterator<string> {
    return Array.from(this, ([, value]) => value).values();
  }

  [Symbol.iterator](): IterableIterator<HeaderPair> {
    return this.entries();
  }
}
