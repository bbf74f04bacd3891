import type { JsonValue } from "../server/validators.js";

/** The codes of docs/errors.md, and `closed`, which the client itself reports. */
export type ErrorCode =
  | "invalid_request"
  | "invalid_arguments"
  | "not_found"
  | "unauthenticated"
  | "forbidden"
  | "limit_exceeded"
  | "function_error"
  | "function_timeout"
  | "conflict"
  | "sequence_aborted"
  | "overloaded"
  | "rate_limited"
  | "unavailable"
  | "outcome_unknown"
  | "request_expired"
  | "internal"
  | "closed";

/** A failure of a function call. A mutation wrote nothing unless `code` is `outcome_unknown`. */
export class ReadsetError extends Error {
  override readonly name = "ReadsetError";
  /** The `data` of the `ApplicationError` that the function threw. */
  readonly data: JsonValue | undefined;
  /** The cause and stack on the server, which only the admin receives. */
  readonly detail: string | undefined;

  constructor(
    readonly code: ErrorCode,
    message: string,
    options: { data?: JsonValue; detail?: string; cause?: unknown } = {},
  ) {
    super(message, options);
    this.data = options.data;
    this.detail = options.detail;
  }
}

export function createIdentityChangeError(): ReadsetError {
  return new ReadsetError("unauthenticated", "the identity changed before the request completed");
}

/**
 * Returns the error of a mutation that the client ends without an answer. Another call with the caller's `requestId`,
 * from any client, may commit.
 */
export function createAbortError(requestId: string | undefined, cause: Error): Error {
  if (requestId === undefined) return cause;
  const message = `another call with requestId ${requestId} may commit: ${cause.message}`;
  return new ReadsetError("outcome_unknown", message, { cause });
}

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

/** Calls application code. What it throws becomes an uncaught exception, and leaves the client's state intact. */
export function callIsolated(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
