// Runs in Hermes, against a cluster.

import { sendCommand } from "./globals";
import { ReadsetClient, type ClientOptions, type MutationStorage } from "../../src/client/index";

declare const settings: { urls: string[]; token: string };

const items = new Map<string, string>();
const storage: MutationStorage = {
  getAllKeys: () => Promise.resolve([...items.keys()]),
  getItem: (key) => Promise.resolve(items.get(key)),
  setItem: (key, value) => Promise.resolve(void items.set(key, value)),
  removeItem: (key) => Promise.resolve(void items.delete(key)),
};

function startApp(options: Partial<ClientOptions> = {}): ReadsetClient {
  const auth = { user: "zoë", getToken: () => settings.token };
  return new ReadsetClient({ urls: settings.urls, shuffle: false, storage, ...auth, ...options });
}

function checkEqual(actual: unknown, expected: unknown): void {
  const [actualText, expectedText] = [JSON.stringify(actual), JSON.stringify(expected)];
  if (actualText !== expectedText)
    throw new Error(`expected ${expectedText.slice(0, 200)}, got ${actualText.slice(0, 200)}`);
}

async function waitUntil(isDone: () => unknown): Promise<void> {
  while (!isDone()) await new Promise((resolve) => setTimeout(resolve, 5));
}

const checks: Record<string, () => Promise<void>> = {
  async "queries, groups, pages, deltas and compressed results keep their text"() {
    const client = startApp();
    checkEqual((await client.query("tasks:viewer")).value, "zoë");
    const prefix = "\ufeffé%41€🚚".repeat(40);
    const tasks = Array.from({ length: 150 }, (_, rank) => ({ id: `${prefix}${rank}`, list: "text", rank }));
    await Promise.all(tasks.slice(1).map((task) => client.mutate("tasks:put", task)));
    const list = client.subscribe("tasks:list", { list: "text" });
    const group = client.subscribeGroup({ tasks: ["tasks:list", { list: "text" }], viewer: ["tasks:viewer", {}] });
    const pages = client.subscribePaginated("tasks:page", { list: "text" }, { initialNumItems: 100 });
    await Promise.all([list, group, pages].map((subscription) => subscription.waitForTimestamp(1)));
    pages.loadMore(100);
    const { timestamp } = await client.mutate("tasks:put", tasks[0]!);
    await waitUntil(() => pages.getState().status === "Exhausted");
    checkEqual((await list.waitForTimestamp(timestamp)).value, tasks);
    checkEqual((await group.waitForTimestamp(timestamp)).value, { tasks, viewer: "zoë" });
    checkEqual((await pages.waitForTimestamp(timestamp)).results, tasks);
    client.close();
  },

  async "an offline start shows stored results as stale, and stored mutations run once"() {
    let client = startApp({ persistQueries: true });
    const { timestamp } = await client.mutate("logs:append", { id: "offline", entry: 1 });
    await client.subscribe("logs:read", { id: "offline" }).waitForTimestamp(timestamp);
    client.pause();
    client.mutate("logs:append", { id: "offline", entry: 2 }).catch(() => undefined);
    await waitUntil(() => client.getPendingMutations()[0]!.isStored);
    client.close();

    client = startApp({ persistQueries: true });
    client.pause();
    const log = client.subscribe("logs:read", { id: "offline" });
    const { value, isStale } = await log.waitForTimestamp(timestamp);
    checkEqual([value, isStale], [[1], true]);
    await waitUntil(() => client.getPendingMutations().length === 1);
    client.resume();
    const reply = await client.mutate("logs:append", { id: "offline", entry: 3 });
    checkEqual((await log.waitForTimestamp(reply.timestamp)).value, [1, 2, 3]);
    client.close();
  },

  async "errors keep their code, and an abort ends a call"() {
    const [client, controller] = [startApp(), new AbortController()];
    const failure = await client.query("tasks:list", { list: "" }).catch((error: { code: string }) => error.code);
    const aborted = client.query("tasks:viewer", {}, controller).catch((error: Error) => error.name);
    controller.abort();
    checkEqual([failure, await aborted], ["function_error", "AbortError"]);
    client.close();
  },

  async "a subscription moves when its server freezes"() {
    const client = startApp();
    const log = client.subscribe("logs:read", { id: "frozen" });
    await log.waitForTimestamp(1);
    const { url } = client.getConnectionState();
    sendCommand({ type: "freeze", url });
    const { timestamp } = await client.mutate("logs:append", { id: "frozen", entry: 1 });
    checkEqual([(await log.waitForTimestamp(timestamp)).value, client.getConnectionState().url === url], [[1], false]);
    client.close();
  },
};

async function runChecks(): Promise<void> {
  for (const [name, check] of Object.entries(checks)) {
    await check().then(
      () => sendCommand({ type: "outcome", name }),
      (error: Error) => sendCommand({ type: "outcome", name, error: String(error.stack) }),
    );
  }
  sendCommand({ type: "end" });
}

void runChecks();
