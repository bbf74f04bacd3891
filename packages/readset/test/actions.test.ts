import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { runAction } from "../src/client/actions";

/** Runs an action whose requests get the error codes in turn, and aborts it once the last has been handled. */
function runWithErrors(t: TestContext, ...codes: string[]): Promise<unknown> {
  const controller = new AbortController();
  t.mock.method(globalThis, "fetch", () => {
    const code = codes.shift();
    const error = { code, message: code, retryable: code === "unavailable" };
    return Promise.resolve(Response.json({ error }, { status: 400 }));
  });
  const findTarget = () => {
    if (codes.length > 0) return { url: "http://server.invalid", token: "", timeMs: Date.now() };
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
