/** Leaves a slot to other requests beside one that is always refused, such as a very large one. */
const MIN_SIZE = 2;
/** What an answer adds to the size. A refusal takes a whole slot, so a backlog gets one refusal for four answers. */
const GROWTH = 0.25;
/**
 * The longest that a server lets a request wait to start. An attempt that it has not refused by then is slow for another
 * reason, such as a region without a majority.
 */
const MAX_ADMISSION_WAIT_MS = 3000;
const DOUBLING_INTERVAL_MS = 1000;

/**
 * Bounds the attempts of requests after a refusal for overload, so that the server's work of refusing does not grow with
 * their number. An attempt needs a slot. The number of slots is unlimited until a refusal, and again from the first
 * answer that finds no request waiting. Slow attempts hold their slots without an answer, so the number also doubles at
 * intervals once the refusals have stopped. See journal/overload.md.
 */
export class RequestWindow<Request> {
  #size = Infinity;
  readonly #holders = new Set<Request>();
  /** In the order in which they get a slot. */
  readonly #waiting = new Set<Request>();
  #doublingTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly sendRequest: (request: Request) => void,
    private readonly isConnected: () => boolean,
  ) {}

  /** Sends `request` now, or once it has a slot. */
  add(request: Request): void {
    if (this.#holders.has(request)) return this.sendRequest(request);
    this.#waiting.add(request);
    this.#sendWaiting();
  }

  /** Ends the slots of `requests`, or their wait for one. */
  release(...requests: Request[]): void {
    for (const request of requests) {
      this.#holders.delete(request);
      this.#waiting.delete(request);
    }
    this.#sendWaiting();
  }

  removeLimit(): void {
    clearTimeout(this.#doublingTimer);
    this.#size = Infinity;
  }

  /** Follows each answer but a refusal for overload. */
  grow(answered: Request): void {
    this.#size += GROWTH;
    if (this.#waiting.size === 0) this.removeLimit();
    this.release(answered);
  }

  /** At `MIN_SIZE`, `refused` keeps its slot until its retry, so that the server's delay paces the whole backlog. */
  shrink(refused: Request, retryDelayMs: number): void {
    this.#size = Math.max(MIN_SIZE, Math.min(this.#size, this.#holders.size) - 1);
    this.#scheduleDoubling(retryDelayMs + MAX_ADMISSION_WAIT_MS);
    if (this.#holders.size > this.#size) this.release(refused);
  }

  #scheduleDoubling(delayMs: number): void {
    clearTimeout(this.#doublingTimer);
    this.#doublingTimer = setTimeout(() => this.#double(), delayMs);
  }

  #double(): void {
    if (!this.isConnected()) return this.#scheduleDoubling(MAX_ADMISSION_WAIT_MS); // no refusal can arrive
    if (this.#waiting.size === 0) return this.removeLimit();
    this.#size *= 2;
    this.#scheduleDoubling(DOUBLING_INTERVAL_MS);
    this.#sendWaiting();
  }

  #sendWaiting(): void {
    for (const request of this.#waiting) {
      if (this.#holders.size + 1 > this.#size) return;
      this.#waiting.delete(request);
      this.#holders.add(request);
      this.sendRequest(request);
    }
  }
}
