import type { ActionHost } from "./host.js";

interface Timer {
  readonly callback: () => void;
  readonly intervalMs: number | undefined;
  dueTime: number;
  /** The timer is that of `AbortSignal.timeout`, which an app cannot stop. */
  isDeadline?: boolean;
}

const MAX_DELAY_MS = 2 ** 31 - 1;

/** The timers of a run. */
export class Timers {
  readonly #host: ActionHost;
  /** By id, in the order of their creation. */
  readonly #timers = new Map<number, Timer>();
  #lastId = 0;

  constructor(host: ActionHost) {
    this.#host = host;
  }

  start(callback: unknown, delay: unknown, values: unknown[], isRepeating: boolean): number {
    this.#host.requireRun(isRepeating ? "setInterval" : "setTimeout");
    if (typeof callback !== "function") throw new TypeError("the callback of a timer must be a function");
    const delayMs = Math.min(Math.max(Number(delay) || 0, isRepeating ? 1 : 0), MAX_DELAY_MS);
    this.#timers.set(++this.#lastId, {
      callback: () => callback(...values),
      intervalMs: isRepeating ? delayMs : undefined,
      dueTime: this.#host.getElapsedTime() + delayMs,
    });
    return this.#lastId;
  }

  startDeadline(callback: () => void, delay: unknown): void {
    this.#timers.get(this.start(callback, delay, [], false))!.isDeadline = true;
  }

  hasAppTimer(): boolean {
    for (const { isDeadline } of this.#timers.values()) if (!isDeadline) return true;
    return false;
  }

  stop(id: unknown): void {
    this.#timers.delete(Number(id));
  }

  /** Runs the earliest timer if it is due, and returns 0. Otherwise returns the time until it is, or Infinity. */
  runNext(stopsIntervals: boolean): number {
    let next: [id: number, timer: Timer] | undefined;
    for (const entry of this.#timers) {
      if (stopsIntervals && entry[1].intervalMs !== undefined) continue;
      if (next === undefined || entry[1].dueTime < next[1].dueTime) next = entry;
    }
    if (next === undefined) return Infinity;
    const [id, timer] = next;
    const now = this.#host.getElapsedTime();
    if (timer.dueTime > now) return timer.dueTime - now;
    if (timer.intervalMs === undefined) this.#timers.delete(id);
    else timer.dueTime = now + timer.intervalMs;
    timer.callback();
    return 0;
  }
}
