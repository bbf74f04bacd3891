import { setTimeout } from "node:timers/promises";

const TIMEOUT_MS = 60_000;

/** Polls `check` until it returns something truthy, and returns that. */
export async function waitUntil<T>(check: () => T | Promise<T>): Promise<NonNullable<Exclude<T, false>>> {
  for (const deadline = process.uptime() + TIMEOUT_MS / 1000; process.uptime() < deadline; await setTimeout(5)) {
    const result = await check();
    if (result) return result as NonNullable<Exclude<T, false>>;
  }
  throw new Error(`still false after ${TIMEOUT_MS} ms: ${check.toString()}`);
}
