/**
 * A timeout that is evidence against a server. A late timer shows that this process or its machine has stalled, and so
 * may messages that are on their way. It also runs before the messages that lie unread. So a second timer follows, as
 * long as the first was late.
 */
export class StallTolerantTimer {
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly maxStallMs: number) {}

  start(delayMs: number, callback: () => void): void {
    const deadline = performance.now() + delayMs;
    this.#timer = setTimeout(() => {
      const stallMs = Math.min(performance.now() - deadline, this.maxStallMs);
      if (stallMs > 0) this.#timer = setTimeout(callback, stallMs);
      else callback();
    }, delayMs);
  }

  stop(): void {
    clearTimeout(this.#timer);
  }
}
