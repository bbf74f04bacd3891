import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation } from "./support/simulation";

const RETRY_AFTER_MS = 5000;

test("the retries of queries do not grow with their backlog", async () => {
  const simulation = new Simulation(1, { retentionMs: Infinity });
  const server = { isOverloaded: true, attemptCount: 0 };
  const error = { code: "overloaded", message: "", retryable: true, retryAfterMs: RETRY_AFTER_MS };
  simulation.openSession = (sendLine) => ({
    handleLine: (line) => {
      const { id } = line as { id: number };
      server.attemptCount++;
      sendLine(server.isOverloaded ? { type: "error", id, error } : { type: "reply", id, timestamp: 1, value: null });
    },
    close: () => undefined,
  });
  const { ReadsetClient } = simulation.loadPage(new Map());
  const client = new ReadsetClient({ urls: "http://server.invalid", storage: null });
  let answerCount = 0;
  for (let index = 0; index < 100; index++) void client.query("m:q", { index }).then(() => answerCount++);
  await simulation.advanceTime(1000);
  assert.equal(server.attemptCount, 100);

  simulation.disconnectAll();
  await simulation.advanceTime(10 * RETRY_AFTER_MS);
  assert.ok(server.attemptCount <= 100 + 2 * 11, `attemptCount is ${server.attemptCount}`);

  server.isOverloaded = false;
  await simulation.advanceTime(2 * RETRY_AFTER_MS);
  assert.equal(answerCount, 100);
});
