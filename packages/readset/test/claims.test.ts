// Processes that share a storage, but no locks.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import type * as ClientPackage from "readset/client";
import { getRequestTimeMs } from "../src/client/protocol";
import { makeErrorLine, makeReplyLine, startMockServer } from "./support/mock-server";
import { loadPackageCopy } from "./support/package-copy";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

const HOUR_MS = 3600_000;

/** Each client has its own copy of the package, and so its own locks. It is offline until `connect` is called. */
async function startMachine(t: TestContext) {
  const [server, storage] = [await startMockServer(t), new MemoryStorage()];
  const outcomes: string[] = [];
  async function startProcess(clockOffsetMs = 0) {
    const { ReadsetClient } = loadPackageCopy(clockOffsetMs);
    const client = new ReadsetClient({
      urls: server.url,
      storage,
      getToken: () => "token",
      onRestoredOutcome: (_mutation, outcome) => outcomes.push("code" in outcome ? String(outcome.code) : "committed"),
    });
    t.after(() => client.close());
    const connection = await server.accept();
    await connection.receive();
    return { client, connection, connect: () => connection.send({ type: "authenticated" }) };
  }
  async function acceptReconnect() {
    const connection = await server.accept();
    await connection.receive();
    await connection.send({ type: "authenticated" });
    return connection;
  }
  return { storage, outcomes, startProcess, acceptReconnect };
}

function advanceClock(t: TestContext, offsetMs: number): void {
  const getRealTime = Date.now;
  t.mock.method(Date, "now", () => getRealTime() + offsetMs);
}

function waitForStored(client: ClientPackage.ReadsetClient, count: number): Promise<boolean> {
  return waitUntil(() => client.getPendingMutations().filter(({ isStored }) => isStored).length === count);
}

for (const seed of [1, 2, 3]) {
  test(`three processes that connect together send each mutation with one request id (seed ${seed})`, async (t) => {
    const { storage, startProcess } = await startMachine(t);
    const functionNames = Array.from({ length: 20 }, (_, index) => `m:${index}`);
    const creator = await startProcess();
    for (const functionName of functionNames) creator.client.mutate(functionName).catch(() => undefined);
    await waitForStored(creator.client, functionNames.length);
    // With these clocks, each process proposes another request id.
    const processes = [creator, await startProcess(HOUR_MS), await startProcess(2 * HOUR_MS)];
    for (const { client } of processes) await waitForStored(client, functionNames.length);
    let randomState = seed;
    storage.beforeWrite = async () => {
      for (let count = (randomState = (randomState * 48271) % 2147483647) % 4; count > 0; count--) await setImmediate();
    };
    await Promise.all(processes.map(({ connect }) => connect()));
    const [first, ...others] = await Promise.all(
      processes.map(async ({ connection }) =>
        (await connection.receiveMany(functionNames.length)).map((line) => [line["function"], line["requestId"]]),
      ),
    );
    assert.deepEqual([first!.map(([functionName]) => functionName), others], [functionNames, [first, first]]);
  });
}

test("a process gets the reply to a mutation that another has finished, whose claim lasts a day", async (t) => {
  const { storage, outcomes, startProcess } = await startMachine(t);
  const creator = await startProcess();
  const reply = creator.client.mutate("m:a");
  await waitForStored(creator.client, 1);
  const [sender, bystander] = [await startProcess(), await startProcess()];
  await waitForStored(bystander.client, 1);
  await sender.connect();
  const line = await sender.connection.receive();
  await sender.connection.send(makeReplyLine(line.id, 7));
  await waitUntil(() => storage.listRecords().length === 0);

  await bystander.connect();
  await waitUntil(() => bystander.client.getPendingMutations().length === 0);
  await creator.connect();
  const repeated = await creator.connection.receive();
  assert.deepEqual([repeated["requestId"], bystander.connection.unreadLines], [line["requestId"], []]);
  await creator.connection.send(makeReplyLine(repeated.id, 7));
  assert.deepEqual([(await reply).timestamp, outcomes], [7, ["committed"]]);

  advanceClock(t, 25 * HOUR_MS);
  await startProcess();
  await waitUntil(() => [...storage.items.keys()].every((key) => /last-user|reserve/.test(key)));
});

test("an abort is certain unless another process has sent the mutation", async (t) => {
  const { startProcess } = await startMachine(t);
  const creator = await startProcess();
  const [early, late] = [new AbortController(), new AbortController()];
  const earlyRejection = assert.rejects(creator.client.mutate("m:early", {}, early), { name: "AbortError" });
  const lateRejection = assert.rejects(creator.client.mutate("m:late", {}, late), { code: "outcome_unknown" });
  await waitForStored(creator.client, 2);
  const other = await startProcess();
  await waitForStored(other.client, 2);
  early.abort();
  await earlyRejection;
  await other.connect();
  assert.equal((await other.connection.receive())["function"], "m:late");
  late.abort();
  await lateRejection;
});

for (const isCreatorClosed of [false, true]) {
  test(`with a full storage, a mutation is sent with one request id (isCreatorClosed: ${isCreatorClosed})`, async (t) => {
    const { storage, startProcess } = await startMachine(t);
    const creator = await startProcess();
    creator.client.mutate("m:a").catch(() => undefined);
    await waitForStored(creator.client, 1);
    if (isCreatorClosed) creator.client.close();
    const processes = [isCreatorClosed ? await startProcess() : creator, await startProcess()];
    for (const { client } of processes) await waitForStored(client, 1);
    let writeCount = 0;
    storage.beforeWrite = async (value) => {
      if (value === undefined) return;
      writeCount++;
      await waitUntil(() => writeCount >= processes.length);
      throw new Error("quota exceeded");
    };
    await Promise.all(processes.map(({ connect }) => connect()));
    const [first, second] = await Promise.all(processes.map(({ connection }) => connection.receive()));
    assert.equal(first!["requestId"], second!["requestId"]);
  });
}

test("after the storage is cleared, a mutation is sent with the request id that another process used", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const creator = await startProcess();
  creator.client.mutate("m:a").catch(() => undefined);
  await waitForStored(creator.client, 1);
  const other = await startProcess();
  await other.connect();
  const { requestId } = await other.connection.receive();
  storage.items.clear();
  await creator.connect();
  assert.equal((await creator.connection.receive())["requestId"], requestId);
});

test("known issue, expected to fail: a cleared storage ends a mutation that has waited an hour", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const { client, connection, connect } = await startProcess();
  client.mutate("m:a").catch(() => undefined);
  await waitForStored(client, 1);
  storage.items.clear();
  advanceClock(t, HOUR_MS);
  await connect();
  await waitUntil(() => connection.unreadLines.length > 0 || client.getPendingMutations().length === 0);
  assert.throws(() => assert.equal(connection.unreadLines.length, 1));
});

for (const isCleared of [false, true]) {
  test(`a restored mutation whose record is gone is reported unless its creator finished it (isCleared: ${isCleared})`, async (t) => {
    const { storage, outcomes, startProcess } = await startMachine(t);
    const creator = await startProcess();
    creator.client.mutate("m:a").catch(() => undefined);
    await waitForStored(creator.client, 1);
    const { client, connection, connect } = await startProcess();
    await waitForStored(client, 1);
    if (isCleared) {
      storage.items.clear();
    } else {
      await creator.connect();
      await creator.connection.send(makeReplyLine((await creator.connection.receive()).id));
      await waitUntil(() => storage.listRecords().length === 0);
    }
    await connect();
    await waitUntil(() => client.getPendingMutations().length === 0);
    assert.deepEqual([outcomes, connection.unreadLines], [isCleared ? ["outcome_unknown"] : [], []]);
  });
}

test("known issue, expected to fail: a cleared storage ends a restored mutation", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const creator = await startProcess();
  creator.client.mutate("m:a").catch(() => undefined);
  await waitForStored(creator.client, 1);
  creator.client.close();
  const { client, connection, connect } = await startProcess();
  await waitForStored(client, 1);
  storage.items.clear();
  await connect();
  await waitUntil(() => connection.unreadLines.length > 0 || client.getPendingMutations().length === 0);
  assert.throws(() => assert.equal(connection.unreadLines.length, 1));
});

test("known issue, expected to fail: another process sends a stored mutation before an earlier one in memory", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const creator = await startProcess();
  storage.beforeWrite = (value) => (value?.includes("m:a") ? Promise.reject(new Error("quota exceeded")) : undefined);
  for (const functionName of ["m:a", "m:b"]) creator.client.mutate(functionName).catch(() => undefined);
  await waitForStored(creator.client, 1);
  const { connection, connect } = await startProcess();
  await connect();
  const line = await connection.receive();
  assert.throws(() => assert.notEqual(line["function"], "m:b"));
});

/** Starts a machine whose storage has only an unsent record of format version 1, at `key`. */
async function storeVersion1Record(t: TestContext) {
  const { storage, startProcess } = await startMachine(t);
  const creator = await startProcess();
  creator.client.mutate("m:a").catch(() => undefined);
  await waitForStored(creator.client, 1);
  creator.client.close();
  const key = [...storage.items.keys()].find((key) => key.startsWith("readset/2/"))!.replace("/2/", "/1/");
  storage.items.clear();
  storage.items.set(key, '{"call":{"args":{},"function":"m:a"},"queuedAt":5,"mayBeSent":false}');
  return { storage, startProcess, key };
}

/** Starts a process that sends a record of format version 1. Returns its request and the record at that time. */
async function sendVersion1Record(t: TestContext, { hasSpaceForRewrite }: { hasSpaceForRewrite: boolean }) {
  const { storage, startProcess, key } = await storeVersion1Record(t);
  storage.beforeWrite = (value) =>
    !hasSpaceForRewrite && value?.includes("m:a") ? Promise.reject(new Error("quota exceeded")) : undefined;
  const { connection, connect } = await startProcess();
  await connect();
  const line = await connection.receive();
  return { storage, line, record: JSON.parse(storage.items.get(key)!) as Record<string, unknown> };
}

test("a record of format version 1 has its request id before it is sent, since that version ignores claims", async (t) => {
  const { line, record } = await sendVersion1Record(t, { hasSpaceForRewrite: true });
  assert.deepEqual([record["requestId"], record["mayBeSent"]], [line["requestId"], true]);
});

test("a record of format version 1 is sent under its claim if the storage is too full to rewrite it", async (t) => {
  const { storage, line } = await sendVersion1Record(t, { hasSpaceForRewrite: false });
  assert.equal(line["function"], "m:a");
  assert.ok([...storage.items].flat().some((text) => text.includes(line["requestId"] as string)));
});

test("known issue, expected to fail: a full storage hides the request id from a client of format version 1", async (t) => {
  const { line, record } = await sendVersion1Record(t, { hasSpaceForRewrite: false });
  assert.throws(() => assert.equal(record["requestId"], line["requestId"]));
});

test("known issue, expected to fail: a disconnect during the rewrite of a version 1 record lets its id expire", async (t) => {
  const { storage, startProcess } = await storeVersion1Record(t);
  const { client, connect } = await startProcess();
  let isDisconnected = false;
  storage.beforeWrite = (value) => {
    if (isDisconnected || !value?.includes("m:a")) return;
    isDisconnected = true;
    client.close(); // withdraws unsent request ids as a lost connection does, but starts no reconnect
  };
  await connect();
  await waitUntil(() => isDisconnected && ![...storage.items.keys()].some((key) => key.includes("/claim/")));

  const next = await startProcess(25 * HOUR_MS);
  await next.connect();
  const line = await next.connection.receive();
  const requestAgeMs = Date.now() + 25 * HOUR_MS - getRequestTimeMs(line["requestId"] as string);
  assert.throws(() => assert.ok(requestAgeMs < next.connection.retentionMs));
});

test("a mutation keeps its position if the storage is unreadable for it, but not for the next", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const previous = await startProcess();
  previous.client.mutate("m:a").catch(() => undefined);
  await waitForStored(previous.client, 1);
  previous.client.close();
  let failListing: (error: Error) => void;
  const failedListing = new Promise<string[]>((_resolve, reject) => (failListing = reject));
  t.mock.method(storage, "getAllKeys", () => failedListing, { times: 1 });
  const { client, connection, connect } = await startProcess();
  client.mutate("m:b").catch(() => undefined);
  await connect(); // starts a second restore
  client.mutate("m:c").catch(() => undefined);
  failListing!(new Error("disk failure"));
  const functionNames = (await connection.receiveMany(3)).map((line) => line["function"]);
  assert.deepEqual(functionNames, ["m:a", "m:b", "m:c"]);
});

for (const isRestored of [false, true]) {
  test(`with a full storage, a mutation survives a disconnect before its first attempt (isRestored: ${isRestored})`, async (t) => {
    const { storage, startProcess, acceptReconnect } = await startMachine(t);
    const creator = await startProcess();
    creator.client.mutate("m:a").catch(() => undefined);
    await waitForStored(creator.client, 1);
    if (isRestored) creator.client.close();
    const { client, connection, connect } = isRestored ? await startProcess() : creator;
    await waitForStored(client, 1);
    advanceClock(t, HOUR_MS);
    let writeCount = 0;
    let isDisconnected = false;
    storage.beforeWrite = async (value) => {
      if (value === undefined) return;
      writeCount++;
      await waitUntil(() => isDisconnected);
      throw new Error("quota exceeded");
    };
    await connect();
    await waitUntil(() => writeCount > 0);
    connection.socket.terminate();
    isDisconnected = await waitUntil(() => client.getConnectionState().status !== "connected");
    const { unreadLines } = await acceptReconnect();
    await waitUntil(() => unreadLines.length > 0 || client.getPendingMutations().length === 0);
    assert.equal(unreadLines[0]?.["function"], "m:a");
  });
}

test("the expired request id of a recreated record is not replaced", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const { client, connection, connect } = await startProcess();
  const rejection = assert.rejects(client.mutate("m:a"), { code: "outcome_unknown" });
  await waitForStored(client, 1);
  storage.items.clear();
  await connect();
  await connection.send(makeErrorLine((await connection.receive()).id, "request_expired"));
  await waitUntil(() => connection.unreadLines.length > 0 || client.getPendingMutations().length === 0);
  assert.deepEqual(connection.unreadLines, []);
  await rejection;
});

/** Returns a client whose three mutations have waited for half an hour, and whose server has `retentionMs`. */
async function startOldQueue(t: TestContext, retentionMs: number) {
  const machine = await startMachine(t);
  const creator = await machine.startProcess();
  for (const functionName of ["m:a", "m:b", "m:c"]) creator.client.mutate(functionName).catch(() => undefined);
  await waitForStored(creator.client, 3);
  advanceClock(t, HOUR_MS / 2);
  creator.connection.retentionMs = retentionMs;
  return { ...machine, ...creator };
}

for (const retentionMs of [HOUR_MS / 6, HOUR_MS, 24 * HOUR_MS]) {
  test(`a first attempt has an old request id only if an hour is left to retry it (retentionMs: ${retentionMs})`, async (t) => {
    const { connection, connect } = await startOldQueue(t, retentionMs);
    await connect();
    const lines = await connection.receiveMany(3);
    assert.deepEqual(
      lines.map((line) => [line["function"], Date.now() - getRequestTimeMs(String(line["requestId"])) >= HOUR_MS / 2]),
      ["m:a", "m:b", "m:c"].map((functionName) => [functionName, retentionMs > HOUR_MS]),
    );
  });
}

test("under a short retention, a mutation that another process may have sent before a clearing is not sent", async (t) => {
  const { storage, client, connection, connect } = await startOldQueue(t, HOUR_MS);
  storage.items.clear();
  await connect();
  await waitUntil(() => connection.unreadLines.length > 0 || client.getPendingMutations().length === 0);
  assert.deepEqual(connection.unreadLines, []);
});

test("an optimistic update is not applied to a result that arrives before its stored mutation is sent", async (t) => {
  const { storage, startProcess } = await startMachine(t);
  const { client, connection, connect } = await startProcess();
  const shownValues = new Set<unknown>();
  client.subscribe("m:count", {}, ({ value }) => value === undefined || shownValues.add(value));
  const reply = client.mutate(
    "m:increment",
    {},
    { optimisticUpdate: (store) => store.updateQuery("m:count", (count) => Number(count) + 1) },
  );
  await waitForStored(client, 1);
  const finishWrites = storage.holdWrites();
  await connect();
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 7, value: 1 });
  finishWrites();
  await connection.send(makeReplyLine((await connection.receive()).id, 7));
  await reply;
  assert.deepEqual([...shownValues], [1]);
});
