import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { startTestApp, type Cluster } from "./support/cluster";

let cluster: Cluster, browser: Browser;
const pageErrors: Error[] = [];

async function openDashboard(route: string, token = cluster.adminToken): Promise<Page> {
  const tab = await browser.newPage();
  tab.on("pageerror", (error) => pageErrors.push(error));
  await tab.goto(`${cluster.urls[0]}/#${route}`);
  await tab.getByLabel("Admin token").fill(token);
  await tab.getByRole("button", { name: "Sign in" }).click();
  return tab;
}

async function putTask(id: string, list: string, rank: number): Promise<void> {
  const body = JSON.stringify({ function: "tasks:put", args: { id, list, rank } });
  assert.ok((await fetch(`${cluster.urls[0]}/v1/mutation`, { method: "POST", body })).ok);
}

describe("the dashboard", NEEDS_BROWSER, () => {
  before(async () => {
    cluster = await startTestApp(1);
    browser = await launchBrowser();
  });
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

  test("the table browser pages through a table", async () => {
    await Promise.all(Array.from({ length: 51 }, (_, rank) => putTask(`paged-${rank}`, "paged", rank)));
    const tab = await openDashboard("data/tasks");
    await tab.getByLabel("Index").selectOption("by_list");
    await tab.getByLabel("list").fill("paged");
    await tab.getByLabel("Order").selectOption("descending");
    await tab.getByRole("cell", { name: "paged-50" }).waitFor();
    await tab.getByRole("button", { name: "Next" }).click();
    await tab.getByRole("cell", { name: "paged-0" }).waitFor();
    assert.equal(await tab.locator("tbody tr").count(), 1);
  });
});
