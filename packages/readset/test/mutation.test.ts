import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { createRequestId, type MutationOptions } from "readset/client";
import { api } from "./api";
import { connectToMock, makeErrorLine, makeReplyLine, type Line } from "./support/mock-server";
import { waitUntil } from "./support/wait";

function getRequestIds(lines: Line[]): unknown[] {
  return lines.map((line) => line["requestId"]);
}

test("mutations are pipelined in one sequence, and a reconnect repeats their request ids", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const args = { id: "a", entry: 1 };
  const first = client.mutate(api.logs.append, args);
  args.entry = 2;
  const second = client.mutate(api.logs.append, args);
  const lines = await connection.receiveMany(2);
  assert.deepEqual(
    lines.map((line) => [line["args"], line["sequence"]]),
    [1, 2].map((entry) => [{ id: "a", entry }, 1]),
  );
  assert.notEqual(lines[0]!["requestId"], lines[1]!["requestId"]);
  connection.socket.terminate();
  const next = await server.accept();
  assert.deepEqual(getRequestIds(await next.receiveMany(2)), getRequestIds(lines));
  await next.send(makeReplyLine(lines[0]!.id, 10), makeReplyLine(lines[1]!.id, 11));
  assert.deepEqual([(await first).timestamp, (await second).timestamp], [10, 11]);
});

test("after a retryable error, the failed mutation goes alone in a higher sequence, and then the rest", async (t) => {
  const { client, connection } = await connectToMock(t);
  const replies = [client.mutate("m:a"), client.mutate("m:b"), client.mutate("m:c")];
  const [a, b, c] = await connection.receiveMany(3);
  t.mock.method(Math, "random", () => 0);
  await connection.send(makeReplyLine(a!.id), makeErrorLine(b!.id, "outcome_unknown"));
  replies.push(client.mutate("m:d"));
  await connection.send({ type: "heartbeat" });
  assert.deepEqual(connection.unreadLines, [], "m:c has no answer yet");

  await connection.send(makeErrorLine(c!.id, "sequence_aborted"));
  assert.deepEqual([await connection.receive(), connection.unreadLines], [{ ...b, sequence: 2 }, []]);
  await connection.send(makeReplyLine(b!.id));
  const rest = await connection.receiveMany(2);
  assert.deepEqual([rest[0], rest[1]!["function"], rest[1]!["sequence"]], [{ ...c, sequence: 3 }, "m:d", 3]);
  await connection.send(...rest.map(({ id }) => makeReplyLine(id)));
  await Promise.all(replies);
});

test("after a final error without a timestamp, the later mutations are sent again in a higher sequence", async (t) => {
  const { client, connection } = await connectToMock(t);
  const [failure, reply] = [assert.rejects(client.mutate("m:a"), { code: "not_found" }), client.mutate("m:b")];
  const [a, b] = await connection.receiveMany(2);
  await connection.send(makeErrorLine(a!.id, "not_found"), makeErrorLine(b!.id, "sequence_aborted"));
  assert.deepEqual(await connection.receive(), { ...b, sequence: 2 });
  await connection.send(makeReplyLine(b!.id));
  await Promise.all([failure, reply]);
});

for (const [limit, text, expectedCount] of [
  ["256 mutations", "", 256],
  ["1 MiB of arguments", "x".repeat(400 << 10), 3],
] as const) {
  test(`the client sends no further once ${limit} are in flight`, async (t) => {
    const { client, connection } = await connectToMock(t);
    for (let count = 0; count < expectedCount + 2; count++) client.mutate("m:m", { text }).catch(() => undefined);
    const lines = await connection.receiveMany(expectedCount);
    await connection.send({ type: "heartbeat" });
    assert.equal(connection.unreadLines.length, 0);
    await connection.send(makeReplyLine(lines[0]!.id));
    await connection.receive();
    assert.equal(connection.unreadLines.length, 0);
  });
}

test("pending mutations are listed from the call to the answer", async (t) => {
  const { client, connection } = await connectToMock(t, { getToken: () => "token" });
  const shown: string[] = [];
  client.subscribePendingMutations((pending) =>
    shown.push(pending.map(({ functionName, status }) => `${functionName} ${status}`).join()),
  );
  const replies = Promise.all([client.mutate("m:a", { n: 1 }), client.mutate("m:b")]);
  const [first] = client.getPendingMutations();
  assert.deepEqual([first?.args, first?.requestId, first?.isStored], [{ n: 1 }, undefined, false]);
  await connection.receive();
  await connection.send({ type: "authenticated" });
  for (const { id } of await connection.receiveMany(2)) await connection.send(makeReplyLine(id));
  await replies;
  assert.deepEqual(shown, ["m:a queued,m:b queued", "m:a sent,m:b sent", "m:b sent", ""]);
});

test("a caller's requestId is sent as it is, and must be a UUIDv7", async (t) => {
  const { client, connection } = await connectToMock(t);
  for (const requestId of ["", "order-17", crypto.randomUUID()]) {
    await assert.rejects(client.mutate("m:m", {}, { requestId }), { code: "invalid_request", message: /UUIDv7/ });
  }
  const requestId = createRequestId();
  const rejection = assert.rejects(client.mutate("m:m", {}, { requestId }), {
    code: "outcome_unknown",
    message: /request_expired/,
  });
  const line = await connection.receive();
  assert.equal(line["requestId"], requestId);
  await connection.send(makeErrorLine(line.id, "request_expired"));
  await rejection;
  assert.deepEqual(connection.unreadLines, []);
});

test("a refusal after an attempt in doubt is reported as outcome_unknown", async (t) => {
  const { client, connection } = await connectToMock(t);
  for (const [firstCode, expectedCode] of [
    ["overloaded", "not_found"],
    ["outcome_unknown", "outcome_unknown"],
  ] as const) {
    const rejection = assert.rejects(client.mutate("m:m"), { code: expectedCode });
    await connection.send(makeErrorLine((await connection.receive()).id, firstCode));
    await connection.send(makeErrorLine((await connection.receive()).id, "not_found"));
    await rejection;
  }
});

test("an aborted mutation is in doubt only if it was sent", async (t) => {
  const { client, connection } = await connectToMock(t);
  const controller = new AbortController();
  const fullWindow = { text: "x".repeat(2 << 20) };
  const sent = assert.rejects(client.mutate("m:sent", fullWindow, controller), { code: "outcome_unknown" });
  const queued = assert.rejects(client.mutate("m:queued", {}, controller), { name: "AbortError" });
  const last = assert.rejects(client.mutate("m:last"), { code: "outcome_unknown" });
  await connection.receive();
  controller.abort();
  assert.equal((await connection.receive())["function"], "m:last");
  client.close();
  await Promise.all([sent, queued, last, assert.rejects(client.mutate("m:m"), { code: "closed" })]);
});

test("arguments whose content JSON would lose are refused", async (t) => {
  const { client, connection } = await connectToMock(t);
  for (const value of [new Date(NaN), new Blob(["a"]), new ArrayBuffer(1), Promise.resolve(1), new Error("a")]) {
    const reply = client.mutate("m:m", { values: [value] }, { signal: AbortSignal.timeout(30_000) });
    await assert.rejects(reply, { code: "invalid_arguments" });
  }
  client.mutate("m:m", { values: [new Date(0), {}, Object.create(null), null] }).catch(() => undefined);
  assert.deepEqual((await connection.receive())["args"], { values: ["1970-01-01T00:00:00.000Z", {}, {}, null] });
});

test("the queue is bounded", async (t) => {
  const { client } = await connectToMock(t);
  for (let count = 0; count < 10_000; count++) client.mutate("m:m").catch(() => undefined);
  await assert.rejects(client.mutate("m:m"), { code: "overloaded" });
});

/** Subscribes to the log [1], and appends 2 optimistically. */
async function startOptimisticAppend(t: TestContext) {
  const { client, connection } = await connectToMock(t);
  const shown: string[] = [];
  const subscription = client.subscribe(api.logs.read, { id: "a" }, ({ value }) => {
    if (shown.at(-1) !== String(value)) shown.push(String(value));
  });
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: [1] });
  const append = (entry: number, options: MutationOptions = {}) =>
    client.mutate(
      api.logs.append,
      { id: "a", entry },
      { ...options, optimisticUpdate: (store) => store.updateQuery(api.logs.read, (entries) => [...entries, entry]) },
    );
  const reply = append(2);
  assert.deepEqual([subscription.getState().value, subscription.getState().isOptimistic], [[1, 2], true]);
  return { connection, subscription, shown, id, reply, append, mutationId: (await connection.receive()).id };
}

test("an optimistic update is not applied to a push that precedes the reply", async (t) => {
  const { connection, subscription, shown, id, mutationId } = await startOptimisticAppend(t);
  await connection.send({ type: "result", id, timestamp: 5, value: [1, 2] });
  await waitUntil(() => subscription.getState().isStale);
  await connection.send({ type: "reply", id: mutationId, timestamp: 5, value: null });
  assert.deepEqual(shown, ["1", "1,2"]);
  assert.deepEqual([subscription.getState().isOptimistic, subscription.getState().isStale], [false, false]);
});

test("an optimistic update lasts until the subscription includes the commit", async (t) => {
  const { connection, subscription, shown, id, mutationId } = await startOptimisticAppend(t);
  await connection.send({ type: "reply", id: mutationId, timestamp: 5, value: null });
  assert.deepEqual(await connection.receive(), { type: "advance", id, timestamp: 5 });
  await connection.send({ type: "result", id, timestamp: 4, value: [1, 9] });
  await connection.send({ type: "result", id, timestamp: 5, value: [1, 9, 2] });
  assert.deepEqual([shown, subscription.getState().isOptimistic], [["1", "1,2", "1,9,2"], false]);
});

test("an optimistic update is undone when the mutation fails", async (t) => {
  const { connection, shown, reply, mutationId } = await startOptimisticAppend(t);
  const rejection = assert.rejects(reply, { code: "function_error" });
  await connection.send(makeErrorLine(mutationId, "function_error", { timestamp: 5 }));
  await rejection;
  assert.deepEqual(shown, ["1", "1,2", "1"]);
});

test("the optimistic updates of several mutations in flight each show once", async (t) => {
  const { connection, subscription, shown, id, append, mutationId } = await startOptimisticAppend(t);
  await connection.send({ type: "result", id, timestamp: 5, value: [1, 9, 2] });
  const requestId = createRequestId();
  const replies = Promise.all([append(3, { requestId }), append(3, { requestId })]);
  const lines = await connection.receiveMany(2);
  await connection.send({ type: "result", id, timestamp: 6, value: [1, 9, 2, 3] });
  await connection.send(makeReplyLine(mutationId, 5));
  assert.equal(subscription.getState().timestamp, 5);
  await connection.send(...lines.map((line) => makeReplyLine(line.id, 6)));
  await replies;
  assert.deepEqual([shown, subscription.getState().isOptimistic], [["1", "1,2", "1,2,3", "1,9,2,3"], false]);
});

test("a request id has the current time after a clock that was ahead is corrected", (t) => {
  const clock = t.mock.method(Date, "now", () => 0xffff_0000_0000);
  createRequestId();
  clock.mock.mockImplementation(() => 0x0123_4567_89ab);
  assert.match(createRequestId(), /^01234567-89ab-7/);
});
