import { getPingAgeMs, type Path } from "./path.js";
import type { ClientLine } from "./protocol.js";
import { PING_DELAY_MS, PROBE_DELAY_MS, RECHECK_DELAY_MS } from "./watchdog.js";

/** The server's own pings wait behind a long download, and it drops a client from which it reads nothing for 40 s. */
const KEEPALIVE_INTERVAL_MS = 10_000;
/** The client pings once this much text has arrived since its last ping. */
const MIN_PINGED_LENGTH = 4096;
/** It also pings once the delay of messages may have reached this. */
const MIN_PINGED_DELAY_MS = 700;
const MIN_PING_INTERVAL_MS = 400;
/**
 * How far the delay of messages may exceed the timeout of a silence before it is reported. With the default heartbeat
 * interval that is at 1.9 s, and leaves 400 ms for a ping that follows `MIN_PINGED_DELAY_MS` and one interval.
 */
const MAX_EXCESS_DELAY_MS = 850;

interface Timer {
  handle?: ReturnType<typeof setTimeout>;
}

/**
 * Tells when the updates of one connection may be late, because the server is silent, a large message is in their way,
 * or they wait in a proxy, in a router or for slow listeners. The answer to a ping waits there too.
 * Unlike the decision to leave a server, this gets no allowance for a slow path.
 */
export class DelayMonitor {
  /** Lasts until a ping is answered in time, since the messages before that answer may be old. */
  isDelayed = false;

  readonly #maxDelayMs: number;
  #silenceTimer: Timer = {};
  /** The timeouts of the unanswered pings that look for a backlog, by id. */
  readonly #pingTimers = new Map<number, Timer>();
  #unpingedLength = 0;
  #lastPing = { id: 0, sentAt: 0 };
  #hasTimelyPong = false;
  /** The last ping's round trip, plus the most by which the delay of messages can have grown since. */
  #delayBoundMs: number;
  #lastMessageAt = performance.now();

  constructor(
    private readonly heartbeatIntervalMs: number,
    private readonly path: Path,
    private readonly send: (line: ClientLine) => void,
    private readonly onChange: () => void,
  ) {
    this.#maxDelayMs = heartbeatIntervalMs + PING_DELAY_MS + PROBE_DELAY_MS;
    this.#delayBoundMs = path.roundTripMs;
  }

  stop(): void {
    for (const timer of [this.#silenceTimer, ...this.#pingTimers.values()]) clearTimeout(timer.handle);
    this.#pingTimers.clear();
  }

  recordPart(): void {
    if (this.isDelayed && performance.now() - this.#lastPing.sentAt >= KEEPALIVE_INTERVAL_MS) this.#sendPing();
  }

  /** The server was silent for an interval before it sent the heartbeat, so that part of the gap is no added delay. */
  recordHeartbeat(): void {
    this.#lastMessageAt = Math.min(this.#lastMessageAt + this.heartbeatIntervalMs, performance.now());
  }

  recordPong(id: number): void {
    this.#lastMessageAt = performance.now();
    this.#delayBoundMs = getPingAgeMs(id);
    clearTimeout(this.#pingTimers.get(id)?.handle);
    this.#pingTimers.delete(id);
    if (!this.isDelayed || id !== this.#lastPing.id) return;
    this.#hasTimelyPong = performance.now() - this.#lastPing.sentAt <= this.#maxDelayMs;
    if (!this.#hasTimelyPong) this.#sendPing();
  }

  /** Precedes each update and reply. No timer fires while buffered messages wait for slow listeners. */
  checkDelay(): void {
    const boundMs = this.#delayBoundMs + performance.now() - this.#lastMessageAt;
    if (!this.isDelayed && boundMs >= this.#maxDelayMs + MAX_EXCESS_DELAY_MS) this.#markDelayed();
  }

  /** Follows the lines of each complete message. */
  recordMessage(length: number): void {
    if (this.isDelayed && !this.#hasTimelyPong) return;
    this.#unpingedLength += length;
    const now = performance.now();
    this.#delayBoundMs += now - this.#lastMessageAt;
    this.#lastMessageAt = now;
    const mayBeLate = this.#delayBoundMs >= MIN_PINGED_DELAY_MS && this.#pingTimers.size === 0;
    if (
      (mayBeLate || this.#unpingedLength >= MIN_PINGED_LENGTH) &&
      now - this.#lastPing.sentAt >= MIN_PING_INTERVAL_MS
    ) {
      // The timeout of this ping matters only once the one before it is answered, which lowers the bound.
      const boundMs = this.#pingTimers.size > 0 ? now - this.#lastPing.sentAt : this.#delayBoundMs;
      const remainingMs = Math.max(this.#maxDelayMs + MAX_EXCESS_DELAY_MS - boundMs, PROBE_DELAY_MS);
      this.#sendPing();
      this.#pingTimers.set(this.#lastPing.id, this.#startTimeout(Math.min(remainingMs, this.#maxDelayMs)));
    }
    clearTimeout(this.#silenceTimer.handle);
    this.#silenceTimer = this.#startTimeout(this.#maxDelayMs);
    if (this.isDelayed) this.#setDelayed(false);
  }

  #startTimeout(timeoutMs: number): Timer {
    const timer: Timer = {};
    timer.handle = setTimeout(() => {
      timer.handle = setTimeout(() => this.#markDelayed(), RECHECK_DELAY_MS);
    }, timeoutMs);
    return timer;
  }

  #markDelayed(): void {
    this.stop();
    this.#sendPing();
    this.#setDelayed(true);
  }

  #setDelayed(isDelayed: boolean): void {
    this.isDelayed = isDelayed;
    this.#hasTimelyPong = false;
    this.onChange();
  }

  #sendPing(): void {
    const ping = this.path.createPing();
    this.#lastPing = { id: ping.id, sentAt: performance.now() };
    this.#unpingedLength = 0;
    this.send(ping);
  }
}
