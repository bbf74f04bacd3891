// The page of `readset init`, under `readset dev` with no node_modules, behind a proxy that can fail.

import assert from "node:assert/strict";
import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { doubleClickSlowly, launchBrowser, NEEDS_BROWSER, waitForDoubleClickInterval } from "./support/browser";
import { REPOSITORY, runCommand } from "./support/cluster";
import { createClient } from "./support/mock-server";
import { startProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

let directory: string, server: ChildProcessWithoutNullStreams, serverUrl: string, browser: Browser;

async function startProfile(t: TestContext) {
  const [proxy, context] = [await startProxy(serverUrl), await browser.newContext()];
  const pageErrors: Error[] = [];
  context.on("weberror", (error) => pageErrors.push(error.error()));
  t.after(async () => {
    server.kill("SIGCONT");
    await context.close();
    proxy.close();
    assert.deepEqual(pageErrors, []);
  });
  async function openTab(): Promise<Page> {
    const tab = await context.newPage();
    await tab.goto(proxy.url);
    await waitForStatus(tab, "Live");
    return tab;
  }
  const client = createClient(t, { urls: serverUrl });
  /** Returns the ids of the open loads to `destination`. */
  async function queryLoads(destination: string): Promise<string[]> {
    const loads = (await client.query("loads:board")).value as { _id: string; destination: string }[];
    return loads.filter((load) => load.destination === destination).map(({ _id }) => _id);
  }
  return { proxy, client, openTab, queryLoads };
}

function waitForStatus(tab: Page, status: string): Promise<void> {
  return tab.getByText(status, { exact: true }).waitFor();
}

async function postLoad(tab: Page, destination: string, rate = 100): Promise<void> {
  await tab.getByLabel("Destination").fill(destination);
  await tab.getByLabel("Rate").fill(String(rate));
  await tab.getByRole("button", { name: "Post", exact: true }).dblclick();
}

function findRow(tab: Page, destination: string) {
  return tab.getByRole("listitem").filter({ hasText: destination });
}

function findButton(tab: Page, destination: string, name = "Claim") {
  return findRow(tab, destination).getByRole("button", { name, exact: true });
}

describe("the starter's page", NEEDS_BROWSER, () => {
  before(async () => {
    directory = await mkdtemp(join(tmpdir(), "readset-starter-"));
    const [binary, app] = [join(directory, "readset"), join(directory, "board")];
    await runCommand("go", ["build", "-o", binary, "./cmd/readset"], { cwd: REPOSITORY });
    await runCommand(binary, ["init", app]);
    server = spawn(binary, ["dev", "--listen", "127.0.0.1:0"], { cwd: app });
    let output = "";
    for (const stream of [server.stdout, server.stderr]) stream.on("data", (data: Buffer) => (output += String(data)));
    serverUrl = await waitUntil(() => /^Serving (\S+)\n/m.exec(output)?.[1]);
    browser = await launchBrowser();
  });
  after(async () => {
    await browser.close();
    server.kill("SIGTERM");
    await once(server, "exit");
    await rm(directory, { recursive: true });
  });

  test("it notices a frozen server, and a post that it sends again is stored once", async (t) => {
    const { openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    server.kill("SIGSTOP");
    await postLoad(tab, "Tulsa");
    await waitForStatus(tab, "Reconnecting");
    assert.equal(await findButton(tab, "Tulsa", "Posting…").count(), 1);
    server.kill("SIGCONT");
    await waitForStatus(tab, "Live");
    await findButton(tab, "Tulsa", "Posting…").waitFor({ state: "detached" });
    assert.equal((await queryLoads("Tulsa")).length, 1);
  });

  test("it reconnects after 503, and reports each claim that was queued meanwhile", async (t) => {
    const { proxy, client, openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    for (const destination of ["Reno", "Boise"]) await postLoad(tab, destination);
    await findButton(tab, "Boise").waitFor();
    proxy.setDown(true);
    await waitForStatus(tab, "Reconnecting");
    for (const destination of ["Reno", "Boise"]) {
      await findButton(tab, destination).click();
      await findButton(tab, destination, "Claiming…").waitFor();
      await waitForDoubleClickInterval();
    }
    await client.mutate("loads:claim", { id: (await queryLoads("Reno"))[0], truck: "other" });
    proxy.setDown(false);
    await waitForStatus(tab, "Live");
    await tab.getByText("is going to Boise").waitFor();
    await tab.getByText("Another truck took the load to Reno").waitFor();
  });

  test("a post that was made offline is sent after the tab is opened again", async (t) => {
    const { proxy, openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    proxy.setDown(true);
    await waitForStatus(tab, "Reconnecting");
    await postLoad(tab, "Fargo");
    await findButton(tab, "Fargo", "Posting…").waitFor();
    await waitForDoubleClickInterval();
    await tab.close();
    proxy.setDown(false);
    await findButton(await openTab(), "Fargo").waitFor();
    assert.equal((await queryLoads("Fargo")).length, 1);
  });

  test("eight tabs are live together", async (t) => {
    const { openTab } = await startProfile(t);
    const tabs: Page[] = [];
    while (tabs.length < 8) tabs.push(await openTab());
    await postLoad(tabs[7]!, "Omaha");
    for (const tab of tabs) await findButton(tab, "Omaha").waitFor();
  });

  test("a double-click claims one load, and a refused post names its cause", async (t) => {
    const { openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    await postLoad(tab, "Miami", 9000);
    await postLoad(tab, "Tampa", 8000);
    await findButton(tab, "Tampa").waitFor();
    await doubleClickSlowly(findButton(tab, "Miami"), findRow(tab, "Miami"));
    // This is answered after any claim that the second click made.
    await postLoad(tab, " ");
    await tab.getByText("failed: A load needs a destination.").waitFor();
    assert.deepEqual([(await queryLoads("Miami")).length, (await queryLoads("Tampa")).length], [0, 1]);
  });
});
