// Records what the client of a release stores in Chromium's IndexedDB, as a fixture for release-queues.test.ts.
//
//   npx tsx scripts/record-offline-queues.ts SOURCE_DIRECTORY > packages/readset/test/releases/RELEASE.json

import { build } from "esbuild";
import { join, resolve } from "node:path";
import { chromium, type Page } from "playwright-core";

interface ReleaseClient {
  mutate(functionName: string, args: object, options: object): Promise<unknown>;
  getPendingMutations(): { isStored: boolean }[];
  subscribe(functionName: string, args: object): unknown;
  subscribeGroup(queries: object): unknown;
  subscribePaginated(functionName: string, args: object, options: object): unknown;
}

interface PageGlobals {
  readset: { ReadsetClient: new (options: object) => ReleaseClient; createRequestId(): string };
  client: ReleaseClient;
}

interface RecordedCall {
  function: string;
  args: object;
  /** Set if every later attempt must have this id. */
  requestId?: string | undefined;
}

const SERVER_URL = "http://server.test";
const USER = "ada";
const RESULT_TIMESTAMP = 1000;
const ROWS = [{ note: "Zoë's 🚚" }, { note: null }];
const TOKEN = [{ alg: "HS256" }, { iss: "https://login.test/", sub: USER }, "signature"]
  .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
  .join(".");

const sourceDirectory = process.argv[2];
if (!sourceDirectory) throw new Error("usage: record-offline-queues.ts SOURCE_DIRECTORY");
const { outputFiles } = await build({
  entryPoints: [join(sourceDirectory, "packages/readset/src/client/index.ts")],
  nodePaths: [resolve("node_modules")],
  bundle: true,
  globalName: "readset",
  write: false,
});
const browser = await chromium.launch({ executablePath: process.env["CHROMIUM"] ?? "/usr/bin/chromium" });

/** Loads a page with a new client. With an empty `token`, its `getToken` fails. */
async function loadPage(tab: Page, origin: string, token: string | undefined): Promise<void> {
  await tab.goto(origin);
  await tab.addScriptTag({ content: outputFiles[0]!.text });
  const auth = token === undefined ? "" : `user: "${USER}", getToken: () => "${token}" || Promise.reject(new Error())`;
  const options = `urls: "${SERVER_URL}", persistQueries: true, ${auth}`;
  await tab.addScriptTag({ content: `window.client = new readset.ReadsetClient({ ${options} })` });
}

function readDatabase(tab: Page, name: string): Promise<Record<string, string>> {
  return tab.evaluate(`new Promise((resolve) => {
    indexedDB.open("${name}").onsuccess = ({ target }) => {
      const store = target.result.transaction("mutations").objectStore("mutations");
      const [keys, values] = [store.getAllKeys(), store.getAll()];
      values.onsuccess = () => resolve(Object.fromEntries(keys.result.map((key, index) => [key, values.result[index]])));
    };
  })`);
}

function answerSubscription(text: string): string | undefined {
  const line = JSON.parse(text) as { type: string; id: number; function?: string; group?: unknown[] };
  if (line.type !== "subscribe") return undefined;
  const page = { page: ROWS, isDone: false, continueCursor: "cursor" };
  const value = line.group?.map(() => ({ value: ROWS })) ?? (line.function === "results:page" ? page : ROWS);
  return JSON.stringify({ type: "result", id: line.id, timestamp: RESULT_TIMESTAMP, value });
}

/** Opens one subscription of each kind. */
async function storeResults(tab: Page): Promise<void> {
  await tab.evaluate(() => {
    const { client } = globalThis as unknown as PageGlobals;
    client.subscribe("results:list", { depot: "Zoë" });
    client.subscribeGroup({ open: ["results:list", { isOpen: true }], all: ["results:list", {}] });
    client.subscribePaginated("results:page", { depot: "Zoë" }, { initialNumItems: 2 });
  });
  await tab.waitForTimeout(1000);
}

/** Returns the call, or undefined if the client does not store it. */
async function storeMutation(tab: Page, name: string, hasCallerId = false): Promise<RecordedCall | undefined> {
  const call = { function: `queue:${name}`, args: { note: "Zoë's 🚚", stops: [1, null, { zip: "06001" }] } };
  const requestId = await tab.evaluate(
    ([call, hasCallerId]) => {
      const { client, readset } = globalThis as unknown as PageGlobals;
      const requestId = hasCallerId ? readset.createRequestId() : undefined;
      void client.mutate(call.function, call.args, { requestId });
      return requestId;
    },
    [call, hasCallerId] as const,
  );
  await tab.waitForTimeout(1000);
  const pending = await tab.evaluate(() => (globalThis as unknown as PageGlobals).client.getPendingMutations());
  return pending.every(({ isStored }) => isStored) ? { ...call, requestId } : undefined;
}

/** One tab sends a mutation that gets no answer, goes offline, and makes more mutations across two reloads. */
async function recordQueue(hasWebLocks: boolean, token: string | undefined): Promise<object[]> {
  const origin = hasWebLocks ? "http://localhost" : "http://insecure.test";
  const tab = await (await browser.newContext()).newPage();
  let sentId: string | undefined;
  await tab.route("**", (route) => route.fulfill({ contentType: "text/html", body: "<p></p>" }));
  await tab.routeWebSocket(/./, (socket) => {
    if (sentId) return socket.close();
    socket.send(JSON.stringify({ type: "hello", version: 1, heartbeatIntervalMs: 60_000 }));
    socket.onMessage((message) => {
      if (message.includes('"authenticate"')) socket.send('{"type":"authenticated"}');
      for (const answer of String(message).split("\n").map(answerSubscription)) if (answer) socket.send(answer);
      sentId ??= /"requestId":"(.+?)"/.exec(String(message))?.[1];
    });
  });
  await loadPage(tab, origin, token);
  await storeResults(tab);
  const sent = await storeMutation(tab, "sent");
  if (!sent) return [];
  if (!sentId) throw new Error("the client did not send its first mutation");
  await loadPage(tab, origin, token);
  const calls = [{ ...sent, requestId: sentId }, await storeMutation(tab, "unsent")];
  calls.push(await storeMutation(tab, "withCallerId", true));
  await loadPage(tab, origin, token && "");
  calls.push(await storeMutation(tab, "withoutToken"));
  const items = await readDatabase(tab, "readset");
  const results = { rows: ROWS, timestamp: RESULT_TIMESTAMP, items: await readDatabase(tab, "readset-results") };
  return [{ hasWebLocks, url: SERVER_URL, user: token && USER, token, calls, items, results }];
}

const queues: object[] = [];
for (const hasWebLocks of [true, false]) {
  for (const token of [TOKEN, undefined]) queues.push(...(await recordQueue(hasWebLocks, token)));
}
await browser.close();
console.log(JSON.stringify(queues, undefined, 2));
