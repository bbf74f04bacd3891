// Runs copies of the client on virtual time, with a model of the server and of a browser. A seed decides every delay.

import { build } from "esbuild";
import { setImmediate } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { compileFunction } from "node:vm";
import type * as ClientPackage from "readset/client";

const { outputFiles } = await build({
  entryPoints: [fileURLToPath(new URL("../../src/client/index.ts", import.meta.url))],
  bundle: true,
  format: "cjs",
  external: ["isows"],
  write: false,
});
const GLOBAL_NAMES = [
  ...["module", "require", "globalThis", "sessionStorage", "crypto", "Date", "Math", "performance"],
  ...["setTimeout", "clearTimeout", "setInterval", "clearInterval"],
];
const runBundle = compileFunction(outputFiles[0]!.text, GLOBAL_NAMES) as (...globals: unknown[]) => void;

/**
 * "full" refuses `setItem`, "nearlyFull" all but markers, "readOnly" every write, and "flaky" any operation at random.
 * "stalled" answers after 7 s.
 */
export type StorageFault = "none" | "nearlyFull" | "full" | "readOnly" | "unreadable" | "flaky" | "stalled";

/** A page or process. Once it has crashed, none of its events runs. */
export interface Page {
  hasCrashed: boolean;
}

interface ScheduledEvent {
  timeMs: number;
  page: Page | undefined;
  isTimer?: boolean;
  run(): void;
}

interface RequestLine {
  type: string;
  id: number;
  token: string;
  function: string;
  requestId: string;
  sequence?: number;
}

/** The server's side of one socket. It gets every line but `ping` and `authenticate`. */
export interface ModelSession {
  handleLine(line: unknown): void;
  close(): void;
}

export class Simulation {
  /** Every run of a mutation, in the order of the commits. `user` is the caller's token. */
  readonly commits: { functionName: string; user: string }[] = [];
  readonly items = new Map<string, string>();
  storageFault: StorageFault = "none";
  isOnline = true;
  readonly dialedUrls: string[] = [];
  /** The sockets whose index in `dialedUrls` is below this receive nothing. */
  silentSocketCount = 0;
  /** The server receives nothing on the sockets whose index in `dialedUrls` is below this. */
  stalledUplinkCount = 0;
  /** How each host answers new sockets. */
  readonly hostFaults = new Map<string, "avoided" | "silent" | "refusing">();
  /** Replaces the model of a server that has only mutations. */
  openSession: ((sendLine: (line: object) => void) => ModelSession) | undefined;
  /** The last listener for each type of a page's events. */
  readonly pageListeners = new Map<string, () => void>();
  /** Added to the time that each line of the server takes. */
  linkDelayMs = 0;
  /** Added to the wall clock of every page and of the server, but not to timers, as after a suspension. */
  clockOffsetMs = 1_800_000_000_000;
  /** Added to the wall clock of every page. */
  deviceClockErrorMs = 0;
  /** The server refuses one in four new requests with `rate_limited`, and stores that refusal. */
  hasRateLimit = false;

  #randomState: number;
  #timeMs = 0;
  #events: ScheduledEvent[] = [];
  readonly #requestRecords = new Map<string, object>();
  readonly #disconnects = new Set<() => void>();
  readonly #sockets: ModelSocket[] = [];
  readonly #lockHolders = new Map<string, Page>();

  constructor(
    seed: number,
    private readonly options: { retentionMs: number; isBrowser?: boolean },
  ) {
    this.#randomState = Math.imul(seed, 0x9e3779b1) || 1;
  }

  /** Returns an integer from 0 to `limit` - 1. */
  drawInteger(limit: number): number {
    let state = this.#randomState;
    state ^= state << 13;
    state ^= state >>> 17;
    this.#randomState = state ^= state << 5;
    return Math.floor(((state >>> 0) / 2 ** 32) * limit);
  }

  drawItem<Item>(items: readonly Item[]): Item {
    return items[this.drawInteger(items.length)]!;
  }

  async advanceTime(durationMs: number): Promise<void> {
    const endMs = this.#timeMs + durationMs;
    await setImmediate();
    while (this.#events[0] && this.#events[0].timeMs <= endMs) {
      const event = this.#events.shift()!;
      this.#timeMs = event.timeMs;
      if (event.page?.hasCrashed) continue;
      event.run();
      await setImmediate();
    }
    this.#timeMs = endMs;
  }

  /** As a stall of the machine does. */
  delayAllEvents(delayMs: number): void {
    for (const event of this.#events) event.timeMs += delayMs;
  }

  /** As a long task does. The timers that are due then run before any other event, as in Node.js. */
  blockEventLoop(durationMs: number): void {
    this.#timeMs += durationMs;
    const isDueTimer = (event: ScheduledEvent) => event.isTimer === true && event.timeMs <= this.#timeMs;
    this.#events.sort((a, b) => Number(isDueTimer(b)) - Number(isDueTimer(a)));
    for (const event of this.#events) event.timeMs = Math.max(event.timeMs, this.#timeMs);
  }

  get openSocketCount(): number {
    return this.#disconnects.size;
  }

  /** Runs an event of the server. */
  runAfter(delayMs: number, run: () => void): void {
    this.#schedule({ timeMs: this.#timeMs + delayMs, page: undefined, run });
  }

  /** Passes a message to each open socket at once, also if that is silent. */
  deliverMessage(data: string | ArrayBuffer): void {
    for (const socket of [...this.#sockets]) if (socket.readyState === ModelSocket.OPEN) socket.onmessage?.({ data });
  }

  disconnectAll(): void {
    for (const disconnect of this.#disconnects) disconnect();
  }

  /** Loads a copy of the package in a new page, whose `sessionStorage` is `tabItems`. */
  loadPage(tabItems: Map<string, string>) {
    const page: Page = { hasCrashed: false };
    const module = {} as { exports: typeof ClientPackage };
    const cancelTimer = (timer: ScheduledEvent | undefined) => {
      if (timer) this.#events = this.#events.filter((event) => event !== timer);
    };
    runBundle(
      module,
      () => ({ WebSocket: this.#createSocketClass(page) }),
      {
        isSecureContext: true,
        addEventListener: (type: string, listener: () => void) => this.pageListeners.set(type, listener),
        navigator: { locks: this.#createLocks(page) },
        ...(this.options.isBrowser && { origin: "https://app.invalid" }),
        fetch: () => (this.isOnline ? Promise.resolve({ status: 400 }) : Promise.reject(new Error("offline"))),
      },
      {
        getItem: (key: string) => tabItems.get(key),
        setItem: (key: string, value: string) => tabItems.set(key, value),
      },
      { getRandomValues: (bytes: Uint8Array) => bytes.map(() => this.drawInteger(256)) },
      { now: () => this.#getWallClockMs() + this.deviceClockErrorMs },
      Object.create(Math, { random: { value: () => this.drawInteger(2 ** 20) / 2 ** 20 } }),
      { now: () => this.#timeMs },
      (run: () => void, delayMs: number) =>
        this.#schedule({ timeMs: this.#timeMs + delayMs, page, isTimer: true, run }),
      cancelTimer,
      (callback: () => void, periodMs: number) => {
        const run = () => (this.#schedule(Object.assign(timer, { timeMs: timer.timeMs + periodMs })), callback());
        const timer: ScheduledEvent = this.#schedule({ timeMs: this.#timeMs + periodMs, page, run });
        return timer;
      },
      cancelTimer,
    );
    return { page, storage: this.#createStorage(page), ReadsetClient: module.exports.ReadsetClient };
  }

  #getWallClockMs(): number {
    return Math.floor(this.#timeMs) + this.clockOffsetMs;
  }

  #schedule(event: ScheduledEvent): ScheduledEvent {
    const index = this.#events.findIndex(({ timeMs }) => timeMs > event.timeMs);
    this.#events.splice(index < 0 ? this.#events.length : index, 0, event);
    return event;
  }

  /** Returns a function that runs callbacks in order, each after a random delay of at least `minDelayMs`. */
  #createChannel(page: Page | undefined): (run: () => void, minDelayMs?: number) => void {
    let timeMs = 0;
    return (run, minDelayMs = 0) => {
      timeMs = Math.max(timeMs, this.#timeMs + minDelayMs + this.drawInteger(10));
      this.#schedule({ timeMs, page, run });
    };
  }

  #createStorage(page: Page): ClientPackage.MutationStorage {
    const [sendOperation, sendResult] = [this.#createChannel(page), this.#createChannel(page)];
    const runOperation = <Result>(refusingFaults: StorageFault[], operation: () => Result) =>
      new Promise<Result>((resolve, reject) => {
        const run = () => {
          const fault = this.storageFault;
          if (refusingFaults.includes(fault) || (fault === "flaky" && this.drawInteger(4) === 0)) {
            return sendResult(() => reject(new Error(`the storage is ${fault}`)));
          }
          const result = operation();
          sendResult(() => resolve(result));
        };
        sendOperation(run, this.storageFault === "stalled" ? 7000 : 0);
      });
    return {
      getAllKeys: () => runOperation(["unreadable"], () => [...this.items.keys()].reverse()),
      getItem: (key) => runOperation(["unreadable"], () => this.items.get(key)),
      setItem: (key, value) => {
        const refusingFaults: StorageFault[] = ["unreadable", "readOnly", "full"];
        if (value !== "{}") refusingFaults.push("nearlyFull");
        return runOperation(refusingFaults, () => void this.items.set(key, value));
      },
      removeItem: (key) => runOperation(["unreadable", "readOnly"], () => void this.items.delete(key)),
    };
  }

  #createLocks(page: Page) {
    const sendRequest = this.#createChannel(page);
    type Callback = (lock: object | null) => unknown;
    const request = async (name: string, ...args: [Callback] | [{ ifAvailable: true }, Callback]) => {
      const callback = args.length === 1 ? args[0] : args[1];
      for (;;) {
        await new Promise<void>((resolve) => sendRequest(resolve));
        if (this.#lockHolders.get(name)?.hasCrashed ?? true) break;
        if (args.length === 2) return callback(null);
      }
      this.#lockHolders.set(name, page);
      try {
        return await callback({});
      } finally {
        this.#lockHolders.delete(name);
      }
    };
    return { request };
  }

  #createSocketClass(page: Page) {
    const openSocket = (socket: ModelSocket, url: string) =>
      this.#openSocket(page, socket, this.dialedUrls.push(url) - 1);
    return class extends ModelSocket {
      constructor(url: string) {
        super();
        openSocket(this, url);
      }
    };
  }

  #openSocket(page: Page, socket: ModelSocket, index: number): void {
    const [sendUp, sendDown] = [this.#createChannel(undefined), this.#createChannel(page)];
    const abortedSequences = new Set<number>();
    const hostFault = this.hostFaults.get(new URL(this.dialedUrls[index]!).host);
    let user = "";
    // TCP would repeat every line after a silence. Only the answers to pings matter to the tests.
    const lostPongs: object[] = [];
    const sendLine = (...lines: object[]) =>
      sendDown(() => {
        if (socket.readyState !== ModelSocket.OPEN) return;
        if (index < this.silentSocketCount || hostFault === "silent") return lostPongs.push(...lines.filter(isPong));
        socket.onmessage?.({ data: [...lostPongs.splice(0), ...lines].map((line) => JSON.stringify(line)).join("\n") });
      }, this.linkDelayMs);
    const startMs = this.#timeMs;
    const readClockMs = () => Math.ceil(this.#timeMs - startMs) + 1;
    this.#sockets.push(socket);
    const session = this.openSession?.(sendLine);
    const disconnect = () => {
      session?.close();
      this.#disconnects.delete(disconnect);
      socket.readyState = ModelSocket.CLOSED;
      sendDown(() => socket.onclose?.());
    };
    const sendHeartbeat = () => {
      sendLine({ type: "heartbeat", timeMs: readClockMs(), lagMs: 2 });
    };
    // Without subscriptions, the answers to pings suffice.
    const renewLease = () => {
      if (!session || socket.readyState !== ModelSocket.OPEN) return;
      sendHeartbeat();
      this.runAfter(800, renewLease);
    };
    const handleLine = (line: RequestLine) => {
      if (index < this.stalledUplinkCount) return;
      if (line.type === "ping") {
        const timeMs = readClockMs();
        return sendLine({ type: "heartbeat", id: line.id, timeMs }, { type: "heartbeat", timeMs, lagMs: 2 });
      }
      if (line.type === "authenticate") {
        user = line.token;
        return sendLine({ type: "authenticated" });
      }
      if (session) return session.handleLine(line);
      const isAborted = line.sequence !== undefined && abortedSequences.has(line.sequence);
      const answer = isAborted ? makeError("sequence_aborted", true) : this.#runMutation(line, user);
      if ("error" in answer && line.sequence !== undefined) abortedSequences.add(line.sequence);
      sendLine({ ...answer, id: line.id });
    };
    socket.close = disconnect;
    socket.send = (text) => {
      for (const lineText of text.split("\n")) {
        sendUp(() => socket.readyState === ModelSocket.OPEN && handleLine(JSON.parse(lineText) as RequestLine));
      }
    };
    if (!this.isOnline || hostFault === "refusing") return disconnect();
    this.#disconnects.add(disconnect);
    const heartbeatIntervalMs = session ? 800 : 3600_000;
    const avoid = hostFault === "avoided";
    sendLine({ type: "hello", version: 1, heartbeatIntervalMs, avoid, wallClockMs: this.#getWallClockMs() });
    renewLease();
  }

  /** The app has the functions "m:...". */
  #runMutation({ function: functionName, requestId }: RequestLine, user: string): object {
    if (this.drawInteger(30) === 0) return makeError("overloaded", true);
    const idTimeMs = parseInt(requestId.replace("-", "").slice(0, 12), 16);
    if (this.#getWallClockMs() - idTimeMs > this.options.retentionMs) return makeError("request_expired", false);
    if (idTimeMs - this.#getWallClockMs() > 24 * 3600_000) return makeError("invalid_request", false);
    if (!functionName.startsWith("m:")) return makeError("not_found", false);
    const recordKey = `${user} ${requestId}`;
    if (this.hasRateLimit && !this.#requestRecords.has(recordKey) && this.drawInteger(4) === 0) {
      this.#requestRecords.set(recordKey, makeError("rate_limited", false, 1500));
    }
    if (!this.#requestRecords.has(recordKey)) {
      const timestamp = this.commits.push({ functionName, user });
      this.#requestRecords.set(recordKey, { type: "reply", timestamp, value: null });
    }
    return this.drawInteger(30) === 0 ? makeError("outcome_unknown", true) : this.#requestRecords.get(recordKey)!;
  }
}

function isPong(line: { type?: string; lagMs?: number }): boolean {
  return line.type === "heartbeat" && line.lagMs === undefined;
}

class ModelSocket {
  static readonly OPEN = 1;
  static readonly CLOSED = 3;
  readyState = ModelSocket.OPEN;
  onmessage?: (event: { data: string | ArrayBuffer }) => void;
  onclose?: () => void;
  send?: (text: string) => void;
  close?: () => void;
}

function makeError(code: string, retryable: boolean, retryAfterMs?: number): object {
  return { type: "error", error: { code, message: code, retryable, retryAfterMs } };
}
