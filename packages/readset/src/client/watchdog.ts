import { HEDGE_DELAY_MS, type Dialer } from "./dial.js";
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
  leaveServer(successor: DialedSocket | undefined): void;
}

/**
 * Leaves a server that has been silent for too long, and does so early only if another one answers first. A short fixed
 * timeout would make clients reconnect whenever the whole cluster or their own network is slow.
 */
export class Watchdog {
  #connection: WatchedConnection | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #silence: AbortController | undefined;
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
    this.#connection = undefined;
    this.#endSilence();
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
    const timeoutMs = this.#timeoutFactor * connection.heartbeatIntervalMs * 1.25; // half of maxStalenessMs
    // After a stall of this process, the timer precedes the waiting messages. They precede a second timer.
    const handleTimeout = () => (this.#timer = setTimeout(() => void this.#handleSilence(connection), 0));
    this.#timer = setTimeout(handleTimeout, timeoutMs);
  }

  async #handleSilence(connection: WatchedConnection): Promise<void> {
    const { signal } = (this.#silence = new AbortController());
    const leaveServer = (successor?: DialedSocket) => {
      this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
      connection.leaveServer(successor);
    };
    connection.sendPing();
    const pingTimeout = new Promise<void>((resolve) => {
      signal.addEventListener("abort", () => resolve());
      const handleTimeout = () => {
        this.#timer = setTimeout(() => leaveServer(), this.#timeoutFactor * this.dialer.maxStalenessMs);
        resolve();
      };
      this.#timer = setTimeout(handleTimeout, HEDGE_DELAY_MS + REPAIR_ROUND_TRIP_COUNT * this.dialer.roundTripMs);
    });
    const race = {
      listCandidates: () => connection.listCandidates(),
      isAcceptable: ({ hello }: DialedSocket) => !hello.avoid,
      acceptsAny: true,
      isUrgent: true,
      mayBeBalanced: connection.listCandidates().length === 1,
    };
    const successor = await this.dialer.runRace(race, signal).catch(() => undefined);
    await pingTimeout;
    if (signal.aborted) successor?.close();
    else if (successor) leaveServer(successor);
  }

  #endSilence(): void {
    clearTimeout(this.#timer);
    this.#silence?.abort();
    this.#silence = undefined;
  }
}
