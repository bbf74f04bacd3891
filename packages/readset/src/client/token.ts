import { toError } from "./errors.js";
import { hashText } from "./protocol.js";

/**
 * Returns the caller's JWT, or null for an anonymous caller. `forceRefresh` is true when the last token was refused or
 * is about to expire, so a cached one will not do. A call that throws, or outlasts `signal`, is repeated later.
 */
export type GetToken = (request: {
  forceRefresh: boolean;
  signal: AbortSignal;
}) => string | null | undefined | Promise<string | null | undefined>;

const TOKEN_TIMEOUT_MS = 10_000;

/** Calls `getToken`, and returns "" for an anonymous caller. It rejects on a timeout or when `lifetime` aborts. */
export async function fetchToken(getToken: GetToken, forceRefresh: boolean, lifetime: AbortSignal): Promise<string> {
  const call = new AbortController();
  const abortCall = () => call.abort(new Error(`no result within ${TOKEN_TIMEOUT_MS} ms`));
  const timer = setTimeout(abortCall, TOKEN_TIMEOUT_MS);
  lifetime.addEventListener("abort", abortCall);
  const timeout = new Promise<never>((_, reject) => {
    call.signal.addEventListener("abort", () => reject(toError(call.signal.reason)));
  });
  try {
    const token: unknown = (await Promise.race([getToken({ forceRefresh, signal: call.signal }), timeout])) ?? "";
    if (typeof token !== "string") throw new TypeError(`expected a string or null, got ${typeof token}`);
    return token;
  } catch (cause) {
    throw new Error(`getToken failed: ${toError(cause).message}`, { cause });
  } finally {
    clearTimeout(timer);
    lifetime.removeEventListener("abort", abortCall);
  }
}

/** The user for whom a request was made. */
export interface Identity {
  /** See `getIdentityKey`. It is unknown until `getToken` has returned. */
  key?: string;
  /** The key of the last user of this storage, for whom mutations are stored while `getToken` fails. */
  presumedKey?: string;
  /** Of the `Session` of `getToken`. */
  sessionId?: string | undefined;
  /** The sign-in has changed, and has had no token of the user `presumedKey`, so the caller may be someone else. */
  isUnconfirmed?: boolean;
  /** `setAuth` has replaced an identity that had a user. */
  isReplacement?: boolean;
}

export function getUserKey({ key, presumedKey }: Identity): string | undefined {
  return key ?? presumedKey;
}

export function isSameUser(a: Identity, b: Identity): boolean {
  return a === b || (getUserKey(a) !== undefined && getUserKey(a) === getUserKey(b));
}

/**
 * Returns a hash that is equal for two tokens of one user, or "" for an anonymous caller. A token that is not a JWT
 * stands for itself.
 */
export function getIdentityKey(token: string): string {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const { iss, sub } = JSON.parse(payload) as { iss?: unknown; sub?: unknown };
    return hashText(JSON.stringify([iss, sub]));
  } catch {
    return token && hashText(token);
  }
}
