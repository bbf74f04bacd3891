import type { Reports } from "./reports.js";

const tokenKey = "readset-admin-token";
const refreshIntervalMs = 1000;

/** A body of the HTTP protocol, or the data of an event. */
export interface Reply {
  value?: unknown;
  timestamp?: number;
  error?: { code: string; message: string; data?: unknown; detail?: string };
}

// The token lives in sessionStorage, which no other tab or origin can read, and is never a cookie.
export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export function signOut(): void {
  sessionStorage.removeItem(tokenKey);
  location.reload();
}

/** Stores token if the server accepts it. */
export async function signIn(token: string): Promise<void> {
  const response = await fetch("../admin/dashboard/overview", {
    headers: { Authorization: `Bearer ${token}` },
  });
  if (!response.ok) throw await readFailure(response);
  sessionStorage.setItem(tokenKey, token);
}

async function sendRequest(path: string, options: RequestInit): Promise<Response> {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}`,
  };
  const response = await fetch(`../${path}`, { ...options, headers }).catch((cause: unknown) => {
    throw new Error("The server does not answer.", { cause });
  });
  if (response.status === 401) signOut();
  return response;
}

async function readFailure(response: Response): Promise<Error> {
  const { error } = (await response.json().catch(() => ({}))) as Reply;
  return new Error([error?.message ?? `HTTP status ${response.status}`, error?.detail].filter(Boolean).join(": "));
}

export async function fetchReport<Name extends keyof Reports>(
  name: Name,
  signal: AbortSignal,
  parameters: Record<string, string> = {},
): Promise<Reports[Name]> {
  const response = await sendRequest(`admin/dashboard/${name}?${new URLSearchParams(parameters).toString()}`, {
    signal,
  });
  if (!response.ok) throw await readFailure(response);
  return (await response.json()) as Reports[Name];
}

export async function callFunction(kind: "query" | "mutation", name: string, args: unknown): Promise<Reply> {
  const response = await sendRequest(`v1/${kind}`, {
    method: "POST",
    body: JSON.stringify({ function: name, args }),
  });
  return (await response.json()) as Reply;
}

/** Calls onEvent for each server-sent event, until the stream ends. EventSource cannot send a token. */
export async function readEvents(
  name: string,
  args: unknown,
  signal: AbortSignal,
  onEvent: (type: string, reply: Reply) => void,
): Promise<void> {
  const parameters = new URLSearchParams({
    function: name,
    args: JSON.stringify(args),
  });
  const response = await sendRequest(`v1/subscribe?${parameters.toString()}`, {
    signal,
  });
  if (!response.ok || !response.body) throw await readFailure(response);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let incomplete = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const events = (incomplete + chunk.value).split("\n\n");
    incomplete = events.pop() ?? "";
    for (const event of events) {
      const [, type, data] = /event: (\w+)\ndata: (.*)$/s.exec(event) ?? [];
      if (type && data) onEvent(type, JSON.parse(data) as Reply);
    }
  }
}

export const describeError = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** Runs task again after each pause until signal aborts, and shows its last failure in banner. */
export function repeatTask(signal: AbortSignal, banner: HTMLElement, task: () => Promise<void>): void {
  void (async () => {
    while (!signal.aborted) {
      // Replacing the page's content would drop what the user has selected.
      if (!document.hidden && getSelection()?.type !== "Range") {
        const failure = await task().then(() => "", describeError);
        if (!signal.aborted) banner.textContent = failure;
      }
      await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
    }
  })();
}
