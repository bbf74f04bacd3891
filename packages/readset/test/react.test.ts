import assert from "node:assert/strict";
import { test } from "node:test";
import { createElement } from "react";
import { renderToString } from "react-dom/server";
import { ReadsetProvider, useConnectionState, usePendingMutations } from "readset/react";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { connectToMock, startMockServer } from "./support/mock-server";
import { servePage } from "./support/page";
import { waitUntil } from "./support/wait";

test("a component that was hidden while the user changed shows nothing of the old user", NEEDS_BROWSER, async (t) => {
  const [server, browser] = [await startMockServer(t), await launchBrowser()];
  t.after(() => browser.close());
  const page = await browser.newPage();
  async function answerSubscription(value: string, timestamp: number): Promise<void> {
    const connection = await server.accept();
    await connection.send({ type: "authenticated" });
    const { id } = await waitUntil(() => connection.unreadLines.find(({ type }) => type === "subscribe"));
    await connection.send({ type: "result", id, timestamp, value });
    await page.getByText(value).waitFor();
  }
  await page.goto(`${await servePage(t, "activity.tsx")}/?url=${server.url}`);
  await answerSubscription("data of ada", 1);
  await page.getByText("m:ofAda").waitFor();
  await page.getByText("Toggle").click();
  await page.locator("p").waitFor({ state: "hidden" });
  await page.getByText("Switch").click();

  const shown: string[] = [];
  page.on("console", (message) => shown.push(message.text()));
  await page.getByText("Toggle").click();
  await answerSubscription("data of ben", 2);
  await waitUntil(() => shown.join().includes("data of ben"));
  assert.doesNotMatch(shown.join(), /of ?ada/i);
});

test("the state for server rendering and hydration does not depend on the client's", async (t) => {
  const { client, connection } = await connectToMock(t);
  client.mutate("m:a").catch(() => undefined);
  await connection.receive();
  function Status() {
    const { status, pendingMutationCount } = useConnectionState();
    return `${status} ${pendingMutationCount} ${usePendingMutations().length}`;
  }
  assert.equal(renderToString(createElement(ReadsetProvider, { client }, createElement(Status))), "connecting 0 0");
});

test(
  "a mutation that a child's effect starts has the optimistic update of the same render",
  NEEDS_BROWSER,
  async (t) => {
    const [server, browser] = [await startMockServer(t), await launchBrowser()];
    t.after(() => browser.close());
    const [page, calls] = [await browser.newPage(), [] as string[]];
    page.on("console", (message) => message.text().startsWith("call") && calls.push(message.text()));
    await page.goto(`${await servePage(t, "effects.tsx")}/?url=${server.url}`);
    await page.getByText("Next").click();
    await waitUntil(() => calls.length === 2);
    assert.deepEqual(calls, ["call 1, render 1", "call 2, render 2"]);
  },
);
