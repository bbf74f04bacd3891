const MIN_BACKOFF_MS = 50;
/** A connection that outlasts this time restarts the backoff. */
export const MAX_BACKOFF_MS = 3000;

/** Returns `retryAfterMs` plus a random delay whose bound doubles with `failureCount`. */
export function getBackoffMs(failureCount: number, retryAfterMs = 0): number {
  return retryAfterMs + Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS);
}
