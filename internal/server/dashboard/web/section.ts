import { describeError } from "./api.js";
import { createBanner, createBox, updateChildren } from "./dom.js";
import type { Child } from "./dom.js";
import { formatClock } from "./format.js";

const refreshIntervalMs = 1000;

/** Returns early if signal aborts. */
async function sleep(durationMs: number, signal: AbortSignal): Promise<void> {
  await new Promise((resolve) => {
    signal.onabort = resolve;
    setTimeout(resolve, signal.aborted ? 0 : durationMs);
  });
  signal.onabort = null; // a listener would keep signal alive as long as its sources
}

/**
 * Returns a box with children. Until signal aborts, it repeats load, and passes show each value that load
 * gets. From when load throws or calls onFailure until its next value, the box says so and marks its children
 * as outdated. It marks them too in a hidden tab, which holds no connection.
 */
export function createLiveSection<Value>(
  signal: AbortSignal,
  load: (signal: AbortSignal, onValue: (value: Value) => void, onFailure: (error: unknown) => void) => Promise<void>,
  show: (value: Value) => void,
  ...children: Child[]
) {
  const banner = createBanner();
  const content = createBox("rows", ...children);
  let attempt = new AbortController();
  let contactTime: number | undefined;

  async function runAttempt(attemptSignal: AbortSignal): Promise<void> {
    function showValue(value: Value): void {
      if (attemptSignal.aborted) return;
      contactTime = Date.now();
      content.classList.remove("outdated");
      updateChildren(banner);
      show(value);
    }
    function showFailure(error: unknown): void {
      if (attemptSignal.aborted) return;
      content.classList.add("outdated");
      const age = contactTime === undefined ? "Not loaded yet" : `Not updated since ${formatClock(contactTime)}`;
      updateChildren(banner, `${age}: ${describeError(error)}. Retrying.`);
    }
    await load(attemptSignal, showValue, showFailure).catch(showFailure);
  }

  void (async () => {
    for (; !signal.aborted; attempt = new AbortController()) {
      const attemptSignal = AbortSignal.any([signal, attempt.signal]);
      const nextStartTime = performance.now() + refreshIntervalMs;
      if (document.hidden) content.classList.add("outdated");
      else await runAttempt(attemptSignal);
      await sleep(nextStartTime - performance.now(), attemptSignal);
    }
  })();
  /** Abandons the load in progress, and starts the next at once. */
  const restart = () => attempt.abort();
  document.addEventListener("visibilitychange", restart, { signal });
  return { element: createBox("rows", banner, content), restart };
}
