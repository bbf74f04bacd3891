// A stored mutation leaves the queue only with its outcome: neither the device's clock nor a rate limit ends it.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { createRequestId } from "readset/client";
import { getRequestTimeMs } from "../src/client/protocol";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { listPending, startDevice, startUsedDevice, storeMutations } from "./support/device";
import { makeErrorLine, makeReplyLine, startMockServer, type Line } from "./support/mock-server";
import { servePage } from "./support/page";
import { waitUntil } from "./support/wait";

const DAY_MS = 24 * 3600_000;
/** Exceeds the duration of a test. */
const TOLERANCE_MS = 300_000;

function stepClock(t: TestContext, stepMs: number): void {
  const readTimeMs = Date.now;
  t.mock.method(Date, "now", () => readTimeMs() + stepMs);
}

function checkRequestTime(line: Line, expectedMs: number): void {
  const errorMs = getRequestTimeMs(String(line["requestId"])) - expectedMs;
  assert.ok(errorMs >= 0 && errorMs < TOLERANCE_MS, `the time in the request id is off by ${errorMs} ms`);
}

function makeRateLimitLine({ id }: Line, retryAfterMs: number): object {
  return { type: "error", id, error: { code: "rate_limited", message: "", retryable: false, retryAfterMs } };
}

for (const clockErrorMs of [-3 * DAY_MS, -600_000, 2 * DAY_MS]) {
  test(`a request id has the server's time if the device's clock is off by ${clockErrorMs} ms`, async (t) => {
    const wallClockMs = Date.now() - clockErrorMs;
    const { client, connect } = await (await startDevice(t, { wallClockMs })).startClient();
    await storeMutations(client, "m:a");
    checkRequestTime(await (await connect()).receive(), wallClockMs);
  });
}

for (const clockErrorMs of [-2 * DAY_MS, 2 * DAY_MS]) {
  test(`a request id follows the correction of a server's clock that was off by ${clockErrorMs} ms`, async (t) => {
    const wallClockMs = Date.now();
    const { client, connect } = await (await startDevice(t, { wallClockMs: wallClockMs + clockErrorMs })).startClient();
    const connection = await connect();
    await connection.send({ type: "clock", wallClockMs });
    await storeMutations(client, "m:a");
    checkRequestTime(await connection.receive(), wallClockMs);
  });
}

test("after a suspension or a correction of the clock, a new connection dates the next request id", async (t) => {
  const wallClockMs = Date.now() + 3 * DAY_MS;
  const { client, connect } = await (await startDevice(t, { wallClockMs })).startClient();
  const first = await connect();
  stepClock(t, 3 * DAY_MS);
  await storeMutations(client, "m:a");
  await waitUntil(() => first.socket.readyState === first.socket.CLOSED || first.unreadLines.length > 0);
  assert.deepEqual(first.unreadLines, []);
  checkRequestTime(await (await connect()).receive(), wallClockMs);
});

test("a mutation whose attempts were all refused gets a new request id after an outage", async (t) => {
  const { client, connect } = await (await startDevice(t)).startClient();
  await storeMutations(client, "m:a");
  const connection = await connect();
  const error = { code: "overloaded", message: "", retryable: true, retryAfterMs: 500 };
  const { id } = await connection.receive();
  connection.socket.send(JSON.stringify({ type: "error", id, error }));
  connection.socket.close();
  await waitUntil(() => client.getConnectionState().status === "connecting");
  stepClock(t, 2 * DAY_MS);
  const startTimeMs = Date.now();
  checkRequestTime(await (await connect()).receive(), startTimeMs);
});

test("a rate limit postpones a restored queue, which then runs in order with new request ids", async (t) => {
  const { outcomes, startClient } = await startUsedDevice(t);
  const { client, connect } = await startClient();
  await storeMutations(client, "m:b");
  const connection = await connect();
  const refused = await connection.receiveMany(2);
  await connection.send(makeRateLimitLine(refused[0]!, 10), makeErrorLine(refused[1]!.id, "sequence_aborted"));
  assert.deepEqual(outcomes, []);
  for (const { function: functionName, requestId } of refused) {
    const line = await connection.receive();
    assert.deepEqual([line["function"], connection.unreadLines], [functionName, []]);
    assert.notEqual(line["requestId"], requestId);
    await connection.send(makeReplyLine(line.id));
  }
  assert.deepEqual([outcomes, listPending(client)], [["m:a committed"], []]);
});

test("mutations behind a rate limit are stored as unsent, and hold back no subscription", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient({ maxStalenessMs: 3_600_000 });
  const subscription = client.subscribe("m:q", {});
  for (const functionName of ["m:a", "m:b"]) {
    client
      .mutate(functionName, {}, { optimisticUpdate: (store) => store.updateQuery("m:q", (count) => Number(count) + 1) })
      .catch(() => undefined);
  }
  const connection = await connect();
  const [{ id }, a, b] = (await connection.receiveMany(3)) as [Line, Line, Line];
  await connection.send(makeRateLimitLine(a, 2 * DAY_MS), makeErrorLine(b.id, "sequence_aborted"));
  await connection.send({ type: "result", id, timestamp: 1, value: 10 });
  assert.deepEqual([subscription.getState().value, subscription.getState().isStale], [12, false]);
  assert.deepEqual(
    storage.listRecords().map((record) => record.includes('"mayBeSent":false')),
    [true, true],
  );
});

test("a rate limit rejects a call on a working connection, and one with the caller's request id", async (t) => {
  const { client, connect } = await (await startDevice(t)).startClient();
  const queued = assert.rejects(client.mutate("m:a", {}, { requestId: createRequestId() }), { code: "rate_limited" });
  const connection = await connect();
  await connection.send(makeRateLimitLine(await connection.receive(), 10));
  await queued;
  const live = assert.rejects(client.mutate("m:b"), { code: "rate_limited" });
  await connection.send(makeRateLimitLine(await connection.receive(), 10));
  await live;
});

test("a mutation that a connected page makes as it ends is stored as unsent", NEEDS_BROWSER, async (t) => {
  const [server, pageUrl] = [await startMockServer(t), await servePage(t, "package.ts")];
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const tab = await browser.newPage();
  await tab.goto(pageUrl);
  // The app's listener is older than the client's.
  await tab.evaluate(`
    addEventListener("pagehide", () => void client.mutate("m:last"));
    client = new readset.ReadsetClient({ urls: "${server.url}", maxStalenessMs: 3600000 });
    void client.mutate("m:first");`);
  const connection = await server.accept();
  await connection.send(makeReplyLine((await connection.receive()).id));
  // A page that really ends completes at most its first write, and on a busy machine none.
  const firstRecord = await tab.evaluate<string>(`new Promise((resolve) => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (value, key) {
      if (value.includes("m:last")) resolve(value);
      return put.call(this, value, key);
    };
    dispatchEvent(new PageTransitionEvent("pagehide"));
  })`);
  assert.match(firstRecord, /"mayBeSent":false/);
});
