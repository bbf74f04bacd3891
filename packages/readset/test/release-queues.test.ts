// The queues and results that released clients have stored. scripts/record-offline-queues.ts records the fixtures.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { getRequestTimeMs } from "../src/client/protocol";
import { getMarkerPrefix, KeyListing } from "../src/client/record";
import { INSECURE_HOST, launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { makeReplyLine, startMockServer } from "./support/mock-server";
import { servePage } from "./support/page";
import { waitUntil } from "./support/wait";

interface RecordedQueue {
  hasWebLocks: boolean;
  url: string;
  user?: string;
  token?: string;
  calls: { function: string; args: object; requestId?: string }[];
  items: Record<string, string>;
  /** Each stored subscription had `rows` at `timestamp`. The first two fixtures have no results. */
  results?: { rows: object[]; timestamp: number; items: Record<string, string> };
}

const FIXTURE_DIRECTORY = new URL("releases/", import.meta.url);
const OFFLINE_MS = 40 * 24 * 3600_000;

let browser: Browser;

function readFixture(fileName: string): RecordedQueue[] {
  return JSON.parse(readFileSync(new URL(fileName, FIXTURE_DIRECTORY), "utf8")) as RecordedQueue[];
}

/** Adds `items` to the page's IndexedDB, and returns all of its values. */
function storeItems(tab: Page, items: Record<string, string>, databaseName = "readset"): Promise<string[]> {
  return tab.evaluate(
    async ([items, databaseName]) => {
      const opening = indexedDB.open(databaseName, 1);
      opening.addEventListener("upgradeneeded", () => opening.result.createObjectStore("mutations"));
      await new Promise((resolve) => opening.addEventListener("success", resolve));
      const store = opening.result.transaction("mutations", "readwrite").objectStore("mutations");
      for (const [key, value] of Object.entries(items)) store.put(value, key);
      const values = store.getAll();
      await new Promise((resolve) => store.transaction.addEventListener("complete", resolve));
      return values.result as string[];
    },
    [items, databaseName] as const,
  );
}

/** Returns a browser profile that holds `queue`, `offlineMs` after it was recorded. */
async function startProfile(t: TestContext, queue: RecordedQueue, offlineMs = OFFLINE_MS) {
  const [server, pageUrl] = [await startMockServer(t), await servePage(t, "package.ts")];
  const context = await browser.newContext();
  t.after(() => context.close());
  const startTimeMs = getRequestTimeMs(queue.calls[0]!.requestId!) + offlineMs;
  await context.addInitScript(`
    Date.now = () => ${startTimeMs} + Math.floor(performance.now());
    WebSocket = class extends WebSocket {
      constructor(url, protocols) {
        super(String(url).replace("${new URL(queue.url).host}", "${new URL(server.url).host}"), protocols);
      }
    };`);
  async function openTab(): Promise<Page> {
    const tab = await context.newPage();
    await tab.goto(queue.hasWebLocks ? pageUrl : pageUrl.replace("127.0.0.1", INSECURE_HOST));
    return tab;
  }
  async function startClient() {
    const tab = await openTab();
    await tab.evaluate(({ url, user, token }) => {
      const auth = user ? { user, getToken: String.bind(undefined, token) } : {};
      globalThis.client = new readset.ReadsetClient({ urls: url, persistQueries: true, ...auth });
    }, queue);
    await tab.evaluate(() => void client.mutate("queue:new"));
    const connection = await server.accept();
    async function connect() {
      if (queue.token) await connection.receive().then(() => connection.send({ type: "authenticated" }));
      return connection;
    }
    return { tab, connect };
  }
  const firstTab = await openTab();
  await storeItems(firstTab, queue.items);
  await storeItems(firstTab, queue.results?.items ?? {}, "readset-results");
  return { startClient, startTimeMs };
}

describe("offline queues of releases", NEEDS_BROWSER, () => {
  before(async () => void (browser = await launchBrowser()));
  after(() => browser.close());

  for (const fileName of readdirSync(FIXTURE_DIRECTORY)) {
    for (const queue of readFixture(fileName)) {
      const description = `${fileName}, user: ${queue.user}, hasWebLocks: ${queue.hasWebLocks}`;

      test(`a queue is sent whole, in order and before new mutations (${description})`, async (t) => {
        const { startClient, startTimeMs } = await startProfile(t, queue);
        const { tab, connect } = await startClient();
        const connection = await connect();
        const lines = await connection.receiveMany(queue.calls.length + 1);
        const calls = lines.map(({ function: functionName, args, requestId }) => {
          const isNewId = getRequestTimeMs(String(requestId)) >= startTimeMs;
          return { function: functionName, args, ...(!isNewId && { requestId }) };
        });
        assert.deepEqual(calls, [...queue.calls, { function: "queue:new", args: {} }]);

        await connection.send(...lines.map(({ id }) => makeReplyLine(id)));
        await waitUntil(async () => !(await storeItems(tab, {})).some((value) => value.includes("queue:")));
        assert.deepEqual([await tab.evaluate(() => client.getPendingMutations()), connection.unreadLines], [[], []]);
      });

      const { results } = queue;
      if (!results) continue;
      test(`a subscription, a group and a paginated list show their stored results (${description})`, async (t) => {
        const { startClient } = await startProfile(t, queue, 24 * 3600_000);
        const { tab } = await startClient();
        const states = await tab.evaluate(() =>
          Promise.all([
            client.subscribe("results:list", { depot: "Zoë" }).waitForTimestamp(1),
            client
              .subscribeGroup({ open: ["results:list", { isOpen: true }], all: ["results:list", {}] })
              .waitForTimestamp(1),
            client.subscribePaginated("results:page", { depot: "Zoë" }, { initialNumItems: 2 }).waitForTimestamp(1),
          ]),
        );
        const { rows, timestamp } = results;
        const common = { error: undefined, timestamp, isStale: true, isOptimistic: false };
        assert.deepEqual(states, [
          { ...common, value: rows },
          { ...common, value: { open: rows, all: rows } },
          { ...common, results: rows, status: "CanLoadMore" },
        ]);
      });
    }
  }

  test("tabs without Web Locks that connect together send a queue with the same request ids", async (t) => {
    const queue = readFixture("d8c76a2.json").find(({ hasWebLocks, user }) => !hasWebLocks && user)!;
    const { startClient } = await startProfile(t, queue);
    const clients = [await startClient(), await startClient(), await startClient()];
    const [first, ...others] = await Promise.all(
      clients.map(async ({ connect }) => {
        const lines = await (await connect()).receiveMany(queue.calls.length);
        return lines.map((line) => [line["function"], line["requestId"]]);
      }),
    );
    assert.deepEqual(others, [first, first]);
  });
});

test("the markers of an earlier release decide whether its record is sent", () => {
  const key = "readset/2/USER/SERVERS/QUEUE/1";
  const prefix = getMarkerPrefix(key);
  for (const [fields, keys, expected] of [
    [{ presumedSessionId: "s" }, [], undefined],
    [{ presumedSessionId: "s" }, ["readset/1/contradicted/USER/s"], "unknownUser"],
    [{ unconfirmedSessionId: "s" }, [], "unknownUser"],
    [{ unconfirmedSessionId: "s" }, [`${prefix}confirmed/a`], undefined],
    [{}, [`${prefix}cancelled/a`], "cancelled"],
    [{}, [`${prefix}first/a`, `${prefix}second/a`], undefined],
    [{}, [`${prefix}first/a`, `${prefix}second/b`], "unknownRequestId"],
  ] as const) {
    const text = JSON.stringify({ call: { function: "m:a", args: {} }, mayBeSent: false, ...fields });
    assert.equal(new KeyListing(keys).decodeRecord(key, text).defect, expected, JSON.stringify([fields, keys]));
  }
});
