import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { DelayMonitor } from "../src/client/delay";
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

test("a backlog is reported only if a ping is not answered in time", (t) => {
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  const pingIds: number[] = [];
  const monitor = new DelayMonitor(
    800,
    new Path(),
    (line) => line.type === "ping" && pingIds.push(line.id),
    () => undefined,
  );
  function receiveMessages(durationMs: number, answersPings: boolean): void {
    for (const endMs = nowMs + durationMs; nowMs < endMs; nowMs += 100) {
      t.mock.timers.tick(100);
      if (answersPings) pingIds.splice(0).forEach((id) => monitor.recordPong(id));
      monitor.recordMessage(2000);
    }
  }
  receiveMessages(10_000, true);
  assert.equal(monitor.isDelayed, false);
  receiveMessages(1700, false);
  assert.equal(monitor.isDelayed, true);
});

for (const [name, isHeartbeat, gapMs, messageCount, isDelayed] of [
  ["punctual heartbeats", true, 800, 100, false],
  ["heartbeats whose delay grows", true, 900, 13, true],
  ["small updates", false, 300, 9, true],
] as const) {
  test(`a socket with only ${name} ${isDelayed ? "detects a backlog" : "sends no ping"}`, (t) => {
    let [nowMs, pingCount] = [0, 0];
    t.mock.timers.enable({ apis: ["setTimeout"] });
    t.mock.method(performance, "now", () => nowMs);
    const monitor = new DelayMonitor(
      800,
      new Path(),
      () => pingCount++,
      () => undefined,
    );
    while (nowMs < gapMs * messageCount) {
      nowMs += STEP_MS;
      t.mock.timers.tick(STEP_MS);
      if (nowMs % gapMs !== 0) continue;
      if (isHeartbeat) monitor.recordHeartbeat();
      monitor.recordMessage(20);
    }
    assert.deepEqual([monitor.isDelayed, pingCount > 0], [isDelayed, isDelayed]);
  });
}

/** Delivers a message of `length` after each of `gapsMs`, and returns the time of the first delayed state, if any. */
function findDelayTime(t: TestContext, gapsMs: number[], roundTripMs: number, length: number): number | undefined {
  let nowMs = 0;
  let delayTimeMs: number | undefined;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const clock = t.mock.method(performance, "now", () => nowMs);
  const answerPing = (id: number) => (monitor.recordPong(id), monitor.recordMessage(20));
  const monitor = new DelayMonitor(
    800,
    new Path(),
    (line) => line.type === "ping" && setTimeout(answerPing, roundTripMs, line.id),
    () => (delayTimeMs ??= nowMs),
  );
  for (const gapMs of gapsMs) {
    for (const endMs = nowMs + gapMs; nowMs < endMs; t.mock.timers.tick(STEP_MS)) nowMs += STEP_MS;
    monitor.recordMessage(length);
  }
  t.mock.timers.reset();
  clock.mock.restore();
  return delayTimeMs;
}

test("messages behind a throttled link are reported as delayed within 2 s", (t) => {
  for (let gapMs = 50; gapMs <= 1000; gapMs += 50) {
    const delayTimeMs = findDelayTime(t, Array<number>(4000 / 50).fill(gapMs), 100_000, 20);
    assert.ok(delayTimeMs! <= 1950, `delayed after ${delayTimeMs} ms with gaps of ${gapMs} ms`);
  }
});

test("irregular or large updates on a mobile path are not reported as delayed", (t) => {
  const gapsMs = Array.from({ length: 200 }, (_, index) => STEP_MS * ((index * index * 37) % 160));
  assert.equal(findDelayTime(t, gapsMs, 350, 20), undefined);
  assert.equal(findDelayTime(t, Array<number>(200).fill(100), 900, 5000), undefined);
});
