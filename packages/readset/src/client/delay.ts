import type { Path } from "./path.js";
import type { ClientLine } from "./protocol.js";
import { PING_DELAY_MS, PROBE_DELAY_MS, RECHECK_DELAY_MS } from "./watchdog.js";

/** The server's own pings wait behind a long download, and it drops a client from which it reads nothing for 40 s. */
const KEEPALIVE_INTERVAL_MS = 10_000;

/**
 * Tells when the updates of one connection may be late, because the server is silent or a large message is in their way.
 * Unlike the decision to leave a server, this gets no allowance for a slow path.
 */
export class DelayMonitor {
  /** Lasts until a ping is answered in time, since the messages before that answer may be old. */
  isDelayed = false;

  readonly #maxDelayMs: number;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #lastPing = { id: 0, sentAt: 0 };
  #hasTimelyPong = false;

  constructor(
    heartbeatIntervalMs: number,
    private readonly path: Path,
    private readonly send: (line: ClientLine) => void,
    private readonly onChange: () => void,
  ) {
    this.#maxDelayMs = heartbeatIntervalMs + PING_DELAY_MS + PROBE_DELAY_MS;
  }

  stop(): void {
    clearTimeout(this.#timer);
  }

  recordPart(): void {
    if (this.isDelayed && performance.now() - this.#lastPing.sentAt >= KEEPALIVE_INTERVAL_MS) this.#sendPing();
  }

  recordPong(id: number): void {
    if (!this.isDelayed || id !== this.#lastPing.id) return;
    this.#hasTimelyPong = performance.now() - this.#lastPing.sentAt <= this.#maxDelayMs;
    if (!this.#hasTimelyPong) this.#sendPing();
  }

  /** Follows the lines of each complete message. */
  recordMessage(): void {
    if (this.isDelayed && !this.#hasTimelyPong) return;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#timer = setTimeout(() => {
        this.#sendPing();
        this.#setDelayed(true);
      }, RECHECK_DELAY_MS);
    }, this.#maxDelayMs);
    if (this.isDelayed) this.#setDelayed(false);
  }

  #setDelayed(isDelayed: boolean): void {
    this.isDelayed = isDelayed;
    this.#hasTimelyPong = false;
    this.onChange();
  }

  #sendPing(): void {
    const ping = this.path.createPing();
    this.#lastPing = { id: ping.id, sentAt: performance.now() };
    this.send(ping);
  }
}
