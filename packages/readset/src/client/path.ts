/**
 * On a path of up to this round trip, TCP repairs a loss before the client leaves a silent server. Each further
 * millisecond allows `ALLOWANCE_FACTOR` more of silence, up to `MAX_ALLOWANCE_MS`. See journal/slow-paths.md.
 */
const GOOD_ROUND_TRIP_MS = 50;
const ALLOWANCE_FACTOR = 50;
const MAX_ALLOWANCE_MS = 6000;
/** After this many failed dials in a row, a handshake gets the most: the path may be too slow to be measured. */
const MAX_FAILED_DIAL_COUNT = 3;
/** While the path is slow, pings look for an improvement at intervals that double between these. */
const MIN_PING_INTERVAL_MS = 500;
const MAX_PING_INTERVAL_MS = 16_000;
/** Above the ids of the pings of a lease. */
export const MIN_PATH_PING_ID = 2 ** 40;

/**
 * Estimates the round trip of the client's own network. Only a handshake raises the estimate, and any faster ping lowers
 * it, so a server that becomes slow does not lengthen the wait for itself.
 */
export class Path {
  #roundTripMs = 0;
  #failedDialCount = 0;
  #pingIntervalMs = 0;
  #nextPingAt = 0;

  constructor(readonly maxStalenessMs = 2000) {}

  get roundTripMs(): number {
    return this.#roundTripMs;
  }

  /** How much longer than on a good path the client waits for a server. */
  get allowanceMs(): number {
    if (this.#failedDialCount >= MAX_FAILED_DIAL_COUNT) return MAX_ALLOWANCE_MS;
    return Math.min(ALLOWANCE_FACTOR * Math.max(0, this.#roundTripMs - GOOD_ROUND_TRIP_MS), MAX_ALLOWANCE_MS);
  }

  /** Takes the time of at least two round trips. */
  recordHandshake(durationMs: number): void {
    this.#roundTripMs = durationMs / 2;
    this.#pingIntervalMs = MIN_PING_INTERVAL_MS;
    this.#nextPingAt = 0;
    this.#failedDialCount = 0;
  }

  recordFailedDial(): void {
    this.#failedDialCount++;
  }

  /** Returns a ping whose id is its time. */
  createPing(): { type: "ping"; id: number } {
    return { type: "ping", id: MIN_PATH_PING_ID + Math.floor(performance.now()) };
  }

  recordPong(id: number): void {
    this.#roundTripMs = Math.min(this.#roundTripMs, getPingAgeMs(id));
  }

  /** Returns whether the caller must send a ping. */
  takeDuePing(): boolean {
    if (this.#roundTripMs <= GOOD_ROUND_TRIP_MS || performance.now() < this.#nextPingAt) return false;
    this.#nextPingAt = performance.now() + this.#pingIntervalMs;
    this.#pingIntervalMs = Math.min(2 * this.#pingIntervalMs, MAX_PING_INTERVAL_MS);
    return true;
  }
}

/** Returns the time since `Path.createPing` returned `id`. */
export function getPingAgeMs(id: number): number {
  return performance.now() - (id - MIN_PATH_PING_ID);
}
