// Runs in Hermes, whose command has no I/O. It builds React Native's globals on lines of text to and from hermes.run.ts.

import { AbortController, AbortSignal } from "abort-controller";

declare function print(text: string): void;

/** `data` is a text message, or the bytes of a binary one. */
export type HostEvent = { socketId: number; data?: string | number[] } | undefined;
export type HostCommand =
  | { type: "open"; socketId: number; url: string }
  | { type: "send"; socketId: number; text: string }
  | { type: "close"; socketId: number }
  | { type: "freeze"; url: string }
  | { type: "outcome"; name: string; error?: string }
  | { type: "end" };

export function sendCommand(command: HostCommand): void {
  print(`@${JSON.stringify(command)}`);
}

const microtasks: (() => void)[] = [];
const timers = new Map<number, { dueMs: number; periodMs: number | undefined; callback: () => void }>();
const sockets: AppSocket[] = [];
let lastTimerId = 0;

class AppSocket {
  static readonly OPEN = 1;
  readyState = AppSocket.OPEN;
  onmessage?: (event: { data: string | ArrayBuffer }) => void;
  onclose?: () => void;
  readonly #socketId = sockets.push(this) - 1;

  constructor(url: string) {
    sendCommand({ type: "open", socketId: this.#socketId, url });
  }

  send(text: string): void {
    sendCommand({ type: "send", socketId: this.#socketId, text });
  }

  close(): void {
    this.readyState = 3;
    sendCommand({ type: "close", socketId: this.#socketId });
  }
}

function addTimer(callback: () => void, delayMs: number, periodMs?: number): number {
  timers.set(++lastTimerId, { dueMs: Date.now() + delayMs, periodMs, callback });
  return lastTimerId;
}

function runTask(task: () => void): void {
  task();
  while (microtasks.length > 0) microtasks.shift()!();
}

/** Handles `event`, if there is one, and the timers that are due. */
function dispatch(event: HostEvent): void {
  runTask(() => {
    const [socket, data] = [event && sockets[event.socketId], event?.data];
    if (socket && data === undefined) socket.readyState = 3;
    if (data === undefined) socket?.onclose?.();
    else socket?.onmessage?.({ data: typeof data === "string" ? data : Uint8Array.from(data).buffer });
  });
  for (const [id, timer] of [...timers].filter(([, { dueMs }]) => dueMs <= Date.now())) {
    if (!timers.has(id)) continue;
    if (timer.periodMs === undefined) timers.delete(id);
    else timer.dueMs += timer.periodMs;
    runTask(timer.callback);
  }
}

Object.assign(globalThis, {
  ...{ dispatch, AbortController, AbortSignal, WebSocket: AppSocket, window: globalThis, self: globalThis },
  navigator: { product: "ReactNative" },
  console: { error: print, assert: () => undefined },
  performance: { now: () => Date.now() },
  setImmediate: (task: () => void) => microtasks.push(task),
  queueMicrotask: (task: () => void) => microtasks.push(task),
  setTimeout: (callback: () => void, delayMs = 0) => addTimer(callback, delayMs),
  setInterval: (callback: () => void, periodMs: number) => addTimer(callback, periodMs, periodMs),
  clearTimeout: (id: number) => timers.delete(id),
  clearInterval: (id: number) => timers.delete(id),
  URL: function TextualUrl(url: string) {
    const segments = url.split("/");
    return { origin: segments.slice(0, 3).join("/"), pathname: `/${segments.slice(3).join("/")}` };
  },
});

// The Hermes of React Native has the rest itself, but its last command-line release does not.
const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
Object.assign(globalThis, {
  TextEncoder: class {
    encode(text: string): Uint8Array {
      return Uint8Array.from(unescape(encodeURIComponent(text)), (byte) => byte.charCodeAt(0));
    }
  },
  atob: (text: string) => {
    const bits = text.replace(/./g, (digit) => BASE64_DIGITS.indexOf(digit).toString(2).padStart(6, "0"));
    return String.fromCharCode(...bits.match(/.{8}/g)!.map((byte) => parseInt(byte, 2)));
  },
});
Object.defineProperty(Array.prototype, "at", {
  value(this: unknown[], index: number) {
    return this[index < 0 ? this.length + index : index];
  },
});
Object.assign(Promise, {
  allSettled: (promises: Promise<unknown>[]) =>
    Promise.all(
      promises.map((promise) =>
        promise.then(
          (value) => ({ status: "fulfilled", value }),
          (reason: unknown) => ({ status: "rejected", reason }),
        ),
      ),
    ),
});
