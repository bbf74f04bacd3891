// A subscription's timestamp never decreases, also when the stream behind it is replaced or cleared.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { connectToMock, makeErrorLine, makeReplyLine, type MockConnection } from "./support/mock-server";

function makePages(...items: string[]) {
  return items.map((item) => ({ value: { page: [item], isDone: false, continueCursor: item } }));
}

/** Returns a paginator with one page at label 20. Another already has both pages, at label 11. */
async function openTwoPaginators(t: TestContext) {
  const { client, connection } = await connectToMock(t);
  const shown: [number, string][] = [];
  const other = client.subscribePaginated("m:q", {}, { initialNumItems: 1 });
  const list = client.subscribePaginated("m:q", {}, { initialNumItems: 1 }, ({ timestamp, status }) =>
    shown.push([timestamp, status]),
  );
  const firstId = (await connection.receive()).id;
  await connection.send({ type: "result", id: firstId, timestamp: 10, value: makePages("a")[0]!.value });
  other.loadMore(1);
  const sharedId = (await connection.receive()).id;
  await connection.send(
    { type: "result", id: sharedId, timestamp: 11, value: makePages("a", "b") },
    { type: "unchanged", id: firstId, timestamp: 20 },
  );
  connection.unreadLines.length = shown.length = 0;
  return { connection, list, shown, sharedId };
}

/** Expects the renewal of a shared subscription, and an `advance` for both. Returns the renewal's id. */
async function expectAdvance(connection: MockConnection, sharedId: number | undefined, timestamp: number) {
  const [renewal, ...advances] = await connection.receiveMany(3);
  assert.deepEqual(
    advances,
    [sharedId, renewal!.id].map((id) => ({ type: "advance", id, timestamp })),
  );
  return renewal!.id;
}

test("loadMore waits until pages that another paginator shares have reached its label", async (t) => {
  const { connection, list, shown, sharedId } = await openTwoPaginators(t);
  list.loadMore(1);
  assert.deepEqual([list.getState().timestamp, list.getState().results], [20, ["a"]]);
  const renewalId = await expectAdvance(connection, sharedId, 20);
  await connection.send(makeErrorLine(renewalId, "function_error", { timestamp: 15 }));
  await connection.send({ type: "result", id: renewalId, timestamp: 20, value: makePages("a", "c") });
  assert.deepEqual(list.getState().results, ["a", "c"]);
  assert.deepEqual(shown, [
    [20, "LoadingMore"],
    [20, "CanLoadMore"],
  ]);
});

test("waitForTimestamp continues across loadMore", async (t) => {
  const { connection, list, sharedId } = await openTwoPaginators(t);
  const waiting = list.waitForTimestamp(30);
  await connection.receive();
  list.loadMore(1);
  const renewalId = await expectAdvance(connection, sharedId, 30);
  await connection.send({ type: "unchanged", id: renewalId, timestamp: 30 });
  assert.deepEqual((await waiting).results, ["a", "b"]);
});

for (const [code, status] of [
  ["limit_exceeded", "Failed"],
  ["invalid_arguments", "LoadingFirstPage"],
] as const) {
  test(`a paginator keeps its timestamp when the next page is refused with ${code}`, async (t) => {
    const { connection, list, shown } = await openTwoPaginators(t);
    list.loadMore(2);
    await connection.send(makeErrorLine((await connection.receive()).id, code, { ended: true }));
    assert.deepEqual(shown, [
      [20, "LoadingMore"],
      [20, status],
    ]);
  });
}

test("setAuth keeps the timestamp, and waitForTimestamp waits for the new user's result", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  const subscriptions = [client.subscribe("m:q", {}), client.subscribePaginated("m:q", {}, { initialNumItems: 1 })];
  const ids = [(await connection.receive()).id, (await connection.receive()).id];
  const makeResults = (timestamp: number) =>
    ids.map((id) => ({ type: "result", id, timestamp, value: makePages("a")[0]!.value }));
  await connection.send(...makeResults(10));
  client.setAuth(undefined);
  for (const subscription of subscriptions) assert.equal(subscription.getState().timestamp, 10);
  const waiting = subscriptions.map(async (subscription) => (await subscription.waitForTimestamp(10)).timestamp);
  const next = await server.accept();
  await next.receive();
  await next.send(...makeResults(12));
  assert.deepEqual(await Promise.all(waiting), [12, 12]);
});

test("a subscription that opens after setAuth keeps its timestamp while it waits for a fresh result", async (t) => {
  const { client, server, connection } = await connectToMock(t);
  client.subscribe("m:q", {});
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 10, value: 1 });
  client.setAuth(undefined);
  const reply = client.mutate("m:add", {}, { optimisticUpdate: (store) => store.updateQuery("m:q", () => 2) });
  const next = await server.accept();
  const mutation = (await next.receiveMany(2)).find(({ type }) => type === "mutation")!;
  const timestamps: number[] = [];
  const subscription = client.subscribe("m:q", {}, ({ timestamp }) => timestamps.push(timestamp));
  await next.send({ type: "result", id, timestamp: 11, value: 1 }); // held back until the reply
  const renewal = await next.receive();
  await next.send(makeReplyLine(mutation.id, 12));
  await next.send({ type: "result", id: renewal.id, timestamp: 13, value: 2 });
  await reply;
  const sortedTimestamps = [...timestamps].sort((a, b) => a - b);
  assert.deepEqual([timestamps, timestamps[0], subscription.getState().timestamp], [sortedTimestamps, 10, 13]);
});
