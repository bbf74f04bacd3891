import assert from "node:assert/strict";
import { test } from "node:test";
import { Simulation } from "./support/simulation";

const RETRY_AFTER_MS = 5000;

/** The server never answers a call of `m:slow` that it admits. */
function startOverloadedServer() {
  const simulation = new Simulation(1, { retentionMs: Infinity });
  const server = { isOverloaded: true, attemptCount: 0 };
  const error = { code: "overloaded", message: "", retryable: true, retryAfterMs: RETRY_AFTER_MS };
  simulation.openSession = (sendLine) => ({
    handleLine: (line) => {
      const { id, function: name } = line as { id: number; function: string };
      server.attemptCount++;
      if (server.isOverloaded) sendLine({ type: "error", id, error });
      else if (name !== "m:slow") sendLine({ type: "reply", id, timestamp: 1, value: null });
    },
    close: () => undefined,
  });
  const { ReadsetClient } = simulation.loadPage(new Map());
  return { simulation, server, client: new ReadsetClient({ urls: "http://server.invalid", storage: null }) };
}

test("the retries of queries do not grow with their backlog", async () => {
  const { simulation, server, client } = startOverloadedServer();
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

test("slow attempts block no other query once the refusals stop", async () => {
  const { simulation, server, client } = startOverloadedServer();
  for (let index = 0; index < 16; index++) void client.query("m:slow", { index });
  await simulation.advanceTime(1000);
  server.isOverloaded = false;
  server.attemptCount = 0;

  const attemptCounts = new Set<number>();
  for (let elapsedMs = 0; elapsedMs < 3 * RETRY_AFTER_MS; elapsedMs += 500) {
    await simulation.advanceTime(500);
    attemptCounts.add(server.attemptCount);
  }
  assert.deepEqual([...attemptCounts].slice(-4), [2, 4, 8, 16]);

  let answerCount = 0;
  for (let index = 0; index < 100; index++) void client.query("m:q", { index }).then(() => answerCount++);
  await simulation.advanceTime(500);
  assert.equal(answerCount, 100);
});

test("the window does not grow without a connection", async () => {
  const { simulation, server, client } = startOverloadedServer();
  for (let index = 0; index < 100; index++) void client.query("m:q", { index });
  await simulation.advanceTime(1000);
  simulation.isOnline = false;
  simulation.disconnectAll();
  await simulation.advanceTime(60_000);

  simulation.isOnline = true;
  server.attemptCount = 0;
  while (server.attemptCount === 0) await simulation.advanceTime(500);
  assert.ok(server.attemptCount <= 4, `attemptCount is ${server.attemptCount}`);
});

for (const [hostFault, expectedCount] of [
  [undefined, 2],
  ["avoided", 1],
] as const) {
  test(`a refused mutation has ${expectedCount} attempts after a reconnect to ${hostFault ? "a busy server" : "one with room"}`, async () => {
    const { simulation, server, client } = startOverloadedServer();
    void client.mutate("m:m", {});
    await simulation.advanceTime(500);
    if (hostFault) simulation.hostFaults.set("server.invalid", hostFault);
    simulation.disconnectAll();
    await simulation.advanceTime(RETRY_AFTER_MS - 1000);
    assert.deepEqual([client.getConnectionState().status, server.attemptCount], ["connected", expectedCount]);
  });
}
