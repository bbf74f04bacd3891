import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import type { OptimisticStore } from "readset/client";
import { Lease } from "../src/client/lease";
import { connectToMock, createClient } from "./support/mock-server";
import { waitUntil } from "./support/wait";

interface Vector {
  name: string;
  maxStalenessMs: number;
  firstPingMs: number;
  steps: { nowMs: number; heartbeat: object; expiryMs: number | null; ping?: object }[];
}

const vectorsUrl = new URL("../../../docs/vectors/lease.json", import.meta.url);
for (const { name, maxStalenessMs, firstPingMs, steps } of JSON.parse(readFileSync(vectorsUrl, "utf8")) as Vector[]) {
  test(name, () => {
    const lease = new Lease(maxStalenessMs);
    lease.createPing(firstPingMs, 0);
    for (const { nowMs, heartbeat, expiryMs, ping } of steps) {
      const actualPing = lease.recordHeartbeat(nowMs, { type: "heartbeat", ...heartbeat });
      assert.deepEqual([actualPing, lease.expiryMs], [ping && { type: "ping", ...ping }, expiryMs ?? -Infinity]);
    }
  });
}

test("maxStalenessMs outside its range is refused", (t) => {
  for (const maxStalenessMs of [0, 999, 2000.5, NaN, Infinity, "2000" as unknown as number]) {
    assert.throws(() => createClient(t, { urls: "http://a.invalid", maxStalenessMs }), /from 1000 to 3600000/);
  }
});

const MINUTE_MS = 60_000;

/** Connects a client with a lease of 10 minutes, whose clocks only the test advances. */
async function connectWithMockClocks(t: TestContext) {
  const clock = { monotonicMs: 0, suspendedMs: 0 };
  const [getMonotonicTime, getWallTime] = [performance.now.bind(performance), Date.now.bind(Date)];
  t.mock.method(performance, "now", () => getMonotonicTime() + clock.monotonicMs);
  t.mock.method(Date, "now", () => getWallTime() + clock.monotonicMs + clock.suspendedMs);
  const { client, connection } = await connectToMock(t, { maxStalenessMs: 10 * MINUTE_MS });
  const makeRenewal = (lagMs = 1) => ({ type: "heartbeat", timeMs: 1 + clock.monotonicMs + clock.suspendedMs, lagMs });
  return { client, connection, clock, makeRenewal };
}

for (const clockName of ["monotonicMs", "suspendedMs"] as const) {
  test(`a state is stale when it is read after ${clockName} has passed the lease`, async (t) => {
    const { client, connection, clock, makeRenewal } = await connectWithMockClocks(t);
    const subscription = client.subscribe("m:q", {});
    const { id } = await connection.receive();
    await connection.send({ type: "result", id, timestamp: 1, value: "x" }, makeRenewal(6 * MINUTE_MS));
    clock[clockName] += 3 * MINUTE_MS;
    assert.equal(subscription.getState().isStale, false);
    clock[clockName] += MINUTE_MS;
    assert.equal(subscription.getState().isStale, true);
    assert.equal(subscription.getState(), subscription.getState());
    await connection.send(makeRenewal());
    assert.equal(subscription.getState().isStale, false);
  });
}

test("a listener is told of the end of the lease, of its renewal, and of a label with a stale mark", async (t) => {
  const { client, connection, makeRenewal } = await connectWithMockClocks(t);
  const states: string[] = [];
  client.subscribe("m:q", {}, ({ isStale, timestamp }) => states.push(`${timestamp}${isStale ? " stale" : ""}`));
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: "x" }, makeRenewal(10 * MINUTE_MS - 300));
  await waitUntil(() => states.length === 2);
  await connection.send(makeRenewal(), { type: "unchanged", id, timestamp: 2, stale: true });
  assert.deepEqual(states, ["1", "1 stale", "1", "2 stale"]);
});

test("a listener is told that a suspension has ended the lease, although no line arrives", async (t) => {
  const { client, connection, clock } = await connectWithMockClocks(t);
  const states: boolean[] = [];
  client.subscribe("m:q", {}, ({ isStale }) => states.push(isStale));
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 1, value: "x" });
  clock.suspendedMs += 11 * MINUTE_MS;
  await waitUntil(() => states.length > 1);
  assert.deepEqual(states, [false, true]);
});

test("a listener is told of the renewal that ends a lapse which only getState has shown", async (t) => {
  const { client, connection, clock, makeRenewal } = await connectWithMockClocks(t);
  // As React does, each reader keeps the last state that it has read or received.
  const shown: boolean[] = [];
  const subscriptions = [
    client.subscribe("m:q", {}, ({ isStale }) => (shown[0] = isStale)),
    client.subscribePaginated("m:page", {}, { initialNumItems: 1 }, ({ isStale }) => (shown[1] = isStale)),
  ];
  const value = { page: [], isDone: true };
  await connection.send(
    ...(await connection.receiveMany(2)).map(({ id }) => ({ type: "result", id, timestamp: 1, value })),
  );
  clock.monotonicMs += 11 * MINUTE_MS;
  subscriptions.forEach((subscription, index) => (shown[index] = subscription.getState().isStale));
  assert.deepEqual(shown, [true, true]);
  await connection.send(makeRenewal());
  assert.deepEqual(shown, [false, false]);
});

test("a listener is told when the lease of a value ends that an optimistic update holds back", async (t) => {
  const { client, connection, makeRenewal } = await connectWithMockClocks(t);
  const states: string[] = [];
  client.subscribe("m:q", {}, ({ value, isStale }) => states.push(`${String(value)}${isStale ? " stale" : ""}`));
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: "x" });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const optimisticUpdate = (store: OptimisticStore) => store.updateQuery("m:q", () => "y");
  client.mutate("m:m", {}, { optimisticUpdate }).catch(() => undefined);
  t.mock.timers.reset(); // discards the timer of an overdue reply
  const change = { type: "result", id, timestamp: 2, value: "z" };
  // The allowance for drift takes 600 ms of this lease.
  await connection.send(makeRenewal(10 * MINUTE_MS - 1100), change, makeRenewal());
  await waitUntil(() => states.length === 3);
  assert.deepEqual(states, ["x", "y", "y stale"]);
});

test("a subscription is stale once it or its client has closed, and the client tells its listeners", async (t) => {
  const { client, connection } = await connectWithMockClocks(t);
  const states: boolean[] = [];
  const closed = client.subscribe("m:closed", {});
  client.subscribe("m:open", {}, ({ isStale }) => states.push(isStale));
  const list = client.subscribePaginated("m:page", {}, { initialNumItems: 1 }, ({ isStale }) => states.push(isStale));
  const value = { page: [], isDone: true };
  await connection.send(
    ...(await connection.receiveMany(3)).map(({ id }) => ({ type: "result", id, timestamp: 1, value })),
  );
  closed.close();
  assert.equal(closed.getState().isStale, true);
  client.close();
  assert.deepEqual([states, list.getState().isStale], [[false, false, true, true], true]);
});

test("a slow listener gets only the newest of the late values, as stale", async (t) => {
  const { client, connection, clock } = await connectWithMockClocks(t);
  const states: string[] = [];
  client.subscribe("m:q", {}, ({ isStale, timestamp }) => {
    states.push(`${timestamp}${isStale ? " stale" : ""}`);
    clock.monotonicMs += 6 * MINUTE_MS;
  });
  const { id } = await connection.receive();
  await connection.send(...[1, 2, 3, 4, 5].map((timestamp) => ({ type: "result", id, timestamp, value: timestamp })));
  await waitUntil(() => states.length >= 3);
  assert.deepEqual(states, ["1", "2", "5 stale"]);
});

const schedulers = { "at once": (work: () => void) => work(), "in microtasks": queueMicrotask };
for (const [name, runWork] of Object.entries(schedulers)) {
  for (const queryCount of [1, 20]) {
    test(`slow listeners of ${queryCount} queries that work ${name} do not keep the lease lapsing`, async (t) => {
      const { client, connection, clock, makeRenewal } = await connectWithMockClocks(t);
      const staleFlags = new Array<boolean>(20).fill(false);
      let costMs = 0;
      for (const index of staleFlags.keys()) {
        client.subscribe("m:q", { index: index % queryCount }, ({ isStale }) => {
          staleFlags[index] = isStale;
          runWork(() => (clock.monotonicMs += costMs));
        });
      }
      const lines = await connection.receiveMany(queryCount);
      const results = lines.map(({ id }) => ({ type: "result", id, timestamp: 1, value: 1 }));
      await connection.send(...results, makeRenewal(20 * MINUTE_MS));
      await waitUntil(() => !staleFlags.includes(false));
      // The renewals that a server sends while the listeners work wait in the socket.
      costMs = MINUTE_MS;
      for (let timeMs = 1; timeMs <= 60 * MINUTE_MS; timeMs += 4 * MINUTE_MS) {
        connection.socket.send(JSON.stringify({ type: "heartbeat", timeMs, lagMs: 1 }));
      }
      await connection.send();
      await waitUntil(() => !staleFlags.includes(true));
      assert.ok(
        clock.monotonicMs <= 30 * MINUTE_MS,
        `the listeners were called ${clock.monotonicMs / MINUTE_MS} times`,
      );
    });
  }
}

test("the client pings during a download that outlasts its lease", async (t) => {
  const { connection, clock } = await connectWithMockClocks(t);
  await waitUntil(() => connection.pingCount > 0);
  await connection.send();
  clock.monotonicMs += 50 * MINUTE_MS;
  connection.socket.send(Buffer.from("{"));
  await waitUntil(() => connection.lastPingId === undefined);
});
