import { getBackoffMs } from "./backoff.js";
import type { Connection } from "./connection.js";
import { toError } from "./errors.js";
import { isSameUser, type Identity } from "./identity.js";
import { getAbortReason } from "./platform.js";
import { decodeError, type AddressedLine, type Call } from "./protocol.js";
import { RequestWindow } from "./request-window.js";
import type { Reply } from "./types.js";

/**
 * A large query waits while the large ones in flight have arguments of `MAX_WINDOW_LENGTH`. A new token is sent behind
 * them, and the server keeps only 32 MiB of lines after the old one has expired.
 */
const MIN_LARGE_LENGTH = 16 * 1024;
const MAX_WINDOW_LENGTH = 4 * 1024 * 1024;

export interface QueryRequest {
  id: number;
  call: Call;
  identity: Identity;
  signal: AbortSignal | undefined;
  onSettled(outcome: Reply<unknown> | Error): void;
}

interface PendingQuery extends QueryRequest {
  /** Of the arguments' JSON. */
  readonly length: number;
  failureCount: number;
  retryTimer?: ReturnType<typeof setTimeout>;
  handleAbort: () => void;
}

/** Runs one-time queries concurrently, and retries each until it has an answer. */
export class QueryRunner {
  readonly #queries = new Map<number, PendingQuery>();
  /** The large queries that wait, oldest first. */
  readonly #waiting = new Set<PendingQuery>();
  /** The lengths of the large queries in flight, by id. An aborted one counts until its answer. */
  readonly #window = new Map<number, number>();
  readonly #slots = new RequestWindow<PendingQuery>(
    (query) => this.#send(query),
    () => this.connection.isConnected,
  );

  constructor(private readonly connection: Connection) {}

  get count(): number {
    return this.#queries.size;
  }

  add(request: QueryRequest): void {
    const handleAbort = () => this.#settle(query, toError(getAbortReason(request.signal!)));
    const { length } = JSON.stringify(request.call.args);
    const query: PendingQuery = { ...request, length, failureCount: 0, handleAbort };
    this.#queries.set(query.id, query);
    query.signal?.addEventListener("abort", handleAbort);
    this.#slots.add(query);
  }

  handleConnect(): void {
    this.#waiting.clear();
    this.#window.clear();
    for (const query of this.#queries.values()) this.#slots.add(query);
  }

  handleLine(line: AddressedLine): void {
    if (this.#window.delete(line.id)) this.#sendWindow();
    const query = this.#queries.get(line.id);
    if (!query) return;
    if (line.type !== "error" || line.error.code !== "overloaded") this.#slots.grow(query);
    if (line.type === "reply") {
      this.#settle(query, { value: line.value, timestamp: line.timestamp });
    } else if (line.type === "error" && line.error.retryable && line.timestamp === undefined) {
      const delayMs = getBackoffMs(query.failureCount++, line.error.retryAfterMs);
      if (line.error.code === "overloaded") this.#slots.shrink(query, delayMs);
      query.retryTimer = setTimeout(() => this.#retry(query), delayMs);
    } else if (line.type === "error") {
      this.#settle(query, decodeError(line.error));
    }
  }

  /** Rejects every query, except those of `keptIdentity`. */
  rejectAll(cause: Error, keptIdentity?: Identity): void {
    const isRejected = ({ identity }: PendingQuery) => !keptIdentity || !isSameUser(identity, keptIdentity);
    const rejected = [...this.#queries.values()].filter(isRejected);
    this.#slots.release(...rejected); // all at once, so that none is sent in the slot of another
    for (const query of rejected) this.#settle(query, cause);
  }

  /** The query goes behind those that wait for a slot, since it may be refused for ever. */
  #retry(query: PendingQuery): void {
    this.#slots.release(query);
    this.#slots.add(query);
  }

  #send(query: PendingQuery): void {
    clearTimeout(query.retryTimer);
    if (query.length < MIN_LARGE_LENGTH) return this.#sendLine(query);
    this.#waiting.add(query);
    this.#sendWindow();
  }

  #sendWindow(): void {
    for (const query of this.#waiting) {
      if ([...this.#window.values()].reduce((sum, length) => sum + length, 0) >= MAX_WINDOW_LENGTH) return;
      this.#waiting.delete(query);
      this.#window.set(query.id, query.length);
      this.#sendLine(query);
    }
  }

  #sendLine({ id, call }: PendingQuery): void {
    this.connection.send({ type: "query", id, ...call });
  }

  #settle(query: PendingQuery, outcome: Reply<unknown> | Error): void {
    this.#queries.delete(query.id);
    this.#waiting.delete(query);
    this.#slots.release(query);
    if (this.#queries.size === 0) this.#slots.removeLimit(); // its timer would keep the process running
    clearTimeout(query.retryTimer);
    query.signal?.removeEventListener("abort", query.handleAbort);
    query.onSettled(outcome);
  }
}
