import type { DialedSocket } from "./dial.js";
import type { Path } from "./path.js";

/** How long a heartbeat may be overdue before the server is pinged. */
export const PING_DELAY_MS = 100;
/** How long the ping may be unanswered before the next server is probed. */
export const PROBE_DELAY_MS = 150;
/** If the probe gets no answer either, the socket is dead after this many more heartbeat intervals. */
const PROBE_INTERVAL_COUNT = 1.5;
/** The least time for which the client stays while no server answers, whatever the heartbeat interval. */
const MIN_PROBE_TIMEOUT_MS = 2200;
/** If this process was the one that stalled, the server's messages are waiting and need no longer than this. */
export const RECHECK_DELAY_MS = 20;
const MAX_TIMEOUT_FACTOR = 32;

export interface WatchedConnection {
  readonly heartbeatIntervalMs: number;
  sendPing(): void;
  /** Connects to the server that the client would move to. It tries further ones while `isSilent`. */
  probeNextServer(isSilent: () => boolean): Promise<DialedSocket | undefined>;
  /** The connection must use or close `probe`. */
  leaveServer(probe: DialedSocket | undefined): void;
}

/**
 * Leaves a server that has been silent for too long, and does so early only if another one answers meanwhile. A short
 * fixed timeout would make clients reconnect whenever the whole cluster or their own network is slow. On a slow path one
 * lost packet is a long silence, so the path's allowance adds to every timeout.
 */
export class Watchdog {
  #connection: WatchedConnection | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Identifies the current silence. */
  #silenceCount = 0;
  #probe: DialedSocket | undefined;
  /**
   * A browser shows nothing of a message until all of it has arrived, so on a very slow link even one part of a
   * result looks like silence. The factor grows while connections time out before their first heartbeat.
   */
  #timeoutFactor = 1;
  #hasSeenHeartbeat = false;
  /** The times of the first and last of the latest updates that each arrived within a heartbeat interval. */
  #busyPeriod: { start: number; end: number } | undefined;

  constructor(private readonly path: Path) {}

  start(connection: WatchedConnection): void {
    this.#connection = connection;
    this.#hasSeenHeartbeat = false;
    this.#busyPeriod = undefined;
  }

  stop(): void {
    this.#connection = undefined;
    this.#endSilence();
  }

  recordHeartbeat(): void {
    this.#hasSeenHeartbeat = true;
    this.#timeoutFactor = 1;
  }

  /** A busy connection gets no heartbeats, so a heartbeat interval of updates that are not overdue counts as one. */
  recordUpdate(): void {
    const [busyPeriod, intervalMs] = [this.#busyPeriod, this.#connection?.heartbeatIntervalMs ?? Infinity];
    const end = performance.now();
    const start = busyPeriod && end - busyPeriod.end <= intervalMs ? busyPeriod.start : end;
    this.#busyPeriod = { start, end };
    if (end - start >= intervalMs) this.recordHeartbeat();
  }

  /** Follows each part of a message, and the lines of the last. */
  recordMessage(): void {
    const connection = this.#connection;
    if (!connection) return;
    this.#endSilence();
    if (this.path.takeDuePing()) connection.sendPing();
    this.#setTimer(this.#timeoutFactor * (connection.heartbeatIntervalMs + PING_DELAY_MS), () => {
      const pingedAt = performance.now();
      connection.sendPing();
      this.#setTimer(PROBE_DELAY_MS + this.path.allowanceMs, () => void this.#probeNextServer(connection, pingedAt));
    });
  }

  /** The probe measures the path anew, since that may be what has changed. */
  async #probeNextServer(connection: WatchedConnection, pingedAt: number): Promise<void> {
    const silenceCount = this.#silenceCount;
    const getRemainingMs = () => pingedAt + PROBE_DELAY_MS + this.path.allowanceMs - performance.now();
    const probeTimeoutMs = Math.max(PROBE_INTERVAL_COUNT * connection.heartbeatIntervalMs, MIN_PROBE_TIMEOUT_MS);
    const finalDelayMs = this.#timeoutFactor * probeTimeoutMs;
    this.#leaveAfter(finalDelayMs, connection);
    const probe = await connection.probeNextServer(() => this.#silenceCount === silenceCount);
    if (!probe) return;
    this.path.recordHandshake(probe.handshakeMs);
    if (this.#silenceCount !== silenceCount) return probe.close();
    this.#probe = probe;
    // A busy server makes a slow handshake too, but answers some pings quickly.
    for (let isAnswered = true; isAnswered && this.#probe === probe && getRemainingMs() > 0;) {
      this.#leaveAfter(getRemainingMs() + finalDelayMs, connection);
      isAnswered = await probe.measureRoundTrip(this.path, getRemainingMs());
    }
    if (this.#probe === probe && probe.isOpen) this.#leaveAfter(0, connection);
  }

  #leaveAfter(delayMs: number, connection: WatchedConnection): void {
    this.#setTimer(delayMs, () => {
      this.#setTimer(RECHECK_DELAY_MS, () => {
        if (!this.#hasSeenHeartbeat) this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
        const probe = this.#probe?.isOpen ? this.#probe : undefined;
        this.#probe = undefined;
        connection.leaveServer(probe);
      });
    });
  }

  #endSilence(): void {
    clearTimeout(this.#timer);
    this.#silenceCount++;
    this.#probe?.close();
    this.#probe = undefined;
  }

  #setTimer(delayMs: number, callback: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}
