import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { api } from "./api";
import { connectToMock, makeErrorLine } from "./support/mock-server";
import { waitUntil } from "./support/wait";

test("mutations go one at a time, and each retry repeats the request id and home", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const args = { id: "a", entry: 1 };
  const first = client.mutate(api.logs.append, args);
  args.entry = 2;
  const second = client.mutate(api.logs.append, args);
  const firstLine = await connection.receive();
  assert.deepEqual([firstLine["args"], firstLine["home"]], [{ id: "a", entry: 1 }, undefined]);
  await connection.send({ type: "heartbeat" });
  assert.deepEqual([connection.unreadLines, client.getConnectionState().pendingMutationCount], [[], 2]);
  await connection.send({ type: "reply", id: firstLine.id, timestamp: 10, home: 42, value: null });
  assert.deepEqual(await first, { value: null, timestamp: 10 });

  const secondLine = await connection.receive();
  assert.equal(secondLine["home"], 42);
  assert.notEqual(secondLine["requestId"], firstLine["requestId"]);
  await connection.send(makeErrorLine(secondLine.id, "outcome_unknown"));
  assert.deepEqual(await connection.receive(), secondLine);
  connection.socket.terminate();
  const next = await server.accept();
  assert.deepEqual(await next.receive(), secondLine);
  await next.send({ type: "reply", id: secondLine.id, timestamp: 11, value: null });
  assert.equal((await second).timestamp, 11);
});

test("a refused home is forgotten, but a request in doubt keeps it", async (t) => {
  const { client, connection } = await connectToMock(t);
  const replies = Promise.all([client.mutate("m:m"), client.mutate("m:m"), client.mutate("m:m"), client.mutate("m:m")]);
  const sendReply = (id: number | undefined, home?: number) =>
    connection.send({ type: "reply", id, timestamp: 1, home, value: null });
  await sendReply((await connection.receive()).id, 42);

  const refused = await connection.receive();
  await connection.send(makeErrorLine(refused.id, "invalid_request"));
  const replacement = await connection.receive();
  assert.deepEqual([refused["home"], replacement["home"]], [42, undefined]);
  assert.notEqual(replacement["requestId"], refused["requestId"]);
  await sendReply(replacement.id, 43);

  const inDoubt = await connection.receive();
  for (const code of ["outcome_unknown", "unavailable"]) {
    await connection.send(makeErrorLine(inDoubt.id, code));
    assert.deepEqual(await connection.receive(), { ...inDoubt, home: 43 });
  }
  await sendReply(inDoubt.id);
  const last = await connection.receive();
  assert.equal(last["home"], undefined);
  await Promise.all([sendReply(last.id), replies]);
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
  const sent = assert.rejects(client.mutate("m:sent", {}, controller), { code: "outcome_unknown" });
  const queued = assert.rejects(client.mutate("m:queued", {}, controller), { name: "AbortError" });
  const last = assert.rejects(client.mutate("m:last"), { code: "outcome_unknown" });
  await connection.receive();
  controller.abort();
  assert.equal((await connection.receive())["function"], "m:last");
  client.close();
  await Promise.all([sent, queued, last, assert.rejects(client.mutate("m:m"), { code: "closed" })]);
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
  const reply = client.mutate(
    api.logs.append,
    { id: "a", entry: 2 },
    {
      optimisticUpdate: (store) => store.updateQuery(api.logs.read, (entries) => [...entries, 2]),
    },
  );
  assert.deepEqual([subscription.getState().value, subscription.getState().isOptimistic], [[1, 2], true]);
  return { connection, subscription, shown, id, reply, mutationId: (await connection.receive()).id };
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
