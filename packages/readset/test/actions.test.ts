import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ActionServer } from "../src/client/action-server";
import { runAction } from "../src/client/actions";
import { Simulation } from "./support/simulation";

/** Runs an action whose requests get the error codes in turn, and aborts it once the last has been handled. */
function runWithErrors(t: TestContext, ...codes: string[]): Promise<unknown> {
  const controller = new AbortController();
  t.mock.method(globalThis, "fetch", () => {
    const code = codes.shift();
    const error = { code, message: code, retryable: code === "unavailable" };
    return Promise.resolve(Response.json({ error }, { status: 400 }));
  });
  const findTarget = () => {
    if (codes.length > 0)
      return { url: "http://server.invalid", token: "", timeMs: Date.now(), server: new ActionServer() };
    controller.abort();
    return undefined;
  };
  const call = { function: "billing:charge", args: {} };
  return runAction(call, { findTarget, isUserKnown: () => true }, [controller.signal]);
}

test("an action is in doubt unless the record of its id confirms its last refusal", async (t) => {
  await assert.rejects(runWithErrors(t, "unavailable"), { code: "outcome_unknown" });
  await assert.rejects(runWithErrors(t, "unauthenticated"), { code: "outcome_unknown" });
  await assert.rejects(runWithErrors(t, "unavailable", "rate_limited"), { code: "rate_limited" });
  await assert.rejects(runWithErrors(t), { name: "AbortError" });
});

/** Starts an action on virtual time. Its requests end only when the test answers them, or when their signal aborts. */
async function startActionInSimulation(t: TestContext) {
  const requests: { url: string; body: unknown; sendValue(): void; startBody(): (bytes: Uint8Array | null) => void }[] =
    [];
  t.mock.method(globalThis, "fetch", (url: string, { body, signal }: RequestInit) => {
    return new Promise((resolve, reject) => {
      const startBody = () => {
        let stream!: ReadableStreamDefaultController<Uint8Array>;
        resolve(new Response(new ReadableStream<Uint8Array>({ start: (controller) => void (stream = controller) })));
        signal!.addEventListener("abort", () => stream.error(new Error("aborted")));
        return (bytes: Uint8Array | null) => (bytes === null ? stream.close() : stream.enqueue(bytes));
      };
      requests.push({ url, body, sendValue: () => resolve(Response.json({ value: url.split("?")[0] })), startBody });
      signal!.addEventListener("abort", () => reject(new Error("aborted")));
    });
  });
  const simulation = new Simulation(1, { retentionMs: Infinity });
  simulation.openSession = () => ({ handleLine: () => undefined, close: () => undefined });
  const urls = ["http://first.invalid", "http://second.invalid"];
  const client = new (simulation.loadPage(new Map()).ReadsetClient)({ urls, shuffle: false, storage: null });
  const reply = client.action("m:a", {});
  await simulation.advanceTime(1000);
  return { simulation, client, requests, reply };
}

test("an action is repeated with its id after its server falls silent", async (t) => {
  const { simulation, requests, reply } = await startActionInSimulation(t);
  simulation.silentSocketCount = 1;
  await simulation.advanceTime(15_000);
  assert.equal(requests.length, 2);
  assert.equal(requests[1]!.body, requests[0]!.body);
  requests[1]!.sendValue();
  assert.equal((await reply).value, "http://second.invalid/v1/action");
});

for (const isAnswered of [true, false]) {
  test(`heartbeats keep an action after a silence, until ${isAnswered ? "its answer" : "they stop"}`, async (t) => {
    const { simulation, requests, reply } = await startActionInSimulation(t);
    assert.equal(requests[0]!.url, "http://first.invalid/v1/action?heartbeats=true");
    const sendBytes = requests[0]!.startBody();
    simulation.silentSocketCount = 1;
    for (let count = 0; count < 30; count++) {
      await simulation.advanceTime(2000);
      sendBytes(Buffer.from(" "));
    }
    await simulation.advanceTime(9000);
    assert.deepEqual([requests.length, simulation.dialedUrls.length > 1], [1, true]);
    if (isAnswered) {
      for (const byte of Buffer.from(`{"value":"é"}`)) sendBytes(Uint8Array.of(byte));
      sendBytes(null);
    } else {
      await simulation.advanceTime(2000);
      assert.equal(requests[1]?.body, requests[0]!.body);
      requests[1]!.sendValue();
    }
    assert.match((await reply).value as string, isAnswered ? /^é$/ : /action$/);
  });
}

// A buffering proxy or React Native delivers the heartbeats of a healthy server only with its answer.
test("known issue, expected to fail: without heartbeats, a silence ends an action on another server", async (t) => {
  const { simulation, requests, reply } = await startActionInSimulation(t);
  const outcome = reply.then(
    () => "value",
    (error: { code: string }) => error.code,
  );
  simulation.silentSocketCount = 1;
  await simulation.advanceTime(25_000);
  requests[0]!.sendValue();
  const sendBytes = requests[1]?.startBody(); // the action has started, so a repeated request gets no result
  sendBytes?.(Buffer.from(`{"error":{"code":"outcome_unknown","message":"the action has started"}}`));
  sendBytes?.(null);
  assert.equal(await outcome, "outcome_unknown", 'the fix must make this "value"');
});

test("an action reads a response that has no stream", async (t) => {
  t.mock.method(globalThis, "fetch", () => Promise.resolve({ ok: true, json: () => Promise.resolve({ value: 1 }) }));
  const findTarget = () => ({ url: "http://server.invalid", token: "", timeMs: 1, server: new ActionServer() });
  const reply = await runAction({ function: "m:a", args: {} }, { findTarget, isUserKnown: () => true }, []);
  assert.deepEqual(reply, { value: 1 });
});

test("an action keeps its answer across a lost connection or a short silence", async (t) => {
  for (const isSilent of [false, true]) {
    const { simulation, client, requests, reply } = await startActionInSimulation(t);
    if (isSilent) simulation.silentSocketCount = 1;
    else simulation.disconnectAll();
    await simulation.advanceTime(isSilent ? 5000 : 30_000);
    assert.deepEqual([requests.length, simulation.dialedUrls.length > 1], [1, true]);
    requests[0]!.sendValue();
    assert.equal((await reply).value, "http://first.invalid/v1/action");
    client.close();
  }
});

for (const [fault, deadlineMs] of [
  ["silent", 31_000],
  ["refusing", 3660_000],
] as const) {
  test(`an action is repeated after a server that the client has left is ${fault}`, async (t) => {
    const { simulation, client, requests, reply } = await startActionInSimulation(t);
    simulation.deliverMessage(JSON.stringify({ type: "move" }));
    await simulation.advanceTime(1000);
    simulation.hostFaults.set("first.invalid", "avoided");
    await simulation.advanceTime(400_000);
    assert.deepEqual([client.getConnectionState().url, requests.length], ["http://second.invalid", 1]);
    simulation.hostFaults.set("first.invalid", fault);
    await simulation.advanceTime(deadlineMs);
    assert.equal(requests[1]?.body, requests[0]!.body);
    requests[1]!.sendValue();
    assert.equal((await reply).value, "http://second.invalid/v1/action");
  });
}

test("an action keeps its answer for an hour on a server that refuses dials", async (t) => {
  const { simulation, requests, reply } = await startActionInSimulation(t);
  simulation.hostFaults.set("first.invalid", "refusing");
  simulation.disconnectAll();
  await simulation.advanceTime(3600_000);
  assert.equal(requests.length, 1);
  requests[0]!.sendValue();
  assert.equal((await reply).value, "http://first.invalid/v1/action");
});

test("a server that the client has left is dialed only for the pending actions of an active client", async (t) => {
  const { simulation, client, requests, reply } = await startActionInSimulation(t);
  client.pause();
  await simulation.advanceTime(60_000);
  requests[0]!.sendValue();
  await reply;
  client.resume();
  await simulation.advanceTime(60_000);
  assert.equal(simulation.dialedUrls.length, 2);
});
