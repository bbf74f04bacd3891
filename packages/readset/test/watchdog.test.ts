import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { dialBestServer, type DialedSocket } from "../src/client/dial";
import { Path } from "../src/client/path";
import { ServerList } from "../src/client/servers";
import { Watchdog } from "../src/client/watchdog";

const STEP_MS = 5;

/** Returns the simulated time from a server's last message until the client leaves it. */
async function measureLeaveMs(t: TestContext, estimateMs: number, roundTripMs: number, probeDelayMs: number) {
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  const sleep = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));
  const path = new Path();
  path.recordHandshake(2 * estimateMs);
  const probe = {
    isOpen: true,
    handshakeMs: 2 * roundTripMs + probeDelayMs,
    close: () => undefined,
    async measureRoundTrip() {
      const { id } = path.createPing();
      await sleep(roundTripMs);
      path.recordPong(id);
      return true;
    },
  };
  let leaveMs: number | undefined;
  const watchdog = new Watchdog(path);
  watchdog.start({
    heartbeatIntervalMs: 800,
    sendPing() {
      const { id } = path.createPing();
      if (nowMs === 0) void sleep(roundTripMs).then(() => path.recordPong(id));
    },
    probeNextServer: () => sleep(probe.handshakeMs).then(() => probe as unknown as DialedSocket),
    leaveServer: () => (leaveMs = nowMs),
  });
  watchdog.recordMessage();
  while (leaveMs === undefined && nowMs < 60_000) {
    nowMs += STEP_MS;
    t.mock.timers.tick(STEP_MS);
    await new Promise(setImmediate);
  }
  return leaveMs ?? Infinity;
}

for (const [name, estimateMs, roundTripMs, probeDelayMs, minMs, maxMs] of [
  ["a good path", 5, 5, 0, 1050, 1100],
  ["a mobile path", 220, 220, 0, 7050, 7600],
  ["a path that became mobile", 5, 220, 0, 7050, 7400],
  ["a good path to a busy next server", 5, 5, 400, 1450, 1500],
  ["no path to any server", 5, 5, 60_000, 3250, 3300],
] as const) {
  test(`the time to leave a silent server suits ${name}`, async (t) => {
    const leaveMs = await measureLeaveMs(t, estimateMs, roundTripMs, probeDelayMs);
    assert.ok(leaveMs >= minMs && leaveMs <= maxMs, `left after ${leaveMs} ms`);
  });
}

test("a fast ping ends the allowance of a slow handshake", async (t) => {
  assert.ok((await measureLeaveMs(t, 220, 5, 0)) <= 1100);
});

test("three failed dials in a row allow a slower handshake", async () => {
  const [path, servers] = [new Path(), new ServerList(["http://127.0.0.1:1"], {})];
  for (const expectedMs of [0, 0, 6000]) {
    await assert.rejects(dialBestServer(servers, servers.first, false, path, AbortSignal.abort()));
    assert.equal(path.allowanceMs, expectedMs);
  }
  path.recordHandshake(10);
  assert.equal(path.allowanceMs, 0);
});
