import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test, type TestContext } from "node:test";
import { ReadsetClient, type ClientOptions, type QueryState, type Subscription } from "readset/client";
import { ada, ben, startDevice } from "./support/device";
import { createClient, makeErrorLine } from "./support/mock-server";
import type { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

/** Its spaces show that the stored text is the server's. */
const VALUE_TEXT = '["é 🚚", 1.0]';
const STALE_STATE = { value: ["é 🚚", 1], error: undefined, timestamp: 5, isStale: true, isOptimistic: false };

const listResults = ({ items }: MemoryStorage) => [...items].filter(([key]) => key.startsWith("readset/results/"));
const countBytes = (storage: MemoryStorage) => Buffer.byteLength(listResults(storage).flat().join(""));

/** Returns a device on which ada's closed client has stored the result of "m:q". */
async function startDeviceWithResult(t: TestContext, options: Partial<ClientOptions> = {}) {
  const device = await startDevice(t);
  const startClient = (more: Partial<ClientOptions> = {}) =>
    device.startClient({ persistQueries: true, maxStalenessMs: 3_600_000, ...options, ...more });
  const { client, connect } = await startClient();
  client.subscribe("m:q", {});
  const connection = await connect();
  const { id } = await connection.receive();
  connection.socket.send(`{"type":"result","id":${id},"timestamp":5,"value":${VALUE_TEXT}}`);
  await waitUntil(() => listResults(device.storage).length === 1);
  client.close();
  return { ...device, startClient };
}

async function waitForValue<Value>(subscription: { getState(): QueryState<Value> }): Promise<QueryState<Value>> {
  await waitUntil(() => subscription.getState().value);
  return subscription.getState();
}

test("a restored value keeps its label, is stale, and resumes by its hash", async (t) => {
  const { client, connect } = await (await startDeviceWithResult(t)).startClient();
  const subscription = client.subscribe("m:q", {});
  assert.deepEqual(await waitForValue(subscription), STALE_STATE);
  const connection = await connect();
  const { id, resume } = await connection.receive();
  assert.deepEqual(resume, { timestamp: 5, hash: createHash("sha256").update(VALUE_TEXT).digest("hex").slice(0, 32) });
  assert.deepEqual(subscription.getState(), STALE_STATE);
  await connection.send({ type: "unchanged", id, timestamp: 6 });
  assert.deepEqual(subscription.getState(), { ...STALE_STATE, timestamp: 6, isStale: false });
  await connection.send({ type: "delta", id, timestamp: 7, splices: [12, 3, "2"] });
  assert.deepEqual(subscription.getState().value, ["é 🚚", 2]);
});

test("a storage that does not answer delays no subscription", async (t) => {
  const { storage, startClient } = await startDeviceWithResult(t);
  storage.getItem = () => new Promise(() => undefined);
  const { client, connect } = await startClient();
  client.subscribe("m:q", {});
  assert.equal((await (await connect()).receive())["resume"], undefined);
});

for (const [name, auth] of [
  ["another user", ben],
  ["nobody", undefined],
] as const) {
  test(`after a change to ${name}, the results of the previous user are neither shown nor stored`, async (t) => {
    const { storage, startClient } = await startDeviceWithResult(t);
    const { client } = await startClient();
    const [shown, loading] = [client.subscribe("m:q", {}), [] as unknown[]];
    await waitForValue(shown);
    client.setAuth(ada);
    client.subscribe("m:q", {}, ({ value }) => loading.push(value));
    client.setAuth(auth);
    await waitUntil(() => listResults(storage).length === 0);
    assert.deepEqual([shown.getState().value, loading.filter(Boolean)], [undefined, []]);
  });
}

test("an anonymous start keeps a user's results without showing them, and another user's start removes them", async (t) => {
  const { server, storage } = await startDeviceWithResult(t);
  const client = createClient(t, { urls: server.url, storage, persistQueries: true });
  const subscription = client.subscribe("m:q", {});
  assert.equal((await (await server.accept()).receive())["resume"], undefined);
  assert.equal(subscription.getState().value, undefined);
  client.setAuth(ada);
  assert.deepEqual(await waitForValue(subscription), STALE_STATE);
  client.close();

  const ofBen = createClient(t, { urls: server.url, storage, persistQueries: true, ...ben }).subscribe("m:q", {});
  await waitUntil(() => listResults(storage).length === 0);
  assert.equal(ofBen.getState().value, undefined);
});

const defects: Record<string, (storage: MemoryStorage, key: string) => Partial<ClientOptions>> = {
  "that is cut off": ({ items }, key) => (items.set(key, "1"), {}),
  "that is no JSON": ({ items }, key) => (items.set(key, VALUE_TEXT.replace("]", "}")), {}),
  "above maxAgeMs": () => ({ persistQueries: { maxAgeMs: 1e-9 } }),
  "of another cluster": ({ items }, key) => {
    items.set(key.replace(/\/[0-9a-f]{12}\//, "/other/"), VALUE_TEXT).delete(key);
    return {};
  },
};
for (const [name, damage] of Object.entries(defects)) {
  test(`a stored result ${name} is not restored`, async (t) => {
    const { storage, startClient } = await startDeviceWithResult(t);
    const { client, connect } = await startClient(damage(storage, listResults(storage)[0]![0]));
    const subscription = client.subscribe("m:q", {});
    assert.equal((await (await connect()).receive())["resume"], undefined);
    assert.equal(subscription.getState().value, undefined);
  });
}

test("a cluster that has not reached the stored label answers anew", async (t) => {
  const { client, connect } = await (await startDeviceWithResult(t)).startClient();
  const subscription = client.subscribe("m:q", {});
  await waitForValue(subscription);
  const connection = await connect();
  const { id } = await connection.receive();
  await connection.send(makeErrorLine(id, "invalid_request", { ended: true }));
  assert.equal((await connection.receive())["resume"], undefined);
  await connection.send({ type: "result", id, timestamp: 2, value: "new" });
  assert.deepEqual(subscription.getState(), { ...STALE_STATE, value: "new", timestamp: 2, isStale: false });
});

test("an error of the query removes its stored result", async (t) => {
  const { storage, startClient } = await startDeviceWithResult(t);
  const { client, connect } = await startClient();
  await waitForValue(client.subscribe("m:q", {}));
  const connection = await connect();
  await connection.send(makeErrorLine((await connection.receive()).id, "function_error", { timestamp: 6 }));
  await waitUntil(() => listResults(storage).length === 0);
});

test("the stored results never exceed maxBytes, and the oldest leave first", async (t) => {
  const maxBytes = 3000;
  const { storage, startClient } = await startDeviceWithResult(t, { persistQueries: { maxBytes } });
  const { client, connect } = await startClient();
  const connection = await connect();
  let peakBytes = 0;
  storage.beforeWrite = () => void (peakBytes = Math.max(peakBytes, countBytes(storage)));
  for (const [index, length] of [400, 400, 400, maxBytes, 400, 400].entries()) {
    client.subscribe("m:q", { index });
    const [{ id }, value] = [await connection.receive(), `${index}${"é".repeat(length)}`];
    await connection.send({ type: "result", id, timestamp: 10 + index, value });
    await waitUntil(() => length === maxBytes || listResults(storage).some(([, text]) => text.includes(value)));
  }
  assert.deepEqual([listResults(storage).map(([, text]) => text[1]), peakBytes <= maxBytes], [["2", "4", "5"], true]);
});

test("a full storage is reported, and results make room for mutations", async (t) => {
  const { storage, startClient } = await startDeviceWithResult(t);
  const { client, connect } = await startClient();
  const connection = await connect();
  storage.refuseGrowth();
  const subscription = client.subscribe("m:r", {});
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 6, value: 1 });
  assert.match(String(await waitUntil(() => client.getConnectionState().storageError)), /store results.*quota/);
  assert.deepEqual([listResults(storage), subscription.getState().value], [[], 1]);
});

test("options that cannot work are refused or reported", async (t) => {
  const { storage, server } = await startDevice(t);
  const options = { urls: server.url, storage, persistQueries: true };
  assert.throws(() => new ReadsetClient({ ...options, storage: null }), /needs a storage/);
  assert.throws(() => new ReadsetClient({ ...options, getToken: ada.getToken }), /needs \{ user, getToken \}/);
  assert.throws(() => new ReadsetClient({ ...options, persistQueries: { maxBytes: NaN } }), /maxBytes must be/);
  assert.throws(() => createClient(t, options).setAuth(ada.getToken), /needs \{ user, getToken \}/);
  const { storageError } = createClient(t, { urls: server.url, persistQueries: true }).getConnectionState();
  assert.match(String(storageError), /needs the option storage/);
});

test("a sign-out removes the stored results of a user whom this client has not named", async (t) => {
  const { server, storage } = await startDeviceWithResult(t);
  createClient(t, { urls: server.url, storage, persistQueries: true }).setAuth(undefined);
  await waitUntil(() => listResults(storage).length === 0);
});

test("a subscription that opens again does not restore a result that the client has replaced", async (t) => {
  const { client, connect } = await (await startDeviceWithResult(t)).startClient();
  const first = client.subscribe("m:q", {});
  const connection = await connect();
  const { id } = await connection.receive();
  await connection.send({ type: "unchanged", id, timestamp: 6 });
  const second = new Promise<Subscription<QueryState<unknown>>>((resolve) => {
    const watcher = client.subscribe("m:q", {}, ({ value }) => {
      if (value !== "new") return;
      for (const subscription of [first, watcher]) subscription.close();
      resolve(client.subscribe("m:q", {}));
    });
  });
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 7, value: "new" });
  assert.deepEqual(await waitForValue(await second), { ...STALE_STATE, value: "new", timestamp: 7 });
});

test("two clients that store a result at the same time leave the newer", async (t) => {
  const { storage, startClient } = await startDeviceWithResult(t);
  const answers: (() => Promise<void>)[] = [];
  for (const timestamp of [7, 6]) {
    const { client, connect } = await startClient();
    await waitForValue(client.subscribe("m:q", {}));
    const connection = await connect();
    const { id } = await connection.receive();
    answers.push(() => connection.send({ type: "result", id, timestamp, value: timestamp }));
  }
  const finishWrites = storage.holdWrites();
  for (const answer of answers) await answer();
  finishWrites();
  await waitUntil(() => listResults(storage).length <= 1 && listResults(storage)[0]?.[1] !== VALUE_TEXT);
  assert.deepEqual(
    listResults(storage).map(([, text]) => text),
    ["7"],
  );
});

const makePage = (...page: string[]) => ({ page, isDone: false, continueCursor: "cursor" });

/** Returns a device on which a list has stored the page ["a"] at the label 50, and that list, which is still open. */
async function startDeviceWithList(t: TestContext) {
  const device = await startDevice(t);
  async function openList() {
    const { client, connect } = await device.startClient({ persistQueries: true, maxStalenessMs: 3_600_000 });
    return { client, connect, list: client.subscribePaginated("m:page", { depot: 1 }, { initialNumItems: 1 }) };
  }
  const { client, connect, list } = await openList();
  const connection = await connect();
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 50, value: makePage("a") });
  await waitUntil(() => listResults(device.storage).length === 1);
  return { storage: device.storage, client, connection, list, openList };
}

test("after loadMore, a list still updates its stored first page, and an error removes it", async (t) => {
  const { storage, client, connection, list, openList } = await startDeviceWithList(t);
  list.loadMore(1);
  const { id } = await connection.receive();
  const value = [{ value: makePage("changed") }, { value: makePage("b") }];
  await connection.send({ type: "result", id, timestamp: 51, value });
  await waitUntil(() => listResults(storage).every(([, text]) => text.includes("changed")));
  const { results, timestamp } = await (await openList()).list.waitForTimestamp(1);
  assert.deepEqual([results, timestamp, listResults(storage).length], [["changed"], 51, 1]);

  await connection.send(makeErrorLine(id, "function_error", { timestamp: 52 }));
  client.close();
  await waitUntil(() => listResults(storage).length === 0);
});

for (const pageCount of [1, 2]) {
  test(`a list of ${pageCount} pages loads from a cluster that has not reached its stored label`, async (t) => {
    const { storage, client, openList } = await startDeviceWithList(t);
    client.close();
    const { connect, list } = await openList();
    await list.waitForTimestamp(50);
    if (pageCount === 2) list.loadMore(1);
    const connection = await connect();
    await waitUntil(async () => {
      for (const { type, id, resume, group } of connection.unreadLines.splice(0)) {
        if (type !== "subscribe") continue;
        const value = group ? [{ value: makePage("new") }, { value: makePage() }] : makePage("new");
        const refusal = makeErrorLine(id, "invalid_request", { ended: true });
        await connection.send(resume ? refusal : { type: "result", id, timestamp: 2, value });
      }
      return list.getState().results[0] === "new";
    });
    const { status, timestamp, isStale } = list.getState();
    assert.deepEqual([status, timestamp, isStale], ["CanLoadMore", 2, false]);
    await waitUntil(() => listResults(storage).every(([, text]) => text.includes("new")));
  });
}
