import type { ActionServer } from "./action-server.js";
import { getBackoffMs } from "./backoff.js";
import { ReadsetError, toError } from "./errors.js";
import { getAbortReason } from "./platform.js";
import { createDatedRequestId, decodeError, type Call, type ErrorBody } from "./protocol.js";

/** How often an action that waits for a connection looks for one. */
const CONNECTION_POLL_MS = 25;
/**
 * How long an action awaits each byte of its answer, once the client has left its server for a silence. The silence may
 * be a short outage of the link, or that of another server behind the same load balancer, and a repeated request cannot
 * get the result of an action that has started.
 */
const SILENT_ANSWER_TIMEOUT_MS = 10_000;

/** The server of the current connection, and the token that it has accepted. */
export interface ActionTarget {
  readonly url: string;
  readonly token: string;
  /** The server's time of day. */
  readonly timeMs: number;
  readonly server: ActionServer;
}

export interface ActionCaller {
  /** Returns undefined while there is no connection. */
  findTarget(): ActionTarget | undefined;
  /** False from a `setAuth` without a user until its first token, which may be another user's. */
  isUserKnown(): boolean;
}

type Answer = { value: unknown; error?: undefined } | { error: ErrorBody };

/** Runs an action at most once, over HTTP: all its requests have one id, of which a cluster starts at most one. */
export async function runAction(
  call: Call,
  caller: ActionCaller,
  signals: readonly AbortSignal[],
): Promise<{ value: unknown }> {
  const lifetime = new AbortController();
  const abort = () => lifetime.abort();
  for (const signal of signals) signal.addEventListener("abort", abort);
  let requestId: string | undefined;
  let isInDoubt = false;
  // A browser repeats a request unseen. An error that the server gives without the record of the id may answer that copy.
  let isLastErrorUnconfirmed = false;
  try {
    for (let failureCount = 0; ;) {
      for (const signal of signals) if (signal.aborted) throw getAbortReason(signal);
      const target = caller.findTarget();
      if (target === undefined) {
        await sleep(CONNECTION_POLL_MS, lifetime.signal);
        continue;
      }
      requestId ??= createDatedRequestId(target.timeMs);
      const answer = await sendRequestWithTimeout(target, JSON.stringify({ ...call, requestId }), lifetime.signal);
      // A change of the user aborts the call, whose answer must not reach the next user.
      while (!caller.isUserKnown() && !lifetime.signal.aborted) await sleep(CONNECTION_POLL_MS, lifetime.signal);
      isLastErrorUnconfirmed = answer?.error?.retryable === true || answer?.error?.code === "unauthenticated";
      if (answer === undefined || lifetime.signal.aborted) isInDoubt = true;
      else if (answer.error === undefined) return { value: answer.value };
      else if (!answer.error.retryable) {
        // Only a request that has started the action gets one of these errors, so no other has started it.
        isInDoubt &&= answer.error.code !== "function_error" && answer.error.code !== "function_timeout";
        throw decodeError(answer.error);
      }
      await sleep(getBackoffMs(failureCount++, answer?.error?.retryAfterMs), lifetime.signal);
    }
  } catch (cause) {
    if (!isInDoubt && !isLastErrorUnconfirmed) throw cause;
    const message = `action ${call.function} may have had effects: ${toError(cause).message}`;
    throw new ReadsetError("outcome_unknown", message, { cause });
  } finally {
    for (const signal of signals) signal.removeEventListener("abort", abort);
  }
}

/** After a silence of the server, treats the answer as lost once it has stalled for SILENT_ANSWER_TIMEOUT_MS. */
async function sendRequestWithTimeout(target: ActionTarget, body: string, signal: AbortSignal) {
  const request = new AbortController();
  const abort = () => request.abort();
  signal.addEventListener("abort", abort);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(abort, SILENT_ANSWER_TIMEOUT_MS);
  };
  const stopWatching = target.server.watch(restartTimer);
  try {
    return await sendRequest(target, body, request.signal, () => timer !== undefined && restartTimer());
  } finally {
    signal.removeEventListener("abort", abort);
    stopWatching();
    clearTimeout(timer);
  }
}

/** Returns undefined if the answer was lost. */
async function sendRequest(
  target: ActionTarget,
  body: string,
  signal: AbortSignal,
  handleProgress: () => void,
): Promise<Answer | undefined> {
  const headers = {
    "Content-Type": "application/json",
    ...(target.token && { Authorization: `Bearer ${target.token}` }),
  };
  const url = `${target.url.replace(/\/+$/, "")}/v1/action?heartbeats=true`;
  const response = await fetch(url, { method: "POST", headers, body, signal }).catch(() => undefined);
  const answer = (response && (await readJson(response, handleProgress).catch(() => undefined))) as
    Answer | null | undefined;
  if (answer?.error?.code !== undefined || (response?.ok && answer && "value" in answer)) return answer;
  if (response === undefined || response.ok || response.status >= 500) return undefined;
  const message = `a proxy has refused /v1/action with the status ${response.status}`;
  return { error: { code: "invalid_request", message, retryable: false } };
}

/** Calls `handleProgress` for each chunk of the body, unless the response has no stream, as in React Native. */
async function readJson(response: Response, handleProgress: () => void): Promise<unknown> {
  const reader = typeof TextDecoder === "undefined" ? undefined : response.body?.getReader?.();
  if (reader === undefined) return response.json();
  const decoder = new TextDecoder();
  let text = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    text += decoder.decode(chunk.value, { stream: true });
    handleProgress();
  }
  return JSON.parse(text);
}

/** Resolves early when `signal` aborts. */
function sleep(delayMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, signal.aborted ? 0 : delayMs);
    signal.addEventListener("abort", finish);
  });
}
