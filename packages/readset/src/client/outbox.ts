import { v4 as createQueueId } from "uuid";
import { ClaimTable, type RecordClaims } from "./claims.js";
import { getContradictionKey, KEY_PREFIX, type ClusterStorage } from "./cluster-storage.js";
import { toError } from "./errors.js";
import { acquireFreeLocks, areLocksExclusive, type ReleaseLock } from "./locks.js";
import { decodeRecord, OutboxEntry } from "./outbox-entry.js";

/**
 * New records get the first. A client of format version 1 must not find them: it would send an initial request id that
 * has expired, and ignore claims and presumed users.
 */
const RECORD_PREFIXES = ["readset/2", KEY_PREFIX];
const RESERVE_PREFIX = `${KEY_PREFIX}/reserve/`;
const RESERVE_LENGTH = 8192;

/** The outboxes of this process that are closed, but hold their locks until their writes are done. */
const closingOutboxes = new Map<Outbox, Promise<unknown>>();

/**
 * The stored mutations of one user that one client is responsible for.
 *
 * A client writes to a queue of its own, and locks it for as long as it runs. A queue without a lock is an orphan, which
 * another client locks and restores. So each record has one writer, and never gets two request ids. Where locks do not
 * reach other processes, the queue of a running client looks like an orphan too, and clients agree on ids through `claims`.
 */
export class Outbox {
  readonly claims: ClaimTable;
  /** Other clients may restore the records of this one while it runs. */
  readonly isShared = !areLocksExclusive();
  /** A restore has succeeded, so the stored queue is known. */
  hasRestored = false;
  /** Of the user's records, for each of `RECORD_PREFIXES`. */
  readonly #userPrefixes: readonly string[];
  readonly #queueName: string;
  readonly #locks = new Map<string, ReleaseLock>();
  readonly #operations = new Set<Promise<unknown>>();
  /** Precedes every write, so that new positions follow the restored ones even if the clock has gone back. */
  #lastRestore: Promise<unknown>;
  #lastPosition = 0;
  #restoreError: Error | undefined;
  readonly #restoredKeys = new Set<string>();
  /** Of the last restore. */
  #allKeys: ReadonlySet<string> = new Set();

  constructor(
    readonly storage: ClusterStorage,
    readonly identityKey: string,
  ) {
    const queueId = createQueueId();
    this.claims = new ClaimTable(storage.items, queueId);
    this.#userPrefixes = RECORD_PREFIXES.map((prefix) => `${prefix}/${identityKey || "anonymous"}/`);
    this.#queueName = `${this.#userPrefixes[0]}${storage.serverHashes.join()}/${queueId}`;
    this.#lastRestore = this.track(this.#lockOwnQueue());
  }

  /** Takes over the user's orphaned queues, and returns their entries. It reports failures and does not reject. */
  restore(): Promise<OutboxEntry[]> {
    const entries = this.#lastRestore.then(async () => {
      try {
        const orphans = await this.#readOrphans();
        this.#restoreError = undefined;
        this.hasRestored = true;
        return orphans;
      } catch (cause) {
        this.#restoreError = toError(cause);
        this.storage.reportFailure("restore pending mutations", cause);
        return [];
      }
    });
    this.#lastRestore = entries;
    return this.track(entries);
  }

  /** Returns a position after every other. */
  async allocatePosition(): Promise<number> {
    await this.#lastRestore;
    // The time orders the queues of several tabs.
    return (this.#lastPosition = Math.max(this.#lastPosition + 1, Date.now()));
  }

  /** Returns the key of `position` in this client's own queue. It rejects if no record may be written there yet. */
  async getWritableKey(position: number): Promise<string> {
    await this.#lastRestore;
    if (!this.#locks.has(this.#queueName)) throw new Error("the queue could not be locked");
    // A record cannot be sent until its claims have been read.
    if (this.isShared && this.#restoreError) throw this.#restoreError;
    return `${this.#queueName}/${position}`;
  }

  /** Reports whether the last restore found that the first token of the session `sessionId` was another user's. */
  isContradicted(sessionId: string | undefined): boolean {
    return sessionId !== undefined && this.#allKeys.has(getContradictionKey(this.identityKey, sessionId));
  }

  /** Frees the space that was set aside, so that a queue which has filled the storage can start to drain. */
  async releaseReserve(): Promise<void> {
    const { items } = this.storage;
    await Promise.all((await items.getAllKeys()).filter(isReserveKey).map((key) => items.removeItem(key)));
  }

  /** Makes `close` wait for `operation`, which must not reject. */
  track<T>(operation: Promise<T>): Promise<T> {
    this.#operations.add(operation);
    return operation.finally(() => this.#operations.delete(operation));
  }

  /** Leaves the records to other clients, once the operations that have started are done. */
  close(): void {
    const releaseLocks = () => Promise.all([...this.#locks.values()].map((release) => release()));
    const released = Promise.all(this.#operations).then(async () => {
      // A late write would undo the next holder's request id. It may never end, so the next outbox does not wait for it.
      const timedOutOperations = this.storage.items.waitForTimedOutOperations();
      if (timedOutOperations) void timedOutOperations.then(releaseLocks);
      else await releaseLocks();
    });
    closingOutboxes.set(
      this,
      released.finally(() => closingOutboxes.delete(this)),
    );
  }

  async #lockOwnQueue(): Promise<void> {
    for (const [outbox, released] of [...closingOutboxes]) {
      if (this.#isRestorable(outbox.#queueName)) await released;
    }
    try {
      for (const [name, release] of await acquireFreeLocks([this.#queueName])) this.#locks.set(name, release);
    } catch (cause) {
      this.storage.reportFailure("lock a queue", cause);
    }
  }

  async #readOrphans(): Promise<OutboxEntry[]> {
    const { items } = this.storage;
    const allKeys = await items.getAllKeys();
    this.#allKeys = new Set(allKeys);
    if (!allKeys.some(isReserveKey)) {
      const reserveWrite = items.setItem(`${RESERVE_PREFIX}${createQueueId()}`, " ".repeat(RESERVE_LENGTH));
      void this.track(reserveWrite.catch(() => undefined)); // the next restore tries again
    }
    await this.claims.removeExpired(allKeys).catch((cause) => this.storage.reportFailure("remove old claims", cause));
    const queueNames = new Set(this.#selectNewKeys(allKeys).map(getQueueName));
    if (queueNames.size === 0) return [];
    const locks = await acquireFreeLocks([...queueNames].filter((name) => !this.#locks.has(name)));
    try {
      // The previous holder of a lock may have written since the first listing.
      const currentKeys = await items.getAllKeys();
      const isLocked = (name: string) => locks.has(name) || this.#locks.has(name);
      const keys = this.#selectNewKeys(currentKeys).filter((key) => isLocked(getQueueName(key)));
      const texts = await Promise.all(keys.map((key) => items.getItem(key)));
      for (const [name, release] of locks) this.#locks.set(name, release);
      for (const key of keys) this.#restoredKeys.add(key);
      const claims = this.claims.selectClaims(keys, currentKeys);
      const reserveKey = currentKeys.find(isReserveKey);
      return keys.flatMap((key, index) => this.#decodeEntry(key, texts[index], claims[index]!, reserveKey));
    } catch (error) {
      await Promise.all([...locks.values()].map((release) => release()));
      throw error;
    }
  }

  #isRestorable(key: string): boolean {
    const { serverHashes } = this.storage;
    const isOfUser = this.#userPrefixes.some((prefix) => key.startsWith(prefix));
    return isOfUser && serverHashes.some((hash) => key.split("/")[3]?.includes(hash));
  }

  #selectNewKeys(keys: readonly string[]): string[] {
    return keys.filter(
      (key) => this.#isRestorable(key) && getQueueName(key) !== this.#queueName && !this.#restoredKeys.has(key),
    );
  }

  /** Reports a damaged record and leaves it in place. */
  #decodeEntry(
    key: string,
    text: string | null | undefined,
    claims: RecordClaims,
    reserveKey: string | undefined,
  ): OutboxEntry[] {
    if (typeof text !== "string") return []; // it was removed after the listing
    try {
      const [record, isClaimed] = [decodeRecord(text, claims), claims.requestIds.length > 0];
      const entry = new OutboxEntry(this, { key, record, isClaimed, reserveKey });
      this.#lastPosition = Math.max(this.#lastPosition, entry.position);
      return [entry];
    } catch (cause) {
      this.storage.reportFailure(`decode the record ${key}`, cause);
      return [];
    }
  }
}

function isReserveKey(key: string): boolean {
  return key.startsWith(RESERVE_PREFIX);
}

function getQueueName(key: string): string {
  return key.slice(0, key.lastIndexOf("/"));
}
