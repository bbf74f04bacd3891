import { DIAL_TIMEOUT_MS, HEDGE_DELAY_MS, type Dialer } from "./dial.js";
import type { Server } from "./servers.js";
import type { DialedSocket } from "./socket.js";

/** How many round trips TCP may need to repair lost packets, which are no reason to leave a server. */
const REPAIR_ROUND_TRIP_COUNT = 5;
const MAX_TIMEOUT_FACTOR = 32;

export interface WatchedConnection {
  readonly heartbeatIntervalMs: number;
  sendPing(): void;
  listCandidates(): readonly Server[];
  /** The connection must use or close `successor`. */
  leaveServer(successor: DialedSocket): void;
  /** No server has answered yet. The connection must use the winner of `race`, or abort it. */
  giveUp(race: PendingRace): void;
}

export interface PendingRace {
  readonly winner: Promise<DialedSocket | undefined>;
  /** Also closes the winner. */
  abort(): void;
}

/**
 * Leaves a server that has been silent for too long, and does so early only if another one answers first. A short fixed
 * timeout would make clients reconnect whenever the whole cluster or their own network is slow.
 */
export class Watchdog {
  #connection: WatchedConnection | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #race: PendingRace | undefined;
  #pingedAt = 0;
  /** The server last ended a silence during a race at `endedAt`, and `backoffMs` delays the next. */
  #falseAlarm: { endedAt: number; backoffMs: number } | undefined;
  /**
   * A browser shows nothing of a message until all of it has arrived, so on a very slow link even one part of a result
   * looks like silence. The factor doubles with each connection that times out, until `recordTimelyRenewal`.
   */
  #timeoutFactor = 1;

  constructor(private readonly dialer: Dialer) {}

  start(connection: WatchedConnection): void {
    this.#connection = connection;
  }

  stop(): void {
    this.#connection = this.#falseAlarm = undefined;
    this.#endSilence();
  }

  /** Reports that a connection has stayed current beyond its first results. */
  recordTimelyRenewal(): void {
    this.#timeoutFactor = 1;
  }

  /** Follows each part of a message. */
  recordMessage(): void {
    const connection = this.#connection;
    if (this.#race) {
      // The cause may be a busy proxy or network, which the dials of its clients would keep busy.
      const endedAt = performance.now();
      this.#falseAlarm = { endedAt, backoffMs: Math.min(2 * (endedAt - this.#pingedAt), this.dialer.maxStalenessMs) };
    }
    this.#endSilence();
    if (!connection) return;
    const timeoutMs = this.#timeoutFactor * connection.heartbeatIntervalMs * 1.25; // half of maxStalenessMs
    // After a stall of this process, the timer precedes the waiting messages. They precede a second timer.
    this.#setTimer(timeoutMs, () => this.#setTimer(0, () => this.#handleSilence(connection)));
  }

  #handleSilence(connection: WatchedConnection): void {
    connection.sendPing();
    // A dial takes up to three round trips, so the race needs only that much of the ping's timeout. On a late or lossy
    // path, most silences end before then.
    const pingTimeoutMs = HEDGE_DELAY_MS + REPAIR_ROUND_TRIP_COUNT * this.dialer.roundTripMs;
    const raceMs = Math.min(pingTimeoutMs, 3 * HEDGE_DELAY_MS);
    this.#pingedAt = performance.now();
    const alarm = this.#falseAlarm;
    const backoffMs = alarm && this.#pingedAt - alarm.endedAt < DIAL_TIMEOUT_MS ? alarm.backoffMs : 0;
    const delayMs = pingTimeoutMs - raceMs + backoffMs;
    if (delayMs > 0) this.#setTimer(delayMs, () => this.#startRace(connection, raceMs, backoffMs));
    else this.#startRace(connection, raceMs, 0);
  }

  #startRace(connection: WatchedConnection, pingTimeLeftMs: number, backoffMs: number): void {
    const silence = new AbortController();
    const winner = this.dialer
      .runRace(
        {
          listCandidates: () => connection.listCandidates(),
          isAcceptable: ({ hello }) => !hello.avoid,
          acceptsAny: true,
          isUrgent: true,
          mayBeBalanced: connection.listCandidates().length === 1,
        },
        silence.signal,
      )
      .catch(() => undefined);
    const abort = () => {
      silence.abort();
      void winner.then((dialed) => dialed?.close());
    };
    const race = (this.#race = { winner, abort });
    const handOver = () => {
      this.#race = undefined;
      this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
    };
    this.#setTimer(pingTimeLeftMs, () => {
      this.#setTimer(this.#timeoutFactor * this.dialer.maxStalenessMs - backoffMs, () => {
        handOver();
        connection.giveUp(race);
      });
      void winner.then((successor) => {
        if (!successor || this.#race !== race) return;
        handOver();
        connection.leaveServer(successor);
      });
    });
  }

  #setTimer(delayMs: number, callback: () => void): void {
    this.#timer = setTimeout(callback, delayMs);
  }

  #endSilence(): void {
    clearTimeout(this.#timer);
    this.#race?.abort();
    this.#race = undefined;
  }
}
