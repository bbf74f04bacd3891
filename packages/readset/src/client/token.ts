import { toError } from "./errors.js";
import { hashText, parseValue } from "./protocol.js";

/**
 * Returns the caller's JWT, or null if there is none. `forceRefresh` is true when the last token was refused or
 * is about to expire, so a cached token will not do. A call that throws, or outlasts `signal`, is repeated later.
 */
export type GetToken = (request: {
  forceRefresh: boolean;
  signal: AbortSignal;
}) => string | null | undefined | Promise<string | null | undefined>;

const TOKEN_TIMEOUT_MS = 10_000;

/** Calls `getToken`, and returns "" for an anonymous caller. It rejects on a timeout or when `lifetime` aborts. */
export async function fetchToken(getToken: GetToken, forceRefresh: boolean, lifetime: AbortSignal): Promise<string> {
  const call = new AbortController();
  const timeoutError = new Error(`no result within ${TOKEN_TIMEOUT_MS} ms`);
  const abortCall = () => call.abort(timeoutError);
  const timer = setTimeout(abortCall, TOKEN_TIMEOUT_MS);
  lifetime.addEventListener("abort", abortCall);
  const timeout = new Promise<never>((_, reject) => {
    call.signal.addEventListener("abort", () => reject(timeoutError));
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

/** Returns undefined unless `token` is a JWT. Only the server verifies the signature and the types of the claims. */
export function parseClaims(token: string): { iss?: string; sub?: string } | undefined {
  try {
    return (
      (parseValue(Uint8Array.from(decodePayload(token), (character) => character.charCodeAt(0))) as object) ?? undefined
    );
  } catch {
    return undefined;
  }
}

/**
 * Returns a hash that is equal for two tokens of one user, or "" for an anonymous caller. A token that is not a JWT
 * stands for itself. Earlier releases stored mutations under this hash, so it must not change.
 */
export function getIdentityKey(token: string): string {
  try {
    const { iss, sub } = JSON.parse(decodePayload(token)) as { iss?: unknown; sub?: unknown };
    return hashText(JSON.stringify([iss, sub]));
  } catch {
    return token && hashText(token);
  }
}

/** Returns one character for each byte of a JWT's payload. */
function decodePayload(token: string): string {
  return atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
}
