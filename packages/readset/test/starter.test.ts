// The page of `readset init`, under `readset dev` with no node_modules, behind a proxy that can fail.

import assert from "node:assert/strict";
import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { clickAfterRowsMove, doubleClickSlowly, launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, runCommand, sendSignal } from "./support/cluster";
import { createClient, makeErrorLine } from "./support/mock-server";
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

/** Returns the committed values in the client's IndexedDB database. The client of `tab` must have opened it. */
async function readStoredRecords(tab: Page): Promise<string[]> {
  const opening = await tab.evaluateHandle(() => indexedDB.open("readset"));
  await waitUntil(() => opening.evaluate(({ readyState }) => readyState === "done"));
  const reading = await opening.evaluateHandle(({ result: database }) => {
    const request = database.transaction("mutations").objectStore("mutations").getAll();
    database.close();
    return request;
  });
  await waitUntil(() => reading.evaluate(({ readyState }) => readyState === "done"));
  return reading.evaluate(({ result }) => result as string[]);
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
    sendSignal(server.pid!, "SIGSTOP");
    await postLoad(tab, "Tulsa");
    await waitForStatus(tab, "Reconnecting");
    await tab.getByText("Not confirmed yet: the post of the load to Tulsa.").waitFor();
    server.kill("SIGCONT");
    await waitForStatus(tab, "Live");
    await tab.getByText("Posted the load to Tulsa.").waitFor();
    assert.equal(await tab.getByText("Not confirmed yet").count(), 0);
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
    }
    await client.mutate("loads:claim", { id: (await queryLoads("Reno"))[0], truck: "other" });
    proxy.setDown(false);
    await waitForStatus(tab, "Live");
    await tab.getByText("is going to Boise").waitFor();
    for (let index = 0; index < 6; index++) await postLoad(tab, `Yuma ${index}`, 1);
    await tab.getByText("Posted the load to Yuma 5.").waitFor();
    assert.equal(await tab.getByText("The load to Reno was already claimed.").count(), 1);
  });

  test("a post that was made offline is sent after the tab is opened again", async (t) => {
    const { proxy, openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    proxy.setDown(true);
    await waitForStatus(tab, "Reconnecting");
    await postLoad(tab, "Fargo");
    await tab.getByText("Not confirmed yet").waitFor();
    await waitUntil(async () => (await readStoredRecords(tab)).some((record) => record.includes("Fargo")));
    await tab.close();
    proxy.setDown(false);
    await findButton(await openTab(), "Fargo").waitFor();
    assert.equal((await queryLoads("Fargo")).length, 1);
  });

  test("the error of its query does not hide that the server is down", async (t) => {
    const tab = await (await startProfile(t)).openTab();
    let closeSocket: (() => Promise<void>) | undefined;
    await tab.routeWebSocket(/sync/, (socket) => {
      if (closeSocket) return void socket.close();
      socket.send(JSON.stringify({ type: "hello", version: 1, heartbeatIntervalMs: 60_000 }));
      socket.onMessage((message) => {
        const id = /"subscribe","id":(\d+)/.exec(String(message))?.[1];
        if (!id) return;
        closeSocket = () => socket.close();
        socket.send(JSON.stringify(makeErrorLine(Number(id), "function_error", { timestamp: 1 })));
      });
    });
    await tab.reload();
    await waitForStatus(tab, "function_error");
    await closeSocket!();
    await waitForStatus(tab, "Reconnecting");
  });

  test("eight tabs are live together", async (t) => {
    const { openTab } = await startProfile(t);
    const tabs: Page[] = [];
    while (tabs.length < 8) tabs.push(await openTab());
    await postLoad(tabs[7]!, "Omaha");
    for (const tab of tabs) await findButton(tab, "Omaha").waitFor();
  });

  test("a click on a button that has just moved claims nothing", async (t) => {
    const { client, openTab, queryLoads } = await startProfile(t);
    const tab = await openTab();
    await postLoad(tab, "Salem", 5000);
    await findButton(tab, "Salem").waitFor();
    await clickAfterRowsMove(findButton(tab, "Salem"), async () => {
      await client.mutate("loads:post", { destination: "Provo", rate: 5001 });
      await findButton(tab, "Provo").waitFor();
    });
    await findButton(tab, "Salem").click();
    await tab.getByText("is going to Salem").waitFor();
    assert.equal((await queryLoads("Provo")).length, 1);
  });

  test("an update keeps the keyboard focus and a click in progress", async (t) => {
    const { client, openTab } = await startProfile(t);
    const tab = await openTab();
    await postLoad(tab, "Butte", 6000);
    await findButton(tab, "Butte").hover();
    await tab.mouse.down();
    await client.mutate("loads:post", { destination: "Ogden", rate: 2 });
    await findButton(tab, "Ogden").waitFor();
    assert.equal(await findRow(tab, "Butte").locator(":focus").count(), 1);
    await tab.mouse.up();
    await tab.getByText("is going to Butte").waitFor();
  });

  test("a narrow screen clips nothing, and shows a queued post without scrolling", async (t) => {
    const { proxy, openTab } = await startProfile(t);
    const tab = await openTab();
    await tab.setViewportSize({ width: 320, height: 400 });
    for (const destination of ["W".repeat(80), "Waco", "Troy"]) await postLoad(tab, destination, 1234);
    await findButton(tab, "Troy").waitFor();
    proxy.setDown(true);
    await postLoad(tab, "Erie");
    const box = await tab.getByText("the load to Erie").boundingBox();
    assert.ok(box!.y >= 0 && box!.y + box!.height <= 400);
    assert.equal(await tab.evaluate(() => document.documentElement.scrollWidth), 320);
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
    await tab.getByText(/Could not save the post .*: A load needs a destination/).waitFor();
    assert.deepEqual([(await queryLoads("Miami")).length, (await queryLoads("Tampa")).length], [0, 1]);
  });
});
