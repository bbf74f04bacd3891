import { getRuntimeLock, tryProcessLock, type TryLock } from "./locks.js";
import { PartitionedStorage } from "./partitioned-storage.js";
import { hashText } from "./protocol.js";
import { checkStorage, IndexedDbStorage, type MutationStorage } from "./storage.js";
import { TimedStorage } from "./timed-storage.js";

export function hashServerUrls(urls: readonly string[]): string[] {
  return urls.map((url) => hashText(url.replace(/\/+$/, "")).slice(0, 12)).sort();
}

/** The part of a storage that belongs to one cluster. Two clients have the same cluster if they share a URL. */
export class ClusterStorage {
  readonly items: TimedStorage;
  readonly tryLock: TryLock;
  /**
   * Set on a page without Web Locks, where `tryLock` does not reach other tabs. Such a page stores no mutations, but
   * sends the records that an earlier release has left.
   */
  readonly unlockedItems: IndexedDbStorage | undefined;

  constructor(
    items: MutationStorage,
    readonly serverHashes: readonly string[],
    /** Called with each failure, and with undefined after a mutation was stored. */
    readonly reportError: (error: Error | undefined) => void,
  ) {
    checkStorage(items);
    const tryLock = items.tryLock?.bind(items) ?? getRuntimeLock();
    this.unlockedItems = !tryLock && items instanceof IndexedDbStorage ? items : undefined;
    if (!tryLock && !this.unlockedItems) {
      throw new TypeError(
        "storage has no method tryLock, and this runtime has no Web Locks. If only one process or tab uses the " +
          "storage at a time, pass createSingleProcessStorage(storage). Otherwise implement tryLock",
      );
    }
    this.tryLock = tryLock ?? tryProcessLock;
    // IndexedDB reads values of any size, and a page that unloads has time for only one write.
    this.items = new TimedStorage(items instanceof IndexedDbStorage ? items : new PartitionedStorage(items));
  }

  reportFailure(action: string, cause: unknown): void {
    this.reportError(new Error(`the storage failed to ${action}: ${String(cause)}`, { cause }));
  }
}
