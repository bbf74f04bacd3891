import type { ActionHost } from "./host.js";

interface Timer {
  readonly id: number;
  readonly callback: () => void;
  readonly intervalMs: number | undefined;
  dueTime: number;
  heapIndex: number;
  /** The timer is that of `AbortSignal.timeout`, which an app cannot stop. */
  isDeadline?: boolean;
}

const MAX_DELAY_MS = 2 ** 31 - 1;

const isEarlier = (a: Timer, b: Timer) => a.dueTime < b.dueTime || (a.dueTime === b.dueTime && a.id < b.id);

/** A binary min-heap by due time and id. */
class TimerHeap {
  readonly #timers: Timer[] = [];

  getEarliest(): Timer | undefined {
    return this.#timers[0];
  }

  add(timer: Timer): void {
    this.#setElement(this.#timers.length, timer);
    this.restoreOrder(timer);
  }

  remove(timer: Timer): void {
    const last = this.#timers.pop()!;
    if (last === timer) return;
    this.#setElement(timer.heapIndex, last);
    this.restoreOrder(last);
  }

  /** Sifts `timer` up or down. All other elements must be in order. */
  restoreOrder(timer: Timer): void {
    const timers = this.#timers;
    let index = timer.heapIndex;
    while (index > 0) {
      const parentIndex = (index - 1) >> 1;
      if (!isEarlier(timer, timers[parentIndex]!)) break;
      this.#setElement(index, timers[parentIndex]!);
      index = parentIndex;
    }
    for (let childIndex = 2 * index + 1; childIndex < timers.length; childIndex = 2 * index + 1) {
      if (childIndex + 1 < timers.length && isEarlier(timers[childIndex + 1]!, timers[childIndex]!)) childIndex++;
      if (!isEarlier(timers[childIndex]!, timer)) break;
      this.#setElement(index, timers[childIndex]!);
      index = childIndex;
    }
    this.#setElement(index, timer);
  }

  #setElement(index: number, timer: Timer): void {
    this.#timers[index] = timer;
    timer.heapIndex = index;
  }
}

/** The timers of a run. */
export class Timers {
  readonly #host: ActionHost;
  /** By id. Each is also in one of the heaps. */
  readonly #timers = new Map<number, Timer>();
  readonly #timeouts = new TimerHeap();
  readonly #intervals = new TimerHeap();
  #lastId = 0;

  constructor(host: ActionHost) {
    this.#host = host;
  }

  start(callback: unknown, delay: unknown, values: unknown[], isRepeating: boolean): number {
    this.#host.requireRun(isRepeating ? "setInterval" : "setTimeout");
    if (typeof callback !== "function") throw new TypeError("the callback of a timer must be a function");
    const delayMs = Math.min(Math.max(Number(delay) || 0, isRepeating ? 1 : 0), MAX_DELAY_MS);
    const timer: Timer = {
      id: ++this.#lastId,
      callback: () => callback(...values),
      intervalMs: isRepeating ? delayMs : undefined,
      dueTime: this.#host.getElapsedTime() + delayMs,
      heapIndex: 0,
    };
    this.#timers.set(timer.id, timer);
    this.#getHeap(timer).add(timer);
    return timer.id;
  }

  startDeadline(callback: () => void, delay: unknown): void {
    this.#timers.get(this.start(callback, delay, [], false))!.isDeadline = true;
  }

  hasAppTimer(): boolean {
    for (const { isDeadline } of this.#timers.values()) if (!isDeadline) return true;
    return false;
  }

  stop(id: unknown): void {
    const timer = this.#timers.get(Number(id));
    if (timer === undefined) return;
    this.#timers.delete(timer.id);
    this.#getHeap(timer).remove(timer);
  }

  /** Runs the earliest timer if it is due, and returns 0. Otherwise returns the time until it is, or Infinity. */
  runNext(stopsIntervals: boolean): number {
    const timeout = this.#timeouts.getEarliest();
    const interval = stopsIntervals ? undefined : this.#intervals.getEarliest();
    const timer = interval && (!timeout || isEarlier(interval, timeout)) ? interval : timeout;
    if (timer === undefined) return Infinity;
    const now = this.#host.getElapsedTime();
    if (timer.dueTime > now) return timer.dueTime - now;
    if (timer.intervalMs === undefined) this.stop(timer.id);
    else {
      timer.dueTime = now + timer.intervalMs;
      this.#intervals.restoreOrder(timer);
    }
    timer.callback();
    return 0;
  }

  #getHeap({ intervalMs }: Timer): TimerHeap {
    return intervalMs === undefined ? this.#timeouts : this.#intervals;
  }
}
