import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { v7 } from "uuid";
import type { ReadsetError, ResultOf } from "readset/client";
import { api } from "./api";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { startTestApp, type Cluster } from "./support/cluster";
import { createClient } from "./support/mock-server";
import { loadPackageCopy } from "./support/package-copy";
import { servePage } from "./support/page";
import { startProxy } from "./support/proxy";
import { startMockService } from "./support/service";
import { MemoryStorage } from "./support/storage";
import { waitUntil } from "./support/wait";

let cluster: Cluster;
before(async () => (cluster = await startTestApp(3)));
after(() => cluster.stop());

type Task = ResultOf<typeof api.tasks.list>[number];

test("types are inferred from the functions, and the server checks them too", async (t) => {
  const client = createClient(t, cluster);
  const isNew: boolean = (await client.mutate(api.tasks.put, { id: "typed", list: "types", rank: 1 })).value;
  const ranks: number[] = (await client.query(api.tasks.list, { list: "types" })).value.map((task) => task.rank);
  assert.deepEqual([isNew, ranks], [true, [1]]);
  // @ts-expect-error: rank is a number
  await assert.rejects(client.mutate(api.tasks.put, { id: "a", list: "types", rank: "1" }), {
    code: "invalid_arguments",
  });
  // @ts-expect-error: the arguments are required
  await assert.rejects(client.query(api.tasks.list), { code: "invalid_arguments" });
  // @ts-expect-error: put is a mutation
  await assert.rejects(client.query(api.tasks.put, { id: "a", list: "types", rank: 1 }));
  // @ts-expect-error: list is a string
  const group = client.subscribeGroup({ tasks: [api.tasks.list, { list: 1 }], viewer: [api.tasks.viewer, {}] });
  assert.equal((await waitUntil(() => group.getState().error)).code, "invalid_arguments");
});

test("a subscription with minIntervalMs gets only the changes that it waits for", async (t) => {
  const client = createClient(t, cluster);
  const [args, options] = [{ list: "throttled" }, { minIntervalMs: 3_600_000 }];
  assert.throws(() => client.subscribe(api.tasks.list, args, undefined, { minIntervalMs: 0.5 }), /an integer from 0/);
  const plain = client.subscribe(api.tasks.list, args);
  const single = client.subscribe(api.tasks.list, args, undefined, options);
  const pages = client.subscribePaginated(api.tasks.page, args, { initialNumItems: 5, ...options });
  await Promise.all([single.waitForTimestamp(1), pages.waitForTimestamp(1)]);
  await client.mutate(api.tasks.put, { ...args, id: "throttled 1", rank: 1 });
  await waitUntil(() => plain.getState().value?.length === 1);
  const { timestamp } = await client.mutate(api.tasks.put, { ...args, id: "throttled 2", rank: 2 });
  await plain.waitForTimestamp(timestamp);
  assert.deepEqual([single.getState().value, pages.getState().results], [[], []]);
  assert.equal((await single.waitForTimestamp(timestamp)).value?.length, 2);
  assert.equal((await pages.waitForTimestamp(timestamp)).results.length, 2);
});

test("an action runs as the client's user, and its error reaches the client", async (t) => {
  const service = await startMockService(t);
  const client = createClient(t, { urls: cluster.urls, getToken: () => cluster.signToken("ada") });
  const reply: Promise<{ value: string }> = client.action(api.actions.relay, { url: service.url });
  const { body, response } = await service.receive();
  response.end(`hello ${body}`);
  assert.deepEqual(await reply, { value: "hello ada" });

  const refusal = client.action(api.actions.relay, { url: service.url });
  (await service.receive()).response.writeHead(503).end();
  await assert.rejects(refusal, { code: "function_error", message: "refused", data: { status: 503 } });
  // @ts-expect-error: put is a mutation
  await assert.rejects(client.action(api.tasks.put, { id: "a", list: "a", rank: 1 }), { code: "invalid_request" });
  assert.equal(service.requests.length, 0);
});

for (const isNamed of [true, false]) {
  test(`an action's result reaches only its own user after setAuth (isNamed: ${isNamed})`, async (t) => {
    const service = await startMockService(t);
    const auth = { getToken: () => cluster.signToken("ada"), ...(isNamed && { user: "ada" }) };
    const client = createClient(t, { urls: cluster.urls, ...auth });
    for (const [user, expected] of [
      ["ada", "private"],
      ["ben", "outcome_unknown"],
    ] as const) {
      const outcome = client.action(api.actions.relay, { url: service.url }).then(
        ({ value }) => value,
        (error: ReadsetError) => error.code,
      );
      const { response } = await service.receive();
      // The action's answer usually arrives before the token.
      const getToken = () => setTimeout(300, cluster.signToken(user));
      client.setAuth(isNamed ? { user, getToken } : getToken);
      response.end("private");
      assert.equal(await outcome, expected);
    }
  });
}

test("an action waits for a connection, and is not repeated when its answer is lost", async (t) => {
  const [service, proxy] = [await startMockService(t), await startProxy(cluster.urls[0]!)];
  t.after(() => proxy.close());
  proxy.setDown(true);
  const client = createClient(t, { urls: proxy.url });
  const callRelay = (options = {}) => client.action(api.actions.relay, { url: service.url }, options);
  await assert.rejects(callRelay({ signal: AbortSignal.timeout(10) }), { name: "TimeoutError" });
  const lost = assert.rejects(callRelay(), { code: "outcome_unknown" });
  proxy.setDown(false);
  await service.receive();
  proxy.setDown(true);
  proxy.setDown(false);
  await lost;
  assert.equal(service.requests.length, 0);

  const closed = assert.rejects(callRelay(), { code: "outcome_unknown" });
  await service.receive();
  client.close();
  await closed;
});

test("a page of another origin calls an action with useAction", NEEDS_BROWSER, async (t) => {
  const [service, browser] = [await startMockService(t), await launchBrowser()];
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${await servePage(t, "action.tsx")}/?url=${cluster.urls[0]}&service=${service.url}`);
  await page.getByText("Relay").click();
  (await service.receive()).response.end("relayed answer");
  await page.getByText("relayed answer").waitFor();
});

test("a generated request id has the declared home, and another client can repeat it", async (t) => {
  const [client, other] = [createClient(t, { urls: cluster.urls[0]! }), createClient(t, { urls: cluster.urls[1]! })];
  let requestId = "";
  client.subscribePendingMutations(([pending]) => (requestId = pending?.requestId ?? requestId));
  const entries: number[] = [];
  while (!requestId.includes(".")) {
    assert.ok(entries.push(entries.length) < 1000, "the server publishes no rule");
    await client.mutate(api.logs.append, { id: "h", entry: entries.at(-1)! });
  }
  assert.match(requestId, /\.03..066800$/);
  await other.mutate(api.logs.append, { id: "h", entry: entries.at(-1)! }, { requestId });
  assert.deepEqual((await other.query(api.logs.read, { id: "h" })).value, entries);
});

test("a task that moves between the lists of a group is always in exactly one", async (t) => {
  const [reader, writer] = [createClient(t, { urls: cluster.urls[0]! }), createClient(t, { urls: cluster.urls[1]! })];
  await writer.mutate(api.tasks.put, { id: "mover", list: "left", rank: 0 });
  const counts = new Set<number>();
  const group = reader.subscribeGroup(
    { left: [api.tasks.list, { list: "left" }], right: [api.tasks.list, { list: "right" }] },
    ({ value }) => value && counts.add(value.left.length + value.right.length),
  );
  for (let rank = 1; rank <= 61; rank++) {
    const reply = await writer.mutate(api.tasks.put, { id: "mover", list: rank % 2 ? "right" : "left", rank });
    if (rank % 10 === 1) assert.equal((await group.waitForTimestamp(reply.timestamp)).value?.right[0]?.rank, rank);
  }
  assert.deepEqual([...counts], [1]);
});

test("live pages are a prefix of the list at every label, under inserts, moves and deletes", async (t) => {
  const [reader, writer] = [createClient(t, { urls: cluster.urls[0]! }), createClient(t, { urls: cluster.urls[1]! })];
  let randomState = 1;
  const pickRandom = (limit: number) => (randomState = (randomState * 48271) % 2147483647) % limit;
  const tasks = new Map<string, Task>();
  const history: { timestamp: number; tasks: Task[] }[] = [];
  async function changeTask(index: number) {
    const task = { id: `é😀${index}`, list: "pages", rank: pickRandom(1000) * 1000 + index };
    const isRemoval = tasks.has(task.id) && pickRandom(3) === 0;
    const reply = isRemoval ? writer.mutate(api.tasks.remove, { id: task.id }) : writer.mutate(api.tasks.put, task);
    if (isRemoval) tasks.delete(task.id);
    else tasks.set(task.id, task);
    history.push({ timestamp: (await reply).timestamp, tasks: [...tasks.values()].sort((a, b) => a.rank - b.rank) });
  }
  for (let index = 0; index < 130; index++) await changeTask(index);

  const states: ReturnType<typeof pages.getState>[] = [];
  const pages = reader.subscribePaginated(api.tasks.page, { list: "pages" }, { initialNumItems: 2 }, (state) =>
    states.push(state),
  );
  let pageCount = 1;
  while ((await pages.waitForTimestamp(history.at(-1)!.timestamp)).status !== "Exhausted") {
    if (pages.getState().status === "CanLoadMore") pageCount++;
    pages.loadMore(1);
    await changeTask(pickRandom(150));
    await changeTask(pickRandom(150));
  }
  assert.ok(pageCount > 64, `${pageCount} pages do not exceed the size of a group`);
  assert.deepEqual(pages.getState().results, history.at(-1)!.tasks);
  for (const { timestamp, results, status } of states) {
    const expected = history.findLast((entry) => entry.timestamp <= timestamp)!.tasks;
    assert.deepEqual(results, status === "Exhausted" ? expected : expected.slice(0, Math.max(results.length, 1)));
  }
});

test("a paginator that joins another's pages keeps its timestamp", async (t) => {
  const client = createClient(t, cluster);
  for (const rank of [1, 2, 3]) await client.mutate(api.tasks.put, { id: `shared${rank}`, list: "shared", rank });
  const subscribe = () => client.subscribePaginated(api.tasks.page, { list: "shared" }, { initialNumItems: 1 });
  const [first, second] = [subscribe(), subscribe()];
  await first.waitForTimestamp(1);
  first.loadMore(1);
  await waitUntil(() => first.getState().status === "CanLoadMore");
  // Nothing but a request advances the two pages, which do not read this row.
  const { timestamp } = await client.mutate(api.logs.append, { id: "unrelated", entry: 1 });
  await second.waitForTimestamp(timestamp);
  second.loadMore(1);
  await waitUntil(() => second.getState().status === "CanLoadMore");
  assert.deepEqual([second.getState().results.length, second.getState().timestamp >= timestamp], [2, true]);
});

test("a token is refreshed on the open connection before it expires", async (t) => {
  let tokenCount = 0;
  const client = createClient(t, { urls: cluster.urls, getToken: () => (tokenCount++, cluster.signToken("ada", 3)) });
  const viewer = client.subscribe(api.tasks.viewer, {});
  await waitUntil(() => viewer.getState().value === "ada");
  const statuses: string[] = [];
  client.subscribeConnectionState(({ status }) => statuses.push(status));
  await waitUntil(() => tokenCount > 3);
  assert.deepEqual([statuses, (await client.query(api.tasks.viewer)).value], [[], "ada"]);
  client.setAuth(undefined);
  await waitUntil(() => viewer.getState().value === null);
});

test("a requestId that two clients send takes effect once, also when it is 12 hours old", async (t) => {
  const requestId = v7({ msecs: Date.now() - 12 * 3600_000 });
  const clients = cluster.urls.map((url) => createClient(t, { urls: url }));
  await clients[0]!.mutate(api.logs.append, { id: "own id", entry: 0 });
  const replies = await Promise.all(
    clients.map((client) => client.mutate(api.logs.append, { id: "own id", entry: 1 }, { requestId })),
  );
  assert.equal(new Set(replies.map(({ timestamp }) => timestamp)).size, 1);
  assert.deepEqual((await clients[0]!.query(api.logs.read, { id: "own id" })).value, [0, 1]);
});

test("stored mutations take effect once and in order while their client crashes again and again", async (t) => {
  let randomState = 7;
  const pickRandom = (limit: number) => (randomState = (randomState * 48271) % 2147483647) % limit;
  const items = new Map<string, string>();
  const expected: number[] = [];
  const errors: Error[] = [];
  function startClient() {
    const storage = new MemoryStorage(items);
    const onRestoredOutcome = (_: unknown, outcome: unknown) => outcome instanceof Error && errors.push(outcome);
    return { storage, client: createClient(t, { urls: cluster.urls, storage, onRestoredOutcome }) };
  }
  for (let iteration = 0; iteration < 30; iteration++) {
    const { storage, client } = startClient();
    for (let count = 0; count < 10; count++) {
      client.mutate(api.logs.append, { id: "crashes", entry: expected.push(expected.length) - 1 }).catch(() => {});
    }
    await waitUntil(() => client.getPendingMutations().every(({ isStored }) => isStored));
    await setTimeout(pickRandom(40));
    storage.crash();
    client.close();
  }
  const { client } = startClient();
  await client.mutate(api.logs.append, { id: "crashes", entry: expected.push(expected.length) - 1 });
  assert.deepEqual([(await client.query(api.logs.read, { id: "crashes" })).value, errors], [expected, []]);
});

for (const hasStorage of [false, true]) {
  test(`a mutation that commits and loses its reply runs once (hasStorage: ${hasStorage})`, async (t) => {
    const [reader, proxy] = [createClient(t, cluster), await startProxy(cluster.urls[0]!)];
    t.after(() => proxy.close());
    const client = createClient(t, { urls: proxy.url, storage: hasStorage ? new MemoryStorage() : null });
    const readLog = async () => (await reader.query(api.logs.read, { id: t.name })).value;
    await client.mutate(api.logs.append, { id: t.name, entry: 1 });
    proxy.setDropsAnswers(true);
    const reply = client.mutate(api.logs.append, { id: t.name, entry: 2 });
    await waitUntil(async () => (await readLog()).length === 2);
    proxy.setDown(true);
    proxy.setDropsAnswers(false);
    proxy.setDown(false);
    await reply;
    assert.deepEqual(await readLog(), [1, 2]);
  });
}

test("a server's answer to the probe lets a full storage send a mutation under its initial request id", async (t) => {
  const [storage, proxy] = [new MemoryStorage(), await startProxy(cluster.urls[0]!)];
  t.after(() => proxy.close());
  proxy.setDown(true);
  const earlierClient = new (loadPackageCopy(-12 * 3600_000).ReadsetClient)({ urls: proxy.url, storage });
  earlierClient.mutate(api.logs.append, { id: "full", entry: 1 }).catch(() => undefined);
  await waitUntil(() => earlierClient.getPendingMutations()[0]!.isStored).finally(() => earlierClient.close());
  storage.refuseGrowth();
  proxy.setDown(false);
  const client = createClient(t, { urls: proxy.url, storage });
  await client.mutate(api.logs.append, { id: "full", entry: 2 });
  assert.deepEqual((await client.query(api.logs.read, { id: "full" })).value, [1, 2]);
});

test("mutations take effect once and in order while one server is paused and another is killed", async (t) => {
  const client = createClient(t, { urls: cluster.urls, shuffle: false });
  const expected = Array.from({ length: 90 }, (_, index) => index);
  const shown: { entries: number[]; timestamp: number; callCount: number }[] = [];
  let callCount = 0;
  const log = client.subscribe(
    api.logs.read,
    { id: "order" },
    ({ value, timestamp }) => value && shown.push({ entries: value, timestamp, callCount }),
  );
  await log.waitForTimestamp(1);
  const appendEntry = (entry: number) => {
    callCount++;
    return client.mutate(
      api.logs.append,
      { id: "order", entry },
      { optimisticUpdate: (store) => store.updateQuery(api.logs.read, (entries) => [...entries, entry]) },
    );
  };
  const getServerIndex = () => cluster.urls.indexOf(client.getConnectionState().url);
  // The client pipelines mutations, so only those that it sends after a signal are certain to need another server.
  const replies = expected.slice(0, 45).map(appendEntry);
  await replies[30]!;
  const pausedIndex = getServerIndex();
  t.after(() => cluster.signalServer(pausedIndex, "SIGCONT"));
  cluster.signalServer(pausedIndex, "SIGSTOP");
  replies.push(...expected.slice(45, 75).map(appendEntry));
  await replies[60]!;
  const killedIndex = getServerIndex();
  cluster.signalServer(killedIndex, "SIGKILL");
  replies.push(...expected.slice(75).map(appendEntry));
  const final = await log.waitForTimestamp((await Promise.all(replies)).at(-1)!.timestamp);
  assert.deepEqual(
    [final.value, final.isOptimistic, [pausedIndex, killedIndex, getServerIndex()].sort()],
    [expected, false, [0, 1, 2]],
  );
  assert.deepEqual([...new Set(shown.map(({ entries }) => entries.length))], [...expected, expected.length]);
  shown.forEach(({ entries, timestamp, callCount }, index) => {
    assert.deepEqual(entries, expected.slice(0, callCount));
    assert.ok(timestamp >= (shown[index - 1]?.timestamp ?? 0));
  });
});

test("a device whose date is three days behind runs mutations and actions", async (t) => {
  const [service, readTimeMs] = [await startMockService(t), Date.now];
  t.mock.method(Date, "now", () => readTimeMs() - 3 * 24 * 3600_000);
  const client = createClient(t, { urls: cluster.urls });
  await client.mutate(api.logs.append, { id: t.name, entry: 1 });
  void service.receive().then(({ response }) => response.end("done"));
  assert.deepEqual(await client.action(api.actions.relay, { url: service.url }), { value: "done" });
});
