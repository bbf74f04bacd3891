// Runs the examples of docs/typescript-client.md.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { ReadsetClient, ReadsetError, type FunctionReference } from "readset/client";
import { api } from "./api";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, startTestApp, type Cluster } from "./support/cluster";
import { createClient } from "./support/mock-server";
import { servePage } from "./support/page";

const TEST_DIRECTORY = join(REPOSITORY, "packages/readset/test");

let cluster: Cluster, urls: string[];
before(async () => {
  cluster = await startTestApp(1);
  urls = cluster.urls;
});
after(() => cluster.stop());

test("every example in the manual is code that these tests run", async () => {
  const collapseSpace = (text: string) => text.replace(/\s+/g, " ").trim();
  const files = ["examples.test.ts", "api.ts", "app/tasks.ts", "page/main.tsx", "page/offline.tsx", "page/board.tsx"];
  const code = collapseSpace(String(await Promise.all(files.map((file) => readFile(join(TEST_DIRECTORY, file))))));
  const manual = await readFile(join(REPOSITORY, "docs/typescript-client.md"), "utf8");
  const examples = [...manual.matchAll(/^```tsx?\n(.*?)^```/gms)].map((match) => collapseSpace(match[1]!));
  assert.ok(examples.length > 0);
  assert.deepEqual(
    examples.filter((example) => !code.includes(example)),
    [],
  );
});

test("queries and mutations", async (t) => {
  const log = t.mock.method(console, "log", () => undefined);
  const client = new ReadsetClient({ urls });
  const today = client.subscribe(api.tasks.list, { list: "today" }, (state) => console.log(state.value));

  const { timestamp } = await client.mutate(api.tasks.put, { id: "wash", list: "today", rank: 1 });
  const state = await today.waitForTimestamp(timestamp); // the subscription now includes that commit

  const { value } = await client.query(api.tasks.list, { list: "today" }); // runs once
  client.close();

  const expected = [{ id: "wash", list: "today", rank: 1 }];
  assert.deepEqual([state.value, value, log.mock.calls.at(-1)?.arguments[0]], [expected, expected, expected]);
});

test("errors", async (t) => {
  const log = t.mock.method(console, "log", () => undefined);
  const client = createClient(t, { urls });
  try {
    await client.mutate(api.tasks.put, { id: "dry", list: "today", rank: -1 }, { signal: AbortSignal.timeout(30_000) });
  } catch (error) {
    if (error instanceof ReadsetError) console.log(error.code, error.message, error.data);
  }
  assert.deepEqual(log.mock.calls[0]?.arguments, ["function_error", "rank must not be negative", { rank: -1 }]);
});

test("groups and declared references", async (t) => {
  const client = createClient(t, { urls });
  const lists = client.subscribeGroup({
    open: [api.tasks.list, { list: "open" }],
    done: [api.tasks.list, { list: "done" }],
  });
  const { timestamp } = await client.mutate(api.tasks.put, { id: "fold", list: "done", rank: 1 });
  const { value } = await lists.waitForTimestamp(timestamp); // value.open and value.done
  assert.deepEqual([value?.open, value?.done[0]?.id], [[], "fold"]);

  const listTasks: FunctionReference<"query", { list: string }, { id: string }[]> = { functionName: "tasks:list" };
  assert.equal((await client.query(listTasks, { list: "done" })).value[0]?.id, "fold");
});

test("identity", async (t) => {
  const session = {
    userId: "ada",
    getJwt: (forceRefresh: boolean) => cluster.signToken("ada", forceRefresh ? 7200 : 3600),
  };
  const client = new ReadsetClient({
    urls,
    user: session.userId,
    getToken: ({ forceRefresh }) => session.getJwt(forceRefresh),
  });
  t.after(() => client.close());
  assert.equal((await client.query(api.tasks.viewer)).value, "ada");
});

async function openPage(t: TestContext, file: string): Promise<Page> {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${await servePage(t, file)}/?url=${urls[0]}`);
  return page;
}

test("React: pages stay live, and an optimistic update shows while the server is paused", NEEDS_BROWSER, async (t) => {
  const client = createClient(t, { urls });
  await client.mutate(api.tasks.put, { id: "iron", list: "today", rank: 2 });
  for (const rank of [1, 3, 5]) await client.mutate(api.tasks.put, { id: `t${rank}`, list: "archive", rank });
  const page = await openPage(t, "main.tsx");
  await page.getByText("t1, t3", { exact: true }).waitFor();
  await page.getByText("More").click();
  await page.getByText("t1, t3, t5", { exact: true }).waitFor();
  await client.mutate(api.tasks.put, { id: "t5", list: "archive", rank: 2 });
  await page.getByText("t1, t5, t3", { exact: true }).waitFor();
  assert.equal(await page.getByText("More").count(), 0);

  await page.getByText("Remove iron").waitFor();
  cluster.signalServer(0, "SIGSTOP");
  try {
    await page.getByText("Remove iron").click();
    await page.getByText("Remove iron").waitFor({ state: "detached" });
  } finally {
    cluster.signalServer(0, "SIGCONT");
  }
  await new Promise<void>((resolve) => {
    client.subscribe(api.tasks.list, { list: "today" }, ({ value }) => {
      if (value?.every(({ id }) => id !== "iron")) resolve();
    });
  });
});

test("React: useQuery follows its arguments, skips, and throws to an error boundary", NEEDS_BROWSER, async (t) => {
  await createClient(t, { urls }).mutate(api.tasks.put, { id: "counted", list: "single", rank: 1 });
  const page = await openPage(t, "arguments.tsx");
  for (const [list, expected] of [
    ["single", "single: 1"],
    ["skip", "skip: no value"],
    ["none", "none: 0"],
    ["", "the list needs a name"],
  ] as const) {
    await page.getByRole("textbox").fill(list);
    await page.getByText(expected).waitFor();
  }
});
