import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, runCommand, startCluster, type Cluster } from "./support/cluster";
import { waitUntil } from "./support/wait";

let cluster: Cluster, browser: Browser, pageUrl: string;
const pageErrors: Error[] = [];

async function openTab(server: number, truck: number): Promise<Page> {
  const tab = await browser.newPage();
  tab.on("pageerror", (error) => pageErrors.push(error));
  await tab.goto(`${pageUrl}/?server=${server}&truck=000-T000${truck}`);
  await tab.getByText(`Live on server ${server}`).waitFor();
  await tab.locator("[data-load]").first().waitFor();
  return tab;
}

function readBoard(tab: Page): Promise<string[]> {
  return tab.locator("[data-load]").evaluateAll((rows) => rows.map((row) => row.getAttribute("data-load")!));
}

async function queryBoard(): Promise<string[]> {
  const body = JSON.stringify({ function: "loads:loadBoard", args: { depot: "000-D00" } });
  const headers = { "Content-Type": "application/json" };
  const response = await fetch(`${cluster.urls[1]}/v1/query`, { method: "POST", headers, body });
  return ((await response.json()) as { value: { loads: { id: string }[] } }).value.loads.map(({ id }) => id);
}

async function waitForBoard(tab: Page, expected: string[]): Promise<void> {
  await waitUntil(async () => String(await readBoard(tab)) === String(expected));
  await tab.getByText("May be out of date").first().waitFor({ state: "detached" });
}

test("the embedded page is built from the current sources", async () => {
  await runCommand("npm", ["run", "build:demo", "--", "--check"], { cwd: REPOSITORY });
});

describe("the demo", NEEDS_BROWSER, () => {
  before(async () => {
    cluster = await startCluster("demo", "--traffic=false");
    pageUrl = (await cluster.waitForOutput(/is live at (\S+)/))[1]!;
    browser = await launchBrowser();
  });
  after(async () => {
    await cluster.stop();
    await browser.close();
    assert.deepEqual(pageErrors, []);
  });

  test("a claim in one tab leaves the board of a tab on the other server", async () => {
    const [claimer, watcher] = [await openTab(1, 0), await openTab(2, 1)];
    const [load] = await readBoard(watcher);
    await claimer.locator(`[data-load="${load}"] button`).click();
    await claimer.getByText("You claimed").waitFor();
    const expected = await queryBoard();
    assert.deepEqual([expected.length, expected.includes(load!)], [25, false]);
    for (const tab of [claimer, watcher]) await waitForBoard(tab, expected);
    assert.ok(load!.endsWith(await claimer.getByRole("list", { name: "Booked loads" }).innerText()));
  });

  test("two tabs race for a load, their server is killed, and both resume with the right board", async () => {
    const tabs = [await openTab(1, 2), await openTab(1, 3)];
    const [load] = await readBoard(tabs[0]!);
    // While the server is paused, neither claim can remove the other tab's button.
    cluster.signalServer(0, "SIGSTOP");
    await Promise.all(tabs.map((tab) => tab.locator(`[data-load="${load}"] button`).dispatchEvent("click")));
    cluster.signalServer(0, "SIGCONT");
    await new Promise((resolve) => setTimeout(resolve, 2));
    cluster.signalServer(0, "SIGKILL");

    const toasts = await Promise.all(tabs.map((tab) => tab.getByRole("alert").innerText()));
    assert.deepEqual(toasts.map((toast) => toast.split(" ")[0]).sort(), ["Another", "You"]);
    const expected = await queryBoard();
    assert.deepEqual([expected.length, expected.includes(load!)], [25, false]);
    for (const [index, tab] of tabs.entries()) {
      await tab.getByText("Live on server 2").waitFor();
      await waitForBoard(tab, expected);
      const bookings = await tab.getByRole("list", { name: "Booked loads" }).innerText();
      assert.equal(load!.endsWith(bookings), toasts[index]!.startsWith("You"));
    }
  });

  test("simulated traffic changes the board by itself", async (t) => {
    const busyCluster = await startCluster("demo");
    t.after(() => busyCluster.stop());
    const tab = await browser.newPage();
    await tab.goto((await busyCluster.waitForOutput(/is live at (\S+)/))[1]!);
    await tab.locator("[data-load]").first().waitFor();
    const initial = String(await readBoard(tab));
    await waitUntil(async () => String(await readBoard(tab)) !== initial);
  });
});
