/** Releases a lock, and resolves once another client can acquire it. */
export type ReleaseLock = () => Promise<void>;

/**
 * Acquires the lock `name`, or resolves to undefined if it is held. The lock must exclude every client that can reach
 * the storage, also in this process, and must be released when its process ends.
 */
export type TryLock = (name: string) => Promise<ReleaseLock | undefined>;

const MAX_LOCK_RETRY_COUNT = 20;

/** Returns undefined unless the runtime has locks that reach every client of the app. */
export function getRuntimeLock(): TryLock | undefined {
  const { locks, product } = (globalThis.navigator as Partial<Navigator> | undefined) ?? {};
  // Node.js is no secure context, and its Web Locks cover only one process.
  if (locks && globalThis.isSecureContext) return (name) => tryWebLock(locks, name);
  // An app has one process, and no other app can reach its storage.
  return product === "ReactNative" ? tryProcessLock : undefined;
}

/** Acquires each of the locks `names` that is free, or none if it rejects. */
export async function acquireFreeLocks(tryLock: TryLock, names: readonly string[]): Promise<Map<string, ReleaseLock>> {
  const locks = new Map<string, ReleaseLock>();
  try {
    // While one request evicts a page from the back/forward cache, Chromium refuses requests for that page's other locks.
    for (let retryCount = 0; retryCount <= (locks.size > 0 ? MAX_LOCK_RETRY_COUNT : 0); retryCount++) {
      for (const name of names.filter((name) => !locks.has(name))) {
        const release = await tryLock(name);
        if (release) locks.set(name, release);
      }
    }
    return locks;
  } catch (error) {
    await releaseLocks(locks);
    throw error;
  }
}

/** A lock whose release fails stays held until its process ends. */
export async function releaseLocks(locks: ReadonlyMap<string, ReleaseLock>): Promise<void> {
  await Promise.allSettled([...locks.values()].map(async (release) => release()));
}

/** A browser releases the locks of a tab that closes, reloads or crashes. */
function tryWebLock(webLocks: LockManager, name: string): Promise<ReleaseLock | undefined> {
  return new Promise((resolve, reject) => {
    const released: Promise<unknown> = webLocks
      .request(name, { ifAvailable: true }, (lock) => {
        if (!lock) return resolve(undefined);
        return new Promise<void>((release) => {
          resolve(async () => {
            release();
            await released;
          });
        });
      })
      .catch(reject);
  });
}

export function tryProcessLock(name: string): Promise<ReleaseLock | undefined> {
  // The set is global, since a process may load several copies of this package.
  const heldNames = ((globalThis as Record<symbol, Set<string>>)[Symbol.for("readset.locks")] ??= new Set());
  if (heldNames.has(name)) return Promise.resolve(undefined);
  heldNames.add(name);
  return Promise.resolve(() => Promise.resolve(void heldNames.delete(name)));
}
