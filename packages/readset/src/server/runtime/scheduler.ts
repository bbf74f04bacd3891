import type { ScheduledFunction, Scheduler } from "../context.js";
import { refuseExtraArguments } from "../options.js";
import type { FunctionReference } from "../reference.js";

export interface SchedulerHost {
  /** Milliseconds since the Unix epoch. */
  getTime(): number;
  /** `delayStart` is the result of `getTime` to which a delay was added, or 0 for an explicit `time`. */
  schedule(time: number, functionName: string, args: object, delayStart: number): string | Promise<string>;
  cancel(id: string): boolean | Promise<boolean>;
}

/** The server refuses a result that is not a string. */
export function getFunctionName(callee: FunctionReference | string): string {
  return typeof callee === "string" ? callee : callee?.functionName;
}

export function createScheduler(host: SchedulerHost): Scheduler {
  async function scheduleJob(time: number, delayStart: number, callee: ScheduledFunction<never>, args: object = {}) {
    return host.schedule(time, getFunctionName(callee), args, delayStart);
  }
  return {
    async runAt(time, callee, args, ...extra: []) {
      refuseExtraArguments("runAt", extra);
      return scheduleJob(Number(time), 0, callee as ScheduledFunction<never>, args);
    },
    runAfter(delayMilliseconds, callee, args, ...extra: []) {
      refuseExtraArguments("runAfter", extra);
      const now = host.getTime();
      return scheduleJob(now + Number(delayMilliseconds), now, callee as ScheduledFunction<never>, args);
    },
    async cancel(id, ...extra: []) {
      refuseExtraArguments("cancel", extra);
      return host.cancel(id);
    },
  } as Scheduler;
}
