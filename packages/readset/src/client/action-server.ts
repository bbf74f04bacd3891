import { DIAL_TIMEOUT_MS } from "./dial.js";

/** How often a client dials a server that it has left, while that owes an action its answer. */
const DIAL_INTERVAL_MS = 10_000;
/**
 * This many refusals in a row outlast the longest action. A server that shuts down, or has outdated functions, refuses
 * dials but finishes its actions.
 */
const MAX_REFUSED_RACE_COUNT = 3600_000 / DIAL_INTERVAL_MS;

/** Resolves to whether the server has sent a hello, or to undefined if the client's own link may have failed. */
export type ProbeServer = () => Promise<boolean | undefined>;

/** The server of one connection, whose silence ends the wait of its actions, also after the connection has closed. */
export class ActionServer {
  readonly #silenceListeners = new Set<() => void>();
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** Calls `handleSilence` at most once, and not after the returned function was called. */
  watch(handleSilence: () => void): () => void {
    this.#silenceListeners.add(handleSilence);
    return () => {
      this.#silenceListeners.delete(handleSilence);
      if (this.#silenceListeners.size === 0) clearTimeout(this.#timer);
    };
  }

  reportSilence(): void {
    for (const handleSilence of this.#silenceListeners) handleSilence();
    this.#silenceListeners.clear();
  }

  /** Follows the end of the connection, which has watched the server until then. */
  scheduleProbe(probeServer: ProbeServer, refusedCount = 0): void {
    if (this.#silenceListeners.size === 0) return;
    this.#timer = setTimeout(() => void this.#runProbe(probeServer, refusedCount), DIAL_INTERVAL_MS);
  }

  async #runProbe(probeServer: ProbeServer, refusedCount: number): Promise<void> {
    const startMs = performance.now();
    const hasAnswered = await probeServer();
    // A timer may fire slightly early.
    const hasTimedOut = performance.now() - startMs >= 0.99 * DIAL_TIMEOUT_MS;
    if (hasAnswered !== false) this.scheduleProbe(probeServer, hasAnswered ? 0 : refusedCount);
    else if (hasTimedOut || refusedCount >= MAX_REFUSED_RACE_COUNT) this.reportSilence();
    else this.scheduleProbe(probeServer, refusedCount + 1);
  }
}
