import assert from "node:assert/strict";
import { test } from "node:test";
import { api } from "./api";
import { createClient, startMockServer } from "./support/mock-server";
import { waitUntil } from "./support/wait";

test("a client that has moved returns to its first server, and resumes there", async (t) => {
  const [first, second] = [await startMockServer(t), await startMockServer(t)];
  t.mock.method(Math, "random", () => 0.5);
  const timers = t.mock.method(globalThis, "setTimeout");
  const findFailbackTimer = () => timers.mock.calls.find((call) => call.arguments[1] === 40_000);
  createClient(t, { urls: [first.url, second.url] }).subscribe(api.logs.read, { id: "a" });
  const original = await first.accept();
  const { id } = await original.receive();
  assert.equal(findFailbackTimer(), undefined);
  await original.send({ type: "drain" });

  const temporary = await second.accept();
  await temporary.receive();
  findFailbackTimer()!.arguments[0]();
  const request = await (await first.accept()).receive();
  assert.deepEqual([request.type, request.id], ["subscribe", id]);
  await waitUntil(() => temporary.socket.readyState === temporary.socket.CLOSED);
});
