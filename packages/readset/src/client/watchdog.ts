import { HEDGE_DELAY_MS, type Dialer } from "./dial.js";
import type { LeaseClock } from "./lease.js";
import type { Server } from "./servers.js";
import type { DialedSocket } from "./socket.js";
import { StallTolerantTimer } from "./timer.js";

/** How many round trips TCP may need to repair lost packets, which are no reason to leave a server. */
const REPAIR_ROUND_TRIP_COUNT = 5;

export interface WatchedConnection {
  readonly heartbeatIntervalMs: number;
  sendPing(): void;
  listCandidates(): readonly Server[];
  /** The connection must use or close `successor`. */
  leaveServer(successor: DialedSocket): void;
  /** As `leaveServer`, but only the direction towards the server has stalled. */
  replaceSocket(successor: DialedSocket): void;
  /** No server has answered. */
  giveUp(): void;
}

/**
 * Leaves a server that has been silent for too long, and does so early only if another one answers first. A short fixed
 * timeout would make clients reconnect whenever the whole cluster or their own network is slow.
 */
export class Watchdog {
  #connection: WatchedConnection | undefined;
  readonly #timer: StallTolerantTimer;
  /** Ends the race of the current silence. */
  #silence: AbortController | undefined;
  /**
   * A browser shows nothing of a message until all of it has arrived, so on a very slow link even one part of a result
   * looks like silence. The factor doubles with each connection that times out, until `recordTimelyRenewal`.
   */
  #timeoutFactor = 1;
  /** When the last message arrived, on `clock`. */
  #lastMessageMs = 0;
  /** Set from the ping of a silence until the next message. */
  #pingTimeoutMs: number | undefined;
  /**
   * Set while the ping of a long silence is unanswered. Each direction of TCP backs off by itself, so the client's lines
   * may wait for as long again as the outage has lasted. A renewal that was sent before `outageMs` shows such an outage.
   * A server that was paused has sent none, and only has the pings of all its clients to read.
   */
  #uplinkCheck: { pongDeadlineMs: number; outageMs: number; hasOutage?: boolean; race?: AbortController } | undefined;

  constructor(
    private readonly dialer: Dialer,
    private readonly clock: LeaseClock,
  ) {
    this.#timer = new StallTolerantTimer(dialer.maxStalenessMs / 2);
  }

  start(connection: WatchedConnection): void {
    this.#connection = connection;
  }

  stop(): void {
    this.#connection = undefined;
    this.#endSilence();
    this.recordPong();
  }

  recordPong(): void {
    this.#pingTimeoutMs = undefined;
    this.#stopUplinkCheck();
  }

  /**
   * Takes the time on `clock` at which the server sent a renewal. A pong that only waits behind a download precedes every
   * later renewal, and so starts no race.
   */
  recordRenewal(sentAtMs: number): void {
    this.#recordArrival(); // `recordMessage` follows the lines of a message
    const [check, connection] = [this.#uplinkCheck, this.#connection];
    if (!check || !connection || check.race) return;
    check.hasOutage ||= sentAtMs < check.outageMs;
    if (!check.hasOutage || sentAtMs < check.pongDeadlineMs) return;
    const { signal } = (check.race = new AbortController());
    void this.#findSuccessor(connection, signal).then((successor) => {
      if (signal.aborted) successor?.close();
      else if (successor) connection.replaceSocket(successor);
    });
  }

  /** Reports that a connection has stayed current beyond its first results. */
  recordTimelyRenewal(): void {
    this.#timeoutFactor = 1;
  }

  /** Follows each part of a message. */
  recordMessage(): void {
    const connection = this.#connection;
    this.#endSilence();
    if (!connection) return;
    this.#recordArrival();
    const timeoutMs = this.#timeoutFactor * connection.heartbeatIntervalMs * 1.25; // half of maxStalenessMs
    this.#timer.start(timeoutMs, () => this.#runAfter(this.#getBackoffMs(), () => this.#handleSilence(connection)));
  }

  /** It precedes the ping, which adds to a congestion too. */
  #getBackoffMs(): number {
    const { recentStepCount, maxStalenessMs } = this.dialer;
    return recentStepCount === 0 ? 0 : Math.min(this.dialer.getStep(recentStepCount, 1, true).delayMs, maxStalenessMs);
  }

  #handleSilence(connection: WatchedConnection): void {
    connection.sendPing();
    // A dial takes up to three round trips, so the race needs only that much of the ping's timeout. On a late or lossy
    // path, most silences end before then.
    const pingTimeoutMs = HEDGE_DELAY_MS + REPAIR_ROUND_TRIP_COUNT * this.dialer.roundTripMs;
    this.#pingTimeoutMs = pingTimeoutMs;
    const raceMs = Math.min(pingTimeoutMs, 3 * HEDGE_DELAY_MS);
    this.#runAfter(pingTimeoutMs - raceMs, () => void this.#leaveSilentServer(connection, raceMs));
  }

  /** Ends the connection after a race, unless the silence ends first. */
  async #leaveSilentServer(connection: WatchedConnection, pingTimeLeftMs: number): Promise<void> {
    const { signal } = (this.#silence = new AbortController());
    const pingDeadline = performance.now() + pingTimeLeftMs;
    const successor = await this.#findSuccessor(connection, signal);
    if (signal.aborted) return successor?.close();
    signal.addEventListener("abort", () => successor?.close());
    const deadline = pingDeadline + (successor ? 0 : this.#timeoutFactor * this.dialer.maxStalenessMs);
    this.#timer.start(Math.max(0, deadline - performance.now()), () => {
      this.#silence = undefined;
      this.#timeoutFactor *= 2;
      if (successor) connection.leaveServer(successor);
      else connection.giveUp();
    });
  }

  #findSuccessor(connection: WatchedConnection, signal: AbortSignal): Promise<DialedSocket | undefined> {
    const race = {
      listCandidates: () => connection.listCandidates(),
      isAcceptable: ({ hello }: DialedSocket) => !hello.avoid,
      acceptsAny: true,
      isUrgent: true,
      usesBackoff: true,
      mayBeBalanced: connection.listCandidates().length === 1,
    };
    return this.dialer.runRace(race, signal).catch(() => undefined);
  }

  /** Starts the check of the uplink at the end of a long silence. */
  #recordArrival(): void {
    const nowMs = this.clock.readMs();
    if (this.#pingTimeoutMs !== undefined && nowMs - this.#lastMessageMs > this.dialer.maxStalenessMs) {
      this.#stopUplinkCheck();
      this.#uplinkCheck = {
        pongDeadlineMs: nowMs + this.#pingTimeoutMs,
        outageMs: nowMs - this.dialer.maxStalenessMs / 2,
      };
    }
    [this.#lastMessageMs, this.#pingTimeoutMs] = [nowMs, undefined];
  }

  #stopUplinkCheck(): void {
    this.#uplinkCheck?.race?.abort();
    this.#uplinkCheck = undefined;
  }

  /** Sets no timer for a delay of 0, since each takes a second in a hidden tab. */
  #runAfter(delayMs: number, callback: () => void): void {
    if (delayMs > 0) this.#timer.start(delayMs, callback);
    else callback();
  }

  #endSilence(): void {
    this.#timer.stop();
    this.#silence?.abort();
    this.#silence = undefined;
  }
}
