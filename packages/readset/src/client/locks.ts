/** Releases a lock, and resolves once another client can take it. */
export type ReleaseLock = () => Promise<void>;

const MAX_LOCK_RETRY_COUNT = 20;

/** The locks of a runtime without Web Locks, such as React Native or a page on plain HTTP. */
const processLocks = new Set<string>();

/** Reports whether a lock excludes every client that can reach the storage. Node's Web Locks cover one process. */
export function areLocksExclusive(): boolean {
  return globalThis.isSecureContext && getWebLocks() !== undefined;
}

function getWebLocks(): LockManager | undefined {
  return (globalThis.navigator as Partial<Navigator> | undefined)?.locks;
}

/**
 * Takes those of the locks `names` that are free, in one step, so that two tabs that start together do not each get
 * some. A browser releases a tab's locks when it closes, reloads or crashes.
 */
export async function acquireFreeLocks(names: readonly string[]): Promise<Map<string, ReleaseLock>> {
  const webLocks = getWebLocks();
  const releases = webLocks ? await tryWebLocks(webLocks, names) : names.map(tryProcessLock);
  return new Map(releases.flatMap((release, index) => (release ? [[names[index]!, release]] : [])));
}

/** Only several `names` need the global lock, which a suspended tab may hold. */
async function tryWebLocks(webLocks: LockManager, names: readonly string[]): Promise<(ReleaseLock | undefined)[]> {
  const tryAllLocks = async () => {
    const releases = await Promise.all(names.map((name) => tryWebLock(webLocks, name)));
    if (!releases.some(Boolean)) return releases;
    // While one request evicts a page from the back/forward cache, Chromium refuses those for the page's other locks.
    // Each retry is a round trip to the browser. A hidden tab would throttle a timer while it holds the global lock.
    for (let retryCount = 0; retryCount < MAX_LOCK_RETRY_COUNT && !releases.every(Boolean); retryCount++) {
      await Promise.all(names.map(async (name, index) => (releases[index] ??= await tryWebLock(webLocks, name))));
    }
    return releases;
  };
  return names.length > 1 ? webLocks.request("readset", tryAllLocks) : tryAllLocks();
}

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

function tryProcessLock(name: string): ReleaseLock | undefined {
  if (processLocks.has(name)) return undefined;
  processLocks.add(name);
  return () => Promise.resolve(void processLocks.delete(name));
}
