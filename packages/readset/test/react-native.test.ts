import { AbortController as AppAbortController } from "abort-controller";
import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { ClientOptions, MutationStorage } from "readset/client";
import { api } from "./api";
import { startTestApp, type Cluster } from "./support/cluster";
import { startProxy } from "./support/proxy";
import { loadInReactNative } from "./support/react-native";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

let cluster: Cluster;
before(async () => void (cluster = await startTestApp(2)));
after(() => cluster.stop());

function startApp(t: TestContext, options: Partial<ClientOptions> = {}) {
  const auth = { user: "zoë", getToken: () => cluster.signToken("zoë") };
  const client = new (loadInReactNative().ReadsetClient)({ urls: cluster.urls, shuffle: false, ...auth, ...options });
  t.after(() => client.close());
  return client;
}

test("queries, groups, pages, deltas and large results keep their text", async (t) => {
  const client = startApp(t);
  assert.equal((await client.query(api.tasks.viewer)).value, "zoë");
  const tasks = Array.from({ length: 150 }, (_, rank) => ({
    id: `${"\ufeffé%41€🚚".repeat(40)}${rank}`,
    list: "text",
    rank,
  }));
  await Promise.all(tasks.slice(1).map((task) => client.mutate(api.tasks.put, task)));
  const list = client.subscribe(api.tasks.list, { list: "text" });
  const group = client.subscribeGroup({ tasks: [api.tasks.list, { list: "text" }], viewer: [api.tasks.viewer, {}] });
  const pages = client.subscribePaginated(api.tasks.page, { list: "text" }, { initialNumItems: 100 });
  await Promise.all([list, group, pages].map((subscription) => subscription.waitForTimestamp(1)));
  pages.loadMore(100);
  const { timestamp } = await client.mutate(api.tasks.put, tasks[0]!);
  await waitUntil(() => pages.getState().status === "Exhausted");
  const values = [
    (await list.waitForTimestamp(timestamp)).value,
    (await group.waitForTimestamp(timestamp)).value!.tasks,
    (await pages.waitForTimestamp(timestamp)).results,
  ];
  assert.deepEqual(JSON.parse(JSON.stringify(values)), [tasks, tasks, tasks]);
});

test("offline mutations in an AsyncStorage survive a restart, and an abort takes one out", async (t) => {
  const proxy = await startProxy(cluster.urls[0]!);
  t.after(() => proxy.close());
  proxy.setDown(true);
  const storage: MutationStorage = new MemoryStorage();
  delete storage.tryLock;
  const first = startApp(t, { urls: proxy.url, storage });
  const controller = new AppAbortController() as unknown as AbortController;
  for (const entry of [1, 2]) first.mutate(api.logs.append, { id: "offline", entry }).catch(() => undefined);
  const aborted = [
    first.mutate(api.logs.append, { id: "offline", entry: 0 }, controller),
    first.query(api.tasks.viewer, {}, controller),
    first.subscribe(api.tasks.viewer, {}).waitForTimestamp(1, controller),
  ];
  await waitUntil(() => first.getPendingMutations().every(({ isStored }) => isStored));
  controller.abort();
  aborted.push(first.query(api.tasks.viewer, {}, controller));
  await Promise.all(aborted.map((call) => assert.rejects(async () => await call, { name: "AbortError" })));
  first.close();

  proxy.setDown(false);
  const second = startApp(t, { urls: proxy.url, storage });
  await second.mutate(api.logs.append, { id: "offline", entry: 3 });
  assert.equal(String((await second.query(api.logs.read, { id: "offline" })).value), "1,2,3");
});

test("a subscription becomes stale, and moves, when its server freezes", async (t) => {
  const client = startApp(t);
  let wasStale = false;
  const log = client.subscribe(api.logs.read, { id: "frozen" }, ({ isStale }) => (wasStale ||= isStale));
  await log.waitForTimestamp(1);
  const serverIndex = cluster.urls.indexOf(client.getConnectionState().url);
  cluster.signalServer(serverIndex, "SIGSTOP");
  t.after(() => cluster.signalServer(serverIndex, "SIGCONT"));
  const { timestamp } = await client.mutate(api.logs.append, { id: "frozen", entry: 1 });
  assert.deepEqual([String((await log.waitForTimestamp(timestamp)).value), wasStale], ["1", true]);
});

test("request ids differ within an app and between apps", () => {
  const ids = [loadInReactNative(), loadInReactNative()].flatMap(({ createRequestId }) =>
    Array.from({ length: 1000 }, () => createRequestId()),
  );
  assert.equal(new Set(ids.map((id) => id.slice(14))).size, 2000);
});
