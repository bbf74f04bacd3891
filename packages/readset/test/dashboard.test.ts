import assert from "node:assert/strict";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, describe, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Browser, Page, Route } from "playwright-core";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, startCluster, startTestApp, type Cluster } from "./support/cluster";
import { startProxy } from "./support/proxy";
import { startMockService } from "./support/service";
import { waitUntil } from "./support/wait";

let cluster: Cluster, browser: Browser;
const pageErrors: Error[] = [];

async function openDashboard(route: string, token = cluster.adminToken, url = cluster.urls[0]): Promise<Page> {
  const tab = await browser.newPage();
  tab.on("pageerror", (error) => pageErrors.push(error));
  await tab.goto(`${url}/#${route}`);
  await tab.getByLabel("Admin token").fill(token);
  await tab.getByRole("button", { name: "Sign in" }).click();
  return tab;
}

async function putTask(id: string, list: string, rank: number): Promise<void> {
  const body = JSON.stringify({ function: "tasks:put", args: { id, list, rank } });
  assert.ok((await fetch(`${cluster.urls[0]}/v1/mutation`, { method: "POST", body })).ok);
}

/** Keeps a subscription to a list open on a server, until the test ends. */
async function watchList(t: TestContext, serverIndex: number, list: string): Promise<void> {
  const parameters = new URLSearchParams({ function: "tasks:list", args: JSON.stringify({ list }) });
  const response = await fetch(`${cluster.urls[serverIndex]}/v1/subscribe?${parameters.toString()}`);
  assert.ok(response.ok);
  t.after(() => response.body?.cancel().catch(() => undefined));
}

async function openPagedList(): Promise<Page> {
  await Promise.all(Array.from({ length: 51 }, (_, rank) => putTask(`paged-${rank}`, "paged", rank)));
  const tab = await openDashboard("data/tasks");
  await tab.getByLabel("Index").selectOption("by_list");
  await tab.getByLabel("list").fill("paged");
  await tab.getByLabel("Order").selectOption("descending");
  await tab.getByRole("cell", { name: "paged-50" }).waitFor();
  return tab;
}

const findVisible = (tab: Page, text: string | RegExp) =>
  tab.getByText(text, { exact: true }).filter({ visible: true });
const findRow = (tab: Page, text: string) => tab.getByRole("row").filter({ hasText: text });
const getReportRoute = (name: string) => `**/admin/dashboard/${name}?*`;
const getHost = (serverIndex: number) => new URL(cluster.urls[serverIndex]!).host;

describe("the dashboard", NEEDS_BROWSER, () => {
  before(async () => {
    cluster = await startTestApp(3);
    browser = await launchBrowser();
  });
  afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
  after(async () => {
    await cluster.stop();
    await browser.close();
    assert.deepEqual(pageErrors, []);
  });

  test("only the admin token signs in", async () => {
    const tab = await openDashboard("overview", cluster.signToken("admin"));
    await tab.getByText("requires the admin token").waitFor();
    const response = await fetch(`${cluster.urls[0]}/v1/subscribe?function=_dashboard:listRows`);
    assert.equal(response.status, 404);
  });

  test("a token that cannot be sent or is no longer accepted is explained", async () => {
    const tab = await openDashboard("functions/tasks%3Aput", `“${cluster.adminToken}”`);
    await tab.getByText("not printable ASCII").waitFor();
    const signIn = async () => {
      await tab.getByLabel("Admin token").fill(cluster.adminToken);
      await tab.keyboard.press("Enter");
    };
    await signIn();
    await tab.getByLabel("Arguments").fill("a draft");
    await tab.route(getReportRoute("app"), (route) => route.fulfill({ status: 401 }), { times: 1 });
    await tab.getByText("no longer accepts the token").waitFor();
    await signIn();
    assert.equal(await tab.getByLabel("Arguments").inputValue(), "a draft");
  });

  test("the page works if its server fails right after sending it", async () => {
    const tab = await browser.newPage();
    await tab.route(/\/dashboard\/./, (route) => route.abort());
    await tab.goto(cluster.urls[0]!);
    await tab.getByLabel("Admin token").waitFor();
    assert.equal(await tab.locator("form").evaluate((form) => getComputedStyle(form).display), "grid");
  });

  test("without an app, the overview does not speak for servers that it cannot see", async (t) => {
    const empty = await startCluster("cluster", "up", "--storage-nodes=1", "--subscription-servers=2");
    t.after(empty.stop);
    const tab = await openDashboard("overview", empty.adminToken, empty.urls[0]);
    await tab.getByText(/only once an app is deployed.* this server alone/).waitFor();
    assert.equal(await findVisible(tab, "advancing").count(), 0);
    await empty.deploy(join(REPOSITORY, "packages/readset/test/app"));
    await tab.getByText("on 2 servers").first().waitFor();
    await findVisible(tab, "advancing").waitFor();
  });

  test("a server that sends its clients away is named", async (t) => {
    const app = join(REPOSITORY, "packages/readset/test/app");
    const draining = await startCluster("cluster", "up", "--storage-nodes=1", "--app", app, "--", "--drain-delay=8s");
    t.after(draining.stop);
    const tab = await openDashboard("overview", draining.adminToken, draining.urls[0]);
    await tab.getByText("on 2 servers").first().waitFor();
    draining.signalServer(1, "SIGTERM");
    await tab.getByText(new RegExp(`^impaired.*shutting down.*${new URL(draining.urls[1]!).host}`)).waitFor();
  });

  test("the URL that the demo prints shows its traffic without a visitor", async (t) => {
    const demo = await startCluster("demo");
    t.after(demo.stop);
    const [, url] = await demo.waitForOutput(/The dashboard is at (\S+)\/dashboard\//);
    const tab = await openDashboard("overview", demo.adminToken, url);
    for (const series of ["mutations", "pushes"])
      await tab
        .getByText(new RegExp(`^${series} [1-9]`))
        .first()
        .waitFor();
    await tab.getByRole("link", { name: "queries" }).click();
    await findRow(tab, "loads:loadBoard").getByText("The commit at").first().waitFor();
  });

  test("the overview and the storage page describe the cluster", async () => {
    const tab = await openDashboard("overview");
    await tab.getByText("Storage nodes: 3.").waitFor();
    await tab.getByRole("img", { name: "Commit to push" }).waitFor();
    await tab.getByRole("link", { name: "storage" }).click();
    await tab.getByText("timestamps and placement").waitFor();
    assert.equal(await tab.getByText("active", { exact: true }).count(), 3);
  });

  test("a mutation from the runner appears in the table browser as text, and explains the re-run", async () => {
    const markup = "<img src=x>";
    const data = await openDashboard("data/tasks");
    await data.getByLabel("Index").selectOption("by_list");
    await data.getByLabel("list").fill("runner");
    await data.getByText("live", { exact: true }).waitFor();

    const runner = await openDashboard("functions/tasks%3Aput");
    assert.deepEqual(JSON.parse(await runner.getByLabel("Arguments").inputValue()), { id: "", list: "", rank: 0 });
    for (const [rank, expected] of [
      [-1, "rank must not be negative"],
      [7, "committed at"],
    ] as const) {
      await runner.getByLabel("Arguments").fill(JSON.stringify({ id: markup, list: "runner", rank }));
      await runner.getByRole("button", { name: "Run mutation" }).click();
      await runner.getByText(expected).waitFor();
    }
    await data.getByRole("cell", { name: markup }).waitFor();

    await putTask("second", "runner", 8);
    await runner.getByRole("link", { name: "queries" }).click();
    await runner.getByText('wrote tasks.by_list("runner", 8, "second")').waitFor();
    await runner.getByText('all of tasks.by_list("runner")').waitFor();
  });

  test("the table browser keeps its index, order, filters and page through a reload", async () => {
    const tab = await openPagedList();
    await tab.getByRole("button", { name: "Next" }).click();
    await tab.getByRole("cell", { name: "paged-0" }).waitFor();
    await tab.reload();
    await tab.getByRole("cell", { name: "paged-0" }).waitFor();
    assert.equal(await tab.locator("tbody tr").count(), 1);
    assert.equal(await tab.getByLabel("list").inputValue(), "paged");
    await tab.getByRole("button", { name: "Previous" }).click();
    await tab.getByRole("cell", { name: "paged-50" }).waitFor();
  });

  test("the previous page ends just before the current one, also after inserts", async () => {
    for (let rank = 0; rank <= 50; rank++) await putTask(`grown-${rank}`, "grown", rank + 1);
    const tab = await openDashboard("data/tasks?index=by_list&equal=grown");
    await tab.getByRole("button", { name: "Next" }).click();
    await tab.getByRole("cell", { name: "grown-50" }).waitFor();
    await putTask("grown-first", "grown", 0);
    await tab.getByRole("button", { name: "Previous" }).click();
    await tab.getByRole("cell", { name: "grown-49" }).waitFor();
    await tab.getByRole("button", { name: "Previous" }).click();
    await tab.getByRole("cell", { name: "grown-first" }).waitFor();
  });

  test("the table browser offers no empty last page", async () => {
    await Promise.all(Array.from({ length: 50 }, (_, rank) => putTask(`full-${rank}`, "full", rank)));
    const tab = await openDashboard("data/tasks?index=by_list&equal=full");
    await tab.getByRole("cell", { name: "full-49" }).waitFor();
    const next = tab.getByRole("button", { name: "Next" });
    assert.ok(await next.isDisabled());
    await next.dispatchEvent("click");
    assert.equal(await tab.getByText("Page 1").count(), 1);
    await putTask("full-50", "full", 50);
    await next.click();
    await tab.getByRole("cell", { name: "full-50" }).waitFor();
  });

  test("Next and Run keep the focus", async () => {
    const data = await openPagedList();
    await data.getByRole("button", { name: "Next" }).press("Enter");
    await data.getByRole("cell", { name: "paged-0" }).waitFor();
    assert.deepEqual(await data.locator(":focus").allInnerTexts(), ["Next"]);
    const runner = await openDashboard("functions/tasks%3Aput");
    const button = runner.getByRole("button", { name: "Run mutation" });
    await runner.getByLabel("Arguments").fill(JSON.stringify({ id: "focused", list: "focused", rank: 1 }));
    await button.press("Enter");
    await runner.getByText("committed at").waitFor();
    await waitUntil(() => button.isEnabled());
    assert.deepEqual(await runner.locator(":focus").allInnerTexts(), ["Run mutation"]);
  });

  test("the rows of one page never show under the number of another", async () => {
    const tab = await openPagedList();
    await tab.route("**/v1/subscribe*", () => undefined); // never answered
    await tab.getByRole("button", { name: "Next" }).click();
    await tab.getByText("Page 2").waitFor();
    assert.deepEqual(await tab.locator("tbody tr").allInnerTexts(), ["Loading…"]);
  });

  test("the regions of one page do not stay while the next loads", async () => {
    const tab = await openDashboard("overview");
    await tab.route(getReportRoute("storage"), async (route) => {
      if (route.request().url().endsWith("=50")) return; // never answered
      await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), regionCount: 60 } });
    });
    await tab.getByRole("link", { name: "storage" }).click();
    await tab.getByRole("button", { name: "Next" }).click();
    assert.deepEqual(await tab.locator("tbody").last().locator("tr").allInnerTexts(), ["Loading…"]);
  });

  test("a cell shows a string so that it can be read, and pasted into a filter", async () => {
    const lists = ["a  b", " a", "a\nb", '"a"', "", "W".repeat(300)];
    for (const [rank, list] of lists.entries()) await putTask(`exact-${rank}`, list, rank);
    for (const [rank, expected] of ["a  b", '" a"', '"a\\nb"', '"\\"a\\""', '""', lists[5]!].entries()) {
      const tab = await openDashboard(`data/tasks?index=primary&equal=exact-${rank}`);
      const cell = tab.locator(".cell").nth(1);
      assert.equal(await cell.innerText(), expected);
      await cell.click();
      assert.equal(await cell.evaluate((box) => box.scrollWidth - box.clientWidth), 0);
      await tab.getByLabel("Index").selectOption("by_list");
      await tab.getByLabel("list").fill(expected);
      await tab.getByRole("cell", { name: `exact-${rank}` }).waitFor();
      assert.equal(await tab.locator("tbody tr").count(), 1);
      await tab.close();
    }
  });

  test("a filter that is refused shows the error, and neither live nor no rows", async () => {
    const tab = await openDashboard("data/tasks?index=by_list&equal=a&equal=text");
    await tab.getByText(/^index "by_list".*expected a number, got a string/).waitFor();
    assert.equal(await findVisible(tab, /^(live|No rows\.)$/).count(), 0);
    await tab.getByLabel("rank").fill("9007199254740993");
    await tab.getByText("more digits than a number holds").waitFor();
    await tab.getByLabel("rank").fill("-1");
    for (const text of ["live", "No rows."]) await findVisible(tab, text).waitFor();
  });

  test("the runner sends its arguments as they were typed", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    for (const [rank, expected] of [
      ["9007199254740993", "more digits than a number holds"],
      ['1, "rank": 2', "duplicate object member name"],
      ['1}, "requestId": {"a": 1', "must be JSON"],
    ] as const) {
      await tab.getByLabel("Arguments").fill(`{"id": "typed", "list": "typed", "rank": ${rank}}`);
      await tab.getByRole("button", { name: "Run mutation" }).click();
      await tab.getByText(expected).waitFor();
    }
  });

  test("at 320 px, every link of the header and the chosen item are on the screen", async () => {
    const tab = await openDashboard("overview");
    await tab.setViewportSize({ width: 320, height: 480 });
    await tab.getByRole("link", { name: "functions" }).click();
    await tab.getByLabel("Arguments").waitFor();
    for (const element of [...(await tab.locator("header a").all()), tab.getByRole("heading")]) {
      const { x, y, width, height } = (await element.boundingBox())!;
      assert.ok(x >= 0 && x + width <= 320 && y >= 0 && y + height <= 300, await element.innerText());
    }
  });

  test("pages refresh and turn while text is selected, and keep the selection", async (t) => {
    const getSelectedText = (tab: Page) => tab.evaluate(() => getSelection()?.toString());
    await watchList(t, 0, "selected");
    const queries = await openDashboard("queries");
    await queries.getByText('{"list":"selected"}').selectText();
    await putTask("while-selected", "selected", 1);
    await findRow(queries, '{"list":"selected"}').getByText("while-selected").waitFor();
    assert.equal(await getSelectedText(queries), '{"list":"selected"}');

    const data = await openPagedList();
    await data.getByRole("heading", { name: "tasks" }).selectText();
    await data.getByRole("button", { name: "Next" }).dispatchEvent("click");
    await data.getByRole("cell", { name: "paged-0" }).waitFor();
    assert.equal(await getSelectedText(data), "tasks");
  });

  test("one server shows the subscriptions and queries of all", async (t) => {
    await Promise.all([1, 2, 2].map((serverIndex) => watchList(t, serverIndex, "elsewhere")));
    const tab = await openDashboard("overview");
    await tab.getByText(/^Subscriptions3on 3 servers$/).waitFor();
    await findRow(tab, getHost(0)).getByText("this server").waitFor();
    assert.equal(await findRow(tab, getHost(2)).getByRole("cell").nth(2).innerText(), "2");
    await tab.getByRole("link", { name: "queries" }).click();
    await tab.getByText("by total run time, on 3 servers").waitFor();
    const row = findRow(tab, "elsewhere").filter({ hasText: "on 2 servers" });
    assert.equal(await row.getByRole("cell").nth(1).innerText(), "3");
  });

  test("long arguments and keys leave every column on the screen", async (t) => {
    const list = "W".repeat(500);
    await watchList(t, 0, list);
    await putTask("X".repeat(100), list, 1);
    const tab = await openDashboard("queries");
    await findRow(tab, "tasks:list").getByText("XXXXX").waitFor();
    const overflows = await tab
      .locator(".scroller")
      .evaluateAll((boxes) => boxes.map((box) => box.scrollWidth - box.clientWidth));
    assert.deepEqual(overflows, [0, 0, 0]);
  });

  test("a double-click or a held key runs a mutation once", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    let requestCount = 0;
    tab.on("request", (request) => (requestCount += Number(request.url().endsWith("/v1/mutation"))));
    const button = tab.getByRole("button", { name: "Run mutation" });
    async function waitForResult() {
      await tab.getByText("committed at").waitFor();
      await waitUntil(() => button.isEnabled());
    }
    await button.hover();
    for (const clickCount of [1, 2]) {
      await tab.mouse.down({ clickCount });
      await tab.mouse.up({ clickCount });
      await waitForResult();
    }
    await tab.getByLabel("Arguments").focus();
    for (const key of ["Control", "Enter", "Enter", "Enter"]) {
      await tab.keyboard.down(key);
      await waitForResult();
    }
    assert.equal(requestCount, 2);
  });

  test("a double-tap that has no click count runs a mutation once", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    const button = tab.getByRole("button", { name: "Run mutation" });
    await button.waitFor();
    await tab.clock.install({ time: Date.now() });
    await tab.clock.pauseAt(Date.now() + 10_000);
    await button.dispatchEvent("click");
    await tab.getByText("committed at").waitFor();
    assert.ok(await button.isDisabled());
    await tab.clock.resume();
    await waitUntil(() => button.isEnabled());
  });

  test("a mutation whose reply was lost commits once, also after a reload", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    await tab.getByLabel("Arguments").fill(JSON.stringify({ id: "lost-reply", list: "lost", rank: 1 }));
    await tab.route("**/v1/mutation", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    const button = tab.getByRole("button", { name: "Run mutation" });
    await button.click();
    await tab.getByText("may have committed").waitFor();
    await tab.reload();
    await button.click();
    await findVisible(tab, "true").waitFor(); // the task is new only to the first commit
    await button.click();
    await findVisible(tab, "false").waitFor();
  });

  test("a mutation whose reply was lost commits once, also after its retry got a 401", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    await tab.getByLabel("Arguments").fill(JSON.stringify({ id: "refused-retry", list: "lost", rank: 2 }));
    await tab.route("**/v1/mutation", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    const button = tab.getByRole("button", { name: "Run mutation" });
    await button.click();
    await tab.getByText("may have committed").waitFor();
    const json = { error: { code: "unauthenticated", message: "invalid token", retryable: false } };
    await tab.route("**/v1/mutation", (route) => route.fulfill({ status: 401, json }), { times: 1 });
    await button.click();
    await tab.getByLabel("Admin token").fill(cluster.adminToken);
    await tab.getByRole("button", { name: "Sign in" }).click();
    await button.click();
    assert.equal(await findVisible(tab, /^(true|false)$/).innerText(), "true");
  });

  for (const change of ["a sign-out", "a change of server", "a change in the order of the arguments"]) {
    test(`a mutation whose reply was lost commits once after ${change}`, async () => {
      let tab = await openDashboard("functions/tasks%3Aput");
      const args = { id: change, list: "lost", rank: 4 };
      const runMutation = async (args: object) => {
        await tab.getByLabel("Arguments").fill(JSON.stringify(args));
        await tab.getByRole("button", { name: "Run mutation" }).click();
      };
      await tab.route("**/v1/mutation", (route) => route.fetch().then(() => route.abort()), { times: 1 });
      await runMutation(args);
      const advice = await tab.getByText("may have committed").innerText();
      if (change === "a sign-out") {
        await tab.getByRole("button", { name: "Sign out" }).click();
        await tab.getByLabel("Admin token").fill(cluster.adminToken);
        await tab.getByRole("button", { name: "Sign in" }).click();
      } else if (change === "a change of server") {
        tab = await openDashboard("functions/tasks%3Aput", cluster.adminToken, cluster.urls[1]);
        await tab.getByLabel("Request id").fill(/request id (\S+)\./.exec(advice)![1]!);
      }
      const retryArgs = change.includes("order") ? Object.fromEntries(Object.entries(args).reverse()) : args;
      await runMutation(retryArgs);
      assert.equal(await findVisible(tab, /^(true|false)$/).innerText(), "true");
      await runMutation(retryArgs);
      await findVisible(tab, "false").waitFor();
    });
  }

  test("a mutation commits once if the browser repeats it, and the copy is refused", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    await tab.getByLabel("Arguments").fill(JSON.stringify({ id: "refused-copy", list: "lost", rank: 5 }));
    const json = { error: { code: "unavailable", message: "the mutation did not commit", retryable: true } };
    const refuseCall = (route: Route) => route.fulfill({ status: 503, json });
    await tab.route("**/v1/mutation", (route) => route.fetch().then(() => refuseCall(route)), { times: 1 });
    const button = tab.getByRole("button", { name: "Run mutation" });
    await button.click();
    await tab.getByText(/did not commit.*this attempt\. A browser repeats.*may have committed/s).waitFor();
    await tab.route("**/v1/mutation", (route) => route.abort(), { times: 1 });
    await button.click();
    await tab.getByText("The mutation may have committed").waitFor();
    await tab.route("**/v1/mutation", refuseCall, { times: 1 });
    await button.click();
    await tab.getByText(/did not commit.*this attempt\. An earlier attempt may have committed/s).waitFor();
    await button.click();
    assert.equal(await findVisible(tab, /^(true|false)$/).innerText(), "true");
  });

  test("an action that outlasts the timeout of a mutation shows its result", async (t) => {
    const service = await startMockService(t);
    const tab = await openDashboard("functions/actions%3Arelay");
    await tab.getByLabel("Arguments").fill(JSON.stringify({ url: service.url }));
    await tab.clock.install();
    await tab.getByRole("button", { name: "Run action" }).click();
    const { response } = await service.receive();
    await tab.clock.fastForward(60_000);
    response.end("late result");
    await tab.getByText("late result").waitFor();
  });

  test("a mutation that is answered while another page is open commits once", async () => {
    const tab = await openDashboard("functions/tasks%3Aput");
    await tab.getByLabel("Arguments").fill(JSON.stringify({ id: "unseen-reply", list: "lost", rank: 3 }));
    const button = tab.getByRole("button", { name: "Run mutation" });
    const routes: Route[] = [];
    await tab.route("**/v1/mutation", (route) => (routes.push(route) > 1 ? route.continue() : undefined));
    await button.click();
    await waitUntil(() => routes.length > 0);
    await tab.getByRole("link", { name: "overview" }).click();
    await button.waitFor({ state: "detached" });
    const [response] = await Promise.all([tab.waitForResponse("**/v1/mutation"), routes[0]!.continue()]);
    await response.finished();
    await tab.goBack();
    await tab.getByText("may have committed").waitFor();
    await button.click();
    assert.equal(await findVisible(tab, /^(true|false)$/).innerText(), "true");
  });

  test("open pages follow a deploy", async (t) => {
    await watchList(t, 0, "deployed");
    await putTask("before-deploy", "deployed", 1);
    const queries = await openDashboard("queries");
    const row = findRow(queries, '{"list":"deployed"}');
    await row.getByText("before-deploy").waitFor();
    const data = await openDashboard("data/tasks?index=by_list&equal=deployed");
    await data.getByRole("cell", { name: "before-deploy" }).waitFor();
    const runner = await openDashboard("functions/tasks%3Aput");
    await runner.getByLabel("Arguments").fill("a draft");

    const app = await mkdtemp(join(tmpdir(), "readset-test-"));
    t.after(() => rm(app, { recursive: true }));
    await cp(join(REPOSITORY, "packages/readset/test/app"), app, { recursive: true });
    for (const file of ["schema.ts", "tasks.ts"].map((name) => join(app, name))) {
      await writeFile(
        file,
        (await readFile(file, "utf8")).replace("rank: v.number()", "$&, note: v.optional(v.string())"),
      );
    }
    await cluster.deploy(app);

    await row.getByText("A deploy changed its code").waitFor();
    await data.getByText("string, optional").waitFor();
    await data.getByRole("cell", { name: "before-deploy" }).waitFor();
    assert.equal(await data.locator("tbody tr").count(), 1);
    await runner.getByText("note?: string").waitFor();
    assert.equal(await runner.getByLabel("Arguments").inputValue(), "a draft");
    await putTask("after-deploy", "deployed", 2);
    await row.getByText("after-deploy").waitFor();
  });

  test("a paused server is neither healthy nor live, and another names it", async (t) => {
    const [overview, data] = [await openDashboard("overview"), await openDashboard("data/tasks")];
    const other = await openDashboard("overview", cluster.adminToken, cluster.urls[1]);
    const claims = [findVisible(overview, "healthy"), findVisible(overview, "advancing"), findVisible(data, "live")];
    for (const claim of claims) await claim.waitFor();
    await other.getByText("on 3 servers").first().waitFor();
    await watchList(t, 0, "paused"); // once this shows, the server is no longer idle, and is missed after 3 s
    await findRow(other, getHost(0)).getByRole("cell", { name: "2", exact: true }).first().waitFor();
    cluster.signalServer(0, "SIGSTOP");
    t.after(() => cluster.signalServer(0, "SIGCONT"));
    for (const claim of claims) await claim.waitFor({ state: "hidden", timeout: 10_000 });
    for (const tab of [overview, data])
      await findVisible(tab, /^Not updated since .*: the server does not answer/).waitFor();
    await other.getByText(`${getHost(0)} has not reported for`).waitFor();
    await other.getByText("on 2 of 3 servers").first().waitFor();
    cluster.signalServer(0, "SIGCONT");
    for (const claim of [...claims, findVisible(other, "advancing")]) await claim.waitFor();
  });

  test("a server that failed while it was idle and unviewed is never shown as advancing", async (t) => {
    const earlier = await openDashboard("overview");
    await earlier.getByText("on 3 servers").first().waitFor();
    await earlier.close();
    await setTimeout(9000); // a view lasts 5 s, and its end reaches the other servers with the next reports
    cluster.signalServer(2, "SIGSTOP");
    t.after(() => cluster.signalServer(2, "SIGCONT"));
    await setTimeout(4000); // its report is now outdated, but not yet overdue
    const [overview, queries] = [await openDashboard("overview"), await openDashboard("queries")];
    await overview.getByText("this server", { exact: true }).waitFor();
    assert.equal(await findVisible(overview, "advancing").count(), 0);
    await overview.getByText("on 2 of 3 servers").first().waitFor();
    await overview.locator(".line").getByText(getHost(2)).waitFor();
    await queries.getByText("The queries of 1 of 3 servers are missing").waitFor();
    assert.equal(await queries.getByText("There are no subscriptions").count(), 0);
    cluster.signalServer(2, "SIGCONT");
    await findVisible(overview, "advancing").waitFor();
    await queries.getByText("servers are missing").waitFor({ state: "detached" });
  });

  test("a page that was opened while its server was unreachable loads once it is back", async (t) => {
    const proxy = await startProxy(cluster.urls[0]!);
    t.after(proxy.close);
    const tab = await openDashboard("overview", cluster.adminToken, proxy.url);
    await findVisible(tab, "healthy").waitFor();
    proxy.setDown(true);
    await tab.getByRole("link", { name: "functions" }).click();
    await tab.getByText("Not loaded yet").waitFor();
    proxy.setDown(false);
    await tab.getByRole("link", { name: "tasks:put" }).waitFor();
  });

  test("without two of three storage nodes, both are named and the lag rises, and pages recover", async (t) => {
    const [overview, storage] = [await openDashboard("overview"), await openDashboard("storage")];
    await findVisible(overview, "advancing").waitFor();
    await findVisible(storage, "oracle").waitFor();
    // With the app's report frozen, only the subscription can tell, as when only the table's region is lost.
    const [rows, queries] = [await openDashboard("data/tasks"), await openDashboard("queries")];
    const json = (await (await rows.waitForResponse(getReportRoute("app"))).json()) as object;
    await rows.route(getReportRoute("app"), (route) => route.fulfill({ json }));
    await findVisible(rows, "live").waitFor();
    cluster.signalStorageNode(0, "SIGKILL");
    cluster.signalStorageNode(1, "SIGSTOP");
    t.after(() => cluster.signalStorageNode(1, "SIGCONT"));
    for (const address of cluster.storageAddresses.slice(0, 2)) {
      await overview.getByText(`node ${address} does not answer`).waitFor();
      await findRow(storage, address).getByText("silent", { exact: true }).waitFor();
    }
    assert.equal(await findVisible(storage, "active").count(), 1);
    const getLag = async () => parseFloat(await findVisible(overview, /^[\d.]+ s behind$/).innerText());
    const earlierLag = await getLag();
    await waitUntil(async () => (await getLag()) > earlierLag + 1);
    await overview.getByText("held by the timestamp oracle").waitFor();
    assert.equal(await findVisible(overview, /^(advancing|healthy)$/).count(), 0);
    await rows.getByText(/^Not updated since .*: the subscription is stale/).waitFor();
    assert.equal(await rows.locator(".outdated table").count(), 1);
    await queries.getByText("reports of other servers cannot be read").waitFor();

    const data = await openDashboard("data/tasks");
    await data.getByText("Not loaded yet").waitFor();
    cluster.signalStorageNode(1, "SIGCONT");
    for (const tab of [data, rows]) await findVisible(tab, "live").waitFor();
    await storage.getByText("regions have fewer than 3 live replicas").waitFor();
    await storage.getByText(`${cluster.storageAddresses[0]} is silent`).first().waitFor();
    await findVisible(overview, "advancing").waitFor();
  });
});
