import { setImmediate } from "node:timers/promises";
import type { MutationStorage } from "readset/client";
import { tryProcessLock } from "../../src/client/locks";

/** One process's view of `items`. */
export class MemoryStorage implements MutationStorage {
  /** Runs before each write, which it may delay or fail. */
  beforeWrite: (value: string | undefined) => Promise<void> | void = () => undefined;
  readonly tryLock = tryProcessLock;
  #hasCrashed = false;

  constructor(readonly items = new Map<string, string>()) {}

  /** Discards every write that has not completed. */
  crash(): void {
    this.#hasCrashed = true;
  }

  /** Fails every `setItem`, as a storage does whose quota is used up. */
  refuseGrowth(): void {
    this.beforeWrite = (value) => (value === undefined ? undefined : Promise.reject(new Error("quota exceeded")));
  }

  /** Delays every write until the returned function is called. */
  holdWrites(): () => void {
    let finishWrites: () => void;
    const finished = new Promise<void>((resolve) => (finishWrites = resolve));
    this.beforeWrite = () => finished;
    return () => finishWrites();
  }

  listRecords(): string[] {
    return [...this.items].filter(([key]) => !/claim|reserve/.test(key)).map(([, value]) => value);
  }

  /** In reverse, since a storage promises no order. */
  getAllKeys(): Promise<string[]> {
    return setImmediate([...this.items.keys()].reverse());
  }

  getItem(key: string): Promise<string | null> {
    return setImmediate(this.items.get(key) ?? null);
  }

  async setItem(key: string, value: string): Promise<void> {
    await this.beforeWrite(value);
    if (!this.#hasCrashed) this.items.set(key, value);
  }

  async removeItem(key: string): Promise<void> {
    await this.beforeWrite(undefined);
    if (!this.#hasCrashed) this.items.delete(key);
  }
}
