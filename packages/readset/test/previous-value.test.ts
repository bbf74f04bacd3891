import assert from "node:assert/strict";
import { test } from "node:test";
import { ben } from "./support/device";
import { connectToMock, makeErrorLine } from "./support/mock-server";

const KEEP = { keepPreviousValue: true };
const KEPT_STATE = { error: undefined, timestamp: 0, isStale: true, isOptimistic: false, isPreviousValue: true };

test("a subscription shows the previous value of its query until its first result or error", async (t) => {
  const { client, connection } = await connectToMock(t);
  const first = client.subscribe("m:search", { text: "a" }, undefined, KEEP);
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 5, value: "of a" });
  first.close();
  const second = client.subscribe("m:search", { text: "ab" }, undefined, KEEP);
  const third = client.subscribe("m:search", { text: "abc" }, undefined, KEEP);
  assert.deepEqual(third.getState(), { ...KEPT_STATE, value: "of a" });
  assert.equal(client.subscribe("m:other", {}, undefined, KEEP).getState().value, undefined);
  assert.equal(client.subscribe("m:other", {}, undefined, { keepPreviousValue: third }).getState().value, undefined);
  const loaded = third.waitForTimestamp(1);
  const [, secondLine, thirdLine] = await connection.receiveMany(4);
  await connection.send(makeErrorLine(secondLine!.id, "function_error", { timestamp: 6 }), {
    type: "result",
    id: thirdLine!.id,
    timestamp: 6,
    value: "of abc",
  });
  assert.deepEqual([second.getState().value, second.getState().error?.code], [undefined, "function_error"]);
  assert.deepEqual(await loaded, {
    value: "of abc",
    error: undefined,
    timestamp: 6,
    isStale: false,
    isOptimistic: false,
  });
});

test("a change of user drops the previous values of queries and pages", async (t) => {
  const { client, connection } = await connectToMock(t);
  const options = { ...KEEP, initialNumItems: 1 };
  const closed = client.subscribe("m:q", { text: "a" }, undefined, KEEP);
  client.subscribePaginated("m:p", { text: "a" }, options);
  const value = { page: ["secret"], isDone: true, continueCursor: "" };
  const lines = await connection.receiveMany(2);
  await connection.send(...lines.map(({ id }) => ({ type: "result", id, timestamp: 5, value })));
  closed.close();
  const shown: unknown[] = [];
  const query = client.subscribe("m:q", { text: "b" }, (state) => shown.push(state.value), KEEP);
  const pages = client.subscribePaginated("m:p", { text: "b" }, options);
  assert.deepEqual(pages.getState(), { ...KEPT_STATE, results: ["secret"], status: "LoadingFirstPage" });
  await connection.send();
  client.setAuth(ben);
  assert.deepEqual([shown, query.getState().value, pages.getState().results], [[value, undefined], undefined, []]);
  for (const keepPreviousValue of [true, closed]) {
    assert.equal(client.subscribe("m:q", {}, undefined, { keepPreviousValue }).getState().value, undefined);
  }
});

test("a previous value loses an optimistic update when its mutation fails", async (t) => {
  const { client, connection } = await connectToMock(t);
  const options = { ...KEEP, initialNumItems: 1 };
  const first = [
    client.subscribe("m:q", { n: 1 }, undefined, KEEP),
    client.subscribePaginated("m:q", { n: 1 }, options),
  ];
  const value = { page: ["a"], isDone: true, continueCursor: "" };
  await connection.send(
    ...(await connection.receiveMany(2)).map(({ id }) => ({ type: "result", id, timestamp: 5, value })),
  );
  const updated = { ...value, page: ["b"] };
  const failure = assert.rejects(
    client.mutate("m:m", {}, { optimisticUpdate: (store) => store.updateQuery("m:q", () => updated) }),
  );
  const { id } = await connection.receive();
  const shown: unknown[] = [];
  const query = client.subscribe("m:q", { n: 2 }, (state) => (shown[0] = [state.value, state.isOptimistic]), KEEP);
  const list = client.subscribePaginated(
    "m:q",
    { n: 2 },
    options,
    (state) => (shown[1] = [state.results, state.isOptimistic]),
  );
  for (const subscription of first) subscription.close();
  assert.deepEqual(
    [query.getState().value, list.getState().results, list.getState().isOptimistic],
    [updated, ["b"], true],
  );
  await connection.send(makeErrorLine(id, "function_error", { timestamp: 6 }));
  await failure;
  assert.deepEqual(shown, [
    [value, false],
    [["a"], false],
  ]);
});
