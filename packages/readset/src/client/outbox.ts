import type { ClusterStorage } from "./cluster-storage.js";
import { acquireFreeLocks, releaseLocks, type ReleaseLock } from "./locks.js";
import { OutboxEntry } from "./outbox-entry.js";
import { createRequestId as createUniqueId } from "./protocol.js";
import { getPosition, getQueueName, KeyListing, RECORD_PREFIXES, RESERVE_PREFIX } from "./record.js";
import { isPermanentReadError } from "./storage.js";

const RESERVE_LENGTH = 8192;

/** The outboxes of this process that are closed, but hold their locks until their writes are done. */
const closingOutboxes = new Map<Outbox, Promise<unknown>>();

/**
 * The stored mutations of one user that one client is responsible for.
 *
 * A client appends to one queue, and locks it for as long as it runs. A queue without a lock is an orphan, which another
 * client locks and restores. So each record has one writer, and never gets two request ids. A client that starts with
 * orphans appends to the newest, so that a tab's reloads leave one queue, which two other tabs cannot divide.
 */
export class Outbox {
  /** The key prefixes of the user's records. */
  readonly #userPrefixes = new Set<string>();
  /** How many of `#userPrefixes` a restore has covered. */
  #restoredPrefixCount = 0;
  /** Of every queue that this client may append to. */
  readonly #queuePrefix: string;
  /** The first restore that succeeds chooses it. */
  #queueName: string | undefined;
  readonly #locks = new Map<string, ReleaseLock>();
  readonly #operations = new Set<Promise<unknown>>();
  /** Precedes every write, so that new positions follow the restored positions even if the clock has gone back. */
  #lastRestore: Promise<unknown>;
  #lastPosition = 0;
  #restoreError: unknown;

  constructor(
    readonly storage: ClusterStorage,
    readonly identityKey: string,
  ) {
    this.addUserKey(identityKey);
    this.#queuePrefix = `${[...this.#userPrefixes][0]}${storage.serverHashes.join()}/`;
    const predecessors = [...closingOutboxes].filter(([outbox]) => this.#isRestorable(outbox.#queuePrefix));
    this.#lastRestore = Promise.all(predecessors.map(([, released]) => released));
  }

  /** The user's stored mutations are known, so a new mutation overtakes none of them. */
  get hasRestored(): boolean {
    return this.#restoredPrefixCount === this.#userPrefixes.size;
  }

  /** Makes later restores include the records under `userKey`, which must be a key of the same user. */
  addUserKey(userKey: string): void {
    for (const prefix of RECORD_PREFIXES) this.#userPrefixes.add(`${prefix}/${userKey || "anonymous"}/`);
  }

  /** Takes over the user's orphaned queues, and returns their entries. It reports failures and does not reject. */
  restore(): Promise<OutboxEntry[]> {
    const entries = this.#lastRestore.then(async () => {
      try {
        const prefixCount = this.#userPrefixes.size;
        const orphans = await this.#readOrphans();
        this.#restoredPrefixCount = prefixCount;
        return orphans;
      } catch (cause) {
        this.#restoreError = cause;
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

  /** Returns the key of `position` in this client's queue. It rejects until a restore has succeeded. */
  async getWritableKey(position: number): Promise<string> {
    await this.#lastRestore;
    if (!this.#queueName) throw this.#restoreError;
    return `${this.#queueName}/${position}`;
  }

  /** Frees the space that was set aside, so that a queue which has filled the storage can start to drain. */
  async releaseReserve(): Promise<void> {
    await this.removeKeys((await this.storage.items.getAllKeys()).filter(isReserveKey));
  }

  async removeKeys(keys: readonly string[]): Promise<void> {
    await Promise.all(keys.map((key) => this.storage.items.removeItem(key)));
  }

  /** Makes `close` wait for `operation`, which must not reject. */
  track<T>(operation: Promise<T>): Promise<T> {
    this.#operations.add(operation);
    return operation.finally(() => this.#operations.delete(operation));
  }

  /** Leaves the records to other clients, once the operations that have started are done. */
  close(): void {
    const released = Promise.all(this.#operations).then(async () => {
      // A late write would undo the next holder's request id. It may never end, so the next outbox does not wait for it.
      const timedOutOperations = this.storage.items.waitForTimedOutOperations();
      if (timedOutOperations) void timedOutOperations.then(() => releaseLocks(this.#locks));
      else await releaseLocks(this.#locks);
    });
    closingOutboxes.set(
      this,
      released.finally(() => closingOutboxes.delete(this)),
    );
  }

  async #readOrphans(): Promise<OutboxEntry[]> {
    const { items, tryLock } = this.storage;
    let listing = new KeyListing(await items.getAllKeys());
    void this.track(this.#maintainStorage(listing).catch(() => undefined)); // the next restore tries again
    const queueNames = new Set(listing.keys.filter((key) => this.#isRestorable(key)).map(getQueueName));
    const locks = await acquireFreeLocks(
      tryLock,
      [...queueNames].filter((name) => !this.#locks.has(name)),
    );
    try {
      // The previous holder of a lock may have written since the first listing.
      if (locks.size > 0) listing = new KeyListing(await items.getAllKeys());
      const keys = listing.keys.filter((key) => locks.has(getQueueName(key)));
      keys.sort((a, b) => getPosition(a) - getPosition(b));
      const texts = await Promise.all(keys.map((key) => this.#readRecord(key)));
      const lastKey = keys.filter((key) => key.startsWith(this.#queuePrefix)).pop();
      this.#queueName ??= lastKey ? getQueueName(lastKey) : await this.#createQueue();
      for (const [name, release] of locks) this.#locks.set(name, release);
      return keys.flatMap((key, index) => this.#decodeEntry(listing, key, texts[index]));
    } catch (error) {
      await releaseLocks(locks);
      throw error;
    }
  }

  /**
   * Reports a record that the storage will never read, and leaves it in place like a damaged one. Any other failure may
   * end, and so blocks the queue, which must stay in order.
   */
  #readRecord(key: string): Promise<string | null | undefined> {
    return this.storage.items.getItem(key).catch((cause: unknown) => {
      if (!isPermanentReadError(cause)) throw new Error(`cannot read the record ${key}: ${String(cause)}`, { cause });
      this.#lastPosition = Math.max(this.#lastPosition, getPosition(key));
      this.storage.reportFailure(`read the record ${key}`, cause);
      return undefined;
    });
  }

  async #createQueue(): Promise<string> {
    const name = `${this.#queuePrefix}${createUniqueId()}`;
    const release = await this.storage.tryLock(name);
    if (!release) throw new Error(`tryLock refused the unused name ${name}`);
    this.#locks.set(name, release);
    return name;
  }

  async #maintainStorage(listing: KeyListing): Promise<void> {
    await this.removeKeys(listing.listExpiredMarkers());
    if (this.storage.unlockedItems || listing.keys.some(isReserveKey)) return;
    await this.storage.items.setItem(`${RESERVE_PREFIX}0`, " ".repeat(RESERVE_LENGTH));
  }

  #isRestorable(key: string): boolean {
    const isOfUser = [...this.#userPrefixes].some((prefix) => key.startsWith(prefix));
    return isOfUser && this.storage.serverHashes.some((hash) => key.split("/")[3]?.includes(hash));
  }

  /** Reports a damaged record and leaves it in place. */
  #decodeEntry(listing: KeyListing, key: string, text: string | null | undefined): OutboxEntry[] {
    if (typeof text !== "string") return []; // it is unreadable, or the storage was cleared after the listing
    this.#lastPosition = Math.max(this.#lastPosition, getPosition(key));
    try {
      return [new OutboxEntry(this, listing.decodeRecord(key, text))];
    } catch (cause) {
      this.storage.reportFailure(`decode the record ${key}`, cause);
      return [];
    }
  }
}

function isReserveKey(key: string): boolean {
  return key.startsWith(RESERVE_PREFIX);
}
