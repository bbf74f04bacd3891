import { getBackoffMs } from "./backoff.js";
import type { Connection } from "./connection.js";
import { toError } from "./errors.js";
import { decodeError, type AddressedLine, type Call } from "./protocol.js";
import { isSameUser, type Identity } from "./token.js";
import type { Reply } from "./types.js";

export interface QueryRequest {
  id: number;
  call: Call;
  identity: Identity;
  signal: AbortSignal | undefined;
  onSettled(outcome: Reply<unknown> | Error): void;
}

interface PendingQuery extends QueryRequest {
  failureCount: number;
  retryTimer?: ReturnType<typeof setTimeout>;
  handleAbort: () => void;
}

/** Runs one-time queries concurrently, and retries each until it has an answer. */
export class QueryRunner {
  readonly #queries = new Map<number, PendingQuery>();

  constructor(private readonly connection: Connection) {}

  get count(): number {
    return this.#queries.size;
  }

  add(request: QueryRequest): void {
    const handleAbort = () => this.#settle(query, toError(request.signal?.reason));
    const query: PendingQuery = { ...request, failureCount: 0, handleAbort };
    this.#queries.set(query.id, query);
    query.signal?.addEventListener("abort", handleAbort);
    this.#send(query);
  }

  handleConnect(): void {
    for (const query of this.#queries.values()) this.#send(query);
  }

  handleLine(line: AddressedLine): void {
    const query = this.#queries.get(line.id);
    if (!query) return;
    if (line.type === "reply") {
      this.#settle(query, { value: line.value, timestamp: line.timestamp });
    } else if (line.type === "error" && line.error.retryable && line.timestamp === undefined) {
      const delayMs = getBackoffMs(query.failureCount++, line.error.retryAfterMs);
      query.retryTimer = setTimeout(() => this.#send(query), delayMs);
    } else if (line.type === "error") {
      this.#settle(query, decodeError(line.error));
    }
  }

  /** Rejects every query, except those of `keptIdentity`. */
  rejectAll(cause: Error, keptIdentity?: Identity): void {
    for (const query of [...this.#queries.values()]) {
      const { identity } = query;
      const isUserUnknown = identity.isUnconfirmed && identity.sessionId !== keptIdentity?.sessionId;
      if (!keptIdentity || isUserUnknown || !isSameUser(identity, keptIdentity)) this.#settle(query, cause);
    }
  }

  #send({ id, call, retryTimer }: PendingQuery): void {
    clearTimeout(retryTimer);
    this.connection.send({ type: "query", id, ...call });
  }

  #settle(query: PendingQuery, outcome: Reply<unknown> | Error): void {
    this.#queries.delete(query.id);
    clearTimeout(query.retryTimer);
    query.signal?.removeEventListener("abort", query.handleAbort);
    query.onSettled(outcome);
  }
}
