import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate as setImmediateAsync } from "node:timers/promises";
import { DelayMonitor } from "../src/client/delay";
import { dialBestServer, DialedSocket, probeServers } from "../src/client/dial";
import { Path } from "../src/client/path";
import { ServerList } from "../src/client/servers";
import { api } from "./api";
import { connectToMock, createClient, startMockServer } from "./support/mock-server";
import { Simulation } from "./support/simulation";
import { waitUntil } from "./support/wait";

const INTERVAL_MS = 60_000;
const BATCH_DELAY_MS = 20;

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

test("a slow listener gets a stale state and then only the newest value, although no timer can fire", async (t) => {
  const server = await startMockServer(t, { heartbeatIntervalMs: 60_000 });
  const client = createClient(t, { urls: server.url });
  const getRealTime = performance.now.bind(performance);
  let listenerTimeMs = 0;
  t.mock.method(performance, "now", () => getRealTime() + listenerTimeMs);
  const states: string[] = [];
  client.subscribe("m:q", {}, ({ isStale, timestamp }) => {
    states.push(`${timestamp}${isStale ? " stale" : ""}`);
    listenerTimeMs += 40_000;
  });
  const connection = await server.accept();
  const { id } = await connection.receive();
  await connection.send(...[1, 2, 3, 4, 5].map((timestamp) => ({ type: "result", id, timestamp, value: timestamp })));
  await waitUntil(() => states.length >= 4);
  assert.deepEqual(states, ["1", "2", "2 stale", "5 stale"]);
});

test("the listeners that end a stale state do not start another", async (t) => {
  const server = await startMockServer(t, { heartbeatIntervalMs: 60_000 });
  let blockedTimeMs = 0;
  let listenerTimeMs = 0;
  t.mock.method(performance, "now", () => blockedTimeMs);
  const client = createClient(t, { urls: server.url });
  const states: string[] = [];
  const subscriptions = [0, 1, 2, 3].map((index) =>
    client.subscribe("m:q", { index }, ({ isStale }) => {
      states.push(isStale ? "stale" : "current");
      if (isStale || listenerTimeMs === 0) return;
      blockedTimeMs += listenerTimeMs;
      queueMicrotask(() => states.push("yield"));
    }),
  );
  const connection = await server.accept();
  const ids = (await connection.receiveMany(4)).map(({ id }) => id);
  await connection.send(...ids.map((id) => ({ type: "result", id, timestamp: 1, value: 1 })));
  await Promise.all(subscriptions.map((subscription) => subscription.waitForTimestamp(1)));
  states.length = 0;
  [blockedTimeMs, listenerTimeMs] = [70_000, 20_000];
  await connection.send({ type: "result", id: ids[0], timestamp: 2, value: 2 });
  await connection.send({ type: "heartbeat", id: connection.lastPingId });
  await waitUntil(() => states.filter((state) => state === "yield").length === 4);
  assert.equal(states.slice(states.indexOf("current")).join(" "), "current yield ".repeat(4).trim());
});

/**
 * Returns how many listeners get a stale state after a recovery has begun. Each has a cost in `costsMs`, which `runWork`
 * spends. The client runs on a mock clock, with a limit of 61.1 s for the delay of an update.
 */
async function countRepeatedStaleStates(
  t: TestContext,
  costsMs: number[],
  runWork: (work: () => void) => void,
  queryCount = costsMs.length,
): Promise<number> {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const { client, connection } = await connectToMock(t);
  const recoveredIndexes = new Set<number>();
  let staleAgainCount = 0;
  const subscriptions = costsMs.map((costMs, index) =>
    client.subscribe("m:q", { index: index % queryCount }, ({ isStale }) => {
      if (isStale && recoveredIndexes.size > 0) staleAgainCount++;
      if (isStale || nowMs === 0 || recoveredIndexes.has(index)) return;
      recoveredIndexes.add(index);
      runWork(() => (nowMs += costMs));
    }),
  );
  const ids = (await connection.receiveMany(queryCount)).map(({ id }) => id);
  let timestamp = 1;
  await connection.send(...ids.map((id) => ({ type: "result", id, timestamp, value: 1 })));
  await Promise.all(subscriptions.map((subscription) => subscription.waitForTimestamp(1)));

  // The test starts each batch, so that an update and the answer to a ping arrive between any two.
  const batchCallbacks = new Map<unknown, () => void>();
  const { setTimeout: setRealTimeout, clearTimeout: clearRealTimeout } = globalThis;
  t.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number) => {
    if (delayMs !== BATCH_DELAY_MS) return setRealTimeout(callback, delayMs);
    const timer = setRealTimeout(() => undefined, delayMs);
    batchCallbacks.set(timer, callback);
    return timer;
  });
  t.mock.method(globalThis, "clearTimeout", (timer: NodeJS.Timeout) => {
    batchCallbacks.delete(timer);
    clearRealTimeout(timer);
  });
  async function sendUpdateAndPong(): Promise<void> {
    await connection.send({ type: "result", id: ids[0], timestamp: ++timestamp, value: timestamp });
    await connection.send({ type: "heartbeat", id: connection.lastPingId });
  }
  nowMs = 70_000;
  await sendUpdateAndPong(); // starts and ends the first stale state
  await sendUpdateAndPong();
  for (const runBatch of batchCallbacks.values()) {
    runBatch();
    await setImmediateAsync();
    await sendUpdateAndPong();
  }
  assert.equal(recoveredIndexes.size, costsMs.length);
  return staleAgainCount;
}

const repeatCost = (count: number, costMs: number) => new Array<number>(count).fill(costMs);

for (const [name, runWork] of Object.entries({ microtasks: queueMicrotask, tasks: setImmediate })) {
  test(`known issue, expected to fail: listeners that defer their work to ${name} start another stale state`, async (t) => {
    const staleAgainCount = await countRepeatedStaleStates(t, repeatCost(100, 1000), runWork);
    assert.throws(() => assert.equal(staleAgainCount, 0));
  });
}

test("known issue, expected to fail: the listeners of one query start another stale state", async (t) => {
  const staleAgainCount = await countRepeatedStaleStates(t, repeatCost(20, 4000), (work) => work(), 1);
  assert.throws(() => assert.equal(staleAgainCount, 0));
});

test("known issue, expected to fail: a few listeners defer enough work to start another stale state", async (t) => {
  const staleAgainCount = await countRepeatedStaleStates(t, repeatCost(8, 10_000), queueMicrotask);
  assert.throws(() => assert.equal(staleAgainCount, 0));
});

test("synchronous listeners of different queries start no other stale state", async (t) => {
  assert.equal(await countRepeatedStaleStates(t, repeatCost(20, 4000), (work) => work()), 0);
});

test("a busy connection, which gets no heartbeat, returns to the normal silence timeout", async (t) => {
  const sendResultAfter = await connectAfterSilence(t);
  assert.deepEqual([await sendResultAfter(0.1), await sendResultAfter(0.6), await sendResultAfter(0.6)], [2, 2, 1]);
});

test("results that each take longer than a heartbeat interval keep the longer silence timeout", async (t) => {
  const sendResultAfter = await connectAfterSilence(t);
  assert.deepEqual([await sendResultAfter(1.5), await sendResultAfter(0.1), await sendResultAfter(1.5)], [2, 2, 2]);
});

/** Returns a client with the result "x". Its heartbeat interval is so long that only the test fires its timers. */
async function subscribeWithManualTimers(t: TestContext) {
  const timers = t.mock.method(globalThis, "setTimeout");
  const clock = { nowMs: 0 };
  t.mock.method(performance, "now", () => clock.nowMs);
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: "x" });
  const listTimers = (delayMs: number) => timers.mock.calls.filter((call) => call.arguments[1] === delayMs);
  async function fireStaleTimer(): Promise<void> {
    const timer = listTimers(INTERVAL_MS + 250).at(-1)!;
    clearTimeout(timer.result);
    timer.arguments[0]();
    await waitUntil(() => subscription.getState().isStale && connection.pingCount === 1);
  }
  return { client, connection, subscription, id, clock, listTimers, fireStaleTimer };
}

test("results are stale from a silence until a ping is answered in time, on the same connection", async (t) => {
  const { client, connection, subscription, clock, fireStaleTimer } = await subscribeWithManualTimers(t);
  await fireStaleTimer();
  clock.nowMs += 2 * INTERVAL_MS;
  await connection.send({ type: "heartbeat", id: connection.lastPingId });
  assert.deepEqual([subscription.getState().isStale, connection.pingCount], [true, 2]);
  await connection.send({ type: "heartbeat", id: connection.lastPingId });
  assert.deepEqual([subscription.getState().isStale, client.getConnectionState().status], [false, "connected"]);
});

test("results are stale while messages arrive steadily but a ping waits behind them", async (t) => {
  const { connection, subscription, id, clock, listTimers } = await subscribeWithManualTimers(t);
  const sendResult = (timestamp: number) => connection.send({ type: "result", id, timestamp, value: "x".repeat(5000) });
  clock.nowMs += 1000;
  const timerCount = listTimers(INTERVAL_MS + 250).length;
  await sendResult(2);
  await sendResult(3);
  assert.deepEqual([subscription.getState().isStale, connection.pingCount], [false, 1]);
  const pingTimer = listTimers(INTERVAL_MS + 250)[timerCount]!;
  clearTimeout(pingTimer.result);
  clock.nowMs += INTERVAL_MS + 250;
  pingTimer.arguments[0]();
  await waitUntil(() => subscription.getState().isStale && connection.pingCount === 2);
  await sendResult(4);
  assert.deepEqual([subscription.getState().isStale, subscription.getState().timestamp], [true, 4]);
  await connection.send({ type: "heartbeat", id: connection.lastPingId });
  assert.equal(subscription.getState().isStale, false);
});

test("each part of a message restarts the silence timeout, and the client pings during a long one", async (t) => {
  const { connection, subscription, id, clock, listTimers, fireStaleTimer } = await subscribeWithManualTimers(t);
  await fireStaleTimer();
  const timerCount = listTimers(INTERVAL_MS + 100).length;
  clock.nowMs += 10_000;
  connection.socket.send(Buffer.from(`{"type":"result","id":${id},"timestamp":2,"value":"é`));
  connection.socket.send(Buffer.from("\ufeff"));
  await waitUntil(() => listTimers(INTERVAL_MS + 100).length === timerCount + 2 && connection.pingCount === 2);
  connection.socket.send('z"}');
  await waitUntil(() => subscription.getState().timestamp === 2);
  assert.equal(subscription.getState().value, "é\ufeffz");
});

test("a dial and a probe reach a server behind silent ones before those time out", async (t) => {
  const openSockets = new Set<Socket>();
  const silent = createServer((socket) => {
    openSockets.add(socket.resume().on("error", () => undefined));
  }).listen(0, "127.0.0.1");
  await once(silent, "listening");
  t.after(() => {
    for (const socket of openSockets) socket.destroy();
    silent.close();
  });
  const silentUrls = ["a", "b", "c"].map(
    (name) => `http://127.0.0.1:${(silent.address() as AddressInfo).port}/${name}`,
  );
  const [refusing, healthy] = [await startMockServer(t, { version: 2 }), await startMockServer(t)];
  const servers = new ServerList([...silentUrls, refusing.url, healthy.url], { shuffle: false });
  const [path, signal] = [new Path(), AbortSignal.timeout(INTERVAL_MS)];
  t.mock.getter(path, "allowanceMs", () => 2 * INTERVAL_MS);
  const sockets = await Promise.all([
    dialBestServer(servers, servers.first, false, path, signal),
    probeServers(servers.listAlternatives(servers.first, 0), path, signal),
  ]);
  assert.deepEqual(
    sockets.map((socket) => socket?.server.url),
    [healthy.url, healthy.url],
  );
});

/** Returns how many of 11 servers a probe dials during a first handshake of `handshakeMs`. */
async function countProbeDials(t: TestContext, handshakeMs: number, isSilent?: () => boolean): Promise<number> {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const socket = { close: () => undefined };
  const dial = t.mock.method(DialedSocket, "dial", () => {
    return new Promise((resolve) => setTimeout(() => resolve(socket), handshakeMs));
  });
  const urls = Array.from({ length: 12 }, (_, index) => `http://server-${index}.invalid`);
  const servers = new ServerList(urls, { shuffle: false });
  const candidates = servers.listAlternatives(servers.first, 0);
  const probe = probeServers(candidates, new Path(), new AbortController().signal, isSilent);
  for (let elapsedMs = 0; elapsedMs < handshakeMs; elapsedMs++) t.mock.timers.tick(1);
  assert.equal(await probe, socket);
  return dial.mock.callCount();
}

test("a move dials one of many busy servers", async (t) => {
  assert.equal(await countProbeDials(t, 900), 1);
});

test("known issue, expected to fail: the probe after a silence dials many busy servers", async (t) => {
  const dialCount = await countProbeDials(t, 900, () => true);
  assert.throws(() => assert.ok(dialCount <= 2, `dialCount is ${dialCount}`));
});

/** Returns whether an idle connection with `roundTripMs` and the default heartbeat counts as delayed after 20 s. */
function isIdlePathDelayed(t: TestContext, roundTripMs: number): boolean {
  const heartbeatIntervalMs = 800;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const path = new Path();
  path.recordHandshake(2 * roundTripMs);
  const pingIdsByAnswerTime = new Map<number, number>();
  const sendPing = (line: object) => pingIdsByAnswerTime.set(nowMs + roundTripMs, (line as { id: number }).id);
  const monitor = new DelayMonitor(heartbeatIntervalMs, path, sendPing, () => undefined);
  while (nowMs < 20_000) {
    nowMs += 10;
    t.mock.timers.tick(10);
    const [pingId, hasHeartbeat] = [pingIdsByAnswerTime.get(nowMs), nowMs % heartbeatIntervalMs === 0];
    if (hasHeartbeat) monitor.recordHeartbeat();
    if (pingId) monitor.recordPong(pingId);
    if (hasHeartbeat || pingId) monitor.recordMessage(20);
  }
  monitor.stop();
  return monitor.isDelayed;
}

test("results are current at a round trip of 900 ms", (t) => {
  assert.equal(isIdlePathDelayed(t, 900), false);
});

test("known issue, expected to fail: results stay stale at a round trip of 1.1 s", (t) => {
  const isDelayed = isIdlePathDelayed(t, 1100);
  assert.throws(() => assert.equal(isDelayed, false));
});

test("known issue, expected to fail: the failed dials of one minute make Chromium delay later ones", async () => {
  const simulation = new Simulation(1, { retentionMs: Infinity });
  simulation.isOnline = false;
  let attemptCount = 0;
  const { ReadsetClient } = simulation.loadPage(new Map());
  const client = new ReadsetClient({
    urls: "http://server.invalid",
    storage: null,
    getToken: () => void attemptCount++,
  });
  await simulation.advanceTime(60_000);
  client.close();
  // From 16 failures for each success, Chromium delays a new WebSocket by 1 to 5 s.
  assert.throws(() => assert.ok(attemptCount < 16, `attemptCount is ${attemptCount}`));
});

test("a token is refreshed while the answer to the last one waits behind a download", async (t) => {
  let tokenCount = 0;
  const encode = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const getToken = () => `${encode({ alg: "HS256" })}.${encode({ sub: "ann", jti: tokenCount++ })}.signature`;
  const { connection } = await connectToMock(t, { getToken });
  await connection.receive();
  await connection.send({ type: "authenticated", expiresInMs: 200 });
  const lines = await connection.receiveMany(3);
  assert.deepEqual(
    lines.map(({ type }) => type),
    ["authenticate", "authenticate", "authenticate"],
  );
});
