import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { api } from "./api";
import { createClient, startMockServer } from "./support/mock-server";

const INTERVAL_MS = 60_000;

/** Connects a client whose silence timeout has doubled, because its first server sent nothing after `hello`. */
async function connectAfterSilence(t: TestContext) {
  const silent = await startMockServer(t, { heartbeatIntervalMs: 200 });
  const refusing = await startMockServer(t, { version: 2 }); // takes the probe, so that `next` gets one connection
  const next = await startMockServer(t, { heartbeatIntervalMs: INTERVAL_MS });
  const timers = t.mock.method(globalThis, "setTimeout");
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  createClient(t, { urls: [silent.url, refusing.url, next.url] }).subscribe(api.logs.read, { id: "a" });
  const connection = await next.accept();
  const { id } = await connection.receive();
  /** Returns the client's silence timeout after the result, in heartbeat intervals. */
  return async function sendResultAfter(intervalCount: number): Promise<number> {
    nowMs += intervalCount * INTERVAL_MS;
    await connection.send({ type: "result", id, timestamp: nowMs, value: [nowMs] });
    const delays = timers.mock.calls.map((call) => call.arguments[1] ?? 0);
    return Math.round(delays.findLast((delayMs) => delayMs > INTERVAL_MS)! / INTERVAL_MS);
  };
}

test("a busy connection, which gets no heartbeat, returns to the normal silence timeout", async (t) => {
  const sendResultAfter = await connectAfterSilence(t);
  assert.deepEqual([await sendResultAfter(0.1), await sendResultAfter(0.6), await sendResultAfter(0.6)], [2, 2, 1]);
});

test("results that each take longer than a heartbeat interval keep the longer silence timeout", async (t) => {
  const sendResultAfter = await connectAfterSilence(t);
  assert.deepEqual([await sendResultAfter(1.5), await sendResultAfter(0.1), await sendResultAfter(1.5)], [2, 2, 2]);
});
