// Optimistic updates across outages, new subscriptions and new pages.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { MutationOptions } from "readset/client";
import { connectToMock, makeReplyLine } from "./support/mock-server";
import { waitUntil } from "./support/wait";

function makePage(...page: string[]) {
  return { page, isDone: false, continueCursor: page.at(-1) };
}

/** Opens a paginated list with the rows a and b. A connection works once the test has accepted its token. */
async function openList(t: TestContext) {
  const { client, server, connection } = await connectToMock(t, { getToken: () => "token" });
  const shown: string[] = [];
  const list = client.subscribePaginated("m:page", {}, { initialNumItems: 2 }, ({ results }) => {
    if (shown.at(-1) !== results.join("")) shown.push(results.join(""));
  });
  await connection.receive();
  await connection.send({ type: "authenticated" });
  const { id } = await connection.receive();
  await connection.send({ type: "result", id, timestamp: 1, value: makePage("a", "b") });
  function removeRow(row: string, options: MutationOptions = {}): Promise<unknown> {
    const update = (value: unknown) => {
      const result = value as ReturnType<typeof makePage>;
      return { ...result, page: result.page.filter((other) => other !== row) };
    };
    return client
      .mutate("m:remove", {}, { ...options, optimisticUpdate: (store) => store.updateQuery("m:page", update) })
      .catch(() => undefined);
  }
  async function disconnect() {
    connection.socket.terminate();
    const next = await server.accept();
    await next.receive();
    return next;
  }
  return { client, connection, list, shown, removeRow, disconnect, subscriptionId: id };
}

test("a value from before an outage stays stale while a mutation in flight holds it", async (t) => {
  const { list, removeRow, disconnect } = await openList(t);
  const next = await disconnect();
  void removeRow("a");
  await next.send({ type: "authenticated" });
  const [subscribe, mutation] = await next.receiveMany(2);
  await next.send({ type: "result", id: subscribe!.id, timestamp: 5, value: makePage("c") });
  assert.deepEqual([list.getState().results, list.getState().isStale], [["b"], true]);
  await next.send(makeReplyLine(mutation!.id, 5));
  assert.deepEqual([list.getState().results, list.getState().isStale], [["c"], false]);
});

test("after loadMore in an outage, the rows stay stale and follow optimistic updates", async (t) => {
  const { client, list, shown, removeRow, disconnect } = await openList(t);
  await disconnect();
  const controller = new AbortController();
  const removal = removeRow("a", { signal: controller.signal });
  list.loadMore(2);
  assert.deepEqual([list.getState().isStale, client.subscribe("m:other", {}).getState().isStale], [true, true]);
  controller.abort();
  await removal;
  void removeRow("b");
  assert.deepEqual([shown, list.getState().status], [["ab", "b", "ab", "a"], "LoadingMore"]);
});

test("loadMore keeps the update of a mutation in flight", async (t) => {
  const { connection, list, shown, removeRow } = await openList(t);
  void removeRow("a");
  list.loadMore(1);
  const [mutation, subscribe] = await connection.receiveMany(2);
  const value = [{ value: makePage("a", "b") }, { value: makePage("c") }];
  await connection.send({ type: "result", id: subscribe!.id, timestamp: 2, value });
  await waitUntil(() => list.getState().isStale);
  await connection.send(makeReplyLine(mutation!.id, 3));
  assert.deepEqual([shown, list.getState().isStale], [["ab", "b", "bc"], false]);
});

test("loadMore does not postpone the stale mark of pages that a mutation in flight holds back", async (t) => {
  const { connection, list, removeRow, subscriptionId } = await openList(t);
  void removeRow("a");
  await connection.send({ type: "result", id: subscriptionId, timestamp: 2, value: makePage("a", "c") });
  const timeMs = performance.now() + 1400;
  t.mock.method(performance, "now", () => timeMs);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  list.loadMore(1);
  t.mock.timers.tick(100);
  t.mock.timers.reset();
  assert.deepEqual([list.getState().results, list.getState().isStale], [["b"], true]);
});

test("loadMore does not postpone the server's stale mark", async (t) => {
  const { connection, list, subscriptionId } = await openList(t);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  list.loadMore(1);
  t.mock.timers.reset(); // discards the timer of the frozen pages
  const { id } = await connection.receive();
  await connection.send({ type: "stale", id: subscriptionId });
  assert.deepEqual([list.getState().results, list.getState().isStale], [["a", "b"], true]);
  const value = [{ value: makePage("a", "b") }, { value: makePage("c") }];
  await connection.send({ type: "result", id, timestamp: 2, value });
  assert.deepEqual([list.getState().results, list.getState().isStale], [["a", "b", "c"], false]);
  assert.deepEqual(connection.unreadLines.at(-1), { type: "unsubscribe", id: subscriptionId });
});

test("pages that loadMore has frozen are stale soon after their query changes", async (t) => {
  const { connection, list, subscriptionId } = await openList(t);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  list.loadMore(1);
  t.mock.timers.reset(); // discards the timer of the frozen pages
  await connection.send({ type: "result", id: subscriptionId, timestamp: 2, value: makePage("a", "c") });
  await waitUntil(() => list.getState().isStale);
  assert.deepEqual(list.getState().results, ["a", "b"]);
});

test("a subscription that opens while a mutation is in flight is never current without its update", async (t) => {
  const { client, connection, removeRow } = await openList(t);
  void removeRow("a");
  const currentValues: unknown[] = [];
  client.subscribe("m:page", {}, ({ value, isStale }) => isStale || currentValues.push(value));
  const [mutation, subscribe] = await connection.receiveMany(2);
  await connection.send({ type: "result", id: subscribe!.id, timestamp: 2, value: makePage("a", "b") });
  await connection.send(makeReplyLine(mutation!.id, 3));
  assert.deepEqual(currentValues, [makePage("b")]);
});

test("a list that opens while a reply is overdue shows its first page as stale", async (t) => {
  const { client, connection, removeRow } = await openList(t);
  void removeRow("a");
  const list = client.subscribePaginated("m:page", {}, { initialNumItems: 1 });
  const [, subscribe] = await connection.receiveMany(2);
  await connection.send({ type: "result", id: subscribe!.id, timestamp: 2, value: makePage("a") });
  await waitUntil(() => list.getState().status === "CanLoadMore");
  assert.deepEqual([list.getState().results, list.getState().isStale], [["a"], true]);
});
