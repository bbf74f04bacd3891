import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ReadsetError, type ClientOptions, type ReadsetClient } from "readset/client";
import { makeToken } from "./support/cluster";
import {
  createClient,
  makeErrorLine,
  makeReplyLine,
  startMockServer,
  type MockConnection,
} from "./support/mock-server";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

const [ada, ben] = [makeToken("ada", 1, "s"), makeToken("ben", 1, "s")];
const DAY_MS = 24 * 3600_000;

/** Returns a server and a storage. A client stays offline until the test accepts its token with `connect`. */
async function startDevice(t: TestContext) {
  const server = await startMockServer(t);
  const storage = new MemoryStorage();
  const outcomes: string[] = [];
  async function startClient(options: Partial<ClientOptions> = {}) {
    const client = createClient(t, {
      urls: server.url,
      storage,
      getToken: () => ada,
      onRestoredOutcome: ({ functionName }, outcome) =>
        outcomes.push(`${functionName} ${outcome instanceof ReadsetError ? outcome.code : "committed"}`),
      ...options,
    });
    let accepted = options.getToken ? undefined : await server.accept();
    async function connect() {
      const connection = accepted ?? (await server.accept());
      accepted = undefined;
      await connection.receive();
      await connection.send({ type: "authenticated" });
      return connection;
    }
    return { client, connect };
  }
  return { server, storage, outcomes, startClient };
}

async function storeMutations(client: ReadsetClient, ...functionNames: string[]): Promise<void> {
  for (const functionName of functionNames) client.mutate(functionName).catch(() => undefined);
  await waitUntil(() => client.getPendingMutations().every(({ isStored }) => isStored));
}

function listPending(client: ReadsetClient): string[] {
  return client.getPendingMutations().map(({ functionName }) => functionName);
}

/** Waits for `count` lines, and returns the functions of all that have arrived. */
async function receiveFunctionNames(connection: MockConnection, count: number): Promise<unknown[]> {
  await waitUntil(() => connection.unreadLines.length >= count);
  await connection.send({ type: "heartbeat" });
  return connection.unreadLines.splice(0).map((line) => line["function"]);
}

function failToken(): never {
  throw new Error("offline");
}

test("mutations that waited two days run in order before new ones, with new request ids", async (t) => {
  const { storage, outcomes, startClient } = await startDevice(t);
  const now = Date.now();
  const clock = t.mock.method(Date, "now", () => now - 2 * DAY_MS);
  const first = await startClient();
  await storeMutations(first.client, "m:a", "m:b");
  const rejection = assert.rejects(first.client.mutate("m:c"), { code: "outcome_unknown", message: /is stored/ });
  first.client.close();
  await rejection;
  clock.mock.restore();

  const { client, connect } = await startClient();
  await storeMutations(client, "m:d");
  assert.deepEqual(
    client.getPendingMutations().map(({ status, isRestored }) => [status, isRestored]),
    [true, true, true, false].map((isRestored) => ["queued", isRestored]),
  );
  const connection = await connect();
  const lines = await connection.receiveMany(4);
  assert.deepEqual(
    lines.map((line) => line["function"]),
    ["m:a", "m:b", "m:c", "m:d"],
  );
  assert.ok(parseInt(String(lines[0]!["requestId"]).replace("-", "").slice(0, 12), 16) >= now);
  await connection.send(makeErrorLine(lines[0]!.id, "not_found"), ...lines.slice(1).map(({ id }) => makeReplyLine(id)));
  assert.deepEqual(outcomes.sort(), ["m:a not_found", "m:b committed", "m:c committed"]);
  assert.deepEqual(storage.listRecords(), []);
});

test("order survives restarts between which the clock goes back", async (t) => {
  const { startClient } = await startDevice(t);
  let now = Date.now();
  t.mock.method(Date, "now", () => now);
  for (const functionName of ["m:a", "m:b"]) {
    const { client } = await startClient();
    await storeMutations(client, functionName);
    client.close();
    now -= DAY_MS;
  }
  const { client } = await startClient();
  await waitUntil(() => listPending(client).length === 2);
  assert.deepEqual(listPending(client), ["m:a", "m:b"]);
});

test("a request id is stored before it is sent, and an expired one is reported as outcome_unknown", async (t) => {
  const { storage, outcomes, startClient } = await startDevice(t);
  const first = await startClient();
  await storeMutations(first.client, "m:a");
  let finishWrite: (() => void) | undefined;
  storage.beforeWrite = () => new Promise((resolve) => (finishWrite = resolve));
  const firstConnection = await first.connect();
  await waitUntil(() => finishWrite);
  await firstConnection.send({ type: "heartbeat" });
  assert.deepEqual(firstConnection.unreadLines, []);
  storage.beforeWrite = () => undefined;
  finishWrite!();
  const { requestId } = await firstConnection.receive();
  first.client.close();

  const { client, connect } = await startClient();
  assert.equal((await waitUntil(() => client.getPendingMutations()[0])).status, "sent");
  const connection = await connect();
  const line = await connection.receive();
  assert.equal(line["requestId"], requestId);
  await connection.send(makeErrorLine(line.id, "request_expired"));
  assert.deepEqual([outcomes, connection.unreadLines, storage.listRecords()], [["m:a outcome_unknown"], [], []]);
});

test("a user's mutations wait in storage while another user is signed in", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient({ getToken: () => ada });
  await server.accept();
  await storeMutations(client, "m:ofAda");
  client.setAuth(() => ben);
  assert.deepEqual(listPending(client), []);
  await storeMutations(client, "m:ofBen");
  const connection = await connect();
  assert.equal((await connection.receive())["function"], "m:ofBen");
  assert.deepEqual([connection.unreadLines, listPending(client)], [[], ["m:ofBen"]]);

  client.setAuth(() => ada);
  const next = await connect();
  assert.equal((await next.receive())["function"], "m:ofAda");
  assert.deepEqual([next.unreadLines, listPending(client)], [[], ["m:ofAda"]]);

  client.setAuth(() => "an-admin-token");
  await storeMutations(client, "m:ofAdmin");
  assert.doesNotMatch(JSON.stringify([...storage.items]), /an-admin-token/);
});

/** Returns a token source that fails while its `token` is undefined. */
function createTokenSource(token?: string) {
  const source = { token, getToken: (): string => source.token ?? failToken() };
  return source;
}

/** Returns a device on which ada has left the mutation "m:a", and has not signed out. */
async function startUsedDevice(t: TestContext) {
  const [device, source] = [await startDevice(t), createTokenSource(ada)];
  const { client } = await device.startClient(source);
  await device.server.accept();
  await storeMutations(client, "m:a");
  client.close();
  source.token = undefined;
  return { ...device, source };
}

test("while the getToken of the last user fails, mutations are stored as that user's", async (t) => {
  const { source, startClient } = await startUsedDevice(t);
  const offline = await startClient(source);
  await storeMutations(offline.client, "m:b");
  offline.client.setAuth(source.getToken);
  await storeMutations(offline.client, "m:c");
  assert.deepEqual(listPending(offline.client), ["m:a", "m:b", "m:c"]);
  offline.client.close();
  assert.deepEqual(await receiveFunctionNames(await (await startClient()).connect(), 3), ["m:a", "m:b", "m:c"]);
});

test("a mutation of a getToken that never had a token runs once that returns the last user's", async (t) => {
  const { startClient } = await startUsedDevice(t);
  const source = createTokenSource();
  const offline = await startClient(source);
  await storeMutations(offline.client, "m:b");
  assert.deepEqual(listPending(offline.client), ["m:a", "m:b"]);
  offline.client.close();
  source.token = ada;
  assert.deepEqual(await receiveFunctionNames(await (await startClient(source)).connect(), 2), ["m:a", "m:b"]);
});

test("a mutation of a getToken that never had a token fails when the last user signs in with another", async (t) => {
  const { storage, outcomes, startClient } = await startUsedDevice(t);
  const offline = await startClient(createTokenSource());
  await storeMutations(offline.client, "m:ofBen");
  offline.client.close();
  const connection = await (await startClient()).connect();
  assert.deepEqual(await receiveFunctionNames(connection, 1), ["m:a"]);
  await waitUntil(() => outcomes.length);
  assert.deepEqual([outcomes, storage.listRecords().length], [["m:ofBen unauthenticated"], 1]);
});

test("after setAuth with a failing getToken, the previous user's mutations are hidden and stay apart", async (t) => {
  const { source, startClient } = await startUsedDevice(t);
  const { client, connect } = await startClient(source);
  await waitUntil(() => listPending(client).length);
  client.setAuth(createTokenSource().getToken);
  const rejection = assert.rejects(client.mutate("m:ofBen"), { code: "unauthenticated" });
  await storeMutations(client);
  assert.deepEqual(listPending(client), ["m:ofBen"]);
  client.setAuth(() => ada);
  await rejection;
  assert.deepEqual(await receiveFunctionNames(await connect(), 1), ["m:a"]);
});

test("a mutation that was stored for the last user fails if getToken returns another", async (t) => {
  const { storage, source, startClient } = await startUsedDevice(t);
  const { client, connect } = await startClient(source);
  const rejection = assert.rejects(client.mutate("m:b"), { code: "unauthenticated" });
  await storeMutations(client);
  source.token = ben;
  const connection = await connect();
  await rejection;
  assert.deepEqual([await receiveFunctionNames(connection, 0), storage.listRecords().length], [[], 1]);
});

test("a sign-out is stored although this client has stored one before", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client } = await startClient();
  const isSignedOut = () => [...storage.items.values()].includes("");
  client.setAuth(undefined);
  await waitUntil(isSignedOut);
  await startClient();
  await waitUntil(() => !isSignedOut());
  client.setAuth(undefined);
  await waitUntil(isSignedOut);
});

test("after a sign-out, a failing getToken restores nothing and stores nothing", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const first = await startClient();
  await storeMutations(first.client, "m:a");
  first.client.setAuth(undefined);
  first.client.close();
  await waitUntil(() => [...storage.items.values()].includes(""));
  let failureCount = 0;
  const { client } = await startClient({ getToken: () => (failureCount++, failToken()) });
  client.mutate("m:b").catch(() => undefined);
  await waitUntil(() => failureCount > 2);
  assert.deepEqual([listPending(client), storage.listRecords().length], [["m:b"], 1]);
  assert.match((await waitUntil(() => client.getConnectionState().storageError)).message, /no user is signed in/);
});

test("a client restores neither the mutations of a running client nor those of another cluster", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const [running, other] = [await startClient(), await startMockServer(t)];
  await storeMutations(running.client, "m:running");
  const foreign = createClient(t, { urls: other.url, storage, getToken: () => ada });
  await storeMutations(foreign, "m:foreign");
  foreign.close();

  const { client } = await startClient();
  await storeMutations(client, "m:own");
  assert.deepEqual(listPending(client), ["m:own"]);
  client.close();
  // One URL in common is enough.
  const later = await startClient({ urls: [`${server.url}/`, "http://127.0.0.1:1"] });
  await storeMutations(later.client, "m:later");
  assert.deepEqual(listPending(later.client), ["m:own", "m:later"]);
});

test("a running client takes over the queue of a closed one, but only while it is connected", async (t) => {
  const { startClient } = await startDevice(t);
  const intervals = t.mock.method(globalThis, "setInterval");
  const [online, offline, closing] = [await startClient(), await startClient(), await startClient()];
  const [runOnlineInterval, runOfflineInterval] = intervals.mock.calls.map((call) => call.arguments[0]);
  const connection = await online.connect();
  await storeMutations(closing.client, "m:a");
  closing.client.close();
  runOfflineInterval!();
  await storeMutations(offline.client, "m:b");
  assert.deepEqual(listPending(offline.client), ["m:b"]);
  runOnlineInterval!();
  assert.deepEqual([(await connection.receive())["function"], listPending(online.client)], ["m:a", ["m:a"]]);
});

test("an abort rejects once the record is gone, or with outcome_unknown if it stays", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client } = await startClient();
  for (const expected of [{ name: "AbortError" }, { code: "outcome_unknown" }]) {
    const controller = new AbortController();
    const reply = client.mutate("m:m", {}, controller);
    await storeMutations(client);
    if (expected.code) storage.beforeWrite = () => Promise.reject(new Error("disk failure"));
    controller.abort();
    await assert.rejects(reply, expected);
    assert.equal(storage.listRecords().length, expected.code ? 1 : 0);
  }
});

test("a full storage is reported, and a mutation is never sent while its record lacks the request id", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient();
  await storeMutations(client, "m:stored");
  storage.beforeWrite = () => Promise.reject(new Error("quota exceeded"));
  client.mutate("m:unstored").catch(() => undefined);
  const connection = await connect();
  await waitUntil(() => client.getConnectionState().storageError);
  await connection.send({ type: "heartbeat" });
  assert.deepEqual([connection.unreadLines, client.getPendingMutations()[1]?.isStored], [[], false]);

  storage.beforeWrite = (value) => (value === undefined ? undefined : Promise.reject(new Error("quota exceeded")));
  connection.socket.terminate();
  const next = await server.accept();
  await next.receive();
  await next.send({ type: "authenticated" });
  const lines = await next.receiveMany(2);
  assert.deepEqual([lines[0]!["function"], storage.listRecords()], ["m:stored", []]);
  assert.match(client.getConnectionState().storageError!.message, /quota exceeded/);
});

test("a mutation whose connection closes during the write of its request id gets a new id later", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient();
  const connection = await connect();
  const finishWrites = storage.holdWrites();
  client.mutate("m:a").catch(() => undefined);
  const unusedId = await waitUntil(() => client.getPendingMutations()[0]?.requestId);
  connection.socket.terminate();
  await waitUntil(() => client.getConnectionState().status === "connecting");
  finishWrites();
  await waitUntil(() => storage.listRecords()[0]?.includes('"mayBeSent":false'));
  assert.notEqual((await (await connect()).receive())["requestId"], unusedId);
});

test("the next client waits for the writes of a closed one, and sends that queue first", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const first = await startClient();
  await storeMutations(first.client, "m:a");
  const finishWrites = storage.holdWrites();
  first.client.mutate("m:b").catch(() => undefined);
  first.client.close();
  const { client, connect } = await startClient({ storage: new MemoryStorage(storage.items) });
  client.mutate("m:c").catch(() => undefined);
  const connection = await connect();
  finishWrites();
  assert.deepEqual(await receiveFunctionNames(connection, 3), ["m:a", "m:b", "m:c"]);
});

test("a stored mutation that can be neither updated nor removed does not block later ones", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient();
  const rejection = assert.rejects(client.mutate("m:stored"), { code: "outcome_unknown", message: /next client/ });
  await storeMutations(client);
  storage.beforeWrite = () => Promise.reject(new Error("disk failure"));
  client.mutate("m:later").catch(() => undefined);
  assert.deepEqual(await receiveFunctionNames(await connect(), 1), ["m:later"]);
  await rejection;
  assert.equal(storage.listRecords().length, 1);
});

test("a mutation continues in memory if the storage never answers", async (t) => {
  const { startClient } = await startDevice(t);
  const hang = () => new Promise<never>(() => undefined);
  const storage = { getAllKeys: hang, getItem: hang, setItem: hang, removeItem: hang };
  const { client, connect } = await startClient({ storage });
  client.mutate("m:a").catch(() => undefined);
  assert.deepEqual(await receiveFunctionNames(await connect(), 1), ["m:a"]);
  assert.match(client.getConnectionState().storageError!.message, /no result/);
});

test("known issue, expected to fail: in Node, the default queue does not outlive its client", async (t) => {
  const server = await startMockServer(t);
  const options = { urls: server.url, getToken: () => ada };
  const first = createClient(t, options);
  first.mutate("m:a").catch(() => undefined);
  await server.accept();
  first.close();
  createClient(t, options)
    .mutate("m:b")
    .catch(() => undefined);
  const connection = await server.accept();
  await connection.receive();
  await connection.send({ type: "authenticated" });
  const functionNames = await receiveFunctionNames(connection, 1);
  assert.throws(() => assert.deepEqual(functionNames, ["m:a", "m:b"]));
});

test("format version 1 is restored, and a damaged record is reported and kept", async (t) => {
  const storage = new MemoryStorage();
  const queue = "readset/1/anonymous/10d8eb394493/5d3c1f0e-8a47-4b7e-9d55-0c6f1f6b2a10";
  storage.items.set(
    `${queue}/1799377200000`,
    '{"call":{"args":{"n":1},"function":"m:a"},"queuedAt":5,"mayBeSent":false}',
  );
  storage.items.set(`${queue}/1799377200001`, '{"call":');
  const client = createClient(t, { urls: "http://127.0.0.1:1", storage });
  const { functionName, args, queuedAt } = await waitUntil(() => client.getPendingMutations()[0]);
  assert.deepEqual([functionName, args, queuedAt, storage.items.size], ["m:a", { n: 1 }, 5, 2]);
  assert.match(client.getConnectionState().storageError!.message, /decode the record .*1799377200001/);
});
