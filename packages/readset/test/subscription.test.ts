import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { ReadsetClient } from "readset/client";
import { applySplices } from "../src/client/protocol";
import { api } from "./api";
import {
  connectToMock,
  createClient,
  makeErrorLine,
  makeReplyLine,
  startMockServer,
  type Line,
} from "./support/mock-server";
import { waitUntil } from "./support/wait";

test("deltas edit UTF-8 bytes, and an unchanged value keeps its identity", async (t) => {
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  await connection.send(
    { type: "result", id, timestamp: 1, value: { value: "é😀a" } },
    { type: "delta", id, timestamp: 2, splices: [16, 1, "ß", 1, 0, ',"n":1'] },
  );
  const { value } = subscription.getState();
  assert.deepEqual(value, { value: "é😀ß", n: 1 });
  await connection.send({ type: "stale", id }, { type: "future", id }, { type: "future" });
  assert.equal(subscription.getState().isStale, true);
  await connection.send({ type: "unchanged", id, timestamp: 3 });
  assert.equal(subscription.getState().value, value);
  assert.deepEqual(subscription.getState(), {
    value,
    error: undefined,
    timestamp: 3,
    isStale: false,
    isOptimistic: false,
  });
});

test("a delta may have many splices, and an invalid one is refused", () => {
  const splices = Array.from({ length: 300_000 }, () => [1, 1, "\x01"]).flat();
  assert.deepEqual(
    applySplices(new Uint8Array(600_000), splices),
    new Uint8Array(600_000).map((_, index) => index % 2),
  );
  for (const invalid of [
    [1, 9, ""],
    [-1, 0, ""],
    [0, 0],
    [0.5, 0, ""],
    ["0", 0, ""],
  ]) {
    assert.throws(() => applySplices(new Uint8Array(4), invalid), /splice/);
  }
});

test("a silent socket is abandoned, and the subscription resumes on the next server", async (t) => {
  const [silent, healthy] = [await startMockServer(t, { heartbeatIntervalMs: 600 }), await startMockServer(t)];
  const client = createClient(t, { urls: [silent.url, healthy.url] });
  const subscription = client.subscribe(api.logs.read, { id: "a" });
  const first = await silent.accept();
  const { id } = await first.receive();
  await first.send({ type: "result", id, timestamp: 7, value: [1] });

  const second = await healthy.accept();
  assert.notEqual(first.pingCount, 0);
  const hash = createHash("sha256").update("[1]").digest("hex").slice(0, 32);
  assert.deepEqual((await second.receive())["resume"], { timestamp: 7, hash });
  assert.equal(subscription.getState().isStale, true);
  await second.send({ type: "unchanged", id, timestamp: 8 });
  assert.deepEqual([subscription.getState().value, subscription.getState().isStale], [[1], false]);
  assert.deepEqual(client.getConnectionState(), {
    status: "connected",
    url: healthy.url,
    error: undefined,
    pendingMutationCount: 0,
    storageError: undefined,
  });
});

for (const [name, line] of Object.entries({
  "a repeated label": { type: "result", timestamp: 7, value: [2] },
  "a delta past the end of the value": { type: "delta", timestamp: 8, splices: [99, 0, ""] },
  "a drain notice": { type: "drain", id: undefined },
})) {
  test(`${name} ends the connection and leaves the value`, async (t) => {
    const { client, server, connection } = await connectToMock(t);
    const subscription = client.subscribe(api.logs.read, { id: "a" });
    const { id } = await connection.receive();
    await connection.send({ type: "result", id, timestamp: 7, value: [1] }, { id, ...line });
    assert.equal((await (await server.accept()).receive()).type, "subscribe");
    assert.deepEqual([subscription.getState().value, subscription.getState().timestamp], [[1], 7]);
  });
}

test("the client closes with code 1000, or 4002 after a protocol violation", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const firstClose = once(connection.socket, "close");
  connection.socket.send("not JSON");
  const secondClose = once((await server.accept()).socket, "close");
  await waitUntil(() => client.getConnectionState().status === "connected");
  client.close();
  assert.deepEqual([(await firstClose)[0], (await secondClose)[0]], [4002, 1000]);
});

test("a query is retried through a refusal and a reconnect", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const reply = client.query("m:q");
  const line = await connection.receive();
  await connection.send(makeErrorLine(line.id, "overloaded"));
  assert.deepEqual(await connection.receive(), line);
  connection.socket.terminate();
  const next = await server.accept();
  await next.send({ type: "reply", id: (await next.receive()).id, timestamp: 3, value: "x" });
  assert.deepEqual(await reply, { value: "x", timestamp: 3 });
});

test("large queries wait for earlier ones, so that a new token has few bytes ahead of it", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const text = "x".repeat(3 * 1024 * 1024);
  const replies = [text, text, text, ""].map((argument, index) => client.query(`m:q${index}`, { argument }));
  const listFunctions = (lines: Line[]) => lines.map((line) => line["function"]);
  assert.deepEqual(listFunctions(await connection.receiveMany(3)), ["m:q0", "m:q1", "m:q3"]);
  connection.socket.terminate();
  const next = await server.accept();
  const lines = await next.receiveMany(3);
  assert.deepEqual(listFunctions(lines), ["m:q0", "m:q1", "m:q3"]);
  await next.send(...lines.map(({ id }) => makeReplyLine(id)));
  await next.send(makeReplyLine((await next.receive()).id));
  await Promise.all(replies);
});

test("a server with a newer protocol is refused with the cause", async (t) => {
  const client = createClient(t, { urls: (await startMockServer(t, { version: 2 })).url });
  assert.match((await waitUntil(() => client.getConnectionState().error)).message, /version is 2/);
});

test("equal subscriptions share one until the last closes", async (t) => {
  const { client, connection } = await connectToMock(t);
  await connection.send({ type: "heartbeat" });
  const values: unknown[] = [];
  const first = client.subscribe("m:q", { a: 1, b: 2 });
  const second = client.subscribe("m:q", { b: 2, a: 1 }, (state) => values.push(state.value));
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: "x" });
  first.close();
  await connection.send({ type: "result", id, timestamp: 2, value: "y" });
  assert.deepEqual([values, connection.unreadLines], [["x", "y"], []]);
  second.close();
  assert.deepEqual(await connection.receive(), { type: "unsubscribe", id });
});

/** Opens a subscription with the result "x" at label 1, and then an equal one. */
async function joinSubscription(t: TestContext) {
  const { client, connection } = await connectToMock(t);
  const first = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: "x" });
  const shown: string[] = [];
  client.subscribe("m:q", {}, ({ value, timestamp, isStale }) =>
    shown.push(`${String(value)}@${timestamp}${isStale ? " stale" : ""}`),
  );
  return { connection, first, shown, id, renewalId: (await connection.receive()).id };
}

test("a subscription that joins an open one starts at a fresh label, and they then share one", async (t) => {
  const { connection, first, shown, id, renewalId } = await joinSubscription(t);
  await connection.send({ type: "result", id, timestamp: 2, value: "y" });
  assert.deepEqual([shown, first.getState().value], [[], "y"]);
  await connection.send({ type: "unchanged", id: renewalId, timestamp: 3 });
  await connection.send({ type: "delta", id: renewalId, timestamp: 4, splices: [2, 0, "z"] });
  assert.deepEqual([shown, first.getState().value], [["x@3", "xz@4"], "xz"]);
  assert.deepEqual(connection.unreadLines, [{ type: "unsubscribe", id }]);
});

test("the open subscription is kept if it has passed the fresh label", async (t) => {
  const { connection, shown, id, renewalId } = await joinSubscription(t);
  await connection.send({ type: "result", id, timestamp: 3, value: "y" });
  await connection.send({ type: "unchanged", id: renewalId, timestamp: 2 });
  assert.deepEqual([shown, connection.unreadLines], [["y@3"], [{ type: "unsubscribe", id: renewalId }]]);
});

test("a joining subscription is stale while its fresh label is refused, and the open one is not", async (t) => {
  const { connection, first, shown, renewalId } = await joinSubscription(t);
  await connection.send(makeErrorLine(renewalId, "overloaded", { ended: true }));
  assert.equal(first.getState().isStale, false);
  await connection.send({ type: "unchanged", id: (await connection.receive()).id, timestamp: 2 });
  assert.deepEqual(shown, ["x@1 stale", "x@2"]);
});

test("no retry of a refused subscription outlives it", async (t) => {
  const { client, connection } = await connectToMock(t);
  const timers = t.mock.method(globalThis, "setTimeout");
  const error = { code: "overloaded", message: "", retryable: true, retryAfterMs: 3_600_000 };
  const subscription = client.subscribe("m:q", {});
  await connection.send({ type: "error", id: (await connection.receive()).id, ended: true, error });
  subscription.close();
  timers.mock.calls.find((call) => call.arguments[1]! >= error.retryAfterMs)!.arguments[0]();
  await connection.send({ type: "heartbeat" });
  assert.deepEqual(connection.unreadLines, []);
});

test("a retryable refusal is retried, and a final one rejects waiters", async (t) => {
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  await connection.send(makeErrorLine(id, "overloaded", { ended: true }));
  assert.deepEqual([subscription.getState().error, subscription.getState().isStale], [undefined, true]);
  assert.equal((await connection.receive()).type, "subscribe");
  const rejection = assert.rejects(subscription.waitForTimestamp(5), { code: "not_found" });
  await connection.send(makeErrorLine(id, "not_found", { ended: true }));
  await rejection;
});

test("waitForTimestamp asks for a label, and ends on abort or close", async (t) => {
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  const waiting = subscription.waitForTimestamp(5);
  assert.deepEqual(await connection.receive(), { type: "advance", id, timestamp: 5 });
  await connection.send({ type: "result", id, timestamp: 4, value: 0 }, { type: "unchanged", id, timestamp: 5 });
  assert.equal((await waiting).timestamp, 5);
  await assert.rejects(subscription.waitForTimestamp(6, { signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
  const rejection = assert.rejects(subscription.waitForTimestamp(6), { code: "closed" });
  client.close();
  await rejection;
});

test("invalid options and arguments are refused before anything is sent", async (t) => {
  assert.throws(() => new ReadsetClient({ urls: [] }), /at least one server/);
  assert.throws(() => new ReadsetClient({ urls: "localhost:7411" }), /must have the form http/);
  const { client, connection } = await connectToMock(t);
  assert.throws(() => client.subscribe("m:q", { rate: NaN }), { code: "invalid_arguments", message: /"rate" is NaN/ });
  assert.throws(() => client.subscribeGroup({}), /0 queries/);
  assert.throws(() => client.subscribePaginated("m:q", {}, { initialNumItems: 0 }), /positive integer/);
  await assert.rejects(client.mutate("m:m", { text: "é".repeat(9 << 20) }), { code: "limit_exceeded" });
  await connection.send({ type: "heartbeat" });
  assert.deepEqual(connection.unreadLines, []);
});
