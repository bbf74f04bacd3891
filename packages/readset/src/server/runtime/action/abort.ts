import { createDomException } from "../web/host.js";
import type { Timers } from "./timers.js";

type Listener = ((event: object) => void) | { handleEvent(event: object): void };

let abortSignal: (signal: AbortSignal, reason: unknown) => void;
let timers: Timers;

export function setSignalTimers(runTimers: Timers): void {
  timers = runTimers;
}

export class AbortSignal {
  onabort: ((event: object) => void) | null = null;
  #isAborted = false;
  #reason: unknown;
  readonly #listeners = new Set<Listener>();

  static {
    abortSignal = (signal, reason = createDomException("This operation was aborted", "AbortError")) => {
      if (signal.#isAborted) return;
      signal.#isAborted = true;
      signal.#reason = reason;
      const event = { type: "abort", target: signal, currentTarget: signal };
      signal.onabort?.(event);
      for (const listener of signal.#listeners) {
        if (typeof listener === "function") listener.call(signal, event);
        else listener.handleEvent(event);
      }
    };
  }

  static abort(reason?: unknown): AbortSignal {
    const signal = new AbortSignal();
    abortSignal(signal, reason);
    return signal;
  }

  static timeout(delayMs: number): AbortSignal {
    const signal = new AbortSignal();
    timers.startDeadline(
      () => abortSignal(signal, createDomException("The operation timed out", "TimeoutError")),
      delayMs,
    );
    return signal;
  }

  static any(sources: Iterable<AbortSignal>): AbortSignal {
    const signal = new AbortSignal();
    for (const source of sources) {
      if (source.aborted) abortSignal(signal, source.reason);
      else source.addEventListener("abort", () => abortSignal(signal, source.reason));
    }
    return signal;
  }

  get aborted(): boolean {
    return this.#isAborted;
  }

  get reason(): unknown {
    return this.#reason;
  }

  throwIfAborted(): void {
    if (this.#isAborted) throw this.#reason;
  }

  addEventListener(type: string, listener: Listener | null, options?: { signal?: AbortSignal }): void {
    if (type !== "abort" || !listener || options?.signal?.aborted) return;
    this.#listeners.add(listener);
    options?.signal?.addEventListener("abort", () => this.#listeners.delete(listener));
  }

  removeEventListener(type: string, listener: Listener): void {
    if (type === "abort") this.#listeners.delete(listener);
  }
}

export class AbortController {
  readonly signal = new AbortSignal();

  abort(reason?: unknown): void {
    abortSignal(this.signal, reason);
  }
}
