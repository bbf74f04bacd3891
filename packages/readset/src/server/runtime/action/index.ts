// The server evaluates this module after runtime/index.ts in each VM that runs actions, and calls its exports.

import type { ActionCtx, QueryCtx } from "../../context.js";
import type { HttpAction } from "../../http.js";
import { refuseExtraArguments, refuseOptions } from "../../options.js";
import type { Host } from "../host.js";
import { defineBuiltIn, defineLazyGlobals } from "../platform.js";
import { createScheduler, getFunctionName } from "../scheduler.js";
import { tagClasses } from "../web/host.js";
import { AbortController, AbortSignal, setSignalTimers } from "./abort.js";
import { Headers } from "./headers.js";
import type { ActionHost, Content, FetchResult, Operations, RequestHead, ResponseHead } from "./host.js";
import {
  createResponse,
  findSignal,
  PendingContent,
  Request,
  Response,
  setHost,
  takeContent,
  type RequestInit,
} from "./messages.js";
import { Timers } from "./timers.js";

interface PendingOperation {
  resolve(result: [head: any, content: Content]): void;
  reject(error: unknown): void;
  onHead: ((head: ResponseHead) => void) | undefined;
}

let host: ActionHost;
let timers: Timers;
const pendingOperations = new Map<number, PendingOperation>();

/** Adds the globals of actions, and returns the context that their handlers receive. */
export function install(baseHost: Host, actionHost: ActionHost, { auth }: QueryCtx): ActionCtx {
  host = Object.setPrototypeOf(actionHost, baseHost);
  const createGlobals = (moduleName: string): any =>
    host.importWebModule(`../action/${moduleName}`).createGlobals(host);
  setHost(
    host,
    defineLazyGlobals(["Blob", "File", "FormData", "ReadableStream"], () => createGlobals("bodies")),
  );
  defineLazyGlobals(["CustomEvent", "Event", "EventTarget"], () => createGlobals("events"));
  timers = new Timers(host);
  setSignalTimers(timers);
  const globals = {
    ...tagClasses({ AbortController, AbortSignal, Headers, Request, Response }),
    fetch,
    setTimeout: (callback: unknown, delay: unknown, ...values: unknown[]) =>
      timers.start(callback, delay, values, false),
    setInterval: (callback: unknown, delay: unknown, ...values: unknown[]) =>
      timers.start(callback, delay, values, true),
    clearTimeout: (id: unknown) => timers.stop(id),
    clearInterval: (id: unknown) => timers.stop(id),
    performance: { now: host.getElapsedTime },
  };
  for (const [name, value] of Object.entries(globals)) defineBuiltIn(globalThis, name, value);
  const getCrypto = defineLazyGlobals(["CryptoKey"], () => createGlobals("subtle"));
  const unsupported = crypto.subtle;
  Object.defineProperty(crypto, "subtle", { get: () => Object.setPrototypeOf(getCrypto().subtle, unsupported) });
  const call = async <Name extends keyof Operations>(name: Name, head: Operations[Name]) =>
    (await runOperation(name, head, null))[0];
  return {
    auth,
    get jobId() {
      return host.getJobId();
    },
    async runQuery(callee, args, ...extra: []) {
      refuseExtraArguments("runQuery", extra);
      return call("runQuery", { name: getFunctionName(callee), args: args ?? {} });
    },
    async runMutation(callee, args, options, ...extra: []) {
      refuseExtraArguments("runMutation", extra);
      const { idempotencyKey, ...unknownOptions } = options ?? {};
      refuseOptions("runMutation", unknownOptions);
      if (idempotencyKey !== undefined && (typeof idempotencyKey !== "string" || idempotencyKey === "")) {
        throw new TypeError("idempotencyKey must be a string that is not empty");
      }
      return call("runMutation", { name: getFunctionName(callee), args: args ?? {}, idempotencyKey });
    },
    async runAction(callee, args, ...extra: []) {
      refuseExtraArguments("runAction", extra);
      return call("runAction", { name: getFunctionName(callee), args: args ?? {} });
    },
    scheduler: createScheduler({
      getTime: host.getTime,
      schedule: (time, name, args, delayStart) => call("schedule", { name, args, time, delayStart }),
      cancel: (id) => call("cancel", { name: id }),
    }),
    get db(): never {
      return host.refuse("an action has no ctx.db; use ctx.runQuery and ctx.runMutation");
    },
  } as ActionCtx;
}

function runOperation<Name extends keyof Operations>(
  name: Name,
  head: Operations[Name],
  content: Content,
  signal?: AbortSignal,
  onHead?: (head: ResponseHead) => void,
): Promise<[head: any, content: Content]> {
  signal?.throwIfAborted();
  const id = host.startOperation(name, head, content);
  // Only an error that is created here has the stack of the caller.
  const { stack } = new Error();
  const abort = () => {
    host.abortOperation(id);
    pendingOperations.get(id)?.reject(signal!.reason);
  };
  signal?.addEventListener("abort", abort);
  return new Promise<[any, Content]>((resolve, reject) => {
    const rejectWithStack = (error: any) => reject(signal?.aborted ? error : Object.assign(error, { stack }));
    pendingOperations.set(id, { resolve, reject: rejectWithStack, onHead });
  }).finally(() => {
    pendingOperations.delete(id);
    signal?.removeEventListener("abort", abort);
  });
}

/** `result` is an error, or else the head of the operation's result. */
export function settleOperation(id: number, isFailure: boolean, result: unknown, content: Content): void {
  if (isFailure) pendingOperations.get(id)?.reject(result);
  else pendingOperations.get(id)?.resolve([result, content]);
}

/** For a fetch with a signal, the server passes the head of the response before it reads the body. */
export function receiveHead(id: number, head: ResponseHead): void {
  pendingOperations.get(id)?.onHead?.(head);
}

export function runNextTimer(stopsIntervals: boolean): number {
  return timers.runNext(stopsIntervals);
}

export function hasAppTimer(): boolean {
  return timers.hasAppTimer();
}

async function fetch(input: unknown, init?: RequestInit): Promise<Response> {
  const request = new Request(input, init);
  const { method, url, redirect } = request;
  const signal = findSignal(request);
  const head = { method, url, redirect, headers: [...request.headers], hasSignal: signal !== undefined };
  const sent = takeContent(request);
  const content = sent instanceof Promise ? await sent : sent;
  // Libraries recognize the two messages of Node.js.
  const createError = (message: string, { failure }: FetchResult) =>
    new TypeError(message, { cause: Object.assign(new Error(), failure) });
  let resolveHead: (head: ResponseHead) => void;
  const earlyResult = new Promise<[FetchResult]>((resolve) => (resolveHead = (head) => resolve([{ head }])));
  const completion = runOperation("fetch", head, content, signal, resolveHead!);
  const [result, received]: [FetchResult, Content?] = await Promise.race([completion, earlyResult]);
  if (!result.head) throw createError("fetch failed", result);
  if (received !== undefined && !result.failure) return createResponse(result.head, received);
  const body = completion.then(([finalResult, finalContent]) => {
    if (finalResult.failure) throw createError("terminated", finalResult);
    return finalContent;
  });
  return createResponse(result.head, new PendingContent(body));
}

/** Calls the handler of a route. */
export async function serveRequest(
  handler: HttpAction["handler"],
  ctx: ActionCtx,
  { url, ...head }: RequestHead,
  content: ArrayBuffer,
): Promise<[head: ResponseHead, content: Content]> {
  const hasBody = content.byteLength > 0 && head.method !== "GET" && head.method !== "HEAD";
  const response: unknown = await handler(ctx, new Request(url, { ...head, body: hasBody ? content : null }) as never);
  if (!(response instanceof Response)) throw new TypeError("an HTTP action must return a Response");
  const { status, statusText } = response;
  return [{ status, statusText, headers: [...response.headers] }, await takeContent(response)];
}
