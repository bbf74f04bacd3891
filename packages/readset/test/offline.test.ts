// The default storage of a browser: IndexedDB and Web Locks.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { api } from "./api";
import { INSECURE_HOST, launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { startTestApp, type Cluster } from "./support/cluster";
import { createClient } from "./support/mock-server";
import { servePage } from "./support/page";
import { startProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

let cluster: Cluster, browser: Browser;

/** Returns a browser profile whose tabs append to the log `t.name`, and which starts offline. */
async function startProfile(t: TestContext, host = "127.0.0.1", pageFile = "offline.tsx") {
  const [proxy, pageUrl, context] = [
    await startProxy(cluster.urls[0]!),
    await servePage(t, pageFile),
    await browser.newContext(),
  ];
  const problems: unknown[] = [];
  context.on("weberror", (error) => problems.push(error.error()));
  context.on("dialog", (dialog) => problems.push(dialog.message()));
  t.after(async () => {
    await context.close();
    proxy.close();
    assert.deepEqual(problems, []);
  });
  proxy.setDown(true);
  const reader = createClient(t, cluster);
  async function openTab(parameters: Record<string, string> = {}) {
    const tab = await context.newPage();
    await tab.goto(
      `${pageUrl.replace("127.0.0.1", host)}/?${new URLSearchParams({ url: proxy.url, log: t.name, ...parameters })}`,
    );
    return tab;
  }
  return { proxy, openTab, readLog: async () => (await reader.query(api.logs.read, { id: t.name })).value };
}

async function appendEntries(tab: Page, ...entries: number[]): Promise<void> {
  for (const entry of entries) await tab.getByRole("textbox").fill(String(entry));
}

async function waitForStored(tab: Page, ...entries: number[]): Promise<void> {
  const expected = String(entries.map((entry) => `${entry} is not saved yet`));
  await waitUntil(async () => String(await tab.locator("p").allInnerTexts()) === expected);
}

async function readStoredResults(tab: Page): Promise<string> {
  await waitUntil(() =>
    tab.evaluate(async () => (await indexedDB.databases()).some(({ name }) => name === "readset-results")),
  );
  const opening = await tab.evaluateHandle(() => indexedDB.open("readset-results"));
  await waitUntil(() => opening.evaluate(({ readyState }) => readyState === "done"));
  const reading = await opening.evaluateHandle(({ result }) =>
    result.transaction("mutations").objectStore("mutations").getAll(),
  );
  await waitUntil(() => reading.evaluate(({ readyState }) => readyState === "done"));
  return reading.evaluate(({ result }) => result.join());
}

describe("offline mutations in a browser", NEEDS_BROWSER, () => {
  before(async () => {
    cluster = await startTestApp(1);
    browser = await launchBrowser();
  });
  after(async () => {
    await browser.close();
    await cluster.stop();
  });

  test("they survive reloads while another tab is open, and run once and in order", async (t) => {
    const { proxy, openTab, readLog } = await startProfile(t);
    const [tab, otherTab] = [await openTab(), await openTab()];
    await appendEntries(otherTab, 101, 102);
    const expected: number[] = [];
    for (const entry of [1, 2, 3]) {
      await appendEntries(tab, entry);
      expected.push(entry);
      await waitForStored(tab, ...expected);
      await tab.reload();
      await waitForStored(tab, ...expected);
    }
    await waitForStored(otherTab, 101, 102);
    proxy.setDown(false);
    await Promise.all([waitForStored(tab), waitForStored(otherTab)]);
    const log = await readLog();
    assert.deepEqual([log.filter((entry) => entry < 100), log.filter((entry) => entry > 100)], [expected, [101, 102]]);
  });

  test("exactly one of the remaining tabs sends those of a closed tab", async (t) => {
    const { proxy, openTab, readLog } = await startProfile(t);
    const [closing, ...remaining] = [await openTab(), await openTab(), await openTab(), await openTab()];
    await appendEntries(closing, 1, 2, 3);
    await waitForStored(closing, 1, 2, 3);
    await closing.close();
    proxy.setDown(false);
    await waitUntil(async () => (await readLog()).length >= 3);
    for (const tab of remaining) {
      await appendEntries(tab, 0);
      await waitForStored(tab);
    }
    assert.deepEqual(await readLog(), [1, 2, 3, 0, 0, 0]);
  });

  test("on plain HTTP they wait in memory, and the page is told", async (t) => {
    const { proxy, openTab, readLog } = await startProfile(t, INSECURE_HOST);
    const tab = await openTab();
    assert.equal(await tab.evaluate(() => isSecureContext), false);
    await appendEntries(tab, 1, 2);
    await tab.getByText("2 is not saved yet: keep this page open").waitFor();
    await tab.getByText("serve it over HTTPS").waitFor();
    proxy.setDown(false);
    await waitForStored(tab);
    assert.deepEqual(await readLog(), [1, 2]);
  });

  test("an open tab does not block the deletion of the database, and stores again afterwards", async (t) => {
    const { openTab } = await startProfile(t);
    const [tab, otherTab] = [await openTab(), await openTab()];
    await appendEntries(tab, 1);
    await waitForStored(tab, 1);
    const request = await otherTab.evaluateHandle(() => indexedDB.deleteDatabase("readset"));
    await waitUntil(() => request.evaluate(({ readyState }) => readyState === "done"));
    await appendEntries(tab, 2);
    await waitForStored(tab, 1, 2);
    await tab.reload();
    await waitForStored(tab, 2);
  });

  test("a mutation after a reload without a token is its user's, also once the tab has closed", async (t) => {
    const { proxy, openTab, readLog } = await startProfile(t);
    const token = cluster.signToken("ada", 3600);
    const tab = await openTab({ token });
    await appendEntries(tab, 1);
    await waitForStored(tab, 1);
    await tab.goto(tab.url().replace(token, ""));
    await appendEntries(tab, 2);
    await waitForStored(tab, 1, 2);
    await tab.close();
    proxy.setDown(false);
    await openTab({ token });
    await waitUntil(async () => String(await readLog()) === "1,2");
  });

  test("an offline reload shows the last board as stale, a claim runs once, and the next user sees neither", async (t) => {
    const { proxy, openTab } = await startProfile(t, "127.0.0.1", "board.tsx");
    const writer = createClient(t, cluster);
    const signIn = (user: string) => ({ user, token: cluster.signToken(user) });
    const waitForBoard = (tab: Page, className: string, text: string) =>
      tab
        .locator(`p[class="${className}"]`)
        .filter({ hasText: new RegExp(`^${text}$`) })
        .waitFor({ state: "attached" });
    await writer.mutate(api.tasks.put, { id: "L1", list: "board", rank: 1 });
    proxy.setDown(false);
    let tab = await openTab(signIn("ada"));
    await waitForBoard(tab, "", "L1");
    await writer.mutate(api.tasks.put, { id: "L2", list: "board", rank: 2 });
    await waitForBoard(tab, "", "L1, L2");
    proxy.setDown(true);
    await waitUntil(async () => (await readStoredResults(tab)).includes("L2"));
    await writer.mutate(api.tasks.put, { id: "L3", list: "board", rank: 3 });
    await tab.reload();
    await waitForBoard(tab, "stale", "L1, L2");
    await tab.getByText("Claim").click();
    await tab.getByText("1 stored").waitFor();
    await tab.reload();
    await tab.getByText("1 stored").waitFor();
    await waitForBoard(tab, "stale", "L1, L2");
    await tab.close();

    tab = await openTab(signIn("ben"));
    await waitUntil(async () => (await readStoredResults(tab)) === "");
    assert.equal(await tab.locator("#root").textContent(), "Claim0 stored");
    await tab.close();

    tab = await openTab(signIn("ada"));
    await tab.getByText("1 stored").waitFor();
    proxy.setDown(false);
    await waitForBoard(tab, "", "L1, L2, L3");
    await tab.getByText("0 stored").waitFor();
    assert.deepEqual((await writer.query(api.logs.read, { id: "claims" })).value, [1]);
  });

  test("keepPreviousValue never renders an empty list between two arguments", async (t) => {
    const { proxy, openTab } = await startProfile(t, "127.0.0.1", "board.tsx");
    for (const list of ["a", "abc"]) await createClient(t, cluster).mutate(api.tasks.put, { id: list, list, rank: 1 });
    proxy.setDown(false);
    const tab = await openTab({ user: "ada", token: cluster.signToken("ada") });
    await tab.getByRole("textbox").fill("a");
    await tab.locator('p[class=""]').getByText(/^a$/).waitFor();
    const shown: string[] = [];
    tab.on("console", (message) => message.text().startsWith("shown") && shown.push(message.text()));
    proxy.setDown(true);
    await tab.getByRole("textbox").pressSequentially("bc");
    await tab.locator("p.stale").getByText(/^a$/).waitFor();
    proxy.setDown(false);
    await waitUntil(() => shown.includes("shown: abc"));
    assert.deepEqual(
      shown.filter((text) => text !== "shown: a"),
      ["shown: abc"],
    );
  });

  test("those that were in flight at a reload are not repeated", async (t) => {
    const { proxy, openTab, readLog } = await startProfile(t);
    proxy.setDown(false);
    const tab = await openTab();
    await appendEntries(tab, 1);
    await waitForStored(tab);
    cluster.signalServer(0, "SIGSTOP");
    try {
      await appendEntries(tab, 2, 3);
      await waitForStored(tab, 2, 3);
      await tab.reload();
      await waitForStored(tab, 2, 3);
    } finally {
      cluster.signalServer(0, "SIGCONT");
    }
    await waitForStored(tab);
    assert.deepEqual(await readLog(), [1, 2, 3]);
  });
});
