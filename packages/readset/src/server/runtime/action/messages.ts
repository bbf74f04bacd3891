// Request and Response. A body becomes a stream only if the app passes or asks for one.

import { AbortSignal } from "./abort.js";
import type { createGlobals } from "./bodies.js";
import { Headers, type HeadersInit } from "./headers.js";
import { copyBytes, type ActionHost, type Content, type ResponseHead } from "./host.js";
import type { ReadableStream } from "./stream.js";

/** The body of a response that is still being received, or has failed. */
export class PendingContent {
  constructor(readonly promise: Promise<Content>) {
    promise.catch(() => {}); // a read reports the error
  }
}

type BodySource = Content | PendingContent | ReadableStream;

let host: ActionHost;
let loadBodies: () => ReturnType<typeof createGlobals>;

/** Must precede all other uses of this module. `getBodies` returns the result of bodies.ts. */
export function setHost(actionHost: ActionHost, getBodies: typeof loadBodies): void {
  host = actionHost;
  loadBodies = getBodies;
}

function isStream(source: BodySource): source is ReadableStream {
  if (source === null || typeof source === "string") return false;
  return !(source instanceof ArrayBuffer || source instanceof PendingContent);
}

function copyContent(content: Content): ArrayBuffer {
  return content instanceof ArrayBuffer ? content.slice(0) : host.encodeUtf8(content ?? "");
}

function checkUnread(stream: ReadableStream): void {
  if (stream.locked || loadBodies().isDisturbed(stream)) throw new TypeError("the body has already been read");
}

/** Converts the option `body`. The type is empty if the body implies none. */
function extractBody(body: any): [source: BodySource, contentType: string] {
  if (body === undefined || body === null) return [null, ""];
  if (body instanceof PendingContent) return [body, ""];
  const bytes = copyBytes(body);
  if (bytes) return [bytes, ""];
  // The tag also identifies the classes of polyfills.
  switch (Object.prototype.toString.call(body).slice("[object ".length, -1)) {
    case "URLSearchParams":
      return [`${body}`, "application/x-www-form-urlencoded;charset=UTF-8"];
    case "Blob":
    case "File":
      return [extractBody(body.stream())[0], body.type];
    case "FormData":
      return host.refuse("FormData is not supported as a body; for a URL-encoded form, use URLSearchParams");
  }
  if (!body[Symbol.asyncIterator]) return [`${body}`, "text/plain;charset=UTF-8"];
  const streamClass = loadBodies().ReadableStream;
  const stream = body instanceof streamClass ? body : streamClass.from(body);
  checkUnread(stream);
  return [stream, ""];
}

/** Returns the content of a message, and marks its body as used. The result is a promise only if it must wait. */
export function takeContent(message: Body): Content | Promise<Content> {
  const source = takeSource(message);
  if (source instanceof PendingContent) return source.promise;
  return isStream(source) ? loadBodies().readStream(source) : source;
}

let takeSource: (message: Body) => BodySource;
let copySource: (message: Body) => BodySource;
let hasBody: (message: Body) => boolean;

abstract class Body {
  readonly headers: Headers;
  #source: BodySource;
  #isUsed = false;

  static {
    hasBody = (message) => message.#source !== null;
    takeSource = (message) => {
      message.#checkUnused();
      message.#isUsed = hasBody(message);
      return message.#source;
    };
    copySource = (message) => {
      message.#checkUnused();
      if (!isStream(message.#source)) return message.#source;
      const [own, copy] = message.#source.tee();
      message.#source = own;
      return copy;
    };
  }

  constructor(body: unknown, headers: HeadersInit | undefined) {
    this.headers = new Headers(headers);
    const [source, contentType] = extractBody(body);
    this.#source = source;
    if (contentType && !this.headers.has("content-type")) this.headers.set("content-type", contentType);
  }

  #checkUnused(): void {
    if (this.#isUsed) throw new TypeError("the body has already been read");
    if (isStream(this.#source)) checkUnread(this.#source);
  }

  get body(): ReadableStream | null {
    if (this.#source === null || isStream(this.#source)) return this.#source;
    const source = this.#source;
    this.#source = loadBodies().createStream(
      async () => new Uint8Array(copyContent(source instanceof PendingContent ? await source.promise : source)),
    );
    if (this.#isUsed) this.#source.getReader();
    return this.#source;
  }

  get bodyUsed(): boolean {
    return this.#isUsed || (isStream(this.#source) && loadBodies().isDisturbed(this.#source));
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return copyContent(await takeContent(this));
  }

  async bytes(): Promise<Uint8Array> {
    return new Uint8Array(await this.arrayBuffer());
  }

  async text(): Promise<string> {
    const content = (await takeContent(this)) ?? "";
    const text = typeof content === "string" ? content : host.decodeUtf8(content, true)[0];
    return text.startsWith("\uFEFF") ? text.slice(1) : text;
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }

  async blob(): Promise<object> {
    const type = (this.headers.get("content-type") ?? "").replaceAll("; ", ";");
    return new (loadBodies().Blob)([await this.arrayBuffer()], { type });
  }

  formData(): never {
    return host.refuse("formData() is not supported; for a URL-encoded form, use new URLSearchParams(await text())");
  }
}

export interface RequestInit {
  method?: string;
  headers?: HeadersInit;
  body?: unknown;
  redirect?: string;
  signal?: AbortSignal | null;
  integrity?: string;
}

/** Returns the signal that the app has given a request, if any. */
export let findSignal: (request: Request) => AbortSignal | undefined;

export class Request extends Body {
  readonly url: string;
  readonly method: string;
  readonly redirect: string;
  readonly #signal: AbortSignal | undefined;

  static {
    findSignal = (request) => request.#signal;
  }

  constructor(input: unknown, init?: RequestInit | null) {
    const source = input instanceof Request ? input : undefined;
    super(init?.body ?? (source && takeSource(source)), init?.headers ?? source?.headers);
    const url = source?.url ?? host.parseUrl(`${input}`, undefined)?.href;
    if (url === undefined) throw new TypeError(`"${input}" is not an absolute URL`);
    const method = `${init?.method ?? source?.method ?? "GET"}`;
    this.url = url;
    this.method = /^(delete|get|head|options|post|put)$/i.test(method) ? method.toUpperCase() : method;
    this.redirect = init?.redirect ?? source?.redirect ?? "follow";
    this.#signal = init?.signal ?? (source && source.#signal);
    if (!["follow", "error", "manual"].includes(this.redirect)) {
      throw new TypeError(`redirect must be "follow", "error" or "manual", got "${this.redirect}"`);
    }
    if (/^(connect|trace|track)$/i.test(method)) throw new TypeError(`a request cannot have the method ${method}`);
    if ((this.method === "GET" || this.method === "HEAD") && hasBody(this)) {
      throw new TypeError(`a ${this.method} request cannot have a body`);
    }
    if (init?.integrity) host.refuse('fetch() does not support the option "integrity"');
  }

  get signal(): AbortSignal {
    return this.#signal ?? new AbortSignal();
  }

  clone(): Request {
    return new Request(this, { body: copySource(this) });
  }
}

export interface ResponseInit {
  status?: number;
  statusText?: string;
  headers?: HeadersInit;
}

const STATUSES_WITHOUT_BODY = [204, 205, 304];

export class Response extends Body {
  readonly status: number;
  readonly statusText: string;
  readonly type: string = "default";
  readonly url: string = "";
  readonly redirected: boolean = false;

  constructor(body?: unknown, init?: ResponseInit | null) {
    super(body, init?.headers);
    this.status = Math.trunc(Number(init?.status ?? 200));
    this.statusText = `${init?.statusText ?? ""}`;
    if (!(this.status >= 200 && this.status <= 599)) {
      throw new RangeError(`the status must be from 200 to 599, got ${init?.status}`);
    }
    if (STATUSES_WITHOUT_BODY.includes(this.status) && hasBody(this)) {
      throw new TypeError(`a response with the status ${this.status} cannot have a body`);
    }
  }

  static json(value: unknown, init?: ResponseInit): Response {
    const text: string | undefined = JSON.stringify(value);
    if (text === undefined) throw new TypeError("Response.json() got a value that JSON cannot represent");
    const headers = new Headers(init?.headers);
    if (!headers.has("content-type")) headers.set("content-type", "application/json");
    return new Response(text, { ...init, headers });
  }

  static redirect(url: unknown, status: number = 302): Response {
    if (![301, 302, 303, 307, 308].includes(status)) throw new RangeError(`${status} is not the status of a redirect`);
    return new Response(null, { status, headers: { location: new Request(`${url}`).url } });
  }

  get ok(): boolean {
    return this.status >= 200 && this.status <= 299;
  }

  clone(): Response {
    return createResponse({ ...this, headers: [...this.headers] }, copySource(this));
  }
}

/** Returns a response that was received, and so may have any status. */
export function createResponse({ headers, ...head }: ResponseHead, content: BodySource): Response {
  const response = new Response(STATUSES_WITHOUT_BODY.includes(head.status) ? null : content, { headers });
  return Object.assign(response, { type: "basic" }, head);
}
