// The stored form of query results. USER, SERVERS and CALLS are hashes of a user, of URLs and of a subscription's calls.
// The key says all that eviction needs, so the clients that share a storage keep no index.
//
//   readset/results/USER/SERVERS/CALLS/LABEL/STORED_AT/BYTES    the exact text of the value
//
// A paginated list stores only its first page, under the call with which it starts, however many pages it has loaded.

import { decodeUtf8 } from "./platform.js";
import { hashText } from "./protocol.js";
import { checkStorage, type MutationStorage } from "./storage.js";
import type { Stream } from "./stream.js";

const KEY_PREFIX = "readset/results/";
/** A third of the 6 MB that Android gives `AsyncStorage`, which also holds the pending mutations. */
const DEFAULT_MAX_BYTES = 2 * 1024 * 1024;
const DEFAULT_MAX_AGE_MS = 7 * 24 * 3600_000;
/** The time between two writes of a result that keeps changing. */
const WRITE_INTERVAL_MS = 1000;

export interface PersistOptions {
  /** Bounds the stored keys and values, in UTF-8. The results that were stored longest ago leave first. Default: 2 MiB. */
  maxBytes?: number;
  /** A result that was stored longer ago is not restored. Default: 7 days. */
  maxAgeMs?: number;
}

export interface StoredResult {
  readonly timestamp: number;
  readonly valueBytes: Uint8Array;
}

interface Entry {
  readonly key: string;
  readonly userKey: string;
  readonly servers: string;
  readonly callsHash: string;
  readonly timestamp: number;
  readonly storedAt: number;
  /** Of the key and the value. */
  readonly byteCount: number;
}

/** Keeps the last result of each subscription of the current user in a storage. A failure costs only those results. */
export class ResultStore {
  readonly #maxAgeMs: number;
  #maxBytes: number;
  /** Undefined while the client has no known user. */
  #userKey: string | undefined;
  /** Those of this cluster, as last listed and since written. */
  #entries: Entry[] = [];
  /** Of the entries that a subscription found at its start. Its own result is newer, even if a new cluster labels it lower. */
  #outdatedKeys = new Set<string>();
  /** The stream that changed last, by the hash of the calls. */
  readonly #changedStreams = new Map<string, Stream>();
  /** The streams whose next result waits for `#writeTimer`. */
  #writtenStreams = new WeakSet<Stream>();
  #writeTimer: ReturnType<typeof setTimeout> | undefined;
  #lastOperation: Promise<unknown> = Promise.resolve();
  #isWriteQueued = false;
  /** What the next write stores, by the hash of the calls. Undefined removes a result. */
  readonly #unwrittenResults = new Map<string, StoredResult | undefined>();

  constructor(
    private readonly items: MutationStorage,
    private readonly serverHashes: readonly string[],
    { maxBytes = DEFAULT_MAX_BYTES, maxAgeMs = DEFAULT_MAX_AGE_MS }: PersistOptions,
    private readonly reportError: (error: Error) => void,
  ) {
    checkStorage(items);
    for (const [name, value] of Object.entries({ maxBytes, maxAgeMs })) {
      if (typeof value !== "number" || !(value > 0)) {
        throw new RangeError(`persistQueries.${name} must be a positive number, got ${String(value)}`);
      }
    }
    [this.#maxBytes, this.#maxAgeMs] = [maxBytes, maxAgeMs];
  }

  /**
   * Removes the results of all other users, or with an unknown `userKey` those of the previous user. An anonymous start
   * removes none, since an app may name its user only later.
   */
  setUser(userKey: string | undefined, { isStart = false } = {}): void {
    const previousKey = this.#userKey;
    const removesOthers = userKey !== undefined && !(isStart && userKey === "");
    this.#userKey = userKey;
    if (previousKey === userKey) {
      this.flush();
    } else {
      this.#changedStreams.clear();
      this.#unwrittenResults.clear();
      this.#writtenStreams = new WeakSet();
    }
    void this.#runInOrder("remove stored results", async () => {
      await this.#listEntries();
      await this.#removeEntries((entry) => (removesOthers ? entry.userKey !== userKey : entry.userKey === previousKey));
      await this.#makeRoom(0);
    });
  }

  /** Resolves to undefined if there is no result, or if the user has changed meanwhile. */
  async readResult(stream: Stream): Promise<StoredResult | undefined> {
    const [userKey, callsHash] = [this.#userKey, hashCalls(stream)];
    // The storage must not return a result that this client has already replaced.
    if (this.#changedStreams.has(callsHash)) this.#queueWrite(callsHash);
    const entry = await this.#runInOrder("list stored results", () => {
      const entries = this.#entries.filter((entry) => entry.userKey === userKey && entry.callsHash === callsHash);
      for (const { key } of entries) this.#outdatedKeys.add(key);
      return entries
        .filter((entry) => !this.#isExpired(entry))
        .sort(compareEntries)
        .pop();
    });
    try {
      const text = entry && (await this.items.getItem(entry.key));
      if (!entry || typeof text !== "string" || userKey !== this.#userKey) return undefined;
      const valueBytes = new TextEncoder().encode(text);
      const isWhole = entry.key.length + valueBytes.length === entry.byteCount;
      return isWhole ? { timestamp: entry.timestamp, valueBytes } : undefined;
    } catch (cause) {
      return void this.#reportFailure("read a stored result", cause);
    }
  }

  /** Follows each label and each error of `stream`. */
  recordChange(stream: Stream): void {
    if (this.#userKey === undefined) return;
    const callsHash = hashCalls(stream);
    this.#changedStreams.set(callsHash, stream);
    if (!this.#writtenStreams.has(stream)) this.#queueWrite(callsHash);
    else this.#writeTimer ??= setTimeout(() => this.flush(), WRITE_INTERVAL_MS);
  }

  /** Starts to write every changed result. */
  readonly flush = (): void => {
    clearTimeout(this.#writeTimer);
    this.#writeTimer = undefined;
    for (const callsHash of this.#changedStreams.keys()) this.#queueWrite(callsHash);
  };

  #queueWrite(callsHash: string): void {
    const stream = this.#changedStreams.get(callsHash)!;
    this.#changedStreams.delete(callsHash);
    this.#writtenStreams.add(stream);
    this.#unwrittenResults.set(callsHash, stream.getResultToStore());
    if (this.#isWriteQueued) return;
    this.#isWriteQueued = true;
    void this.#runInOrder("store results", () => this.#writeResults());
  }

  async #writeResults(): Promise<void> {
    const [userKey, results] = [this.#userKey, new Map(this.#unwrittenResults)];
    this.#isWriteQueued = false;
    this.#unwrittenResults.clear();
    const values = new Map<string, Uint8Array>();
    const newEntries = new Map<string, Entry>();
    let byteCount = 0;
    for (const [callsHash, { timestamp, valueBytes }] of [...results].filter(hasResult).reverse()) {
      const segments = [userKey, this.serverHashes.join(), callsHash, timestamp, Date.now(), valueBytes.length];
      const key = KEY_PREFIX + segments.join("/");
      if (byteCount + key.length + valueBytes.length > this.#maxBytes) continue;
      byteCount += key.length + valueBytes.length;
      values.set(key, valueBytes);
      newEntries.set(callsHash, parseKey(key));
    }
    // Tabs that write at the same time agree on one order, so the highest entry stays.
    const isReplaced = (entry: Entry) => {
      if (entry.userKey !== userKey || !results.has(entry.callsHash) || values.has(entry.key)) return false;
      const newEntry = newEntries.get(entry.callsHash);
      return !newEntry || this.#outdatedKeys.has(entry.key) || compareEntries(entry, newEntry) < 0;
    };
    // With enough room, the writes start in this task, which a page that is closing still runs.
    if (this.#countBytes() + byteCount > this.#maxBytes) {
      await this.#removeEntries(isReplaced);
      await this.#makeRoom(byteCount);
    }
    const writes = [...values].map(async ([key, valueBytes]) => this.items.setItem(key, decodeUtf8(valueBytes)));
    const failure = (await Promise.allSettled(writes)).find((outcome) => outcome.status === "rejected");
    await this.#listEntries();
    await this.#removeEntries(isReplaced);
    // The storage is probably full, and pending mutations need it more.
    if (failure) this.#maxBytes = Math.min(this.#maxBytes, this.#countBytes() + byteCount) / 2;
    await this.#makeRoom(0);
    if (failure) throw failure.reason;
  }

  async #listEntries(): Promise<void> {
    const keys = (await this.items.getAllKeys()).filter((key) => key.startsWith(KEY_PREFIX));
    this.#entries = keys
      .map(parseKey)
      .filter(({ servers }) => this.serverHashes.some((hash) => servers.includes(hash)));
    this.#outdatedKeys = new Set(keys.filter((key) => this.#outdatedKeys.has(key)));
  }

  #countBytes(): number {
    return this.#entries.reduce((sum, { byteCount }) => sum + byteCount, 0);
  }

  #isExpired({ storedAt }: Entry): boolean {
    return Math.abs(Date.now() - storedAt) > this.#maxAgeMs;
  }

  /** Removes the expired results, and then the oldest until `byteCount` more bytes fit. */
  async #makeRoom(byteCount: number): Promise<void> {
    this.#entries.sort((a, b) => b.storedAt - a.storedAt || b.timestamp - a.timestamp);
    await this.#removeEntries((entry) => this.#isExpired(entry) || (byteCount += entry.byteCount) > this.#maxBytes);
  }

  async #removeEntries(isRemoved: (entry: Entry) => boolean): Promise<void> {
    const removed = new Set(this.#entries.filter(isRemoved));
    this.#entries = this.#entries.filter((entry) => !removed.has(entry));
    await Promise.all([...removed].map(async ({ key }) => this.items.removeItem(key)));
  }

  /** Resolves to undefined if `operation` fails. */
  #runInOrder<Result>(action: string, operation: () => Result | Promise<Result>): Promise<Result | undefined> {
    const result = this.#lastOperation.then(operation).catch((cause) => void this.#reportFailure(action, cause));
    this.#lastOperation = result;
    return result;
  }

  #reportFailure(action: string, cause: unknown): void {
    this.reportError(new Error(`the storage failed to ${action}: ${String(cause)}`, { cause }));
  }
}

function parseKey(key: string): Entry {
  const [userKey = "", servers = "", callsHash = "", ...numbers] = key.slice(KEY_PREFIX.length).split("/");
  const [timestamp = 0, storedAt = 0, valueByteCount = 0] = numbers.map((text) => Number(text) || 0);
  return { key, userKey, servers, callsHash, timestamp, storedAt, byteCount: key.length + valueByteCount };
}

function compareEntries(a: Entry, b: Entry): number {
  return a.timestamp - b.timestamp || Number(a.key > b.key) - Number(a.key < b.key);
}

const callsHashes = new WeakMap<Stream, string>();

function hashCalls(stream: Stream): string {
  const { calls, firstPageCall } = stream;
  const hash = callsHashes.get(stream) ?? hashText(JSON.stringify(firstPageCall ? [firstPageCall] : calls));
  callsHashes.set(stream, hash);
  return hash;
}

function hasResult(pair: [string, StoredResult | undefined]): pair is [string, StoredResult] {
  return pair[1] !== undefined;
}
