import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { dialBestServer, DialedSocket, probeServers } from "../src/client/dial";
import { Path } from "../src/client/path";
import { ServerList } from "../src/client/servers";
import { api } from "./api";
import { connectToMock, createClient, startMockServer } from "./support/mock-server";
import { Simulation } from "./support/simulation";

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

test("the parts of a message are joined", async (t) => {
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  connection.socket.send(Buffer.from(`{"type":"result","id":${id},"timestamp":2,"value":"é`));
  connection.socket.send(Buffer.from("\ufeff"));
  connection.socket.send('z"}');
  assert.equal((await subscription.waitForTimestamp(2)).value, "é\ufeffz");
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
