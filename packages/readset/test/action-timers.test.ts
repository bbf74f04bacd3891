import assert from "node:assert/strict";
import { test } from "node:test";
import type { ActionHost } from "../src/server/runtime/action/host.js";
import { Timers } from "../src/server/runtime/action/timers.js";

function createTimers() {
  const clock = { time: 0 };
  const host = { requireRun() {}, getElapsedTime: () => clock.time };
  return { clock, timers: new Timers(host as unknown as ActionHost) };
}

test("an action's timers run in the order of their due times, and then of their ids", () => {
  const { clock, timers } = createTimers();
  let state = 1;
  const drawInteger = (limit: number) => (state = (state * 48271) % 2147483647) % limit;
  const model = new Map<number, { id: number; dueTime: number; intervalMs: number | undefined }>();
  const stopTimer = (id: number) => {
    timers.stop(id);
    model.delete(id);
  };
  let lastId = 0;
  const runIds: number[] = [];
  for (let step = 0; step < 20_000; step++) {
    const choice = drawInteger(10);
    if (choice < 3) {
      const [delayMs, isRepeating] = [1 + drawInteger(60), drawInteger(5) === 0];
      const callback = () => {
        runIds.push(id);
        if (drawInteger(2) === 0) stopTimer(id - drawInteger(2));
      };
      const id: number = (lastId = timers.start(callback, delayMs, [], isRepeating));
      model.set(id, { id, dueTime: clock.time + delayMs, intervalMs: isRepeating ? delayMs : undefined });
    } else if (choice === 3) stopTimer(lastId - drawInteger(100));
    else if (choice === 4) clock.time++;
    else {
      const stopsIntervals = choice === 5;
      const [next] = [...model.values()]
        .filter(({ intervalMs }) => !stopsIntervals || intervalMs === undefined)
        .sort((a, b) => a.dueTime - b.dueTime || a.id - b.id);
      const expectedDelayMs = next ? Math.max(next.dueTime - clock.time, 0) : Infinity;
      assert.equal(timers.runNext(stopsIntervals), expectedDelayMs);
      assert.deepEqual(runIds.splice(0), expectedDelayMs === 0 ? [next!.id] : []);
      if (next === undefined || expectedDelayMs > 0) continue;
      if (next.intervalMs === undefined) model.delete(next.id);
      else next.dueTime = clock.time + next.intervalMs;
    }
  }
});

// The bound is on CPU time. A scan of all timers at each event would take 45 billion steps.
test("an event of an action does not visit all of its timers", () => {
  const { clock, timers } = createTimers();
  const timerCount = 300_000;
  const startUsage = process.cpuUsage();
  let runCount = 0;
  for (let index = 0; index < timerCount; index++) timers.start(() => runCount++, (index * 7919) % 1000, [], false);
  clock.time = 1000;
  while (timers.runNext(false) === 0) {
    if (runCount % 100 === 0) assert.ok(process.cpuUsage(startUsage).user < 30e6, `${runCount} timers took 30 s`);
  }
  assert.equal(runCount, timerCount);
});
