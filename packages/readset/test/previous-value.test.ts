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
