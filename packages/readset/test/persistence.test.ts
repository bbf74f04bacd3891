import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test, type TestContext } from "node:test";
import { ReadsetClient, type ClientOptions, type QueryState } from "readset/client";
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
