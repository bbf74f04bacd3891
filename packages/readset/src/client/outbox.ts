// The stored form of pending mutations. Format version 1 has these keys, in which USER and SERVERS are hashes:
//
//   readset/1/USER/SERVERS/QUEUE/POSITION   a MutationRecord as JSON
//   readset/1/last-user/SERVERS             the USER who was last signed in

import { v4 as createQueueId } from "uuid";
import { acquireFreeLocks, type ReleaseLock } from "./locks.js";
import { hashText, type Call } from "./protocol.js";
import type { MutationStorage } from "./storage.js";

const KEY_PREFIX = "readset/1";

export interface MutationRecord {
  call: Call;
  /** In milliseconds since the epoch. */
  queuedAt: number;
  /** The caller's, or one that was generated when `mayBeSent` became true. */
  requestId?: string;
  /** Storage has this flag before the first attempt is sent. */
  mayBeSent: boolean;
}

/** The part of a storage that belongs to one cluster. Two clients have the same cluster if they share a URL. */
export class ClusterStorage {
  readonly serverHashes: readonly string[];
  readonly #lastUserKey: string;
  /** Chains the operations on `#lastUserKey`. */
  #lastUser: Promise<string> | undefined;

  constructor(
    readonly items: MutationStorage,
    urls: readonly string[],
    /** Called with each failure, and with undefined after a mutation was stored. */
    readonly reportError: (error: Error | undefined) => void,
  ) {
    this.serverHashes = urls.map((url) => hashText(url.replace(/\/+$/, "")).slice(0, 12)).sort();
    this.#lastUserKey = `${KEY_PREFIX}/last-user/${this.serverHashes.join()}`;
  }

  /** Resolves to the identity key of the user who was last signed in, or to "" after a sign-out. */
  getLastUser(): Promise<string> {
    return (this.#lastUser ??= this.items.getItem(this.#lastUserKey).then(
      (identityKey) => identityKey ?? "",
      (cause) => (this.reportFailure("read the last user", cause), ""),
    ));
  }

  setLastUser(identityKey: string): void {
    this.#lastUser = this.getLastUser().then(async (previousKey) => {
      try {
        if (identityKey !== previousKey) await this.items.setItem(this.#lastUserKey, identityKey);
      } catch (cause) {
        this.reportFailure("record the last user", cause);
      }
      return identityKey;
    });
  }

  reportFailure(action: string, cause: unknown): void {
    this.reportError(new Error(`the storage failed to ${action}: ${String(cause)}`, { cause }));
  }
}

/**
 * The stored mutations of one user that one client is responsible for.
 *
 * A client writes to a queue of its own, and locks it for as long as it runs. A queue without a lock is an orphan, which
 * another client locks and restores. So each record has one writer, and never gets two request ids.
 */
export class Outbox {
  readonly #userPrefix: string;
  readonly #queueName: string;
  readonly #locks = new Map<string, ReleaseLock>();
  readonly #operations = new Set<Promise<unknown>>();
  /** Precedes every write, so that new positions follow the restored ones even if the clock has gone back. */
  #lastRestore: Promise<unknown>;
  #lastPosition = 0;

  constructor(
    readonly storage: ClusterStorage,
    readonly identityKey: string,
    previousClosed: Promise<void> | undefined,
  ) {
    this.#userPrefix = `${KEY_PREFIX}/${identityKey || "anonymous"}/`;
    this.#queueName = `${this.#userPrefix}${storage.serverHashes.join()}/${createQueueId()}`;
    this.#lastRestore = this.track(this.#lockOwnQueue(previousClosed));
  }

  /** Takes over the user's orphaned queues, and returns their entries. It reports failures and does not reject. */
  restore(): Promise<OutboxEntry[]> {
    const entries = this.#lastRestore
      .then(() => this.#readOrphans())
      .catch((cause) => (this.storage.reportFailure("restore pending mutations", cause), []));
    this.#lastRestore = entries;
    return this.track(entries);
  }

  /** Returns a position after every other, in this client's own queue. */
  async allocateKey(): Promise<string> {
    await this.#lastRestore;
    if (!this.#locks.has(this.#queueName)) throw new Error("the queue could not be locked");
    // The time orders the queues of several tabs.
    this.#lastPosition = Math.max(this.#lastPosition + 1, Date.now());
    return `${this.#queueName}/${this.#lastPosition}`;
  }

  /** Makes `close` wait for `operation`, which must not reject. */
  track<T>(operation: Promise<T>): Promise<T> {
    this.#operations.add(operation);
    return operation.finally(() => this.#operations.delete(operation));
  }

  /** Leaves the records to other clients, once the operations that have started are done. */
  async close(): Promise<void> {
    await Promise.all(this.#operations);
    await Promise.all([...this.#locks.values()].map((release) => release()));
  }

  async #lockOwnQueue(previousClosed: Promise<void> | undefined): Promise<void> {
    await previousClosed;
    try {
      for (const [name, release] of await acquireFreeLocks([this.#queueName])) this.#locks.set(name, release);
    } catch (cause) {
      this.storage.reportFailure("lock a queue", cause);
    }
  }

  async #readOrphans(): Promise<OutboxEntry[]> {
    const { items } = this.storage;
    const queueNames = new Set((await this.#listKeys()).map(getQueueName).filter((name) => !this.#locks.has(name)));
    if (queueNames.size === 0) return [];
    const locks = await acquireFreeLocks([...queueNames]);
    try {
      // The previous holder of a lock may have written since the first listing.
      const keys = (await this.#listKeys()).filter((key) => locks.has(getQueueName(key)));
      const texts = await Promise.all(keys.map((key) => items.getItem(key)));
      for (const [name, release] of locks) this.#locks.set(name, release);
      return keys.flatMap((key, index) => this.#decodeEntry(key, texts[index]));
    } catch (error) {
      await Promise.all([...locks.values()].map((release) => release()));
      throw error;
    }
  }

  async #listKeys(): Promise<string[]> {
    const { items, serverHashes } = this.storage;
    return (await items.getAllKeys()).filter(
      (key) => key.startsWith(this.#userPrefix) && serverHashes.some((hash) => key.split("/")[3]?.includes(hash)),
    );
  }

  /** Reports a damaged record and leaves it in place. */
  #decodeEntry(key: string, text: string | null | undefined): OutboxEntry[] {
    try {
      const record = JSON.parse(text ?? "") as MutationRecord;
      if (typeof record.call.function !== "string") throw new TypeError("it names no function");
      if (record.mayBeSent && typeof record.requestId !== "string") throw new TypeError("it has no requestId");
      const entry = new OutboxEntry(this, key, record);
      this.#lastPosition = Math.max(this.#lastPosition, entry.position);
      return [entry];
    } catch (cause) {
      this.storage.reportFailure(`decode the record ${key}`, cause);
      return [];
    }
  }
}

/** The key of one mutation. Its writes run in order, report their failures and do not reject. */
export class OutboxEntry {
  #key: string | undefined;
  #record: MutationRecord | undefined;
  #lastWrite: Promise<void> = Promise.resolve();
  #pendingWriteCount = 0;

  constructor(
    readonly outbox: Outbox,
    key?: string,
    record?: MutationRecord,
  ) {
    this.#key = key;
    this.#record = record;
  }

  /** What storage holds. */
  get record(): MutationRecord | undefined {
    return this.#record;
  }

  get isWriting(): boolean {
    return this.#pendingWriteCount > 0;
  }

  get position(): number {
    return this.#key === undefined ? Number.MAX_SAFE_INTEGER : Number(this.#key.slice(this.#key.lastIndexOf("/") + 1));
  }

  /** If the write fails, it removes a copy without `mayBeSent`, which a restore would send under a second id. */
  save(record: MutationRecord): Promise<void> {
    return this.#enqueueWrite(async () => {
      const { storage } = this.outbox;
      try {
        this.#key ??= await this.outbox.allocateKey();
        await storage.items.setItem(this.#key, JSON.stringify(record));
        this.#record = record;
        storage.reportError(undefined);
      } catch (cause) {
        storage.reportFailure(`store the mutation ${record.call.function}`, cause);
        if (record.mayBeSent && !this.#record?.mayBeSent) await this.#removeNow();
      }
    });
  }

  remove(): Promise<void> {
    return this.#enqueueWrite(() => this.#removeNow());
  }

  async #removeNow(): Promise<void> {
    if (!this.#record) return;
    try {
      await this.outbox.storage.items.removeItem(this.#key!);
      this.#record = undefined;
    } catch (cause) {
      this.outbox.storage.reportFailure(`remove the record ${this.#key}`, cause);
    }
  }

  #enqueueWrite(write: () => Promise<void>): Promise<void> {
    this.#pendingWriteCount++;
    this.#lastWrite = this.#lastWrite.then(write).finally(() => this.#pendingWriteCount--);
    return this.outbox.track(this.#lastWrite);
  }
}

function getQueueName(key: string): string {
  return key.slice(0, key.lastIndexOf("/"));
}
