import type { MutationStorage } from "./storage.js";

const STORAGE_TIMEOUT_MS = 5000;
/** Applies until the first listing of keys, which opens the storage. */
const OPEN_TIMEOUT_MS = 20_000;
/** Time is counted in ticks, so that a suspension of the process counts as one. */
const TICK_MS = 1000;

/** The error of an operation that has started, and may still take effect. */
export class StorageTimeoutError extends Error {}

/**
 * Rejects the pending operations of a storage that has completed none for `STORAGE_TIMEOUT_MS`. Until they have
 * completed it starts no other, which one of them could overwrite.
 */
export class TimedStorage implements MutationStorage {
  /** The `reject` function of each pending operation. */
  readonly #pending = new Set<(error: Error) => void>();
  /** Called once no operation is pending. */
  readonly #idleCallbacks: (() => void)[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;
  #hasTimedOut = false;
  #timeoutMs = OPEN_TIMEOUT_MS;

  constructor(private readonly items: MutationStorage) {}

  /** Returns undefined unless operations that timed out may still take effect. The promise resolves once they have ended. */
  waitForTimedOutOperations(): Promise<void> | undefined {
    return this.#hasTimedOut ? new Promise((resolve) => this.#idleCallbacks.push(resolve)) : undefined;
  }

  getAllKeys(): Promise<readonly string[]> {
    return this.runOperation(async () => {
      const keys = await this.items.getAllKeys();
      this.#timeoutMs = STORAGE_TIMEOUT_MS;
      return keys;
    });
  }

  getItem(key: string): Promise<string | null | undefined> {
    return this.runOperation(async () => this.items.getItem(key));
  }

  setItem(key: string, value: string): Promise<void> {
    return this.runOperation(async () => this.items.setItem(key, value));
  }

  removeItem(key: string): Promise<void> {
    return this.runOperation(async () => this.items.removeItem(key));
  }

  runOperation<T>(operation: () => Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.#hasTimedOut) throw new Error(`an earlier operation has had no result for ${this.#timeoutMs} ms`);
      if (this.#pending.add(reject).size === 1) this.#restartTimer();
      operation()
        .finally(() => {
          this.#pending.delete(reject);
          this.#hasTimedOut &&= this.#pending.size > 0;
          if (this.#pending.size === 0) for (const callback of this.#idleCallbacks.splice(0)) callback();
          this.#restartTimer();
        })
        .then(resolve, reject);
    });
  }

  #restartTimer(elapsedMs = 0): void {
    clearTimeout(this.#timer);
    if (this.#pending.size === 0) return;
    this.#timer = setTimeout(() => {
      if (elapsedMs + TICK_MS < this.#timeoutMs) return this.#restartTimer(elapsedMs + TICK_MS);
      this.#hasTimedOut = true;
      for (const reject of this.#pending) reject(new StorageTimeoutError(`no result within ${this.#timeoutMs} ms`));
    }, TICK_MS);
  }
}
