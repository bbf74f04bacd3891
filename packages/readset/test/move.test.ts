import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { ClientOptions } from "readset/client";
import { ServerList } from "../src/client/servers";
import { api } from "./api";
import { createClient, startMockServer, type MockConnection } from "./support/mock-server";
import { waitUntil } from "./support/wait";

function waitUntilClosed({ socket }: MockConnection): Promise<boolean> {
  return waitUntil(() => socket.readyState === socket.CLOSED);
}

async function connectToFirst(t: TestContext, hellos: object[], options: Partial<ClientOptions> = {}) {
  const servers = await Promise.all(hellos.map((hello) => startMockServer(t, hello)));
  const client = createClient(t, { urls: servers.map(({ url }) => url), ...options });
  client.subscribe(api.logs.read, { id: "a" });
  return { servers, client };
}

/** Resolves once the client has closed its next socket to `server`, having sent nothing on it. */
async function expectUnusedSocket(server: { accept(): Promise<MockConnection> }): Promise<void> {
  const unused = await server.accept();
  await waitUntilClosed(unused);
  assert.deepEqual(unused.unreadLines, []);
}

test("a client that has moved returns to its first server once that has room, and resumes there", async (t) => {
  const hello = { avoid: false, delayMs: 0 };
  const [first, second] = [await startMockServer(t, hello), await startMockServer(t)];
  t.mock.method(Math, "random", () => 0.5);
  const timers = t.mock.method(globalThis, "setTimeout");
  const findFailbackTimer = () => timers.mock.calls.findLast((call) => call.arguments[1] === 40_000);
  createClient(t, { urls: [first.url, second.url] }).subscribe(api.logs.read, { id: "a" });
  const original = await first.accept();
  const { id } = await original.receive();
  assert.equal(findFailbackTimer(), undefined);
  await original.send({ type: "drain" });

  const temporary = await second.accept();
  await temporary.receive();
  for (const state of [{ avoid: true }, { avoid: false, delayMs: 201 }]) {
    Object.assign(hello, state);
    findFailbackTimer()!.arguments[0]();
    await expectUnusedSocket(first);
  }
  hello.delayMs = 0;
  findFailbackTimer()!.arguments[0]();
  const request = await (await first.accept()).receive();
  assert.deepEqual([request.type, request.id], ["subscribe", id]);
  await waitUntilClosed(temporary);
});

for (const [reason, move, worse, better] of [
  ["late", { maxDelayMs: 700 }, { delayMs: 701 }, { delayMs: 700, avoid: true }],
  ["overloaded", {}, { avoid: true }, {}],
] as const) {
  test(`a client leaves a server that is ${reason} only for a better one`, async (t) => {
    const { servers } = await connectToFirst(t, [{}, worse, better]);
    const connection = await servers[0]!.accept();
    const subscribe = await connection.receive();
    await connection.send({ type: "move", ...move });
    await expectUnusedSocket(servers[1]!);
    assert.deepEqual(await (await servers[2]!.accept()).receive(), subscribe);
    await waitUntilClosed(connection);
  });
}

for (const type of ["drain", "move"]) {
  test(`after a ${type} line, a client prefers a recovered server of higher rank`, async (t) => {
    const { servers } = await connectToFirst(t, [{}, {}, {}]);
    const original = await servers[0]!.accept();
    const subscribe = await original.receive();
    await original.send({ type: "drain" });
    const temporary = await servers[1]!.accept();
    await temporary.receive();
    const getRealTime = Date.now;
    t.mock.method(Date, "now", () => getRealTime() + 5000);
    await temporary.send({ type });
    assert.deepEqual(await (await servers[0]!.accept()).receive(), subscribe);
    assert.equal(servers[2]!.countConnections(), 0);
  });
}

test("a client returns to the server that it has lost if no other answers", async (t) => {
  const firstHello = { version: 1 };
  const { servers, client } = await connectToFirst(t, [firstHello, {}]);
  const original = await servers[0]!.accept();
  const subscribe = await original.receive();
  firstHello.version = 2;
  await original.send({ type: "drain" });
  const lost = await servers[1]!.accept();
  await lost.receive();
  const getRealTime = Date.now;
  t.mock.method(Date, "now", () => getRealTime() + 5000);
  const errors: string[] = [];
  client.subscribeConnectionState(({ error }) => error && errors.push(error.message));
  lost.socket.terminate();
  assert.deepEqual(await (await servers[1]!.accept()).receive(), subscribe);
  assert.deepEqual(errors, [`lost the connection to ${servers[1]!.url}`]);
});

for (const [ending, expectedIndex, ageMs, endConnection] of [
  ["a reset", 0, 5000, ({ socket }: MockConnection) => socket.terminate()],
  ["the reset of a new connection", 1, 0, ({ socket }: MockConnection) => socket.terminate()],
  ["a close frame", 1, 5000, ({ socket }: MockConnection) => socket.close(1001)],
] as const) {
  test(`after ${ending}, a client resumes on ${expectedIndex === 0 ? "the same" : "another"} server`, async (t) => {
    let nowMs = Date.now();
    t.mock.method(Date, "now", () => nowMs);
    const { servers } = await connectToFirst(t, [{}, {}]);
    const original = await servers[0]!.accept();
    const subscribe = await original.receive();
    nowMs += ageMs;
    endConnection(original);
    assert.deepEqual(await (await servers[expectedIndex]!.accept()).receive(), subscribe);
    assert.deepEqual(
      servers.map((server) => server.countConnections()),
      [2 - expectedIndex, expectedIndex],
    );
  });
}

test("a move passes a server that refuses", async (t) => {
  const { servers } = await connectToFirst(t, [{}, { version: 2 }, {}]);
  const connection = await servers[0]!.accept();
  const subscribe = await connection.receive();
  await connection.send({ type: "move", maxDelayMs: 700 });
  assert.deepEqual(await (await servers[2]!.accept()).receive(), subscribe);
});

for (const type of ["drain", "move"]) {
  test(`a client dials only the server that a ${type} line names`, async (t) => {
    const { servers } = await connectToFirst(t, [{}, {}, {}]);
    const connection = await servers[0]!.accept();
    const subscribe = await connection.receive();
    await connection.send({ type, servers: ["http://untrusted.invalid", servers[2]!.url] });
    assert.deepEqual(await (await servers[2]!.accept()).receive(), subscribe);
    assert.equal(servers[1]!.countConnections(), 0);
  });
}

test("a new connection avoids a server only if it has a choice", async (t) => {
  for (const expectedIndex of [0, 1]) {
    const { servers } = await connectToFirst(t, [{ avoid: true }, { avoid: expectedIndex === 0 }]);
    assert.equal((await (await servers[expectedIndex]!.accept()).receive()).type, "subscribe");
    await expectUnusedSocket(servers[1 - expectedIndex]!);
  }
});

test("a token goes to an advertised server only if the app trusts it", async (t) => {
  const [trusted, untrusted] = [await startMockServer(t), await startMockServer(t)];
  const hello = { avoid: true, servers: [untrusted.url, trusted.url] };
  const { servers } = await connectToFirst(t, [hello], { getToken: () => "token" });
  assert.equal((await (await servers[0]!.accept()).receive()).type, "authenticate");
  assert.equal(trusted.countConnections(), 0);

  await connectToFirst(t, [hello], { getToken: () => "token", isTrustedServer: (url) => url.origin === trusted.url });
  assert.equal((await (await trusted.accept()).receive()).type, "authenticate");
  assert.equal(untrusted.countConnections(), 0);
});

test("setAffinityKey moves the client to the server of the new key", async (t) => {
  const { servers, client } = await connectToFirst(t, [{}, {}]);
  const subscribe = await (await servers[0]!.accept()).receive();
  const urls = servers.map(({ url }) => url);
  const keys = Array.from({ length: 100 }, (_, index) => `depot-${index}`);
  client.setAffinityKey(keys.find((affinityKey) => new ServerList(urls, { affinityKey }).first.url === urls[1]));
  assert.deepEqual(await (await servers[1]!.accept()).receive(), subscribe);
});
