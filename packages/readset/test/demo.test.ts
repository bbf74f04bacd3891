import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { after, before, describe, test } from "node:test";
import type { Browser, Page, WebSocketRoute } from "playwright-core";
import { clickAfterRowsMove, doubleClickSlowly, launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, runCommand, startCluster, type Cluster } from "./support/cluster";
import { waitUntil } from "./support/wait";

const MARKET_HEIGHT = 400;

let cluster: Cluster, browser: Browser, pageUrl: string;
const pageErrors: Error[] = [];

/**
 * A client only prefers its first server. It takes the other if the first is slow to answer, or still turns clients away
 * just after an outage, and returns up to 70 s later. So the tab loads again until it is on `server`.
 */
async function openTab(server: number, truck: number, width = 1280): Promise<Page> {
  const tab = await browser.newPage({ viewport: { width, height: 720 } });
  tab.on("pageerror", (error) => pageErrors.push(error));
  await waitUntil(async () => {
    await tab.goto("about:blank"); // ends the dials of the last load
    const [firstSocket] = await Promise.all([
      tab.waitForEvent("websocket"),
      tab.goto(`${pageUrl}/?server=${server}&truck=000-T000${truck}`),
    ]);
    assert.equal(new URL(firstSocket.url()).port, new URL(cluster.urls[server - 1]!).port);
    return (await tab.getByText("Live on server").innerText()) === `Live on server ${server}`;
  });
  await tab.locator("[data-load]").first().waitFor();
  return tab;
}

function readBoard(tab: Page): Promise<string[]> {
  return tab.locator("[data-load]").evaluateAll((rows) => rows.map((row) => row.getAttribute("data-load")!));
}

async function callFunction<Value>(kind: string, name: string, args: object, url = cluster.urls[1]): Promise<Value> {
  const [body, headers] = [JSON.stringify({ function: name, args }), { "Content-Type": "application/json" }];
  const response = await fetch(`${url}/v1/${kind}`, { method: "POST", headers, body });
  assert.equal(response.status, 200);
  return ((await response.json()) as { value: Value }).value;
}

async function queryBoard(): Promise<string[]> {
  const board = await callFunction<{ loads: { id: string }[] }>("query", "loads:loadBoard", { depot: "000-D00" });
  return board.loads.map(({ id }) => id);
}

async function queryStops(truck: string): Promise<string[]> {
  const route = await callFunction<{ stops: { id: string }[] }>("query", "routes:routeView", { truck });
  return route.stops.map(({ id }) => id);
}

function readBookings(tab: Page): Promise<string[]> {
  return tab.getByRole("list", { name: "Booked loads" }).locator(".badge").allInnerTexts();
}

async function openMarket(): Promise<Page> {
  const tab = await browser.newPage({ viewport: { width: 1280, height: MARKET_HEIGHT } });
  tab.on("pageerror", (error) => pageErrors.push(error));
  await tab.goto(`${pageUrl}/market/`);
  return tab;
}

/** Takes a tab offline once it shows `rowSelectors`, until the returned function is called. */
async function disconnectPage(tab: Page, rowSelectors: string[], offlineText: string): Promise<() => void> {
  let isOffline = false;
  const sockets: WebSocketRoute[] = [];
  await tab.routeWebSocket(/\/v1\/sync/, (socket) => {
    if (isOffline) return socket.close();
    sockets.push(socket);
    socket.connectToServer();
  });
  await tab.reload();
  for (const selector of rowSelectors) await tab.locator(selector).first().waitFor();
  isOffline = true;
  await Promise.all(sockets.map((socket) => socket.close()));
  await tab.getByText(offlineText).first().waitFor();
  return () => (isOffline = false);
}

const disconnectTab = (tab: Page) => disconnectPage(tab, ["[data-stop]", "[data-load]"], "Reconnecting");
const disconnectMarket = (tab: Page) => disconnectPage(tab, ["[data-posting]"], "May be out of date");

async function waitForBoard(tab: Page, expected: string[]): Promise<void> {
  await waitUntil(async () => String(await readBoard(tab)) === String(expected));
  await tab.getByText("May be out of date").first().waitFor({ state: "detached" });
}

test("the embedded page and client are built from the current sources", async () => {
  await runCommand("npm", ["run", "build:embedded", "--", "--check"], { cwd: REPOSITORY });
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

  test("the market's filtered board, totals, map and search are live", async () => {
    const tab = await browser.newPage({ viewport: { width: 1280, height: 720 } });
    tab.on("pageerror", (error) => pageErrors.push(error));
    await tab.goto(pageUrl);
    await tab.getByRole("link", { name: "Load market" }).click();
    const readAttributes = (name: string) =>
      tab
        .locator(`[${name}]`)
        .evaluateAll((elements, name) => elements.map((element) => element.getAttribute(name)), name);
    const waitForAttributes = (name: string, expected: string[]) =>
      waitUntil(async () => String(await readAttributes(name)) === String(expected));
    await tab.getByLabel("Van").uncheck();
    await tab.getByLabel("Tanker").uncheck();
    type Posting = { _id: string; reference: string; equipment: string; latitude: number; longitude: number };
    const equipment = ["Reefer", "Flatbed"];
    const { page: open } = await callFunction<{ page: Posting[] }>("query", "market:listBoard", {
      equipment,
      paginationOpts: { numItems: 1000, cursor: null },
    });
    const ids = open.map(({ _id }) => _id);
    await waitForAttributes("data-posting", ids.slice(0, 15));
    await tab.getByRole("button", { name: "Show more" }).click();
    await waitForAttributes("data-posting", ids.slice(0, 30));

    const load = open[0]!;
    const { width, height } = (await tab.getByRole("img", { name: "Map" }).boundingBox())!;
    await tab
      .getByRole("img", { name: "Map" })
      .click({ position: { x: ((load.longitude + 97) / 17) * width, y: ((46 - load.latitude) / 11) * height } });
    await tab.locator(`[data-nearest="${load._id}"]`).waitFor({ state: "attached" });
    await tab.getByLabel("Search").pressSequentially(load.reference.slice(3));
    await waitUntil(
      async () =>
        (await readAttributes("data-posting")).length < 5 && (await readAttributes("data-posting")).includes(load._id),
    );

    const count = open.filter((other) => other.equipment === load.equipment).length;
    const waitForCount = (expected: number) =>
      tab.locator(`[data-total="${load.equipment}"] .count`).getByText(String(expected), { exact: true }).waitFor();
    await waitForCount(count);
    assert.equal(await callFunction("mutation", "market:claimPosting", { id: load._id }), true);
    await waitForCount(count - 1);
    for (const name of ["data-nearest", "data-posting"])
      await tab.locator(`[${name}="${load._id}"]`).waitFor({ state: "detached" });
    assert.equal((await readAttributes("data-nearest")).length, 25);
    await tab.getByLabel("Search").clear();
    await waitForAttributes("data-posting", ids.slice(1, 30));
    await tab.close();
  });

  test("the dashboard shows each of the market's indexes", async () => {
    const tab = await browser.newPage();
    tab.on("pageerror", (error) => pageErrors.push(error));
    await tab.goto(`${cluster.urls[0]}/dashboard/#data/postings`);
    await tab.getByLabel("Admin token").fill(cluster.adminToken);
    await tab.getByLabel("Admin token").press("Enter");
    await tab.getByLabel("Index").selectOption("per_equipment");
    await tab.getByText("count: 400").waitFor();
    await tab.getByText("sum of rate").waitFor();
    for (const [index, text, expected, absent] of [
      ["by_keyword", "nunez", "Núñez Foods", "Acme Steel"],
      ["by_position", "44.9, -93.3", "Minneapolis", "Nashville"],
    ] as const) {
      await tab.getByLabel("Index").selectOption(index);
      await tab.getByLabel("Search").fill(text);
      await tab.getByRole("row").nth(1).getByText(expected, { exact: true }).waitFor();
      assert.equal(await tab.getByText(absent).count(), 0);
    }
    await tab.close();
  });

  test("of two tabs that claim one load of the market, only the winner reads that it has claimed it", async () => {
    const tabs = [await openMarket(), await openMarket()];
    const id = await tabs[0]!.locator("[data-posting]").last().getAttribute("data-posting");
    const reconnects = await Promise.all(tabs.map((tab) => disconnectMarket(tab)));
    for (const tab of tabs) await tab.locator(`[data-posting="${id}"] button`).click();
    const texts: string[] = [];
    for (const [index, tab] of tabs.entries()) {
      reconnects[index]!();
      texts.push(await tab.getByRole("alert").innerText());
    }
    assert.match(texts.join(), /^You claimed (\S+)\.,Somebody else has claimed \1\.$/);
    // The click has scrolled the page.
    const { y, height } = (await tabs[1]!.getByRole("alert").boundingBox())!;
    assert.ok((await tabs[1]!.evaluate(() => scrollY)) > 0 && y >= 0 && y + height <= MARKET_HEIGHT);
    for (const tab of tabs) await tab.close();
  });

  for (const path of ["/market/", "/"]) {
    test(`a claim that the market has queued gets its outcome on the next page, ${path}`, async () => {
      const tab = await openMarket();
      const reconnect = await disconnectMarket(tab);
      const reference = await tab.locator("[data-posting] .id").first().innerText();
      await tab.getByRole("button", { name: `Claim ${reference}` }).click();
      await tab.goto(pageUrl + path);
      await tab.getByText(`Not confirmed yet: the claim of ${reference}.`).waitFor();
      reconnect();
      assert.equal(await tab.getByRole("alert").innerText(), `You claimed ${reference}.`);
      await tab.close();
    });
  }

  test("a double-click claims one load and completes one stop", async () => {
    const tab = await openTab(1, 4);
    const [[load], stops] = [await readBoard(tab), await queryStops("000-T0004")];
    await doubleClickSlowly(tab.locator(`[data-load="${load}"] button`), tab.locator(`[data-load="${load}"]`));
    await doubleClickSlowly(tab.getByRole("button", { name: /^Complete/ }), tab.locator(`[data-stop="${stops[0]}"]`));
    await tab.getByRole("status", { name: "Pending actions", includeHidden: true }).waitFor({ state: "detached" });
    assert.deepEqual(await readBookings(tab), [load!.slice(4)]);
    assert.equal(await tab.getByText("overlaps").count(), 0);
    assert.equal((await queryStops("000-T0004"))[0], stops[1]);
  });

  test("the focus stays in its list after Claim and Complete", async () => {
    const tab = await openTab(1, 1);
    const [[load], [stop]] = [await readBoard(tab), await queryStops("000-T0001")];
    await tab.locator(`[data-load="${load}"] button`).press("Enter");
    await tab.locator(`[data-load="${load}"]`).waitFor({ state: "detached" });
    assert.equal(await tab.locator("table:focus").count(), 1);
    await tab.getByRole("button", { name: /^Complete/ }).press("Enter");
    await tab.locator(`[data-stop="${stop}"]`).waitFor({ state: "detached" });
    assert.equal(await tab.locator(".stops:focus").count(), 1);
    await tab.close();
  });

  test("Show more keeps the focus", async () => {
    const tab = await openMarket();
    await tab.getByRole("button", { name: "Show more" }).press("Enter");
    await tab.locator("[data-posting]").nth(29).waitFor();
    assert.deepEqual(await tab.locator(":focus").allInnerTexts(), ["Show more"]);
    await tab.close();
  });

  test("the arrow keys move the truck on the market's map", async () => {
    const tab = await openMarket();
    for (const [key, coordinate, expectedSign] of [
      ["ArrowLeft", "cx", -1],
      ["ArrowRight", "cx", 1],
      ["ArrowUp", "cy", -1],
      ["ArrowDown", "cy", 1],
    ] as const) {
      const readPosition = async () => Number(await tab.locator(".map .truck").getAttribute(coordinate));
      const previousPosition = await readPosition();
      await tab.getByRole("img", { name: "Map" }).press(key);
      assert.equal(Math.sign((await readPosition()) - previousPosition), expectedSign, key);
    }
    await tab.close();
  });

  test("a click on a button that has just moved claims nothing", async () => {
    const tab = await openTab(1, 7);
    const [load, nextLoad] = await readBoard(tab);
    await clickAfterRowsMove(tab.locator(`[data-load="${load}"] button`), async () => {
      await callFunction("mutation", "loads:claimLoad", { load, truck: "000-T0098" });
      await tab.locator(`[data-load="${load}"]`).waitFor({ state: "detached" });
    });
    // This is answered after any claim that the click made.
    await tab.getByRole("button", { name: /^Complete/ }).click();
    await tab.getByText("You completed").waitFor();
    assert.equal((await queryBoard())[0], nextLoad);
  });

  test("rows stay in place while the pointer moves over them, and one that has left is marked", async () => {
    const tab = await openTab(1, 8);
    const loads = await readBoard(tab);
    await tab.locator(`[data-load="${loads[1]}"] button`).hover();
    const claim = callFunction("mutation", "loads:claimLoad", { load: loads[0], truck: "000-T0097" });
    await waitUntil(async () => {
      await tab.locator("tbody").dispatchEvent("pointermove");
      return !(await tab.locator(`[data-load="${loads[0]}"] button`).isVisible());
    });
    assert.deepEqual([await readBoard(tab), await claim], [loads, "claimed"]);
    await waitForBoard(tab, await queryBoard());
  });

  test("the page is not live while storage has no majority", async (t) => {
    const tab = await openTab(1, 9);
    const signalMajority = (signal: NodeJS.Signals) =>
      [0, 1].forEach((index) => cluster.signalStorageNode(index, signal));
    t.after(() => signalMajority("SIGCONT"));
    signalMajority("SIGSTOP");
    await tab.getByText("Waiting on server").waitFor();
    await tab.reload();
    await tab.getByText("Waiting on server").waitFor();
    signalMajority("SIGCONT");
    await tab.getByText("Live on server").waitFor();
  });

  test("the printed watch command runs without readset on PATH", async (t) => {
    const command = (await cluster.waitForOutput(/^ +(\S+ watch .*)$/m))[1]!;
    const child = spawn("/bin/sh", ["-c", `exec ${command}`], { env: { ...process.env, PATH: "/nonexistent" } });
    t.after(() => child.kill());
    const output: unknown[] = await Promise.race([once(child.stdout, "data"), once(child, "close")]);
    assert.match(String(output), /"loads"/);
  });

  test("queued actions look queued, survive a reload, and each gets its own message", async () => {
    const tab = await openTab(1, 5);
    const reconnect = await disconnectTab(tab);
    const [[lost, won], stops] = [await readBoard(tab), await queryStops("000-T0005")];
    for (const name of [`Claim ${lost!.slice(4)}`, `Claim ${won!.slice(4)}`, /^Complete/]) {
      await tab.getByRole("button", { name }).click();
    }
    assert.equal(await tab.getByRole("button", { name: /^Queued/, disabled: true }).count(), 3);
    assert.deepEqual([await readBookings(tab), await tab.getByRole("alert").count()], [[], 0]);
    await tab.reload();
    await tab.getByText("Offline, 3 queued").waitFor();
    await tab.getByText(`Not confirmed yet: the claim of ${lost!.slice(4)}`).waitFor();

    await callFunction("mutation", "loads:claimLoad", { load: lost, truck: "000-T0099" });
    await callFunction("mutation", "routes:completeStop", { truck: "000-T0005" });
    reconnect();
    await tab.getByText(`You claimed ${won!.slice(4)}`).waitFor();
    assert.equal(await tab.locator(".toast.success button").count(), 0);
    await tab.getByText("You claimed").waitFor({ state: "detached" });
    assert.deepEqual(await tab.getByRole("alert").allInnerTexts(), [
      "That stop of truck T0005 was already completed.",
      `${lost!.slice(4)} was already claimed.`,
    ]);
    assert.deepEqual([await readBookings(tab), (await queryStops("000-T0005"))[0]], [[won!.slice(4)], stops[1]]);
    await tab.getByRole("button", { name: "Dismiss" }).first().click();
    assert.equal(await tab.getByRole("alert").count(), 1);
  });

  test("nothing is clipped on a narrow screen", async () => {
    const tab = await openTab(1, 6, 320);
    await disconnectTab(tab);
    await tab.locator("[data-load] button").first().click();
    await tab.getByText("Not confirmed yet").waitFor();
    for (const width of [320, 400, 780, 1180]) {
      await tab.setViewportSize({ width, height: 720 });
      const clipped = await tab
        .locator("html, .card, .toasts")
        .evaluateAll((boxes) => boxes.filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.ariaLabel));
      assert.deepEqual([width, clipped], [width, []]);
    }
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
    assert.deepEqual(toasts.map((toast) => /was already claimed|You claimed/.exec(toast)?.[0]).sort(), [
      "You claimed",
      "was already claimed",
    ]);
    const expected = await queryBoard();
    assert.deepEqual([expected.length, expected.includes(load!)], [25, false]);
    for (const [index, tab] of tabs.entries()) {
      await tab.getByText("Live on server 2").waitFor();
      await waitForBoard(tab, expected);
      const bookings = await tab.getByRole("list", { name: "Booked loads" }).innerText();
      assert.equal(load!.endsWith(bookings), toasts[index]!.startsWith("You"));
    }
  });

  test("simulated traffic changes the board by itself, and leaves a visitor's booking", async (t) => {
    const busyCluster = await startCluster("demo");
    t.after(() => busyCluster.stop());
    const tab = await browser.newPage();
    await tab.goto((await busyCluster.waitForOutput(/is live at (\S+)/))[1]!);
    await tab.locator("[data-load]").first().waitFor();
    // Every load that is on the board now, each for another truck. The traffic tries to claim them too.
    const bookings = new Map<string, string>();
    for (const [index, load] of (await readBoard(tab)).entries()) {
      const truck = `000-T${String(index).padStart(4, "0")}`;
      const outcome = await callFunction("mutation", "loads:claimLoad", { load, truck }, busyCluster.urls[0]);
      if (outcome === "claimed") bookings.set(truck, load);
    }
    assert.ok(bookings.size > 15);
    // The workload would post claimed loads again, from a depot's sixth posting on.
    await waitUntil(async () => !(await readBoard(tab)).includes([...bookings.values()].at(-1)!));
    const seenLoads = new Set(await readBoard(tab));
    await waitUntil(async () => {
      for (const load of await readBoard(tab)) seenLoads.add(load);
      return seenLoads.size >= 25 + 10;
    });
    for (const [truck, load] of bookings) {
      const history = await callFunction("query", "fleet:truckHistory", { truck, since: 2 ** 52 }, busyCluster.urls[0]);
      assert.deepEqual((history as { bookedLoads: string[] }).bookedLoads, [load]);
    }
  });
});
