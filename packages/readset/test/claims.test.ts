// Processes that share a storage, but no locks.

import { build } from "esbuild";
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { compileFunction } from "node:vm";
import type * as ClientPackage from "readset/client";
import { makeReplyLine, startMockServer } from "./support/mock-server";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

const entryPoints = [fileURLToPath(new URL("../src/client/index.ts", import.meta.url))];
const { outputFiles } = await build({ entryPoints, bundle: true, platform: "node", write: false });
const runBundle = compileFunction(outputFiles[0]!.text, ["module", "require"]) as (...args: unknown[]) => void;

/** Each client has its own copy of the package, and so its own locks. It is offline until `connect` is called. */
async function startMachine(t: TestContext) {
  const [server, storage] = [await startMockServer(t), new MemoryStorage()];
  async function startProcess() {
    const module = {} as { exports: typeof ClientPackage };
    runBundle(module, createRequire(import.meta.url));
    const client = new module.exports.ReadsetClient({ urls: server.url, storage, getToken: () => "token" });
    t.after(() => client.close());
    const connection = await server.accept();
    await connection.receive();
    return { client, connection, connect: () => connection.send({ type: "authenticated" }) };
  }
  return { storage, startProcess };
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
    const processes = [creator, await startProcess(), await startProcess()];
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
  const { storage, startProcess } = await startMachine(t);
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
  assert.equal((await reply).timestamp, 7);

  const getRealTime = Date.now;
  t.mock.method(Date, "now", () => getRealTime() + 25 * 3600_000);
  await startProcess();
  await waitUntil(() => [...storage.items.keys()].every((key) => key.includes("last-user")));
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
