import type { TestContext } from "node:test";
import { ReadsetClient, type ClientOptions } from "readset/client";
import { makeToken } from "./cluster";
import { startMockServer, type MockConnection } from "./mock-server";
import { MemoryStorage } from "./storage";
import { waitUntil } from "./wait";

export const ada = { user: "ada", getToken: () => makeToken("ada", 1, "s") };
export const ben = { user: "ben", getToken: () => makeToken("ben", 1, "s") };

/** Returns a server and a storage. A client stays offline until the test accepts its token with `connect`. */
export async function startDevice(t: TestContext, hello: { wallClockMs?: number } = {}) {
  const server = await startMockServer(t, hello);
  const storage = new MemoryStorage();
  const outcomes: string[] = [];
  async function startClient(options: Partial<ClientOptions> = {}) {
    const client = new ReadsetClient({
      urls: server.url,
      storage,
      ...ada,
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
  return { server, storage, outcomes, startClient };
}

export async function storeMutations(client: ReadsetClient, ...functionNames: string[]): Promise<void> {
  for (const functionName of functionNames) client.mutate(functionName).catch(() => undefined);
  await waitUntil(() => client.getPendingMutations().every(({ isStored }) => isStored));
}

export function listPending(client: ReadsetClient): string[] {
  return client.getPendingMutations().map(({ functionName }) => functionName);
}

/** Waits for `count` lines, and returns the functions of all that have arrived. */
export async function receiveFunctionNames(connection: MockConnection, count: number): Promise<unknown[]> {
  await waitUntil(() => connection.unreadLines.length >= count);
  await connection.send({ type: "heartbeat" });
  return connection.unreadLines.splice(0).map((line) => line["function"]);
}

/** Returns a device on which ada has left the mutation "m:a", and has not signed out. */
export async function startUsedDevice(t: TestContext) {
  const device = await startDevice(t);
  const { client } = await device.startClient();
  await storeMutations(client, "m:a");
  client.close();
  return device;
}
