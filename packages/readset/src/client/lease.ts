import type { HeartbeatLine, PingLine } from "./protocol.js";

const DEFAULT_MAX_STALENESS_MS = 2000;
const MAX_STALENESS_RANGE_MS = [1000, 3_600_000] as const;
/** The clocks of a client and a server may drift apart by one part in this many. */
const DRIFT_DIVISOR = 1000;
/** Exceeds the usual difference between the readings of two clocks. */
const CLOCK_TOLERANCE_MS = 10;

export function checkMaxStaleness(maxStalenessMs: number = DEFAULT_MAX_STALENESS_MS): number {
  const [minMs, maxMs] = MAX_STALENESS_RANGE_MS;
  if (!Number.isInteger(maxStalenessMs) || maxStalenessMs < minMs || maxStalenessMs > maxMs) {
    throw new RangeError(`maxStalenessMs must be an integer from ${minMs} to ${maxMs}, got ${maxStalenessMs}`);
  }
  return maxStalenessMs;
}

/**
 * A monotonic clock that also counts the time for which the device was suspended. Only the time of day shows that, so
 * each forward step of the time of day counts too, which can only shorten a lease.
 */
export class LeaseClock {
  #lastOffsetMs = Date.now() - performance.now();
  #suspendedMs = 0;

  readMs(): number {
    const nowMs = performance.now();
    const stepMs = Date.now() - nowMs - this.#lastOffsetMs;
    if (Math.abs(stepMs) > CLOCK_TOLERANCE_MS) {
      this.#suspendedMs += Math.max(0, stepMs);
      this.#lastOffsetMs += stepMs;
    }
    return Math.floor(nowMs + this.#suspendedMs);
  }
}

/**
 * Computes until when the results of one connection are current, and when to ping. It does no I/O. "Freshness" in
 * docs/protocol.md specifies it, with test vectors.
 */
export class Lease {
  /** The delay of the last heartbeat, without the allowance for drift. */
  roundTripMs = 0;

  /** When the server's clock showed `serverMs`, the client's showed at least `clientMs`. */
  #anchor: { clientMs: number; serverMs: number } | undefined;
  /** Of the last renewal, on the server's clock. */
  #completeMs: number | undefined;
  #ping = { id: 0, sentAtMs: 0, delayMs: 0, isPending: false };
  /** Of the last ping, or of a later heartbeat whose delay was near the one that it has reported. */
  #matchedAtMs = 0;
  /** Since the last ping. */
  #minRoundTripMs = Infinity;

  constructor(readonly maxStalenessMs: number) {}

  /** The time from which results are stale. */
  get expiryMs(): number {
    return this.#completeMs === undefined ? -Infinity : this.toClientTime(this.#completeMs) + this.maxStalenessMs;
  }

  /** Returns a ping that the caller must send. */
  createPing(nowMs: number, delayMs: number): PingLine {
    const id = this.#ping.id + 1;
    this.#ping = { id, sentAtMs: nowMs, delayMs, isPending: true };
    // The first ping reports no delay, so any differing one is due.
    [this.#matchedAtMs, this.#minRoundTripMs] = [id === 1 ? -Infinity : nowMs, Infinity];
    return { type: "ping", id, ...(delayMs > 0 && { delayMs }) };
  }

  /** Returns a ping that the caller must send, if one is due. */
  recordHeartbeat(nowMs: number, { id, timeMs, lagMs }: HeartbeatLine): PingLine | undefined {
    const ping = this.#ping;
    if (timeMs === undefined) return undefined;
    if (ping.isPending && id === ping.id) {
      ping.isPending = false;
      if (ping.sentAtMs > this.toClientTime(timeMs)) this.#anchor = { clientMs: ping.sentAtMs, serverMs: timeMs };
    }
    if (lagMs !== undefined) this.#completeMs = timeMs - lagMs;
    if (ping.isPending) return undefined;
    const delayMs = Math.max(1, nowMs - this.toClientTime(timeMs));
    this.roundTripMs = Math.max(0, nowMs - this.#anchor!.clientMs - (timeMs - this.#anchor!.serverMs));
    const [toleranceMs, pingAgeMs] = [Math.floor(this.maxStalenessMs / 10), nowMs - ping.sentAtMs];
    this.#minRoundTripMs = Math.min(this.#minRoundTripMs, this.roundTripMs);
    const differenceMs = Math.abs(delayMs - ping.delayMs);
    if (differenceMs <= toleranceMs) this.#matchedAtMs = nowMs;
    // A stall delays the heartbeats of all clients of a link or process. Their pings would keep it congested, so only a
    // lasting difference counts. See journal/stalled-clients.md.
    const hasChanged =
      differenceMs > toleranceMs &&
      nowMs - this.#matchedAtMs >= Math.floor(this.maxStalenessMs ** 2 / (2 * differenceMs));
    // A first ping is often slow only because many clients connect at once.
    const mayImprove = this.#minRoundTripMs > Math.floor(toleranceMs / 10);
    const isDue =
      (mayImprove && pingAgeMs >= 2 ** (ping.id - 1) * this.maxStalenessMs) ||
      (hasChanged && pingAgeMs >= Math.floor(this.maxStalenessMs / 4)) ||
      (ping.delayMs > toleranceMs && pingAgeMs >= 10 * this.maxStalenessMs);
    return isDue ? this.createPing(nowMs, delayMs) : undefined;
  }

  /** Rounds down. */
  toClientTime(serverMs: number): number {
    if (!this.#anchor) return -Infinity;
    const elapsedMs = serverMs - this.#anchor.serverMs;
    return this.#anchor.clientMs + elapsedMs - Math.ceil(Math.abs(elapsedMs) / DRIFT_DIVISOR);
  }
}
