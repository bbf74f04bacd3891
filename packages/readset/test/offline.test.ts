// The default storage of a browser: IndexedDB and Web Locks.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { api } from "./api";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { startTestApp, type Cluster } from "./support/cluster";
import { createClient } from "./support/mock-server";
import { servePage } from "./support/page";
import { startProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

let cluster: Cluster, browser: Browser;

/** Returns a browser profile whose tabs append to the log `t.name`, and which starts offline. */
async function startProfile(t: TestContext) {
  const [proxy, pageUrl, context] = [
    await startProxy(cluster.urls[0]!),
    await servePage(t, "offline.tsx"),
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
  async function openTab() {
    const tab = await context.newPage();
    await tab.goto(`${pageUrl}/?${new URLSearchParams({ url: proxy.url, log: t.name })}`);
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
