import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createRequestId, ReadsetClient, type ClientOptions } from "readset/client";
import { ClusterStorage } from "../src/client/cluster-storage";
import { acquireFreeLocks } from "../src/client/locks";
import { getRequestTimeMs } from "../src/client/protocol";
import { makeToken } from "./support/cluster";
import {
  createClient,
  makeErrorLine,
  makeReplyLine,
  startMockServer,
  type Line,
  type MockConnection,
} from "./support/mock-server";
import { loadPackageCopy } from "./support/package-copy";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

const [ada, ben] = [makeToken("ada", 1, "s"), makeToken("ben", 1, "s")];
const DAY_MS = 24 * 3600_000;

/** Returns a server and a storage. A client stays offline until the test accepts its token with `connect`. */
async function startDevice(t: TestContext) {
  const server = await startMockServer(t);
  const storage = new MemoryStorage();
  const outcomes: string[] = [];
  async function startClient(options: Partial<ClientOptions> = {}, Client = ReadsetClient) {
    const client = new Client({
      urls: server.url,
      storage,
      getToken: () => ada,
      onRestoredOutcome: ({ functionName }, outcome) =>
        outcomes.push(`${functionName} ${"code" in outcome ? String(outcome.code) : "committed"}`),
      ...options,
    });
    t.after(() => client.close());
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
  const startProcess = (options: Partial<ClientOptions> = {}) => startClient(options, loadPackageCopy().ReadsetClient);
  return { server, storage, outcomes, startClient, startProcess };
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

test("after a restart with a failing getToken, mutations are stored for the last user, and run when that user returns", async (t) => {
  const { storage, outcomes, startProcess } = await startUsedDevice(t);
  const offline = await startProcess({ getToken: failToken });
  await storeMutations(offline.client, "m:b");
  assert.deepEqual(listPending(offline.client), ["m:a", "m:b"]);
  offline.client.close();

  const source = createTokenSource();
  const { client, connect } = await startProcess(source);
  const rejection = assert.rejects(client.mutate("m:c"), { code: "unauthenticated" });
  await storeMutations(client);
  source.token = ben;
  const connection = await connect();
  await rejection;
  assert.deepEqual(
    [await receiveFunctionNames(connection, 0), listPending(client), storage.listRecords().length],
    [[], [], 2],
  );
  client.close();
  const returning = await startProcess();
  await storeMutations(returning.client, "m:d");
  assert.deepEqual(listPending(returning.client), ["m:a", "m:b", "m:d"]);
  assert.deepEqual([await receiveFunctionNames(await returning.connect(), 3), outcomes], [["m:a", "m:b", "m:d"], []]);
});

test("a restored mutation fails if the first token of its getToken is another user's", async (t) => {
  const { storage, outcomes, startClient } = await startUsedDevice(t);
  const [source, Client] = [createTokenSource(), loadPackageCopy().ReadsetClient];
  const offline = await startClient(source, Client);
  await storeMutations(offline.client, "m:ofBen");
  offline.client.close();
  const { client } = await startClient(source, Client);
  await waitUntil(() => listPending(client).length === 2);
  source.token = ben;
  await waitUntil(() => outcomes.length);
  assert.deepEqual([outcomes, storage.listRecords().length], [["m:ofBen unauthenticated"], 1]);
});

test("another user's first token fails the mutations of its sign-in, even if getToken never failed for this client", async (t) => {
  const { storage, outcomes, startClient } = await startUsedDevice(t);
  const [source, Client] = [createTokenSource(), loadPackageCopy().ReadsetClient];
  const offline = await startClient(source, Client);
  await storeMutations(offline.client, "m:ofBen");
  offline.client.close();
  source.token = ben;
  await startClient(source, Client);
  await waitUntil(() => outcomes.length);
  assert.deepEqual([outcomes, storage.listRecords().length], [["m:ofBen unauthenticated"], 1]);
});

/** Returns a device on which a new tab has stored "m:ofBen" for ada. `loadPage` starts the next client of that tab. */
async function startPresumingTab(t: TestContext) {
  const device = await startUsedDevice(t);
  const Client = loadPackageCopy().ReadsetClient;
  let currentToken: string | null | undefined;
  const getToken = () => (currentToken === undefined ? failToken() : currentToken);
  async function loadPage(token?: string | null) {
    currentToken = token;
    const { client } = await device.startClient({ getToken }, Client);
    if (token !== undefined) await device.server.accept();
    return client;
  }
  const client = await loadPage();
  await storeMutations(client, "m:ofBen");
  client.close();
  return { ...device, Client, loadPage };
}

test("another user's first token fails presumed mutations after getToken has returned null", async (t) => {
  const { outcomes, loadPage } = await startPresumingTab(t);
  (await loadPage(null)).close();
  await loadPage(ben);
  assert.equal(await waitUntil(() => outcomes[0]), "m:ofBen unauthenticated");
});

test("another user's first token fails presumed mutations after the last user has changed", async (t) => {
  const { server, outcomes, startProcess, loadPage } = await startPresumingTab(t);
  const other = await startProcess({ getToken: () => ben });
  await server.accept();
  await storeMutations(other.client, "m:b");
  const client = await loadPage();
  await waitUntil(() => listPending(client).includes("m:b"));
  client.close();
  await loadPage(ben);
  assert.equal(await waitUntil(() => outcomes[0]), "m:ofBen unauthenticated");
});

test("the next page repeats an incomplete cancellation of presumed mutations", async (t) => {
  const { storage, outcomes, loadPage } = await startPresumingTab(t);
  const listing = t.mock.method(storage, "getAllKeys", () => Promise.reject(new Error("the page is unloading")));
  const client = await loadPage(ben);
  await waitUntil(() => listing.mock.callCount() >= 2);
  client.close();
  listing.mock.restore();
  await loadPage(ben);
  assert.equal(await waitUntil(() => outcomes[0]), "m:ofBen unauthenticated");
});

/** Signs ben in while another tab, whose `source` has no token, holds the lock of "m:ofBen". */
async function signInWithLockedQueue(t: TestContext) {
  const [device, source] = [await startPresumingTab(t), createTokenSource()];
  const lockHolder = await device.startClient(source, device.Client);
  await waitUntil(() => listPending(lockHolder.client).length === 2);
  await storeMutations(await device.loadPage(ben), "m:b");
  return { ...device, source, lockHolder };
}

test("presumed mutations that were locked during another user's sign-in fail at the next restore", async (t) => {
  const { outcomes, lockHolder, startProcess } = await signInWithLockedQueue(t);
  lockHolder.client.close();
  await startProcess();
  assert.equal(await waitUntil(() => outcomes[0]), "m:ofBen unauthenticated");
});

test("a tab that has restored a presumed mutation fails it after another user's sign-in in its tab", async (t) => {
  const { source, outcomes, lockHolder } = await signInWithLockedQueue(t);
  await storeMutations(lockHolder.client, "m:ofAda");
  source.token = ada;
  assert.deepEqual(await receiveFunctionNames(await lockHolder.connect(), 2), ["m:a", "m:ofAda"]);
  assert.deepEqual(outcomes, ["m:ofBen unauthenticated"]);
});

/** Provides a secure context whose Web Locks but `heldName` are always free, which suffices for one client at a time. */
function mockWebLocks(t: TestContext, heldName?: string): void {
  const request = (name: string, ...args: unknown[]) =>
    name === heldName
      ? new Promise(() => undefined)
      : Promise.resolve({}).then(args.at(-1) as (lock: object) => unknown);
  for (const [name, value] of Object.entries({ isSecureContext: true, navigator: { locks: { request } } })) {
    const descriptor = Object.getOwnPropertyDescriptor(globalThis, name);
    Object.defineProperty(globalThis, name, { value, configurable: true });
    t.after(() =>
      descriptor ? Reflect.defineProperty(globalThis, name, descriptor) : Reflect.deleteProperty(globalThis, name),
    );
  }
}

function advanceClock(t: TestContext, offsetMs: number): void {
  const getRealTime = Date.now;
  t.mock.method(Date, "now", () => getRealTime() + offsetMs);
}

/** Returns a device on which "m:a" and "m:b" have been stored for `waitMs`, and their client, which is still offline. */
async function startWaitingQueue(t: TestContext, hasWebLocks: boolean, waitMs: number) {
  if (hasWebLocks) mockWebLocks(t);
  const device = await startDevice(t);
  const first = await device.startClient();
  await storeMutations(first.client, "m:a", "m:b");
  advanceClock(t, waitMs);
  return { ...device, first };
}

for (const hasWebLocks of [true, false]) {
  for (const waitMs of [0, DAY_MS / 2]) {
    test(`mutations sent from a full storage survive a reload (hasWebLocks: ${hasWebLocks}, waitMs: ${waitMs})`, async (t) => {
      const { storage, first, startClient } = await startWaitingQueue(t, hasWebLocks, waitMs);
      storage.refuseGrowth();
      const describeLine = (line: Line) => [line["function"], line["requestId"]];
      const attempts = (await (await first.connect()).receiveMany(2)).map(describeLine);
      first.client.close();
      storage.beforeWrite = () => undefined;
      advanceClock(t, 2 * DAY_MS);
      const { client, connect } = await startClient();
      await waitUntil(() => listPending(client).length === 2);
      assert.ok(client.getPendingMutations().every(({ status }) => status === "sent"));
      assert.deepEqual((await (await connect()).receiveMany(2)).map(describeLine), attempts);
    });
  }

  test(`a queue that has filled the storage drains after two days (hasWebLocks: ${hasWebLocks})`, async (t) => {
    const { storage, first } = await startWaitingQueue(t, hasWebLocks, 2 * DAY_MS);
    const getUsedLength = () => JSON.stringify([...storage.items]).length;
    const quota = getUsedLength();
    storage.beforeWrite = (value) => {
      if (value !== undefined && getUsedLength() + value.length > quota) throw new Error("quota exceeded");
    };
    const connection = await first.connect();
    for (const functionName of ["m:a", "m:b"]) {
      const line = await connection.receive();
      assert.equal(line["function"], functionName);
      assert.ok(Date.now() - getRequestTimeMs(String(line["requestId"])) < DAY_MS);
      await connection.send(makeReplyLine(line.id));
    }
  });
}

test("known issue, expected to fail: a mutation that has waited a day stays in a storage that takes no write", async (t) => {
  const { storage, first } = await startWaitingQueue(t, true, DAY_MS);
  storage.refuseGrowth();
  const { unreadLines } = await first.connect();
  await waitUntil(() => unreadLines.length > 0 || listPending(first.client).length === 0);
  assert.equal(storage.listRecords().length, 2);
  assert.throws(() => assert.equal(unreadLines[0]?.["function"], "m:a"));
});

test("known issue, expected to fail: without a sign-out or a token, the next person counts as the last user", async (t) => {
  const { startProcess } = await startUsedDevice(t);
  const offline = await startProcess({ getToken: failToken });
  await storeMutations(offline.client, "m:ofBen");
  offline.client.close();
  const { client, connect } = await startProcess();
  await storeMutations(client, "m:ofAda");
  const [, second] = await receiveFunctionNames(await connect(), 2);
  assert.throws(() => assert.equal(second, "m:ofAda"));
});

test("the confirmation of a restored mutation's user is stored", async (t) => {
  const { server, startClient } = await startUsedDevice(t);
  const source = createTokenSource();
  const offline = await startClient(source);
  await storeMutations(offline.client, "m:b");
  offline.client.close();
  source.token = ada;
  const { client } = await startClient(source);
  await server.accept();
  await waitUntil(() => listPending(client).length === 2);
  client.close();
  assert.deepEqual(await receiveFunctionNames(await (await startClient()).connect(), 2), ["m:a", "m:b"]);
});

test("an unconfirmed mutation that its creator has sent is reported elsewhere as outcome_unknown", async (t) => {
  const { outcomes, startClient, startProcess } = await startUsedDevice(t);
  const [creatorSource, otherSource] = [createTokenSource(), createTokenSource()];
  const creator = await startClient(creatorSource);
  await storeMutations(creator.client, "m:b");
  const other = await startProcess(otherSource);
  await waitUntil(() => listPending(other.client).length === 2);
  creatorSource.token = ada;
  await receiveFunctionNames(await creator.connect(), 2);
  otherSource.token = ada;
  assert.equal(await waitUntil(() => outcomes[0]), "m:b outcome_unknown");
});

/** Returns the first function that a client sends if its storage holds "m:a", and its listings await `openStorage`. */
async function receiveFirstAfterOpen(t: TestContext, openStorage: () => Promise<void>): Promise<unknown> {
  const { storage, startClient } = await startUsedDevice(t);
  t.mock.method(storage, "getAllKeys", () => openStorage().then(() => [...storage.items.keys()]));
  const { client, connect } = await startClient();
  client.mutate("m:b").catch(() => undefined);
  return (await receiveFunctionNames(await connect(), 1))[0];
}

test("the stored queue is sent first if the storage takes 6 s to open", async (t) => {
  let opened: Promise<void> | undefined;
  assert.equal(await receiveFirstAfterOpen(t, () => (opened ??= setTimeout(6000))), "m:a");
});

test("the stored queue is sent first if the storage is unreadable for its first three listings", async (t) => {
  let listingCount = 0;
  const openStorage = () => (++listingCount <= 3 ? Promise.reject(new Error("disk failure")) : Promise.resolve());
  assert.equal(await receiveFirstAfterOpen(t, openStorage), "m:a");
});

test("known issue, expected to fail: a new mutation overtakes a stored queue that stays unreadable", async (t) => {
  const functionName = await receiveFirstAfterOpen(t, () => Promise.reject(new Error("disk failure")));
  assert.throws(() => assert.equal(functionName, "m:a"));
});

test("the repetition of a failed sign-out does not remove a later sign-in", async () => {
  const items = new MemoryStorage();
  const storage = new ClusterStorage(items, ["http://127.0.0.1:1"], () => undefined);
  items.beforeWrite = () => Promise.reject(new Error("disk failure"));
  storage.recordSignOut(undefined);
  await storage.getLastUser();
  items.beforeWrite = () => undefined;
  storage.recordUser(() => ben, "ben");
  storage.repeatFailedSignOut();
  assert.equal(await storage.getLastUser(), "ben");
});

function hasLastUser({ items }: MemoryStorage): boolean {
  return [...items].some(([key, value]) => key.includes("last-user") && value !== "");
}

for (const [change, getToken] of [
  ["a sign-out", undefined],
  ["another user's token", () => ben],
] as const) {
  test(`${change} ends the last user's sign-in in a full storage`, async (t) => {
    const { storage, startClient } = await startUsedDevice(t);
    const { client } = await startClient();
    storage.refuseGrowth();
    client.setAuth(getToken);
    await waitUntil(() => !hasLastUser(storage));
  });
}

test("a sign-out that could not be stored is repeated", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  const intervals = t.mock.method(globalThis, "setInterval");
  const { client } = await startClient();
  storage.beforeWrite = () => Promise.reject(new Error("disk failure"));
  client.setAuth(undefined);
  await waitUntil(() => client.getConnectionState().storageError?.message.includes("last user"));
  client.setAuth(failToken);
  storage.beforeWrite = () => undefined;
  intervals.mock.calls[0]!.arguments[0]();
  await waitUntil(() => !hasLastUser(storage));
});

test("a closed client keeps its queue locked until a write that timed out has ended", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const first = await startClient();
  await storeMutations(first.client, "m:a");
  await (await first.connect()).receive();
  const finishWrites = storage.holdWrites();
  first.client.mutate("m:b").catch(() => undefined);
  await waitUntil(() => first.client.getConnectionState().storageError);
  first.client.close();
  const { client, connect } = await startClient({ storage: new MemoryStorage(storage.items) });
  await storeMutations(client, "m:c");
  assert.deepEqual(listPending(client), ["m:c"]);
  finishWrites();
  await connect();
  await waitUntil(() => listPending(client).includes("m:a"));
});

test("a sign-out is stored although this client has stored one before", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const { client } = await startClient();
  const isSignedOut = () => !hasLastUser(storage);
  await waitUntil(() => !isSignedOut());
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
  await waitUntil(() => !hasLastUser(storage));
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

test("a full storage is reported, and a mutation is never sent while the storage says that it was not", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient();
  await storeMutations(client, "m:stored");
  storage.beforeWrite = () => Promise.reject(new Error("quota exceeded"));
  client.mutate("m:unstored").catch(() => undefined);
  const connection = await connect();
  await waitUntil(() => client.getConnectionState().storageError);
  await connection.send({ type: "heartbeat" });
  assert.deepEqual([connection.unreadLines, client.getPendingMutations()[1]?.isStored], [[], false]);

  storage.refuseGrowth();
  connection.socket.terminate();
  const next = await server.accept();
  await next.receive();
  await next.send({ type: "authenticated" });
  const lines = await next.receiveMany(2);
  const requestId = String(lines[0]!["requestId"]);
  assert.equal(lines[0]!["function"], "m:stored");
  assert.ok(storage.listRecords()[0]!.includes(requestId));
  assert.ok([...storage.items.keys()].every((key) => !key.endsWith(`/unused/${requestId}`)));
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
  advanceClock(t, DAY_MS);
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
  assert.deepEqual([functionName, args, queuedAt, storage.listRecords().length], ["m:a", { n: 1 }, 5, 2]);
  assert.match(client.getConnectionState().storageError!.message, /decode the record .*1799377200001/);
});

test("a client of format version 1 finds none of the records, whose ids and users it would misread", async (t) => {
  const { storage, startClient } = await startDevice(t);
  await storeMutations((await startClient()).client, "m:a");
  const recordKeys = [...storage.items].filter(([, value]) => value.includes("m:a")).map(([key]) => key);
  assert.deepEqual(
    recordKeys.map((key) => key.startsWith("readset/1/")),
    [false],
  );
});

/** Returns a function that dispatches an event of the back/forward cache, by default that of a return. */
function mockPageEvents(t: TestContext): (type?: "pagehide" | "resume" | "pageshow") => void {
  const page = new EventTarget();
  const tabItems = new Map<string, string>();
  const globals = {
    sessionStorage: { getItem: tabItems.get.bind(tabItems), setItem: tabItems.set.bind(tabItems) },
    addEventListener: page.addEventListener.bind(page),
    removeEventListener: page.removeEventListener.bind(page),
  };
  Object.assign(globalThis, globals);
  t.after(() => Object.keys(globals).forEach((name) => Reflect.deleteProperty(globalThis, name)));
  return (type = "pageshow") => page.dispatchEvent(Object.assign(new Event(type), { persisted: true }));
}

test("a page that returns from the back/forward cache lists the mutations of the later page while offline", async (t) => {
  const showCachedPage = mockPageEvents(t);
  const { startClient } = await startDevice(t);
  const { client } = await startClient();
  await storeMutations(client, "m:a");
  const later = await startClient();
  await storeMutations(later.client, "m:b");
  later.client.close();
  showCachedPage();
  await waitUntil(() => listPending(client).includes("m:b"));
});

/** A later page runs `changeAuth`. Then a cached page of ada, with "m:a" pending, returns while `getToken` fails. */
async function returnToCachedPage(t: TestContext, changeAuth: (client: ReadsetClient) => Promise<void> | void) {
  const showCachedPage = mockPageEvents(t);
  const [device, source] = [await startDevice(t), createTokenSource(ada)];
  const { client } = await device.startProcess(source);
  await storeMutations(client, "m:a");
  const later = await device.startProcess(source);
  await waitUntil(() => listPending(later.client).length === 1);
  await changeAuth(later.client);
  later.client.close();
  source.token = undefined;
  showCachedPage();
  return { ...device, client };
}

test("a cached page stores no mutation after a sign-out on a later page", async (t) => {
  const { client, storage } = await returnToCachedPage(t, (later) => later.setAuth(undefined));
  client.mutate("m:b").catch(() => undefined);
  assert.deepEqual(listPending(client), ["m:b"]);
  await waitUntil(() => client.getConnectionState().storageError);
  assert.equal(storage.listRecords().length, 1);
});

test("a cached page stores mutations for the user who signed in on a later page", async (t) => {
  const { client } = await returnToCachedPage(t, (later) => {
    later.setAuth(() => ben);
    return storeMutations(later, "m:b");
  });
  await storeMutations(client, "m:c");
  assert.deepEqual(listPending(client), ["m:b", "m:c"]);
});

test("a cached page keeps its user after a later page has replaced getToken for that user", async (t) => {
  const { client } = await returnToCachedPage(t, (later) => {
    later.setAuth(() => ada);
    return storeMutations(later, "m:b");
  });
  assert.deepEqual(listPending(client), ["m:a"]);
});

test("a cached page changes its user before the listeners that precede pageshow", async (t) => {
  const dispatchPageEvent = mockPageEvents(t);
  const [{ startProcess }, source] = [await startDevice(t), createTokenSource(ada)];
  const { client } = await startProcess(source);
  await storeMutations(client, "m:a");
  dispatchPageEvent("pagehide");
  const later = await startProcess({ getToken: () => ben });
  await storeMutations(later.client, "m:b");
  later.client.close();
  source.token = undefined;
  dispatchPageEvent("resume");
  const stored = storeMutations(client, "m:c");
  dispatchPageEvent("pageshow");
  await stored;
  assert.deepEqual(listPending(client), ["m:b", "m:c"]);
});

for (const hasUserChanged of [true, false]) {
  test(`a cached page without a first token keeps a mutation for its own sign-in (hasUserChanged: ${hasUserChanged})`, async (t) => {
    const dispatchPageEvent = mockPageEvents(t);
    const { startProcess } = await startDevice(t);
    let resolveToken: (token: string) => void;
    const token = new Promise<string>((resolve) => (resolveToken = resolve));
    const { client } = await startProcess({ getToken: () => token });
    let errorCode: string | undefined;
    client.mutate("m:a").catch((error: { code: string }) => (errorCode = error.code));
    dispatchPageEvent("pagehide");
    const later = await startProcess();
    if (hasUserChanged) {
      later.client.setAuth(undefined);
      later.client.setAuth(() => ben);
    }
    await storeMutations(later.client, "m:b");
    later.client.close();
    dispatchPageEvent("pageshow");
    resolveToken!(hasUserChanged ? ben : ada);
    await waitUntil(() => listPending(client).includes("m:b"));
    assert.equal(listPending(client).includes("m:a"), !hasUserChanged);
    assert.equal(errorCode, hasUserChanged ? "unauthenticated" : undefined);
  });
}

for (const trigger of ["setAuth after pagehide", "setAuth after resume", "denied sessionStorage"]) {
  test(`a cached page keeps a mutation that its only user makes before pageshow (${trigger})`, async (t) => {
    const dispatchPageEvent = mockPageEvents(t);
    const isDenied = trigger === "denied sessionStorage";
    if (isDenied) Object.defineProperty(globalThis, "sessionStorage", { get: () => assert.fail("access is denied") });
    const [{ startProcess }, getToken] = [await startDevice(t), () => ada];
    const { client } = await startProcess({ getToken });
    await storeMutations(client, "m:a");
    dispatchPageEvent("pagehide");
    if (trigger !== "setAuth after pagehide") dispatchPageEvent("resume");
    if (!isDenied) client.setAuth(getToken);
    const stored = storeMutations(client, "m:b");
    if (trigger === "setAuth after pagehide") dispatchPageEvent("resume");
    dispatchPageEvent("pageshow");
    await stored;
    assert.ok(listPending(client).includes("m:b"), "m:b must stay pending");
  });
}

/** A page of ada has a second client, and the next page stores "m:b" offline. Returns the outcomes in a new tab. */
async function restoreAfterSecondClient(t: TestContext, tokenState: "pending" | "failed"): Promise<string[]> {
  const dispatchPageEvent = mockPageEvents(t);
  const { outcomes, startClient, startProcess } = await startDevice(t);
  const Client = loadPackageCopy().ReadsetClient;
  const first = await startClient({}, Client);
  await storeMutations(first.client, "m:a");
  const getToken = tokenState === "failed" ? () => failToken() : () => new Promise<string>(() => undefined);
  const second = await startClient({ getToken }, Client);
  if (tokenState === "failed") await waitUntil(() => second.client.getConnectionState().error);
  dispatchPageEvent("pagehide");
  second.client.close();
  first.client.close();
  const later = await startProcess({ getToken: () => failToken() });
  await storeMutations(later.client, "m:b");
  later.client.close();
  t.mock.method(sessionStorage, "getItem", () => null); // a new tab has no session
  const { unreadLines } = await (await startProcess()).connect();
  await waitUntil(() => outcomes.length > 0 || unreadLines.some((line) => line["function"] === "m:b"));
  return outcomes;
}

test("the pagehide of a second client without a token keeps the tab's session", async (t) => {
  assert.deepEqual(await restoreAfterSecondClient(t, "pending"), []);
});

test("known issue, expected to fail: a second client's failed getToken ends the only user's stored mutation", async (t) => {
  const outcomes = await restoreAfterSecondClient(t, "failed");
  assert.throws(() => assert.ok(!outcomes.includes("m:b unauthenticated")));
});

test("known issue, expected to fail: the last token of a cached page undoes a sign-out", async (t) => {
  const showCachedPage = mockPageEvents(t);
  const { startProcess } = await startDevice(t);
  const { client } = await startProcess();
  await storeMutations(client, "m:ofAda");
  const later = await startProcess();
  later.client.setAuth(undefined);
  later.client.close();
  showCachedPage();
  client.mutate("m:ofBen").catch(() => undefined);
  await waitUntil(() => client.getPendingMutations().at(-1)?.isStored || client.getConnectionState().storageError);
  assert.throws(() => assert.deepEqual(listPending(client), ["m:ofBen"]));
});

test("known issue, expected to fail: a later page's failing getToken ends the only user's stored mutation", async (t) => {
  const { client, outcomes, startProcess } = await returnToCachedPage(t, (later) => later.setAuth(() => failToken()));
  await storeMutations(client, "m:b");
  client.close();
  t.mock.method(sessionStorage, "getItem", () => null); // a new tab has no session
  await startProcess();
  await waitUntil(() => outcomes.length > 0);
  assert.throws(() => assert.ok(!outcomes.includes("m:b unauthenticated")));
});

test("a cached page marks its results stale as it returns", async (t) => {
  const showCachedPage = mockPageEvents(t);
  const { client, connect } = await (await startDevice(t)).startClient();
  const subscription = client.subscribe("m:q", {});
  const connection = await connect();
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 1, value: "x" });
  await subscription.waitForTimestamp(1);
  showCachedPage();
  assert.deepEqual([subscription.getState().value, subscription.getState().isStale], ["x", true]);
});

test("known issue, expected to fail: a mutation waits while another page blocks the creation of the database", async (t) => {
  const { storage, startClient } = await startDevice(t);
  let finishOpen: (keys: string[]) => void;
  const opened = new Promise<string[]>((resolve) => (finishOpen = resolve));
  t.mock.method(storage, "getAllKeys", () => opened);
  t.after(() => finishOpen([]));
  const { client, connect } = await startClient();
  client.mutate("m:a").catch(() => undefined);
  const { unreadLines } = await connect();
  await setTimeout(200);
  assert.throws(() => assert.equal(unreadLines.length, 1));
});

test("a client stores, restores and sends mutations while a suspended tab holds the global lock", async (t) => {
  mockWebLocks(t, "readset");
  const { startClient } = await startUsedDevice(t);
  const { client, connect } = await startClient();
  await storeMutations(client, "m:b");
  assert.deepEqual(await receiveFunctionNames(await connect(), 2), ["m:a", "m:b"]);
});

test("known issue, expected to fail: the locks of several queues wait for a suspended tab", async (t) => {
  mockWebLocks(t, "readset");
  await setTimeout(100); // the previous test's sockets need the real clearTimeout to close
  const timeout = setTimeout(100, "blocked");
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const locks = Promise.allSettled([acquireFreeLocks(["a", "b"])]);
  t.mock.timers.tick(60_000);
  const result = await Promise.race([locks, timeout]);
  assert.throws(() => assert.notEqual(result, "blocked"));
});

test("known issue, expected to fail: a mutation is not stored while the first getToken hangs", async (t) => {
  const { startProcess } = await startUsedDevice(t);
  const { client } = await startProcess({ getToken: () => new Promise<never>(() => undefined) });
  client.mutate("m:b").catch(() => undefined);
  await setTimeout(200);
  const { isStored } = client.getPendingMutations().at(-1)!;
  assert.throws(() => assert.equal(isStored, true));
});

test("known issue, expected to fail: an aborted call reports no effect while another has its requestId", async (t) => {
  const { client, connect } = await (await startDevice(t)).startClient();
  const [requestId, controller] = [createRequestId(), new AbortController()];
  client.mutate("m:a", {}, { requestId }).catch(() => undefined);
  const repetition = client.mutate("m:a", {}, { requestId, signal: controller.signal });
  controller.abort();
  await assert.rejects(assert.rejects(repetition, { code: "outcome_unknown" }));
  assert.equal((await (await connect()).receive())["requestId"], requestId);
});

test("known issue, expected to fail: a tab whose timers are throttled takes over a queue late", async (t) => {
  const intervals = t.mock.method(globalThis, "setInterval", () => undefined);
  const { startClient } = await startDevice(t);
  const hidden = await startClient();
  await storeMutations(hidden.client, "m:a");
  const connection = await hidden.connect();
  await connection.receive();
  const { client } = await startClient();
  await storeMutations(client, "m:b");
  client.close();
  advanceClock(t, 20_000);
  await connection.send({ type: "heartbeat" });
  await setTimeout(100);
  assert.throws(() => assert.deepEqual(listPending(hidden.client), ["m:a", "m:b"]));
  intervals.mock.calls[0]!.arguments[0]!();
  await waitUntil(() => listPending(hidden.client).includes("m:b"));
});

test("all locks of a page in the back/forward cache are acquired", async (t) => {
  mockWebLocks(t);
  let pageState: "cached" | "evicting" | "evicted" = "cached";
  t.mock.method(navigator.locks, "request", async (name: string, ...args: unknown[]) => {
    if (name !== "readset" && pageState === "cached") {
      pageState = "evicting";
      await setTimeout(1);
      pageState = "evicted";
    }
    return (args.at(-1) as (lock: object | null) => unknown)(pageState === "evicting" ? null : {});
  });
  assert.deepEqual([...(await acquireFreeLocks(["a", "b", "c"])).keys()], ["a", "b", "c"]);
});

test("a refused lock is requested several times, and one of a running tab is skipped", async (t) => {
  mockWebLocks(t);
  const refusalCounts: Record<string, number> = { readset: 0, free: 0, cached: 5, running: Infinity };
  t.mock.method(navigator.locks, "request", (name: string, ...args: unknown[]) =>
    Promise.resolve(refusalCounts[name]!-- > 0 ? null : {}).then(args.at(-1) as (lock: object | null) => unknown),
  );
  assert.deepEqual([...(await acquireFreeLocks(["free", "cached", "running"])).keys()], ["free", "cached"]);
});
