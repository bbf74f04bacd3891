import { openDB, type IDBPDatabase } from "idb";
import { tryProcessLock, type TryLock } from "./locks.js";

/**
 * A persistent map of strings that holds pending mutations. React Native's `AsyncStorage` is one. A write must be
 * durable when it resolves, and must have no effect if it rejects.
 */
export interface MutationStorage {
  getAllKeys(): Promise<readonly string[]>;
  getItem(key: string): Promise<string | null | undefined>;
  setItem(key: string, value: string): Promise<void>;
  removeItem(key: string): Promise<void>;
  /** Keeps two clients from sending one queue. Optional where there are Web Locks, and in React Native. */
  tryLock?: TryLock;
}

const DATABASE_NAME = "readset";
/** Results have their own transactions, which need no disk sync, and whose failure is not that of a mutation. */
const RESULT_DATABASE_NAME = "readset-results";
const STORE_NAME = "mutations";

export function createDefaultStorage(): MutationStorage | null {
  try {
    void globalThis.sessionStorage;
  } catch {
    return null; // the browser denies this page all storage, as in a sandboxed frame or when cookies are blocked
  }
  return typeof indexedDB === "undefined" ? null : new IndexedDbStorage();
}

/** Returns the storage of query results that goes with the `storage` of mutations. */
export function getResultStorage(storage: MutationStorage): MutationStorage {
  return storage instanceof IndexedDbStorage ? new IndexedDbStorage(RESULT_DATABASE_NAME, "relaxed") : storage;
}

/** Adds locks to a storage that only one process uses at a time. With a second process, a mutation could run twice. */
export function createSingleProcessStorage(storage: MutationStorage): MutationStorage {
  checkStorage(storage);
  return {
    getAllKeys: () => storage.getAllKeys(),
    getItem: (key) => storage.getItem(key),
    setItem: (key, value) => storage.setItem(key, value),
    removeItem: (key) => storage.removeItem(key),
    tryLock: tryProcessLock,
  };
}

export function checkStorage(storage: MutationStorage): void {
  for (const method of ["getAllKeys", "getItem", "setItem", "removeItem"] as const) {
    if (typeof storage[method] !== "function") throw new TypeError(`storage has no method ${method}`);
  }
}

/**
 * Chromium gives a `NotReadableError` for a value whose file is gone. Android's `AsyncStorage` has only a message for a
 * row above 2 MiB, which depends on the release of Android.
 */
export function isPermanentReadError(error: unknown): boolean {
  const { name, message } = (error ?? {}) as Partial<Error>;
  return (
    name === "NotReadableError" ||
    /Row too big to fit into CursorWindow|Couldn't read row 0, col 0 from CursorWindow/.test(String(message))
  );
}

/** The values to put, or `undefined` for each key to delete. */
type Changes = Map<string, string | undefined>;

/** Writes that arrive during a commit share the next one, so a burst costs two disk syncs. */
export class IndexedDbStorage implements MutationStorage {
  #database: Promise<IDBPDatabase> | undefined;
  /** Deletes have a batch of their own, which also commits when the quota is used up. */
  readonly #nextBatches = new Map<"put" | "delete", { changes: Changes; committed: Promise<void> }>();
  #lastCommit: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly databaseName = DATABASE_NAME,
    /** With relaxed durability, a power loss could drop the request id of a mutation that was sent. */
    private readonly durability: IDBTransactionDurability = "strict",
  ) {}

  getAllKeys(): Promise<string[]> {
    return this.#useDatabase((database) => database.getAllKeys(STORE_NAME) as Promise<string[]>);
  }

  getItem(key: string): Promise<string | undefined> {
    return this.#useDatabase((database) => database.get(STORE_NAME, key) as Promise<string | undefined>);
  }

  setItem(key: string, value: string): Promise<void> {
    return this.#write(key, value);
  }

  removeItem(key: string): Promise<void> {
    return this.#write(key, undefined);
  }

  /** In one transaction, reads `key` and the keys that start with `prefix`, and stores the items that `update` returns. */
  updateItems(
    key: string,
    prefix: string,
    update: (value: string | undefined, prefixedKeys: string[]) => Record<string, string>,
  ): Promise<void> {
    return this.#useDatabase(async (database) => {
      const { store, done } = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const reads = Promise.all([store.get(key), store.getAllKeys(IDBKeyRange.bound(prefix, `${prefix}\uffff`))]);
      const writes = reads.then(([value, keys]) => {
        const items = Object.entries(update(value as string | undefined, keys as string[]));
        return Promise.all(items.map(([itemKey, itemValue]) => store.put(itemValue, itemKey)));
      });
      await Promise.all([writes, done]);
    });
  }

  #write(key: string, value: string | undefined): Promise<void> {
    const kind = value === undefined ? "delete" : "put";
    let batch = this.#nextBatches.get(kind);
    if (!batch) {
      const changes: Changes = new Map();
      const committed = this.#lastCommit.then(() => {
        this.#nextBatches.delete(kind);
        return this.#useDatabase((database) => commitChanges(database, changes, this.durability));
      });
      this.#nextBatches.set(kind, (batch = { changes, committed }));
      this.#lastCommit = committed.catch(() => undefined);
    }
    batch.changes.set(key, value);
    return batch.committed;
  }

  #openDatabase(): Promise<IDBPDatabase> {
    const opened = openDB(this.databaseName, 1, {
      upgrade: (database) => database.createObjectStore(STORE_NAME),
      // An open connection blocks the deletion of the database, and every later `open` waits for that.
      blocking: (_currentVersion, _blockedVersion, event) => {
        (event.target as IDBDatabase).close();
        this.#database = undefined;
      },
    });
    // A page that enters the back/forward cache while it creates the database blocks every later `open`. Chromium evicts
    // it once another page requests this lock. Nothing waits for the lock, and the caller reports a failure.
    const { locks } = (globalThis.navigator as Partial<Navigator> | undefined) ?? {};
    locks?.request(`readset/open/${this.databaseName}`, () => opened).catch(() => undefined);
    return opened;
  }

  /** Opens the database again after a failure, since a browser may close it at any time. */
  async #useDatabase<T>(operation: (database: IDBPDatabase) => Promise<T>): Promise<T> {
    try {
      this.#database ??= this.#openDatabase();
      return await operation(await this.#database);
    } catch (error) {
      this.#database = undefined;
      throw error;
    }
  }
}

async function commitChanges(
  database: IDBPDatabase,
  changes: Changes,
  durability: IDBTransactionDurability,
): Promise<void> {
  const transaction = database.transaction(STORE_NAME, "readwrite", { durability });
  const { store } = transaction;
  const requests = [...changes].map(([key, value]) =>
    value === undefined ? store.delete(key) : store.put(value, key),
  );
  // A page that unloads aborts the transactions that wait for an automatic commit.
  transaction.commit();
  await Promise.all([...requests, transaction.done]);
}
