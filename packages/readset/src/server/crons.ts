import type { ScheduledFunction } from "./context.js";
import { recordDeclarations, refuseExtraArguments, refuseOptions } from "./options.js";

/** A duration, as the sum of its parts. */
export interface Interval {
  readonly seconds?: number;
  readonly minutes?: number;
  readonly hours?: number;
  readonly days?: number;
}

/** A cron expression of five fields, in UTC or in an IANA time zone such as "America/Chicago". */
export type CronSchedule = string | { readonly cron: string; readonly timeZone: string };

/** A recurring job in the server's format. */
export type RecurringJob = { name: string; functionName: string; args: object } & (
  { intervalMilliseconds: number } | { cron: string; timeZone: string }
);

/** The recurring jobs of an app. A deploy starts those that a module exports, and stops all others. */
export interface Crons {
  /** Runs a mutation or an action at each multiple of `interval` since the Unix epoch. */
  interval<Args extends object>(
    name: string,
    interval: Interval,
    mutation: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): void;
  /** Runs a mutation or an action at the times that match `schedule`, such as "0 6 * * 1-5". */
  cron<Args extends object>(
    name: string,
    schedule: CronSchedule,
    mutation: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): void;
}

/** What the runtime finds among the exports of a module. */
export interface CronsDefinition extends Crons {
  readonly readsetRecurringJobs: readonly RecurringJob[];
}

const UNIT_MILLISECONDS: Record<string, number> = { seconds: 1e3, minutes: 60e3, hours: 3600e3, days: 86400e3 };

function sumMilliseconds(name: string, interval: Interval): number {
  let sum = typeof interval === "object" ? 0 : NaN;
  for (const [unit, count] of Object.entries(interval ?? {})) {
    sum += typeof count === "number" && count >= 0 ? count * (UNIT_MILLISECONDS[unit] ?? NaN) : NaN;
  }
  if (Number.isFinite(sum)) return sum;
  throw new TypeError(`recurring job "${name}": the interval must be an object of seconds, minutes, hours or days`);
}

/** Returns an empty list of recurring jobs. Add to it in top-level code, and export it. */
export function cronJobs(...extra: []): Crons {
  refuseExtraArguments("cronJobs", extra);
  const jobs: RecurringJob[] = [];
  recordDeclarations(jobs);
  function describeCall(name: string, mutation: ScheduledFunction<any>, args: object = {}) {
    const functionName = typeof mutation === "string" ? mutation : mutation?.functionName;
    if (typeof name === "string" && typeof functionName === "string") return { name, functionName, args };
    throw new TypeError('a recurring job needs a name, a schedule, and a mutation as "module:export" or a reference');
  }
  const crons: CronsDefinition = {
    readsetRecurringJobs: jobs,
    interval(name, interval, mutation, args, ...extra: []) {
      refuseExtraArguments("interval", extra);
      jobs.push({ ...describeCall(name, mutation, args), intervalMilliseconds: sumMilliseconds(name, interval) });
    },
    cron(name, schedule, mutation, args, ...extra: []) {
      refuseExtraArguments("cron", extra);
      const { cron, timeZone, ...unknownOptions } =
        typeof schedule === "string" ? { cron: schedule, timeZone: "UTC" } : schedule;
      if (typeof cron !== "string" || typeof timeZone !== "string") {
        throw new TypeError(`recurring job "${name}": the schedule must be a string or { cron, timeZone }`);
      }
      refuseOptions("cron", unknownOptions);
      jobs.push({ ...describeCall(name, mutation, args), cron, timeZone });
    },
  };
  return crons;
}
