import type { MutationStorage } from "./storage.js";

const STORAGE_TIMEOUT_MS = 5000;

/** The error of an operation that has started, and may still take effect. */
export class StorageTimeoutError extends Error {}

/**
 * Rejects the pending operations of a storage that has completed none for `STORAGE_TIMEOUT_MS`. Until they have
 * completed it starts no other, which one of them could overwrite.
 */
export class TimedStorage implements MutationStorage {
  /** The `reject` function of each pending operation. */
  readonly #pending = new Set<(error: Error) => void>();
  #timer: ReturnType<typeof setTimeout> | undefined;
  #hasTimedOut = false;

  constructor(private readonly items: MutationStorage) {}

  getAllKeys(): Promise<readonly string[]> {
    return this.#runOperation(async () => this.items.getAllKeys());
  }

  getItem(key: string): Promise<string | null | undefined> {
    return this.#runOperation(async () => this.items.getItem(key));
  }

  setItem(key: string, value: string): Promise<void> {
    return this.#runOperation(async () => this.items.setItem(key, value));
  }

  removeItem(key: string): Promise<void> {
    return this.#runOperation(async () => this.items.removeItem(key));
  }

  #runOperation<T>(operation: () => Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.#hasTimedOut) throw new Error(`an earlier operation has had no result for ${STORAGE_TIMEOUT_MS} ms`);
      if (this.#pending.add(reject).size === 1) this.#restartTimer();
      operation()
        .finally(() => {
          this.#pending.delete(reject);
          this.#hasTimedOut &&= this.#pending.size > 0;
          this.#restartTimer();
        })
        .then(resolve, reject);
    });
  }

  #restartTimer(): void {
    clearTimeout(this.#timer);
    if (this.#pending.size === 0) return;
    this.#timer = setTimeout(() => {
      this.#hasTimedOut = true;
      for (const reject of this.#pending) reject(new StorageTimeoutError(`no result within ${STORAGE_TIMEOUT_MS} ms`));
    }, STORAGE_TIMEOUT_MS);
  }
}
