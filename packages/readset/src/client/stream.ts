import { getBackoffMs } from "./backoff.js";
import type { Connection } from "./connection.js";
import type { ReadsetError } from "./errors.js";
import {
  applySplices,
  decodeError,
  extractValueBytes,
  hashValue,
  parseValue,
  type AddressedLine,
  type Call,
  type ErrorBody,
} from "./protocol.js";
import type { StoredResult } from "./result-store.js";

/** How long a `subscribe` line waits for a stored result, with whose hash it can resume. */
const RESTORE_TIMEOUT_MS = 200;
/** Of a restored snapshot, which no `subscribe` line has produced. */
export const RESTORED_GENERATION = -1;

/** The exact answer of each of a stream's calls at one label, or the first error that one threw. */
export type Snapshot = {
  timestamp: number;
  /** It includes every commit that was acknowledged before the stream sent its `subscribe` line of this number. */
  generation: number;
  /** The end of the lease that was in force when another value replaced this one. Snapshots of one value share it. */
  expiry: { timeMs: number };
} & Outcome;

type Outcome = { values: readonly unknown[]; thrown?: undefined } | { values?: undefined; thrown: ReadsetError };

/** A second subscription to a stream's calls, which obtains a fresh label. It resumes from `snapshot`. */
interface Renewal {
  id: number;
  snapshot: Snapshot;
  valueBytes: Uint8Array | undefined;
}

/** One subscription of the protocol, carried across connections. With several calls it is a group. */
export class Stream {
  snapshot: Snapshot | undefined;
  /** An error without a label. The next label clears it. */
  failure: ReadsetError | undefined;
  /** The server refused the subscription for good, with `failure`. */
  isEnded = false;
  /** The server has refused the renewal, or cannot answer it for now. */
  isRenewalDelayed = false;

  #id: number;
  /** The newest label, which outlives `snapshot` when the identity changes. */
  #timestamp = 0;
  /** `#timestamp` is that of a stored result, which may be from a cluster that has since been replaced. */
  #isTimestampRestored = false;
  /** The newest label of the subscriptions that this one replaces. */
  #resumeTimestamp = 0;
  /** The newest label at which the stream was stale. */
  #staleTimestamp = -1;
  /** The exact text of the value of `snapshot`. */
  #valueBytes: Uint8Array | undefined;
  #expiry: Snapshot["expiry"] = { timeMs: Infinity };
  #isSent = false;
  #isClosed = false;
  #failureCount = 0;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  /** Counts the `subscribe` lines. */
  #generation = 0;
  #requiredGeneration = 0;
  /** No event has been handled since the last `subscribe` line, so no acknowledgement is newer than that line. */
  #isGenerationCurrent = false;
  #renewal: Renewal | undefined;
  /** Set while `subscribe` waits for a stored result. */
  #restoreTimer: ReturnType<typeof setTimeout> | undefined;
  /** Of the stored result of the current identity. */
  #reading: Promise<StoredResult | undefined> | undefined;

  /** The stream keeps its ids in `streamsById`. With `firstPageCall`, its calls are the pages of the list that starts so. */
  constructor(
    readonly calls: readonly Call[],
    private readonly connection: Connection,
    private readonly allocateId: () => number,
    private readonly streamsById: Map<number, Stream>,
    private readonly minIntervalMs = 0,
    readonly firstPageCall?: Call,
  ) {
    this.#id = this.#registerId();
  }

  /** Reports whether the stream has been stale since it had the label `timestamp`. */
  isStaleAt(timestamp = this.#timestamp): boolean {
    return timestamp <= this.#staleTimestamp;
  }

  /** Reports whether the lease of `snapshot` has ended. It reads the clock. */
  hasExpired(snapshot: Snapshot): boolean {
    return this.connection.clock.readMs() >= Math.min(snapshot.expiry.timeMs, this.connection.expiryMs);
  }

  markStale(): void {
    this.#staleTimestamp = this.#timestamp;
  }

  /** Asks for a snapshot that includes every commit acknowledged so far, to any client, and returns its generation. */
  requestFreshSnapshot(resumeTimestamp: number): number {
    this.#resumeTimestamp = Math.max(this.#resumeTimestamp, resumeTimestamp);
    this.#requiredGeneration = this.#generation + (this.#isGenerationCurrent ? 0 : 1);
    // The function of a refused subscription may have been deployed since.
    this.isEnded = false;
    this.sendSubscribe();
    return this.#requiredGeneration;
  }

  /** Sends the `subscribe` line that is due, if any. A renewal waits for the answer to the line before it. */
  sendSubscribe(): void {
    if (!this.connection.isConnected || this.isEnded || this.#isClosed || this.#restoreTimer) return;
    if (!this.#isSent) {
      this.#isSent = true;
      this.#sendSubscribeLine(this.#id);
    } else if (this.#requiredGeneration > this.#generation && this.snapshot?.generation === this.#generation) {
      this.#sendRenewal(this.snapshot);
    }
  }

  /** Adopts the result of `reading` as stale, unless the server has answered first. Resolves to whether it did. */
  async restoreResult(reading: Promise<StoredResult | undefined>): Promise<boolean> {
    const endWait = () => {
      clearTimeout(timer);
      if (this.#restoreTimer === timer) this.#restoreTimer = undefined;
      this.sendSubscribe();
    };
    const timer: ReturnType<typeof setTimeout> = (this.#restoreTimer = setTimeout(endWait, RESTORE_TIMEOUT_MS));
    try {
      const stored = await (this.#reading = reading);
      if (this.#reading !== reading) return false;
      const minTimestamp = Math.max(1, this.#timestamp, this.#resumeTimestamp);
      if (!stored || stored.timestamp < minTimestamp || this.snapshot || this.failure || this.#isClosed) return false;
      this.#setValue(stored.timestamp, parseValue(stored.valueBytes), stored.valueBytes);
      this.snapshot = { ...this.snapshot!, generation: RESTORED_GENERATION };
      this.#isTimestampRestored = true;
      this.markStale();
      return true;
    } catch {
      return false; // the stored text is damaged, and the next result replaces it
    } finally {
      endWait();
    }
  }

  /** Returns undefined after an error, which may mean that the user is no longer allowed to see the value. */
  getResultToStore(): StoredResult | undefined {
    const values = this.snapshot?.values;
    if (!this.#valueBytes || !values || this.failure) return undefined;
    const valueBytes = this.firstPageCall ? new TextEncoder().encode(JSON.stringify(values[0])) : this.#valueBytes;
    return { timestamp: this.#timestamp, valueBytes };
  }

  /** A stream that is not yet subscribed needs no request: its first label will be a fresh timestamp. */
  requestTimestamp(timestamp: number): void {
    if (!this.#isSent || this.#timestamp >= timestamp) return;
    this.connection.send({ type: "advance", id: this.#id, timestamp });
    if (this.#renewal) this.connection.send({ type: "advance", id: this.#renewal.id, timestamp });
  }

  /** Returns a closed stream that stays at `snapshot`. */
  createFrozenCopy(snapshot: Snapshot): Stream {
    const copy = new Stream(this.calls, this.connection, this.allocateId, this.streamsById);
    copy.snapshot = snapshot;
    copy.#timestamp = snapshot.timestamp;
    copy.close();
    return copy;
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#restoreTimer);
    this.#cancelRenewal();
    this.#unsubscribe(this.#id);
  }

  handleDisconnect(): void {
    this.#isSent = false;
    this.#cancelRenewal();
    this.markStale();
  }

  /** Drops what the previous identity received. The stream must be disconnected before its next line. */
  clearResult(): void {
    this.snapshot = this.failure = this.#valueBytes = undefined;
    this.isEnded = false;
  }

  handleLine(line: AddressedLine, text: string): void {
    if (line.id === this.#renewal?.id) this.#handleRenewalLine(this.#renewal, line, text);
    else this.#applyLine(line, text);
    if (line.stale && line.id === this.#id) this.markStale();
    if (line.timestamp !== undefined) this.sendSubscribe();
  }

  #registerId(): number {
    const id = this.allocateId();
    this.streamsById.set(id, this);
    return id;
  }

  #unsubscribe(id: number): void {
    this.streamsById.delete(id);
    if (this.#isSent) this.connection.send({ type: "unsubscribe", id });
  }

  #sendSubscribeLine(id: number): void {
    this.#generation++;
    this.#isGenerationCurrent = true;
    queueMicrotask(() => (this.#isGenerationCurrent = false));
    const timestamp = this.#timestamp || this.#resumeTimestamp;
    const resume = { timestamp, ...(this.#valueBytes && { hash: hashValue(this.#valueBytes) }) };
    this.connection.send({
      type: "subscribe",
      id,
      ...(this.calls.length === 1 ? this.calls[0]! : { group: [...this.calls] }),
      ...(this.minIntervalMs > 0 && { minIntervalMs: this.minIntervalMs }),
      ...(timestamp > 0 && { resume }),
    });
  }

  #sendRenewal(snapshot: Snapshot): void {
    this.#renewal = { id: this.#registerId(), snapshot, valueBytes: this.#valueBytes };
    this.#sendSubscribeLine(this.#renewal.id);
  }

  /** Also cancels a retry. */
  #cancelRenewal(): void {
    clearTimeout(this.#retryTimer);
    if (this.#renewal) this.#unsubscribe(this.#renewal.id);
    this.#renewal = undefined;
    this.isRenewalDelayed = false;
  }

  /** At the renewal's first label, the stream keeps whichever of its two subscriptions is further. */
  #handleRenewalLine(renewal: Renewal, line: AddressedLine, text: string): void {
    if (line.timestamp === undefined) {
      this.isRenewalDelayed = true;
      if (line.type !== "error" || !line.ended) return;
      this.#scheduleRetry(line.error, () => {
        this.streamsById.delete(renewal.id);
        this.#sendRenewal(this.snapshot!);
      });
    } else if (line.timestamp <= this.#timestamp) {
      this.#cancelRenewal();
      this.snapshot = { ...this.snapshot!, generation: this.#generation };
    } else {
      [this.#id, renewal.id] = [renewal.id, this.#id];
      this.#cancelRenewal();
      this.snapshot = renewal.snapshot;
      this.#valueBytes = renewal.valueBytes;
      this.#applyLine(line, text);
    }
  }

  #applyLine(line: AddressedLine, text: string): void {
    if (line.timestamp !== undefined && line.timestamp <= this.#timestamp) {
      throw new Error(`label ${line.timestamp} of subscription ${line.id} is not above ${this.#timestamp}`);
    }
    switch (line.type) {
      case "result":
        this.#setValue(line.timestamp, line.value, extractValueBytes(text));
        break;
      case "delta": {
        // If the delta is invalid, the next connection must ask for a full result.
        const previous = this.#valueBytes;
        this.#valueBytes = undefined;
        if (!previous) throw new Error(`subscription ${line.id} got a delta before a result`);
        const bytes = applySplices(previous, line.splices);
        this.#setValue(line.timestamp, parseValue(bytes), bytes);
        break;
      }
      case "unchanged":
        if (!this.snapshot) throw new Error(`subscription ${line.id} got "unchanged" before a result`);
        this.#setSnapshot(line.timestamp, this.snapshot);
        break;
      case "stale":
        this.markStale();
        break;
      case "error":
        if (line.timestamp === undefined) {
          this.#handleFailure(line.error, line.ended ?? false);
        } else {
          this.#valueBytes = undefined;
          this.#setSnapshot(line.timestamp, { thrown: decodeError(line.error) });
        }
    }
  }

  #setValue(timestamp: number, value: unknown, bytes: Uint8Array): void {
    const members = (this.calls.length === 1 ? [{ value }] : value) as { value?: unknown; error?: ErrorBody }[];
    const error = members.find((member) => member.error)?.error;
    this.#valueBytes = bytes;
    this.#setSnapshot(
      timestamp,
      error ? { thrown: decodeError(error) } : { values: members.map((member) => member.value) },
    );
  }

  #setSnapshot(timestamp: number, outcome: Outcome): void {
    if (!("expiry" in outcome) || outcome.expiry !== this.#expiry) {
      this.#expiry.timeMs = this.connection.expiryMs;
      this.#expiry = { timeMs: Infinity };
    }
    const expiry = this.#expiry;
    this.snapshot = {
      ...outcome,
      timestamp,
      expiry,
      generation: this.#renewal?.snapshot.generation ?? this.#generation,
    };
    this.failure = undefined;
    this.#timestamp = timestamp;
    this.#isTimestampRestored = false;
    if (!this.#renewal) this.#failureCount = 0;
  }

  #handleFailure(error: ErrorBody, isEnded: boolean): void {
    this.markStale();
    if (isEnded) {
      this.#cancelRenewal();
      this.#isSent = false;
    }
    if (isEnded && error.code === "invalid_request" && this.#isTimestampRestored) {
      // The cluster has not reached the stored label, so another has replaced the one that sent it.
      this.clearResult();
      this.#timestamp = this.#staleTimestamp = 0;
      this.#isTimestampRestored = false;
      this.sendSubscribe();
    } else if (!error.retryable) {
      this.failure = decodeError(error);
      this.isEnded = isEnded;
    } else if (isEnded) {
      this.#scheduleRetry(error, () => this.sendSubscribe());
    }
  }

  #scheduleRetry({ retryAfterMs }: ErrorBody, retry: () => void): void {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = setTimeout(retry, getBackoffMs(this.#failureCount++, retryAfterMs));
  }
}
