import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchToken } from "../src/client/token";
import { makeToken } from "./support/cluster";
import { connectToMock, makeErrorLine } from "./support/mock-server";

const [ada, adaRefreshed, ben] = [makeToken("ada", 1, "s"), makeToken("ada", 99, "s"), makeToken("ben", 1, "s")];

/** Returns a getToken that returns or throws each of `outcomes` in turn, and records `forceRefresh`. */
function scriptTokens(...outcomes: (string | Error)[]) {
  const forceRefreshes: boolean[] = [];
  function getToken({ forceRefresh }: { forceRefresh: boolean }) {
    const outcome = outcomes[Math.min(forceRefreshes.push(forceRefresh), outcomes.length) - 1];
    if (outcome instanceof Error) throw outcome;
    return outcome;
  }
  return { getToken, forceRefreshes };
}

test("a failing getToken is retried, and the client never connects anonymously", async (t) => {
  const { getToken, forceRefreshes } = scriptTokens(new Error("offline"), ada, new Error("offline"), adaRefreshed);
  const { connection } = await connectToMock(t, { getToken });
  assert.deepEqual(await connection.receive(), { type: "authenticate", token: ada });
  const startMs = performance.now();
  await connection.send({ type: "authenticated", expiresInMs: 20 });
  assert.deepEqual(await connection.receive(), { type: "authenticate", token: adaRefreshed });
  // The next refresh does not wait for the answer to this one.
  assert.deepEqual(forceRefreshes.slice(0, 4), [false, false, true, true]);
  // The fourth call, and each after the fifth, follows a retry delay of 1 s.
  assert.ok(forceRefreshes.length <= 4 + (performance.now() - startMs) / 1000, `${forceRefreshes.length} calls`);
});

test("a getToken that hangs times out, and its signal aborts", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let callSignal: AbortSignal | undefined;
  const token = fetchToken(
    ({ signal }) => new Promise(() => (callSignal = signal)),
    false,
    new AbortController().signal,
  );
  t.mock.timers.tick(10_000);
  await assert.rejects(token, /getToken failed: no result within 10000 ms/);
  assert.equal(callSignal?.aborted, true);
});

test("a refused token is replaced by a fresh one, and requests wait for it", async (t) => {
  const { getToken, forceRefreshes } = scriptTokens(ada, adaRefreshed);
  const { client, server, connection } = await connectToMock(t, { getToken });
  const reply = client.mutate("m:m");
  await connection.receive();
  await connection.send(makeErrorLine(undefined, "unauthenticated"));
  const next = await server.accept();
  assert.equal((await next.receive())["token"], adaRefreshed);
  await next.send({ type: "authenticated" });
  await next.send({ type: "reply", id: (await next.receive()).id, timestamp: 1, value: 3 });
  assert.deepEqual([(await reply).value, forceRefreshes, connection.unreadLines], [3, [false, true], []]);
});

for (const trigger of ["setAuth", "a refresh"]) {
  test(`when ${trigger} changes the user, results and mutations of the old one are dropped`, async (t) => {
    const { client, server, connection } = await connectToMock(t, scriptTokens(ada, ben));
    const subscription = client.subscribe("m:q", {});
    const sent = assert.rejects(client.mutate("m:sent", { fullWindow: "x".repeat(2 << 20) }), {
      code: "outcome_unknown",
    });
    const queued = assert.rejects(client.mutate("m:queued"), { code: "unauthenticated" });
    await connection.receive();
    await connection.send({ type: "authenticated" });
    await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 4, value: "of ada" });
    assert.equal(subscription.getState().value, "of ada");

    if (trigger === "setAuth") client.setAuth(() => ben);
    else await connection.send({ type: "authenticated", expiresInMs: 20 });
    const next = await server.accept();
    assert.equal((await next.receive())["token"], ben);
    assert.equal(subscription.getState().value, undefined);
    await Promise.all([sent, queued, next.send({ type: "authenticated" })]);
    assert.deepEqual(
      next.unreadLines.map((line) => [line.type, line["resume"]]),
      [["subscribe", { timestamp: 4 }]],
    );
  });
}

test("a paginated list never shows the old user's rows after setAuth", async (t) => {
  const { client, connection } = await connectToMock(t, scriptTokens(ada));
  const shownResults: unknown[] = [];
  const list = client.subscribePaginated("m:q", {}, { initialNumItems: 1 }, ({ results }) =>
    shownResults.push(results),
  );
  const makePage = (item: string) => ({ value: { page: [item], isDone: false, continueCursor: item } });
  await connection.receive();
  await connection.send({ type: "authenticated" });
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 4, value: [makePage("a")] });
  list.loadMore(1);
  const value = [makePage("a"), makePage("b")];
  await connection.send({ type: "result", id: (await connection.receive()).id, timestamp: 5, value });
  assert.deepEqual(shownResults.splice(0).at(-1), ["a", "b"]);

  client.setAuth(() => ben);
  assert.deepEqual([shownResults.flat(), list.getState().status], [[], "LoadingFirstPage"]);
});

for (const trigger of ["setAuth", "a refresh"]) {
  test(`listeners that run when ${trigger} changes the user act as the new user, and see no old result`, async (t) => {
    const { client, server, connection } = await connectToMock(t, scriptTokens(ada, ben));
    const seenValues: unknown[] = [];
    let isChanging = false;
    function handleChange(functionName: string): void {
      if (!isChanging || client.getPendingMutations().some((call) => call.functionName === functionName)) return;
      seenValues.push(...subscriptions.map((subscription) => subscription.getState().value));
      client.mutate(functionName).catch(() => undefined);
    }
    const subscriptions = [client.subscribe("m:a", {}, () => handleChange("m:onResult")), client.subscribe("m:b", {})];
    client.subscribeConnectionState(() => handleChange("m:onConnection"));
    await connection.receive();
    await connection.send({ type: "authenticated" });
    const lines = await connection.receiveMany(2);
    await connection.send(...lines.map(({ id }) => ({ type: "result", id, timestamp: 4, value: "of ada" })));

    isChanging = true;
    if (trigger === "setAuth") client.setAuth(() => ben);
    else await connection.send({ type: "authenticated", expiresInMs: 20 });
    const next = await server.accept();
    assert.equal((await next.receive())["token"], ben);
    isChanging = false;
    await next.send({ type: "authenticated" });
    const mutations = next.unreadLines.filter(({ type }) => type === "mutation").map((line) => line["function"]);
    assert.deepEqual(mutations.sort(), ["m:onConnection", "m:onResult"]);
    assert.deepEqual([connection.unreadLines, seenValues], [[], new Array(4).fill(undefined)]);
  });
}
