import type { ScheduledFunction, Scheduler } from "../context.js";
import { refuseExtraArguments } from "../options.js";
import type { FunctionReference } from "../reference.js";

export interface SchedulerHost {
  /** Milliseconds since the Unix epoch. */
  getTime(): number;
  schedule(time: number, functionName: string, args: object): string | Promise<string>;
  cancel(id: string): boolean | Promise<boolean>;
}

/** The server refuses a result that is not a string. */
export function getFunctionName(callee: FunctionReference | string): string {
  return typeof callee === "string" ? callee : callee?.functionName;
}

export function createScheduler(host: SchedulerHost): Scheduler {
  async function runAt(time: number | Date, callee: ScheduledFunction<never>, args: object = {}, ...extra: []) {
    refuseExtraArguments("runAt", extra);
    return host.schedule(Number(time), getFunctionName(callee), args);
  }
  return {
    runAt,
    runAfter(delayMilliseconds, callee, args, ...extra: []) {
      refuseExtraArguments("runAfter", extra);
      return runAt(host.getTime() + Number(delayMilliseconds), callee as ScheduledFunction<never>, args);
    },
    async cancel(id, ...extra: []) {
      refuseExtraArguments("cancel", extra);
      return host.cancel(id);
    },
  } as Scheduler;
}
