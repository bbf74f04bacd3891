import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateRawSync } from "node:zlib";
import { connectToMock, makeReplyLine } from "./support/mock-server";
import { Simulation } from "./support/simulation";
import { waitUntil } from "./support/wait";

const listUrls = (count: number) => Array.from({ length: count }, (_, index) => `http://server-${index}.invalid`);

/** Connects a client on virtual time, and returns just after a heartbeat. */
async function connectInSimulation(urls: string[], isBrowser = false) {
  const simulation = new Simulation(1, { retentionMs: Infinity, isBrowser });
  const counts = { request: 0 };
  simulation.openSession = () => ({ handleLine: () => void counts.request++, close: () => undefined });
  const client = new (simulation.loadPage(new Map()).ReadsetClient)({ urls, shuffle: false, storage: null });
  const subscription = client.subscribe("m:q", {});
  await simulation.advanceTime(8020);
  return { simulation, client, subscription, counts };
}

for (const [name, urlCount, silentDialCount, isBrowser] of [
  ["a zone of silent servers", 12, 3, false],
  ["a silent server behind one URL", 1, 9, false],
  ["a silent server behind one URL, in a browser", 1, 3, true],
] as const) {
  test(`a client passes ${name} within 1.7 s`, async () => {
    const { simulation, counts } = await connectInSimulation(listUrls(urlCount), isBrowser);
    simulation.silentSocketCount = 1 + silentDialCount;
    await simulation.advanceTime(1700);
    assert.deepEqual([counts.request, simulation.dialedUrls.length], [2, 2 + silentDialCount]);
  });
}

test("a client stays while no server answers, and disconnects when its race ends", async () => {
  const { simulation, client, counts } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = Infinity;
  await simulation.advanceTime(2370);
  simulation.silentSocketCount = 0;
  await simulation.advanceTime(10_430);
  assert.equal(counts.request, 1);
  simulation.silentSocketCount = Infinity;
  await simulation.advanceTime(10_000);
  assert.equal(client.getConnectionState().status, "connected");
  await simulation.advanceTime(1100);
  assert.match(String(client.getConnectionState().error), /sent nothing/);
});

test("a client leaves a socket that delivers nothing to the server after a long silence", async () => {
  const { simulation, client, counts } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = Infinity;
  simulation.stalledUplinkCount = 1;
  void client.mutate("m:claim", {});
  await simulation.advanceTime(7000);
  simulation.silentSocketCount = 0;
  simulation.deliverMessage(JSON.stringify({ type: "heartbeat", timeMs: 8800, lagMs: 2 })); // before the next dial
  await simulation.advanceTime(1500);
  assert.equal(counts.request, 3);
  assert.equal(simulation.openSocketCount, 1);
});

test("a client stays if its ping waits in the backlog of a server that was paused", async () => {
  const { simulation } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = Infinity;
  simulation.stalledUplinkCount = 1;
  await simulation.advanceTime(7000);
  simulation.silentSocketCount = 0;
  simulation.deliverMessage("");
  const dialCount = simulation.dialedUrls.length;
  await simulation.advanceTime(3000);
  assert.equal(simulation.dialedUrls.length, dialCount);
});

test("a client stays after a long silence if the answer to its ping waits behind a download", async () => {
  const { simulation, counts } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = Infinity;
  await simulation.advanceTime(7000);
  const dialCount = simulation.dialedUrls.length;
  for (let partCount = 0; partCount < 20; partCount++) {
    simulation.deliverMessage(JSON.stringify({ type: "heartbeat", timeMs: 8100, lagMs: 2 }));
    await simulation.advanceTime(500);
  }
  simulation.deliverMessage(JSON.stringify({ type: "heartbeat", timeMs: 9100 }));
  simulation.silentSocketCount = 0;
  await simulation.advanceTime(5000);
  assert.deepEqual([counts.request, simulation.dialedUrls.length], [1, dialCount]);
});

test("a client whose dials all fail disconnects from a silent server after 3.3 s", async () => {
  const { simulation, client } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = Infinity;
  simulation.isOnline = false;
  await simulation.advanceTime(3100);
  assert.equal(client.getConnectionState().status, "connected");
  await simulation.advanceTime(200);
  assert.notEqual(client.getConnectionState().status, "connected");
});

test("a stall of the client's process is no silence", async () => {
  const { simulation } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = 1;
  simulation.delayAllEvents(1000);
  await simulation.advanceTime(2900);
  assert.equal(simulation.dialedUrls.length, 1);
  await simulation.advanceTime(200);
  assert.equal(simulation.dialedUrls.length, 2);
});

test("a client does not leave a server whose message lies unread", async () => {
  const { simulation, counts } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = 1;
  await simulation.advanceTime(1100);
  assert.deepEqual([simulation.dialedUrls.length, simulation.openSocketCount], [2, 2]);
  simulation.silentSocketCount = 0;
  simulation.runAfter(50, () => simulation.deliverMessage(""));
  simulation.blockEventLoop(300);
  await simulation.advanceTime(5000);
  assert.deepEqual([counts.request, simulation.openSocketCount], [1, 1]);
});

test("a client dials no further server while a hello lies unread", async () => {
  const { simulation } = await connectInSimulation(listUrls(3));
  simulation.deliverMessage(JSON.stringify({ type: "move", maxDelayMs: 200 }));
  await simulation.advanceTime(0);
  assert.equal(simulation.dialedUrls.length, 2);
  simulation.blockEventLoop(500);
  await simulation.advanceTime(5000);
  assert.equal(simulation.dialedUrls.length, 2);
});

for (const urlCount of [1, 36]) {
  test(`a client with ${urlCount} URLs has at most three dials open from 3 s of silence on`, async () => {
    const { simulation } = await connectInSimulation(listUrls(urlCount));
    simulation.silentSocketCount = Infinity;
    await simulation.advanceTime(3000);
    for (let elapsedMs = 0; elapsedMs < 30_000; elapsedMs += 100) {
      assert.ok(simulation.openSocketCount <= 1 + 3, `${simulation.openSocketCount} sockets after ${elapsedMs} ms`);
      await simulation.advanceTime(100);
    }
  });
}

test("a page with one URL connects if a handshake takes 6 s", async () => {
  const { simulation, client } = await connectInSimulation(listUrls(1), true);
  simulation.linkDelayMs = 6000;
  simulation.disconnectAll();
  await simulation.advanceTime(25_000);
  assert.equal(client.getConnectionState().status, "connected");
});

test("the dials of a silence wait for a busy server", async () => {
  const { simulation, client, counts } = await connectInSimulation(listUrls(2));
  simulation.silentSocketCount = 1;
  simulation.linkDelayMs = 3500;
  await simulation.advanceTime(4600);
  assert.equal(client.getConnectionState().url, listUrls(2)[1]);
  const dialCount = simulation.dialedUrls.length;
  await simulation.advanceTime(4300);
  assert.deepEqual([counts.request, simulation.dialedUrls.length], [2, dialCount]);
});

test("a silence that ends during its race delays the next race", async () => {
  const { simulation } = await connectInSimulation(listUrls(1));
  simulation.silentSocketCount = Infinity;
  const endSilenceAfter = async (durationMs: number) => {
    await simulation.advanceTime(durationMs);
    simulation.deliverMessage("");
    return simulation.dialedUrls.length;
  };
  const dialCount = await endSilenceAfter(2500);
  assert.ok(dialCount > 1);
  assert.deepEqual([await endSilenceAfter(2500), await endSilenceAfter(2500)], [dialCount, dialCount]);
});

test("a client whose races time out ends up with two dials in each, until it has connected", async () => {
  const { simulation, counts } = await connectInSimulation(listUrls(36));
  simulation.silentSocketCount = Infinity;
  await simulation.advanceTime(60_000);
  const dialCount = simulation.dialedUrls.length;
  await simulation.advanceTime(100_000);
  assert.ok(simulation.dialedUrls.length - dialCount <= 20, `${simulation.dialedUrls.length - dialCount} dials`);
  simulation.silentSocketCount = 0;
  await simulation.advanceTime(13_000);
  assert.equal(counts.request, 2);
  simulation.disconnectAll();
  simulation.silentSocketCount = 3;
  await simulation.advanceTime(5000);
  assert.equal(counts.request, 3);
});

test("known issue, expected to fail: after a silence, a client dials many servers that take 900 ms", async () => {
  const { simulation } = await connectInSimulation(listUrls(12));
  simulation.silentSocketCount = Infinity;
  await simulation.advanceTime(1900);
  assert.throws(() => assert.ok(simulation.dialedUrls.length <= 1 + 2));
});

test("a repeated move line starts a second race only after the last step of the first", async () => {
  const { simulation, client } = await connectInSimulation(listUrls(3));
  const askToMove = async () => {
    simulation.deliverMessage(JSON.stringify({ type: "move", maxDelayMs: 700 }));
    await simulation.advanceTime(200);
  };
  simulation.silentSocketCount = Infinity;
  for (let count = 0; count < 8; count++) await askToMove();
  await simulation.advanceTime(200); // each step also takes two round trips
  assert.equal(simulation.dialedUrls.length, 1 + 4);
  simulation.silentSocketCount = simulation.dialedUrls.length;
  await askToMove();
  assert.equal(client.getConnectionState().url, listUrls(3)[1]);
});

test("a move passes a late server to which a load balancer returns six dials", async () => {
  const { simulation, counts } = await connectInSimulation(listUrls(1));
  simulation.silentSocketCount = 1 + 6;
  simulation.deliverMessage(JSON.stringify({ type: "move", maxDelayMs: 200 }));
  for (let count = 0; count < 3; count++) {
    await simulation.advanceTime(500);
    simulation.deliverMessage(""); // the server is not silent
  }
  assert.equal(counts.request, 2);
});

test("a move dials three of many servers that take 900 ms", async () => {
  const { simulation } = await connectInSimulation(listUrls(12));
  simulation.silentSocketCount = Infinity;
  simulation.deliverMessage(JSON.stringify({ type: "move", maxDelayMs: 700 }));
  await simulation.advanceTime(900);
  assert.equal(simulation.dialedUrls.length, 1 + 3);
});

test("the silence timeout doubles with each silent connection, until one stays current", async () => {
  const { simulation } = await connectInSimulation(listUrls(1));
  /** Silences the connection, and returns the whole seconds until the next dial. The client then moves. */
  async function measureTimeout(): Promise<number> {
    const dialCount = (simulation.silentSocketCount = simulation.dialedUrls.length);
    let elapsedMs = 0;
    simulation.deliverMessage("");
    for (; simulation.dialedUrls.length === dialCount; elapsedMs += 100) await simulation.advanceTime(100);
    await simulation.advanceTime(300);
    return Math.floor(elapsedMs / 1000);
  }
  const timeouts = [await measureTimeout(), await measureTimeout(), await measureTimeout()];
  await simulation.advanceTime(3000);
  assert.deepEqual([...timeouts, await measureTimeout()], [1, 2, 4, 1]);
});

test("a client connects, and stays, at a round trip of 3 s", async () => {
  const { simulation, client, counts } = await connectInSimulation(listUrls(1));
  simulation.linkDelayMs = 3000;
  simulation.disconnectAll();
  await simulation.advanceTime(60_000);
  assert.deepEqual([client.getConnectionState().status, counts.request], ["connected", 2]);
});

test("a dead zone of four minutes does not make Chromium delay the next WebSocket", async () => {
  const { simulation, client } = await connectInSimulation(listUrls(3), true);
  simulation.isOnline = false;
  simulation.disconnectAll();
  await simulation.advanceTime(240_000);
  // Chromium waits up to 5 s times 2 ** (failureCount - 16), for the failures of the last four minutes.
  const failureCount = simulation.dialedUrls.length - 1;
  assert.ok(failureCount <= 10, `failureCount is ${failureCount}`);
  simulation.isOnline = true;
  await simulation.advanceTime(3100);
  assert.equal(client.getConnectionState().status, "connected");
});

test("a page connects as soon as the browser reports a network", async () => {
  const { simulation, client } = await connectInSimulation(listUrls(3), true);
  for (let outageCount = 0; outageCount < 5; outageCount++) {
    simulation.isOnline = false;
    simulation.disconnectAll();
    await simulation.advanceTime(60_000);
    simulation.isOnline = true;
    simulation.pageListeners.get("online")!();
    await simulation.advanceTime(50);
    assert.equal(client.getConnectionState().status, "connected");
  }
});

test("a paused client opens no socket, and sends its mutations once it resumes", async () => {
  const { simulation, client, subscription, counts } = await connectInSimulation(listUrls(1));
  client.pause();
  client.setAuth(undefined);
  void client.mutate("m:claim", {});
  await simulation.advanceTime(3600_000);
  assert.deepEqual([client.getConnectionState().status, subscription.getState().isStale], ["paused", true]);
  assert.equal(simulation.dialedUrls.length, 1);
  client.resume();
  client.resume();
  await simulation.advanceTime(100);
  assert.deepEqual([simulation.dialedUrls.length, counts.request], [2, 3]);
});

test("each part of a large result restarts the silence timeout", async () => {
  const { simulation, subscription } = await connectInSimulation(listUrls(3));
  simulation.silentSocketCount = 1;
  for (const part of ['{"type":"result","id":1,"timestamp":2,"value":"', ...Array<string>(60).fill("x")]) {
    simulation.deliverMessage(new TextEncoder().encode(part).buffer);
    await simulation.advanceTime(990);
  }
  simulation.deliverMessage('"}\n');
  assert.deepEqual([subscription.getState().value, simulation.dialedUrls.length], ["x".repeat(60), 1]);
  await simulation.advanceTime(1010);
  assert.equal(simulation.dialedUrls.length, 2);
});

for (const [roundTripMs, length] of [
  [350, 20],
  [900, 5000],
] as const) {
  test(`irregular updates of ${length} bytes at a round trip of ${roundTripMs} ms are never stale`, async () => {
    const { simulation, subscription } = await connectInSimulation(listUrls(1));
    simulation.linkDelayMs = roundTripMs;
    simulation.disconnectAll();
    await simulation.advanceTime(10_000);
    const dialCount = simulation.dialedUrls.length;
    for (let timestamp = 1; timestamp <= 200; timestamp++) {
      simulation.deliverMessage(JSON.stringify({ type: "result", id: 1, timestamp, value: "x".repeat(length) }));
      await simulation.advanceTime(simulation.drawInteger(800));
      assert.deepEqual([subscription.getState().timestamp, subscription.getState().isStale], [timestamp, false]);
    }
    assert.equal(simulation.dialedUrls.length, dialCount);
  });
}

test("the parts of a message are joined", async (t) => {
  const { client, connection } = await connectToMock(t);
  const subscription = client.subscribe("m:q", {});
  const { id } = await connection.receive();
  connection.socket.send(Buffer.from(`{"type":"result","id":${id},"timestamp":2,"value":"é`));
  connection.socket.send(Buffer.from("\ufeff"));
  connection.socket.send('z"}');
  assert.equal((await subscription.waitForTimestamp(2)).value, "é\ufeffz");
});

test("a reply overtakes the compressed parts of a result", async (t) => {
  const { client, connection } = await connectToMock(t);
  const [subscription, claim] = [client.subscribe("m:q", {}), client.mutate("m:claim")];
  const lines = await connection.receiveMany(2);
  const [id, claimId] = ["subscribe", "mutation"].map((name) => lines.find(({ type }) => type === name)!.id);
  const start = `{"type":"result","id":${id},"timestamp":2,"value":"${"é".repeat(5000)}`;
  connection.socket.send(Buffer.concat([Buffer.of(1), deflateRawSync(start)]));
  connection.socket.send(`\x1e${JSON.stringify(makeReplyLine(claimId, 3))}\n`);
  assert.deepEqual([(await claim).timestamp, subscription.getState().value], [3, undefined]);
  connection.socket.send('z"}\n');
  assert.equal((await subscription.waitForTimestamp(2)).value, `${"é".repeat(5000)}z`);

  connection.socket.send(Buffer.of(1, 0xff));
  connection.socket.send("\n");
  assert.match(String(await waitUntil(() => client.getConnectionState().error)), /protocol violation/);
});

test("a token is refreshed while the answer to the last one waits behind a download", async (t) => {
  let tokenCount = 0;
  const encode = (value: object) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const getToken = () => `${encode({ alg: "HS256" })}.${encode({ sub: "ann", jti: tokenCount++ })}.signature`;
  const { connection } = await connectToMock(t, { getToken });
  await connection.receive();
  await connection.send({ type: "authenticated", expiresInMs: 200 });
  const lines = await connection.receiveMany(3);
  assert.deepEqual(
    lines.map(({ type }) => type),
    ["authenticate", "authenticate", "authenticate"],
  );
});
