import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createRequestId, createSingleProcessStorage, ReadsetClient, type MutationStorage } from "readset/client";
import { acquireFreeLocks } from "../src/client/locks";
import { PartitionedStorage } from "../src/client/partitioned-storage";
import { getRequestTimeMs } from "../src/client/protocol";
import { getQueueName } from "../src/client/record";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { createClient, makeErrorLine, makeReplyLine, startMockServer, type Line } from "./support/mock-server";
import { ada, listPending, receiveFunctionNames, startDevice, startUsedDevice, storeMutations } from "./support/device";
import { servePage } from "./support/page";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

const DAY_MS = 24 * 3600_000;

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

function advanceClock(t: TestContext, offsetMs: number): void {
  const getRealTime = Date.now;
  t.mock.method(Date, "now", () => getRealTime() + offsetMs);
}

/** Returns a device on which "m:a" and "m:b" have been stored for `waitMs`, and their client, which is still offline. */
async function startWaitingQueue(t: TestContext, waitMs: number) {
  const device = await startDevice(t);
  const first = await device.startClient();
  await storeMutations(first.client, "m:a", "m:b");
  advanceClock(t, waitMs);
  return { ...device, first };
}

for (const waitMs of [0, DAY_MS / 2]) {
  test(`mutations sent from a full storage survive a reload (waitMs: ${waitMs})`, async (t) => {
    const { storage, first, startClient } = await startWaitingQueue(t, waitMs);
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

test(`a queue that has filled the storage drains after two days`, async (t) => {
  const { storage, first } = await startWaitingQueue(t, 2 * DAY_MS);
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

test("a mutation above the size of the reserve leaves a full storage after two days, and keeps its id", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const first = await startClient();
  first.client.mutate("m:large", { text: "x".repeat(100_000) }).catch(() => undefined);
  await storeMutations(first.client);
  advanceClock(t, 2 * DAY_MS);
  const getUsedLength = () => JSON.stringify([...storage.items]).length;
  const quota = getUsedLength();
  storage.beforeWrite = (value) => {
    if (value !== undefined && getUsedLength() + value.length > quota) throw new Error("quota exceeded");
  };
  const { requestId } = await (await first.connect()).receive();
  assert.ok(Date.now() - getRequestTimeMs(String(requestId)) < DAY_MS);
  first.client.close();
  const connection = await (await startClient()).connect();
  const line = await connection.receive();
  assert.equal(line["requestId"], requestId);
  await connection.send(makeReplyLine(line.id));
  await waitUntil(() => [...storage.items.keys()].every((key) => key.includes("reserve")));
});

test("known issue, expected to fail: a mutation that has waited a day stays in a storage that takes no write", async (t) => {
  const { storage, first } = await startWaitingQueue(t, DAY_MS);
  storage.refuseGrowth();
  const { unreadLines } = await first.connect();
  await Promise.race([first.client.mutate("m:c").catch(() => undefined), setTimeout(30_000, 0, { ref: false })]);
  assert.equal(storage.listRecords().length, 2);
  assert.throws(() => assert.equal(unreadLines[0]?.["function"], "m:a"));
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

test("while the stored queue is unreadable, new mutations are rejected, and it runs first afterwards", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  const listing = t.mock.method(storage, "getAllKeys", () => Promise.reject(new Error("disk failure")));
  const { client, connect } = await startClient();
  const connection = await connect();
  await assert.rejects(client.mutate("m:rejected"), { code: "unavailable", message: /set the option storage to null/ });
  assert.match(client.getConnectionState().storageError!.message, /disk failure/);
  listing.mock.restore();
  client.mutate("m:b").catch(() => undefined);
  assert.deepEqual(await receiveFunctionNames(connection, 2), ["m:a", "m:b"]);
});

test("a storage without a lock is refused, and the error names the wrapper that adds a lock", async (t) => {
  const storage: MutationStorage = new MemoryStorage();
  delete storage.tryLock;
  const { server, startClient } = await startDevice(t);
  assert.throws(() => new ReadsetClient({ urls: server.url, storage }), /pass createSingleProcessStorage\(storage\)/);
  const first = await startClient({ storage: createSingleProcessStorage(storage) });
  await storeMutations(first.client, "m:a");
  const { client } = await startClient({ storage: createSingleProcessStorage(storage) });
  await storeMutations(client, "m:b");
  assert.deepEqual(listPending(client), ["m:b"]);
});

test("the mutations of successive clients stay in one queue, which two clients that start together do not divide", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  for (const functionName of ["m:b", "m:c"]) {
    const { client } = await startClient();
    await storeMutations(client, functionName);
    client.close();
  }
  const recordKeys = [...storage.items.keys()].filter((key) => key.startsWith("readset/2/"));
  assert.equal(new Set(recordKeys.map(getQueueName)).size, 1);
  const clients = (await Promise.all([startClient(), startClient()])).map(({ client }) => client);
  await waitUntil(() => clients.flatMap(listPending).length === 3);
  assert.deepEqual(clients.map(listPending).sort(), [[], ["m:a", "m:b", "m:c"]]);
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

test("a client restores neither the mutations of a running client nor those of another cluster", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const [running, other] = [await startClient(), await startMockServer(t)];
  await storeMutations(running.client, "m:running");
  const foreign = createClient(t, { urls: other.url, storage, ...ada });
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
  const timers = t.mock.method(globalThis, "setTimeout");
  const takeStorageTimer = async () => {
    const call = await waitUntil(() => timers.mock.calls.find(({ stack }) => stack.stack?.includes("Synchronization")));
    return call.arguments[0];
  };
  const online = await startClient();
  const runOnlineTimer = await takeStorageTimer();
  const connection = await online.connect();
  online.client.mutate("m:first").catch(() => undefined);
  await connection.send(makeReplyLine((await connection.receive()).id));
  timers.mock.resetCalls();
  const offline = await startClient();
  const runOfflineTimer = await takeStorageTimer();
  const closing = await startClient();
  await storeMutations(closing.client, "m:a");
  closing.client.close();
  runOfflineTimer();
  await storeMutations(offline.client, "m:b");
  assert.deepEqual(listPending(offline.client), ["m:b"]);
  runOnlineTimer();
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

test("a stored mutation whose request id cannot be stored keeps its position, and later calls are rejected", async (t) => {
  const { storage, outcomes, startClient } = await startDevice(t);
  const { client, connect } = await startClient();
  const stored = assert.rejects(client.mutate("m:stored"), {
    code: "outcome_unknown",
    message: /once the storage works/,
  });
  await storeMutations(client);
  storage.beforeWrite = () => Promise.reject(new Error("disk failure"));
  const later = assert.rejects(client.mutate("m:later"), { code: "unavailable" });
  const connection = await connect();
  await Promise.all([stored, later]);
  assert.deepEqual(await receiveFunctionNames(connection, 0), []);
  storage.beforeWrite = () => undefined;
  await connection.send(makeReplyLine((await connection.receive()).id));
  assert.deepEqual([outcomes, connection.unreadLines], [["m:stored committed"], []]);
});

test("a mutation is rejected if the storage never answers", async (t) => {
  const { startClient } = await startDevice(t);
  const hang = () => new Promise<never>(() => undefined);
  const storage = createSingleProcessStorage({ getAllKeys: hang, getItem: hang, setItem: hang, removeItem: hang });
  const { client, connect } = await startClient({ storage });
  await connect();
  await assert.rejects(client.mutate("m:a"), { code: "unavailable" });
  assert.match(client.getConnectionState().storageError!.message, /no result/);
});

test("a mutation continues in memory if the storage is readable, but takes no write", async (t) => {
  const { storage, startClient } = await startDevice(t);
  storage.beforeWrite = () => Promise.reject(new Error("disk failure"));
  const { client, connect } = await startClient();
  client.mutate("m:a").catch(() => undefined);
  assert.deepEqual(await receiveFunctionNames(await connect(), 1), ["m:a"]);
  assert.equal(client.getPendingMutations()[0]!.isStored, false);
});

test("restored and old mutations are sent after the storage was cleared", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  const { client, connect } = await startClient();
  await storeMutations(client, "m:b");
  storage.items.clear();
  advanceClock(t, 2 * DAY_MS);
  assert.deepEqual(await receiveFunctionNames(await connect(), 2), ["m:a", "m:b"]);
});

/** As `AsyncStorage` on Android does, it stores text as UTF-8, and cannot read a value above 2 MiB. */
function limitValueSize(t: TestContext, storage: MemoryStorage): void {
  t.mock.method(storage, "getItem", (key: string) => {
    const bytes = Buffer.from(storage.items.get(key) ?? "");
    if (bytes.length <= 2 << 20) return Promise.resolve(bytes.toString());
    return Promise.reject(new Error("Row too big to fit into CursorWindow requiredPos=0, totalRows=1"));
  });
}

test("a mutation above the size that the storage can read is restored, and leaves no part behind", async (t) => {
  const { storage, startClient } = await startDevice(t);
  limitValueSize(t, storage);
  const first = await startClient();
  // In one of the two, a part would end within a surrogate pair.
  const texts = ["", "x"].map((start) => start + "🚚".repeat(700_000));
  for (const text of texts) first.client.mutate("m:large", { text }).catch(() => undefined);
  await storeMutations(first.client);
  first.client.close();
  const { client, connect } = await startClient();
  const connection = await connect();
  await waitUntil(() => connection.unreadLines.length > 0 || client.getConnectionState().storageError);
  assert.equal(client.getConnectionState().storageError, undefined);
  for (const text of texts) {
    const { id, args } = await connection.receive();
    assert.ok((args as { text: string }).text === text);
    await connection.send(makeReplyLine(id));
  }
  await waitUntil(() => storage.listRecords().length === 0);
});

test("a large write that is cut off keeps the previous value, and its parts are removed later", async (t) => {
  const [items, previous] = [new Map<string, string>(), "a".repeat(600_000)];
  await new PartitionedStorage(new MemoryStorage(items)).setItem("kept", previous);
  for (const key of ["kept", "new"]) {
    const crashing = new MemoryStorage(items);
    crashing.beforeWrite = (value) => void (value?.startsWith("{") && crashing.crash());
    await new PartitionedStorage(crashing).setItem(key, "b".repeat(600_000));
  }
  advanceClock(t, 2 * DAY_MS);
  const storage = new PartitionedStorage(new MemoryStorage(items));
  assert.deepEqual([await storage.getAllKeys(), (await storage.getItem("kept")) === previous], [["kept"], true]);
  await storage.removeItem("kept");
  assert.equal(items.size, 0);
});

test("a record of an earlier release that is too large to read is reported and kept, and blocks nothing", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  const [key, text] = [...storage.items].find(([, value]) => value.includes("m:a"))!;
  const largeText = text.replace('"args":{}', `"args":{"text":"${"x".repeat(3 << 20)}"}`);
  storage.items.set(key, largeText);
  limitValueSize(t, storage);
  advanceClock(t, -DAY_MS);
  const { client, connect } = await startClient();
  const connection = await connect();
  assert.ok((await waitUntil(() => client.getConnectionState().storageError)).message.includes(key));
  const reply = client.mutate("m:b");
  const line = await Promise.race([connection.receive(), reply.then(() => assert.fail("it has no reply yet"))]);
  assert.equal(line["function"], "m:b");
  await connection.send(makeReplyLine(line.id));
  await waitUntil(() => storage.listRecords().length === 1);
  assert.ok(storage.items.get(key) === largeText);
});

for (const [error, expected] of [
  [new DOMException("Data lost due to missing file", "NotReadableError"), ["m:b"]],
  [new DOMException("Internal error", "UnknownError"), ["m:a", "m:b"]],
] as const) {
  test(`after a read that fails with ${error.name}, the queue sends ${expected.join(" and ")}`, async (t) => {
    const { storage, startClient } = await startUsedDevice(t);
    t.mock.method(storage, "getItem", () => Promise.reject(error), { times: 2 });
    const { client, connect } = await startClient();
    client.mutate("m:b").catch(() => undefined);
    assert.deepEqual(await receiveFunctionNames(await connect(), expected.length), expected);
  });
}

test("known issue, expected to fail: a record whose read always fails with an unknown error blocks the queue", async (t) => {
  const { storage, startClient } = await startUsedDevice(t);
  const [recordKey, text] = [...storage.items].find(([, value]) => value.includes("m:a"))!;
  t.mock.method(storage, "getItem", (key: string) =>
    key === recordKey ? Promise.reject(new Error("input/output error")) : Promise.resolve(storage.items.get(key)),
  );
  const { client, connect } = await startClient();
  const { unreadLines } = await connect();
  let isRejected = false;
  client.mutate("m:b").catch(() => (isRejected = true));
  await waitUntil(() => isRejected || unreadLines.length > 0);
  assert.ok(client.getConnectionState().storageError!.message.includes(recordKey));
  assert.equal(storage.items.get(recordKey), text);
  assert.throws(() => assert.equal(unreadLines[0]?.["function"], "m:b"));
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

test("a page that is cached while it creates the database does not block the next", NEEDS_BROWSER, async (t) => {
  const [server, pageUrl] = [await startMockServer(t), await servePage(t, "package.ts")];
  const browser = await launchBrowser({ hasBackForwardCache: true });
  t.after(() => browser.close());
  const startMutation = `client = new readset.ReadsetClient({ urls: "${server.url}" }); void client.mutate("m:a");`;
  const tab = await browser.newPage();
  await tab.goto(pageUrl);
  await tab.evaluate(`addEventListener("pagehide", () => { ${startMutation} }); location.href = "/later";`);
  await tab.waitForURL("**/later");
  const outcome = await tab.evaluate(`${startMutation} new Promise((resolve) => {
    client.subscribePendingMutations((pending) => pending.some(({ isStored }) => isStored) && resolve("stored"));
    client.subscribeConnectionState(({ storageError }) => storageError && resolve(storageError.message));
  })`);
  assert.equal(outcome, "stored");
});

test("a call with the caller's requestId that ends without an answer has an unknown outcome", async (t) => {
  const { client } = await (await startDevice(t)).startClient({ storage: null });
  const [requestId, controller] = [createRequestId(), new AbortController()];
  const expectUnknown = (options: object) =>
    assert.rejects(client.mutate("m:a", {}, { requestId, ...options }), { code: "outcome_unknown" });
  const rejections = [expectUnknown({}), expectUnknown({ signal: controller.signal })];
  controller.abort();
  rejections.push(expectUnknown({ signal: controller.signal }));
  client.setAuth(undefined);
  rejections.push(expectUnknown({}));
  client.close();
  await Promise.all([...rejections, expectUnknown({})]);
});

test("a lock of a page that is being evicted is requested several times, and a running tab's lock is skipped", async () => {
  const refusalCounts: Record<string, number> = { free: 0, cached: 5, running: Infinity };
  const tryLock = (name: string) => Promise.resolve(refusalCounts[name]!-- > 0 ? undefined : () => Promise.resolve());
  assert.deepEqual([...(await acquireFreeLocks(tryLock, ["cached", "free", "running"])).keys()], ["free", "cached"]);
});

test("the answer of the storage sets the timer of the next scan, since a hidden tab delays chains of timers", async (t) => {
  const { storage, startClient } = await startDevice(t);
  const timers = t.mock.method(globalThis, "setTimeout");
  const hasScanTimer = () => timers.mock.calls.some(({ stack }) => stack.stack?.includes("Synchronization"));
  let finishListing: (keys: string[]) => void;
  t.mock.method(storage, "getAllKeys", () => new Promise<string[]>((resolve) => (finishListing = resolve)), {
    times: 1,
  });
  await startClient();
  assert.equal(hasScanTimer(), false);
  finishListing!([]);
  await waitUntil(hasScanTimer);
});
