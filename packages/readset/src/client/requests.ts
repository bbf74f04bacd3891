import { v7 as createRequestId } from "uuid";
import { getBackoffMs } from "./backoff.js";
import type { Connection } from "./connection.js";
import { ReadsetError, toError, type ErrorCode } from "./errors.js";
import { decodeError, type AddressedLine, type ClientLine } from "./protocol.js";
import type { Reply } from "./types.js";

/** Bounds the queries and mutations that wait for a reply or a connection. */
export const MAX_PENDING_REQUEST_COUNT = 10_000;

export type RequestLine = Extract<ClientLine, { type: "query" | "mutation" }>;

/** The user for whom a request was made. `key` is unknown until `getToken` has returned. */
export interface Identity {
  key?: string;
}

export interface RequestOptions {
  line: RequestLine;
  identity: Identity;
  signal: AbortSignal | undefined;
  /** Called before a mutation's first attempt. */
  onFirstSend(): void;
  /** Called once, before the next mutation is sent. */
  onSettled(outcome: Reply<unknown> | Error): void;
}

interface PendingRequest extends RequestOptions {
  isInFlight: boolean;
  /** An earlier attempt may have committed. */
  isInDoubt: boolean;
  failureCount: number;
  retryTimer: ReturnType<typeof setTimeout> | undefined;
  handleAbort: () => void;
}

/**
 * Retries requests until they have an answer. Queries run concurrently. A mutation is sent only when every earlier one
 * has an answer, and attempts that may commit carry one request id, so mutations take effect once and in order.
 */
export class RequestQueue {
  readonly #requests = new Map<number, PendingRequest>();
  readonly #mutations = new Set<PendingRequest>();
  readonly #homesByFunction = new Map<string, number>();

  constructor(private readonly connection: Connection) {}

  get mutationCount(): number {
    return this.#mutations.size;
  }

  get isFull(): boolean {
    return this.#requests.size >= MAX_PENDING_REQUEST_COUNT;
  }

  add(options: RequestOptions): void {
    const request: PendingRequest = {
      ...options,
      isInFlight: false,
      isInDoubt: false,
      failureCount: 0,
      retryTimer: undefined,
      handleAbort: () => this.#abandon([request], toError(options.signal?.reason)),
    };
    this.#requests.set(request.line.id, request);
    if (request.line.type === "mutation") this.#mutations.add(request);
    request.signal?.addEventListener("abort", request.handleAbort);
    this.#send(request);
  }

  handleConnect(): void {
    for (const request of this.#requests.values()) this.#send(request);
  }

  handleDisconnect(): void {
    for (const request of this.#requests.values()) {
      request.isInDoubt ||= request.isInFlight;
      request.isInFlight = false;
    }
  }

  /** Fails the requests of other users. The server would run them, or run them again, as the new one. */
  handleIdentity(identity: Identity): void {
    const foreign = [...this.#requests.values()].filter((request) => request.identity.key !== identity.key);
    this.#abandon(foreign, new ReadsetError("unauthenticated", "the identity changed before the request completed"));
  }

  handleLine(line: AddressedLine): void {
    const request = this.#requests.get(line.id);
    if (!request || (line.type !== "reply" && line.type !== "error")) return;
    request.isInFlight = false;
    if (line.type === "error" && this.#dropHome(request, line.error.code)) {
      this.#send(request);
    } else if (line.type === "reply") {
      if (line.home) this.#homesByFunction.set(request.line.function, line.home);
      this.#settle(request, { value: line.value, timestamp: line.timestamp });
    } else if (line.timestamp !== undefined || line.error.code === "request_expired") {
      this.#settle(request, decodeError(line.error));
    } else if (line.error.retryable) {
      request.isInDoubt ||= line.error.code === "outcome_unknown";
      request.retryTimer = setTimeout(
        () => {
          request.retryTimer = undefined;
          this.#send(request);
        },
        getBackoffMs(request.failureCount++, line.error.retryAfterMs),
      );
    } else {
      this.#abandon([request], decodeError(line.error));
    }
  }

  close(): void {
    this.#abandon([...this.#requests.values()], new ReadsetError("closed", "the client is closed"));
  }

  /**
   * Forgets a home that may be a region that is down, or that a restored cluster lacks. If no attempt can have
   * committed, it also turns `request` into a new one without a home, and returns true.
   */
  #dropHome({ line, isInDoubt }: PendingRequest, code: ErrorCode): boolean {
    if (line.home === undefined || (code !== "unavailable" && code !== "invalid_request")) return false;
    this.#homesByFunction.delete(line.function);
    if (isInDoubt) return false;
    delete line.home;
    line.requestId = createRequestId();
    return true;
  }

  #getFirstMutation(): PendingRequest | undefined {
    return this.#mutations.values().next().value;
  }

  #send(request: PendingRequest | undefined): void {
    // Requests that share a signal are aborted one by one, and the later ones must not be sent in between.
    if (!request || request.isInFlight || request.retryTimer || request.signal?.aborted) return;
    const { line } = request;
    if (!this.connection.isConnected || (line.type === "mutation" && request !== this.#getFirstMutation())) return;
    if (line.type === "mutation" && line.requestId === undefined) {
      // An id expires by its own age, so it is created now and not when the mutation was queued.
      line.requestId = createRequestId();
      const home = this.#homesByFunction.get(line.function);
      if (home !== undefined) line.home = home;
      request.onFirstSend();
    }
    request.isInFlight = true;
    this.connection.send(line);
  }

  /** Ends requests that have no answer. The refusal of one attempt says nothing about an earlier one. */
  #abandon(requests: PendingRequest[], cause: Error): void {
    for (const request of requests) {
      if (request.line.type === "mutation" && (request.isInFlight || request.isInDoubt)) {
        const message = `mutation ${request.line.function} may have committed: ${cause.message}`;
        this.#settle(request, new ReadsetError("outcome_unknown", message, { cause }));
      } else {
        this.#settle(request, cause);
      }
    }
  }

  #settle(request: PendingRequest, outcome: Reply<unknown> | Error): void {
    if (!this.#requests.delete(request.line.id)) return;
    this.#mutations.delete(request);
    clearTimeout(request.retryTimer);
    request.signal?.removeEventListener("abort", request.handleAbort);
    request.onSettled(outcome);
    this.#send(this.#getFirstMutation());
  }
}
