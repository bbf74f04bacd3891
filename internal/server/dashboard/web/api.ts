import type { Reports } from "./reports.js";

const tokenKey = "readset-admin-token";
/** How long a server may be silent. It answers for a report within 2 s, even while storage does not. */
const silenceTimeoutMs = 3000;
/** The server's own timeout is 10 s. */
const callTimeoutMs = 15_000;
/** The key of an unanswered mutation's request id in sessionStorage starts with this. */
export const requestIdPrefix = "request-id ";
const staleMessage = "the subscription is stale, because storage is unavailable or the server is overloaded";

/** A body of the HTTP protocol, or the data of an event. */
export interface Reply {
  value?: unknown;
  timestamp?: number;
  error?: { code: string; message: string; retryable?: boolean; data?: unknown; detail?: string };
}

// The token lives in sessionStorage, which no other tab or origin can read, and is never a cookie.
// It is "" once a server has refused it.
export const hasToken = () => Boolean(sessionStorage.getItem(tokenKey));
export const wasTokenRefused = () => sessionStorage.getItem(tokenKey) === "";

/** Keeps the unanswered mutations, which would otherwise commit twice if they are run again. */
export function signOut(): void {
  for (const key of Object.keys(sessionStorage)) if (!key.startsWith(requestIdPrefix)) sessionStorage.removeItem(key);
  location.reload();
}

/** Stores token if the server accepts it. */
export async function signIn(token: string): Promise<void> {
  if (/[^ -~]/.test(token)) throw new Error("the token has a character that is not printable ASCII");
  const signal = AbortSignal.timeout(silenceTimeoutMs);
  const response = await sendRequest("admin/dashboard/overview", { signal }, token);
  if (!response.ok) throw await readFailure(response);
  sessionStorage.setItem(tokenKey, token);
}

function throwSilence(cause: unknown): never {
  throw new Error("the server does not answer", { cause });
}

async function sendRequest(path: string, options: RequestInit, token = sessionStorage.getItem(tokenKey)) {
  const headers = new Headers({ Authorization: `Bearer ${token}` });
  const response = await fetch(`../${path}`, { ...options, headers }).catch(throwSilence);
  if (response.status === 401 && hasToken()) {
    sessionStorage.setItem(tokenKey, ""); // drafts and pending request ids stay
    location.reload();
  }
  return response;
}

async function readFailure(response: Response): Promise<Error> {
  const { error } = (await response.json().catch(() => ({}))) as Reply;
  return new Error([error?.message ?? `HTTP status ${response.status}`, error?.detail].filter(Boolean).join(": "));
}

/** Returns the load function of a live section that shows a report. */
export function createReportLoader<Name extends keyof Reports>(name: Name, getQueryString = () => "") {
  return async (signal: AbortSignal, onReport: (report: Reports[Name]) => void): Promise<void> => {
    const response = await sendRequest(`admin/dashboard/${name}?${getQueryString()}`, {
      signal: AbortSignal.any([signal, AbortSignal.timeout(silenceTimeoutMs)]),
    });
    if (!response.ok) throw await readFailure(response);
    onReport((await response.json().catch(throwSilence)) as Reports[Name]);
  };
}

/** Returns a UUIDv7. crypto.randomUUID makes another version, and needs HTTPS. */
export function createRequestId(): string {
  const digits = Array.from(crypto.getRandomValues(new Uint8Array(18)), (byte) => (byte % 16).toString(16)).join("");
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${digits.slice(0, 3)}-8${digits.slice(3, 6)}-${digits.slice(6)}`;
}

/**
 * Returns the JSON of fields, which must have a member, and of one more member whose value is JSON text already.
 * Parsing that text would round its large integers and drop its duplicate members, which the server refuses.
 */
export const encodeObject = (fields: object, name: string, json: string) =>
  `${JSON.stringify(fields).slice(0, -1)},${JSON.stringify(name)}:${json}}`;

export async function callFunction(
  kind: string,
  call: { function: string; requestId?: string },
  argumentsJson: string,
): Promise<Reply> {
  // An action may run for minutes. If the server is silent meanwhile, the page's banner says so.
  const signal = kind === "action" ? null : AbortSignal.timeout(callTimeoutMs);
  const body = encodeObject(call, "args", argumentsJson);
  const response = await sendRequest(`v1/${kind}`, { method: "POST", body, signal });
  const reply = (await response.json().catch(() => ({}))) as Reply;
  if (!("value" in reply) && !reply.error) throw new Error(`HTTP status ${response.status}, without a reply`);
  return reply;
}

/**
 * Calls onEvent with the data of each labeled server-sent event and onFailure for any other, until the stream ends
 * or has no heartbeats. It throws if the stream does not begin. EventSource cannot send a token.
 */
export async function readEvents(
  name: string,
  argumentsJson: string,
  signal: AbortSignal,
  onEvent: (reply: Reply) => void,
  onFailure: (message: string) => void,
): Promise<void> {
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), silenceTimeoutMs);
  const parameters = new URLSearchParams({ function: name, args: argumentsJson });
  const response = await sendRequest(`v1/subscribe?${parameters.toString()}`, {
    signal: AbortSignal.any([signal, silence.signal]),
  });
  if (!response.ok || !response.body) throw await readFailure(response);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let incomplete = "";
  for (;;) {
    const chunk = await reader.read().catch(() => undefined);
    if (!chunk || chunk.done) return;
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), silenceTimeoutMs);
    const events = (incomplete + chunk.value).split("\n\n");
    incomplete = events.pop() ?? "";
    for (const event of events) {
      const [, data] = /\ndata: (.*)$/s.exec(event) ?? [];
      if (!data) continue;
      const reply = JSON.parse(data) as Reply;
      if (reply.timestamp) onEvent(reply);
      else onFailure(reply.error?.message ?? staleMessage);
    }
  }
}

export const describeError = (error: unknown) => (error instanceof Error ? error.message : String(error));
