// A stored mutation belongs to the user whom the app has named.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Auth } from "readset/client";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import {
  ada,
  ben,
  listPending,
  receiveFunctionNames,
  startDevice,
  startUsedDevice,
  storeMutations,
} from "./support/device";
import { startMockServer } from "./support/mock-server";
import { servePage } from "./support/page";
import { waitUntil } from "./support/wait";

function formatToken(claims: object): string {
  return `header.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.signature`;
}

test("a user's mutations wait in storage while another user is signed in", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const { client, connect } = await startClient(ada);
  await server.accept();
  await storeMutations(client, "m:ofAda");
  client.setAuth(ben);
  assert.deepEqual(listPending(client), []);
  await storeMutations(client, "m:ofBen");
  assert.deepEqual([await receiveFunctionNames(await connect(), 1), listPending(client)], [["m:ofBen"], ["m:ofBen"]]);
  client.setAuth(ada);
  assert.deepEqual([await receiveFunctionNames(await connect(), 1), listPending(client)], [["m:ofAda"], ["m:ofAda"]]);

  client.setAuth({ user: "admin", getToken: () => "an-admin-token" });
  await storeMutations(client, "m:ofAdmin");
  assert.deepEqual(await receiveFunctionNames(await connect(), 1), ["m:ofAdmin"]);
  assert.doesNotMatch(JSON.stringify([...storage.items]), /an-admin-token/);
});

for (const [behavior, getToken] of Object.entries({
  fails: () => Promise.reject(new Error("offline")),
  hangs: () => new Promise<never>(() => undefined),
  "returns null": (): null => null,
  "returns the previous user's token": ada.getToken,
})) {
  test(`without a sign-out, the next user's mutation is stored for that user while getToken ${behavior}`, async (t) => {
    const { server, outcomes, startClient } = await startUsedDevice(t);
    const { client } = await startClient({ user: "ben", getToken });
    await storeMutations(client, "m:ofBen");
    if (behavior !== "hangs") await waitUntil(() => client.getConnectionState().error);
    assert.deepEqual([listPending(client), server.countConnections()], [["m:ofBen"], 1]);
    client.close();
    assert.deepEqual(await receiveFunctionNames(await (await startClient()).connect(), 1), ["m:a"]);
    assert.deepEqual(await receiveFunctionNames(await (await startClient(ben)).connect(), 1), ["m:ofBen"]);
    assert.deepEqual(outcomes, []);
  });
}

test("mutations survive other getToken functions of their user, in one client or in several", async (t) => {
  const { outcomes, startClient } = await startUsedDevice(t);
  const createOfflineAuth = () => ({ user: "ada", getToken: () => Promise.reject(new Error("offline")) });
  const first = await startClient(createOfflineAuth());
  await storeMutations(first.client, "m:b");
  const second = await startClient(createOfflineAuth());
  first.client.setAuth(createOfflineAuth());
  await storeMutations(first.client, "m:c");
  assert.deepEqual(listPending(first.client), ["m:a", "m:b", "m:c"]);
  for (const { client } of [first, second]) client.close();
  const functionNames = await receiveFunctionNames(await (await startClient()).connect(), 3);
  assert.deepEqual([functionNames, outcomes], [["m:a", "m:b", "m:c"], []]);
});

test("after another user's token, the error names both users, and getToken is asked for a new token", async (t) => {
  const errors: (Error | undefined)[] = [];
  const { startClient } = await startDevice(t);
  const { client, connect } = await startClient({
    getToken: ({ forceRefresh }) => (forceRefresh ? ada : ben).getToken(),
  });
  client.subscribeConnectionState(({ error }) => errors.push(error));
  await connect();
  assert.match(errors[0]!.message, /sub "ben".* user is "ada"; to change the user, call setAuth/);
});

for (const user of ["auth0|zoë", "https://a.test/|auth0|zoë"]) {
  test(`the user "${user}" takes its own tokens, and no token of another issuer`, async (t) => {
    let iss = "https://a.test/";
    const { startClient } = await startDevice(t);
    const { client, connect } = await startClient({ user, getToken: () => formatToken({ iss, sub: "auth0|zoë" }) });
    const connection = await connect();
    iss = "https://b.test/";
    connection.socket.terminate();
    await waitUntil(() => client.getConnectionState().error?.message.includes('iss "https://b.test/"'));
  });
}

test("without a user, a client with a storage refuses mutations, and says what to pass", async (t) => {
  const { client } = await (await startDevice(t)).startClient();
  assert.throws(() => client.setAuth({ getToken: ada.getToken } as unknown as Auth), /user must be the "sub" claim/);
  assert.throws(() => client.setAuth({ user: "ada" } as Auth), /getToken must be a function/);
  client.setAuth(ada.getToken);
  await assert.rejects(client.mutate("m:a"), { code: "invalid_request", message: /Pass \{ user, getToken \}/ });
});

/** A page of ada has a result and goes to a later page, which calls `setAuth` with `laterUsers`. The tab then goes back. */
async function returnToCachedPage(t: TestContext, laterUsers: (string | undefined)[]) {
  const [server, pageUrl] = [await startMockServer(t), await servePage(t, "package.ts")];
  const browser = await launchBrowser({ hasBackForwardCache: true });
  t.after(() => browser.close());
  const formatAuth = (user?: string) => user && `{ user: "${user}", getToken: () => "${formatToken({ sub: user })}" }`;
  const createClient = `client = new readset.ReadsetClient({ urls: "${server.url}", ...${formatAuth("ada")} });`;
  const tab = await browser.newPage();
  const reports: string[] = [];
  await tab.route("**/report?*", (route) => (reports.push(route.request().url()), route.fulfill()));
  await tab.goto(pageUrl);
  await tab.evaluate(`${createClient}
    window.subscription = client.subscribe("m:q", {});
    document.addEventListener("resume", async () => {
      const outcome = await Promise.race([client.mutate("m:a").catch(({ code }) => code), new Promise((resolve) => {
        client.subscribePendingMutations((pending) => pending.some(({ isStored }) => isStored) && resolve("stored"));
      })]);
      const { value = null, isStale } = subscription.getState();
      location.href = "/report?" + encodeURIComponent(JSON.stringify({ outcome, value, ...(value && { isStale }) }));
    });`);
  const connection = await server.accept();
  await connection.receive();
  await connection.send({ type: "authenticated" });
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 1, value: "of ada" });
  await tab.waitForFunction("subscription.getState().value");
  await tab.goto(`${pageUrl}/later`);
  await tab.evaluate(`${createClient} ${laterUsers.map((user) => `client.setAuth(${formatAuth(user)});`).join("")}`);
  await tab.evaluate(() => void setTimeout(history.back.bind(history)));
  const reportUrl = new URL(await waitUntil(() => reports[0]));
  return JSON.parse(decodeURIComponent(reportUrl.search.slice(1))) as unknown;
}

for (const laterUser of [undefined, "ben"]) {
  test(`a cached page loses its user once a later page has set the user ${laterUser}`, NEEDS_BROWSER, async (t) => {
    assert.deepEqual(await returnToCachedPage(t, [laterUser]), { outcome: "unauthenticated", value: null });
  });
}

test("a cached page keeps a user who has signed in again, and marks its results stale", NEEDS_BROWSER, async (t) => {
  const expected = { outcome: "stored", value: "of ada", isStale: true };
  assert.deepEqual(await returnToCachedPage(t, [undefined, "ada"]), expected);
});

test("the optimistic update of an aborted mutation does not reach the next user's results", async (t) => {
  const { server, storage, startClient } = await startDevice(t);
  const { client } = await startClient();
  const subscription = client.subscribe("m:list", {});
  const controller = new AbortController();
  const reply = client.mutate(
    "m:add",
    {},
    { signal: controller.signal, optimisticUpdate: (store) => store.updateQuery("m:list", () => "a row of ada") },
  );
  await storeMutations(client);
  const finishWrites = storage.holdWrites();
  const rejection = assert.rejects(reply, { name: "AbortError" });
  controller.abort();
  client.setAuth(ben);
  const connection = await server.accept();
  await connection.receive();
  await connection.send({ type: "authenticated" });
  await connection.send({
    type: "result",
    id: (await connection.receive()).id,
    timestamp: 1,
    value: "the rows of ben",
  });
  assert.equal(subscription.getState().value, "the rows of ben");
  finishWrites();
  await rejection;
});
