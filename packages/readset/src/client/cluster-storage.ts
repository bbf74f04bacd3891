// The stored form of pending mutations. It has these keys, in which USER and SERVERS are hashes:
//
//   readset/2/USER/SERVERS/QUEUE/POSITION   a MutationRecord as JSON
//   readset/1/USER/SERVERS/QUEUE/POSITION   the same, from a client of format version 1
//   readset/1/last-user/SERVERS             the USER who was last signed in; absent or empty after a sign-out
//   readset/1/claim/RECORD/QUEUE/REQUEST    a claim (see OutboxEntry), in which RECORD is the hash of a record's key
//   readset/1/claim/RECORD/MARKER/UUID      a Marker, with a UUIDv7 for its age
//   readset/1/reserve/UUID                  padding, which makes room for a request id in a full storage
//   readset/1/contradicted/USER/SESSION     the Session presumed USER, but its first token was another user's
//   readset/1/session/SERVERS               a Session as JSON, in the tab's sessionStorage

import { v4 as createSessionId } from "uuid";
import { hashText } from "./protocol.js";
import type { MutationStorage } from "./storage.js";
import { TimedStorage } from "./timed-storage.js";
import type { GetToken } from "./token.js";

export const KEY_PREFIX = "readset/1";

/**
 * One sign-in, as far as the client can tell without a token: one `getToken` function until a sign-out or a token of
 * another user, continued after a reload by the first `getToken` of the same tab.
 */
export interface Session {
  readonly id: string;
  /** The identity key of its tokens, once it has had one. */
  readonly userKey?: string;
  /** The users whom its `getToken` presumed in the initial session `sessionId`, and has returned no token of. */
  readonly presumption?: { readonly sessionId: string; readonly userKeys: readonly string[] } | undefined;
  /** It follows a sign-out, or a session that had a token, in the same tab or process. */
  readonly isReplacement?: boolean;
}

const sessions = new WeakMap<GetToken, Session>();
/** The last session of this page for each key of `sessionStorage`. */
const lastSessions = new Map<string, Session>();

/** Reports whether the tab or process of `session` has had neither a token nor a sign-out, as after an offline restart. */
export function isInitialSession({ userKey, isReplacement }: Session): boolean {
  return userKey === undefined && !isReplacement;
}

export function getContradictionKey(presumedKey: string, sessionId: string): string {
  return `${KEY_PREFIX}/contradicted/${presumedKey}/${sessionId}`;
}

/** The part of a storage that belongs to one cluster. Two clients have the same cluster if they share a URL. */
export class ClusterStorage {
  readonly items: TimedStorage;
  readonly serverHashes: readonly string[];
  readonly #lastUserKey: string;
  readonly #sessionKey: string;
  /** Chains the writes of `#lastUserKey`. */
  #lastUserWrite: Promise<void> = Promise.resolve();
  /** `#lastUserKey` may name a user who has left. */
  #hasLastUserWriteFailed = false;

  constructor(
    items: MutationStorage,
    urls: readonly string[],
    /** Called with each failure, and with undefined after a mutation was stored. */
    readonly reportError: (error: Error | undefined) => void,
  ) {
    this.items = new TimedStorage(items);
    this.serverHashes = urls.map((url) => hashText(url.replace(/\/+$/, "")).slice(0, 12)).sort();
    this.#lastUserKey = `${KEY_PREFIX}/last-user/${this.serverHashes.join()}`;
    this.#sessionKey = `${KEY_PREFIX}/session/${this.serverHashes.join()}`;
  }

  /** Resolves to the identity key of the user who was last signed in, or to "" after a sign-out. */
  async getLastUser(): Promise<string> {
    await this.#lastUserWrite;
    const reportFailure = (cause: unknown) => this.reportFailure("read the last user", cause);
    return (await this.items.getItem(this.#lastUserKey).catch(reportFailure)) ?? "";
  }

  openSession(getToken: GetToken): Session {
    const previous = lastSessions.get(this.#sessionKey);
    const isReplacement = previous !== undefined && !isInitialSession(previous);
    const tabSession = previous ? undefined : this.#readTabSession();
    const session = sessions.get(getToken) ?? tabSession ?? { id: createSessionId(), isReplacement };
    this.#saveSession(getToken, session);
    return session;
  }

  /** Returns the tab's session, and opens one for `getToken` only if there is none. */
  getTabSession(getToken: GetToken): Session {
    return this.#readTabSession() ?? this.openSession(getToken);
  }

  /** Makes `getToken` continue the session of the tab's previous page, as after a reload. */
  adoptTabSession(getToken: GetToken): Session {
    const session = this.#readTabSession() ?? { id: createSessionId() };
    this.#saveSession(getToken, session);
    return session;
  }

  /** A reload must not continue the session of the previous `getToken`, even if this one has not been called yet. */
  recordSignIn(getToken: GetToken): void {
    if (lastSessions.has(this.#sessionKey)) this.openSession(getToken);
  }

  recordPresumedUser(getToken: GetToken, presumedKey: string): void {
    const session = this.openSession(getToken);
    if (!isInitialSession(session)) return;
    const userKeys = [...new Set(session.presumption?.userKeys).add(presumedKey)];
    this.#saveSession(getToken, { ...session, presumption: { sessionId: session.id, userKeys } });
  }

  /** Makes every later restore fail the mutations that the session `sessionId` has stored for `presumedKey`. */
  async recordContradiction(presumedKey: string, sessionId: string): Promise<void> {
    const reportFailure = (cause: unknown) => this.reportFailure("record a change of user", cause);
    await this.items.setItem(getContradictionKey(presumedKey, sessionId), "{}").catch(reportFailure);
  }

  /** Records that `getToken` has returned a token of `userKey`. */
  recordUser(getToken: GetToken, userKey: string): Session {
    const previous = this.openSession(getToken);
    const id = (previous.userKey ?? userKey) === userKey ? previous.id : createSessionId();
    const presumption = previous.presumption && {
      ...previous.presumption,
      userKeys: previous.presumption.userKeys.filter((key) => key !== userKey),
    };
    const session = { id, userKey, presumption };
    this.#saveSession(getToken, session);
    this.#setLastUser(userKey);
    return session;
  }

  recordSignOut(previousGetToken: GetToken | undefined): void {
    this.#saveSession(previousGetToken, { id: createSessionId(), isReplacement: true });
    this.#setLastUser("");
  }

  /** It only removes the last user, since another client may have recorded a later one. */
  repeatFailedSignOut(): void {
    // A write that is still queued may succeed.
    this.#lastUserWrite = this.#lastUserWrite.then(() =>
      this.#hasLastUserWriteFailed ? this.#writeLastUser("") : undefined,
    );
  }

  reportFailure(action: string, cause: unknown): void {
    this.reportError(new Error(`the storage failed to ${action}: ${String(cause)}`, { cause }));
  }

  #setLastUser(userKey: string): void {
    this.#lastUserWrite = this.#lastUserWrite.then(() => this.#writeLastUser(userKey));
  }

  async #writeLastUser(userKey: string): Promise<void> {
    try {
      // A full storage still takes a removal, which keeps later mutations from being stored for the previous user.
      if (userKey === "" || !(await this.#tryStoreLastUser(userKey))) await this.items.removeItem(this.#lastUserKey);
      this.#hasLastUserWriteFailed = false;
    } catch (cause) {
      this.#hasLastUserWriteFailed = true;
      this.reportFailure("remove the last user", cause);
    }
  }

  /** Compares with the stored value, which other clients write too. */
  async #tryStoreLastUser(userKey: string): Promise<boolean> {
    try {
      const storedKey = await this.items.getItem(this.#lastUserKey).catch(() => undefined);
      if (storedKey !== userKey) await this.items.setItem(this.#lastUserKey, userKey);
      return true;
    } catch (cause) {
      this.reportFailure("record the last user", cause);
      return false;
    }
  }

  #readTabSession(): Session | undefined {
    return accessTabStorage(
      (tab) => (JSON.parse(tab.getItem(this.#sessionKey) ?? "null") as Session | null) ?? undefined,
    );
  }

  #saveSession(getToken: GetToken | undefined, session: Session): void {
    if (getToken) sessions.set(getToken, session);
    lastSessions.set(this.#sessionKey, session);
    accessTabStorage((tab) => tab.setItem(this.#sessionKey, JSON.stringify(session)));
  }
}

function accessTabStorage<T>(operation: (tab: Storage) => T): T | undefined {
  try {
    return operation(sessionStorage);
  } catch {
    return undefined; // the runtime has no sessionStorage, or denies it, so a session ends with its process
  }
}
