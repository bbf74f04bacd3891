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

/** The exact answer of each of a stream's calls at one label, or the first error that one threw. */
export type Snapshot = { timestamp: number } & (
  { values: readonly unknown[]; thrown?: undefined } | { values?: undefined; thrown: ReadsetError }
);

/** One subscription of the protocol, carried across connections. With several calls it is a group. */
export class Stream {
  snapshot: Snapshot | undefined;
  /** An error without a label. The next label clears it. */
  failure: ReadsetError | undefined;
  isStale = false;
  /** The server refused the subscription for good, with `failure`. */
  isEnded = false;

  /** The newest label, which outlives `snapshot` when the identity changes. */
  #timestamp = 0;
  /** The exact text of the value of `snapshot`. */
  #valueBytes: Uint8Array | undefined;
  #isSent = false;
  #failureCount = 0;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly id: number,
    readonly calls: readonly Call[],
    private readonly connection: Connection,
  ) {}

  sendSubscribe(): void {
    if (!this.connection.isConnected || this.isEnded || this.#isSent) return;
    this.#isSent = true;
    const resume = { timestamp: this.#timestamp, ...(this.#valueBytes && { hash: hashValue(this.#valueBytes) }) };
    this.connection.send({
      type: "subscribe",
      id: this.id,
      ...(this.calls.length === 1 ? this.calls[0]! : { group: [...this.calls] }),
      ...(this.#timestamp > 0 && { resume }),
    });
  }

  /** A stream that is not yet subscribed needs no request: its first label will be a fresh timestamp. */
  requestTimestamp(timestamp: number): void {
    if (this.#isSent && this.#timestamp < timestamp) this.connection.send({ type: "advance", id: this.id, timestamp });
  }

  close(): void {
    clearTimeout(this.#retryTimer);
    if (this.#isSent) this.connection.send({ type: "unsubscribe", id: this.id });
  }

  handleDisconnect(): void {
    clearTimeout(this.#retryTimer);
    this.#isSent = false;
    this.isStale = true;
  }

  /** Drops what the previous identity received. The stream must be disconnected. */
  clearResult(): void {
    this.snapshot = this.failure = this.#valueBytes = undefined;
    this.isEnded = false;
  }

  handleLine(line: AddressedLine, text: string): void {
    if (line.timestamp !== undefined && line.timestamp <= this.#timestamp) {
      throw new Error(`label ${line.timestamp} of subscription ${this.id} is not above ${this.#timestamp}`);
    }
    switch (line.type) {
      case "result":
        this.#setValue(line.timestamp, line.value, extractValueBytes(text));
        break;
      case "delta": {
        // If the delta is invalid, the next connection must ask for a full result.
        const previous = this.#valueBytes;
        this.#valueBytes = undefined;
        if (!previous) throw new Error(`subscription ${this.id} got a delta before a result`);
        const bytes = applySplices(previous, line.splices);
        this.#setValue(line.timestamp, parseValue(bytes), bytes);
        break;
      }
      case "unchanged":
        if (!this.snapshot) throw new Error(`subscription ${this.id} got "unchanged" before a result`);
        this.#setSnapshot({ ...this.snapshot, timestamp: line.timestamp });
        break;
      case "stale":
        this.isStale = true;
        break;
      case "error":
        if (line.timestamp === undefined) {
          this.#handleFailure(line.error, line.ended ?? false);
        } else {
          this.#valueBytes = undefined;
          this.#setSnapshot({ timestamp: line.timestamp, thrown: decodeError(line.error) });
        }
    }
  }

  #setValue(timestamp: number, value: unknown, bytes: Uint8Array): void {
    const members = (this.calls.length === 1 ? [{ value }] : value) as { value?: unknown; error?: ErrorBody }[];
    const error = members.find((member) => member.error)?.error;
    this.#valueBytes = bytes;
    this.#setSnapshot(
      error ? { timestamp, thrown: decodeError(error) } : { timestamp, values: members.map((member) => member.value) },
    );
  }

  #setSnapshot(snapshot: Snapshot): void {
    this.snapshot = snapshot;
    this.failure = undefined;
    this.isStale = false;
    this.#timestamp = snapshot.timestamp;
    this.#failureCount = 0;
  }

  #handleFailure(error: ErrorBody, isEnded: boolean): void {
    this.isStale = true;
    if (isEnded) this.#isSent = false;
    if (!error.retryable) {
      this.failure = decodeError(error);
      this.isEnded = isEnded;
    } else if (isEnded) {
      this.#retryTimer = setTimeout(() => this.sendSubscribe(), getBackoffMs(this.#failureCount++, error.retryAfterMs));
    }
  }
}
