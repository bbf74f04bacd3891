// Request and Response. A body is held whole, and never as a stream.

import { AbortSignal } from "./abort.js";
import { Headers, type HeadersInit } from "./headers.js";
import { copyBytes, type ActionHost, type Content, type ResponseHead } from "./host.js";

let host: ActionHost;

/** Must precede all other uses of this module. */
export function setHost(actionHost: ActionHost): void {
  host = actionHost;
}

/** Returns the content of a message, and marks its body as used. */
export let takeContent: (message: Body) => Content;
let peekContent: (message: Body) => Content;

abstract class Body {
  readonly headers: Headers;
  readonly #content: Content;
  #isUsed = false;

  static {
    peekContent = (message) => {
      if (message.#isUsed) throw new TypeError("the body has already been read");
      return message.#content;
    };
    takeContent = (message) => {
      const content = peekContent(message);
      message.#isUsed = content !== null;
      return content;
    };
  }

  constructor(body: unknown, headers: HeadersInit | undefined) {
    this.headers = new Headers(headers);
    this.#content = body === undefined || body === null ? null : (copyBytes(body) ?? `${body}`);
    if (typeof this.#content !== "string" || this.headers.has("content-type")) return;
    const isForm = Object.prototype.toString.call(body) === "[object URLSearchParams]";
    this.headers.set("content-type", `${isForm ? "application/x-www-form-urlencoded" : "text/plain"};charset=UTF-8`);
  }

  get body(): null {
    if (this.#content === null) return null;
    return host.refuse("the stream of a body is not supported; use text(), json(), bytes() or arrayBuffer()");
  }

  get bodyUsed(): boolean {
    return this.#isUsed;
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    const content = takeContent(this) ?? "";
    return typeof content === "string" ? host.encodeUtf8(content) : content.slice(0);
  }

  async bytes(): Promise<Uint8Array> {
    return new Uint8Array(await this.arrayBuffer());
  }

  async text(): Promise<string> {
    const content = takeContent(this) ?? "";
    const text = typeof content === "string" ? content : host.decodeUtf8(content, true)[0];
    return text.startsWith("\uFEFF") ? text.slice(1) : text;
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }

  blob(): never {
    return host.refuse("blob() is not supported; use arrayBuffer()");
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
    super(init?.body ?? (source && takeContent(source)), init?.headers ?? source?.headers);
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
    if ((this.method === "GET" || this.method === "HEAD") && peekContent(this) !== null) {
      throw new TypeError(`a ${this.method} request cannot have a body`);
    }
    if (init?.integrity) host.refuse('fetch() does not support the option "integrity"');
  }

  get signal(): AbortSignal {
    return this.#signal ?? new AbortSignal();
  }

  clone(): Request {
    return new Request(this, { body: peekContent(this) });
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
    if (STATUSES_WITHOUT_BODY.includes(this.status) && peekContent(this) !== null) {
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
    return createResponse({ ...this, headers: [...this.headers] }, peekContent(this));
  }
}

/** Returns a response that was received, and so may have any status. */
export function createResponse({ headers, ...head }: ResponseHead, content: Content): Response {
  const response = new Response(STATUSES_WITHOUT_BODY.includes(head.status) ? null : content, { headers });
  return Object.assign(response, { type: "basic" }, head);
}
