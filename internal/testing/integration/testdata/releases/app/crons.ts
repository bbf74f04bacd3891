import { cronJobs, internalMutation, v } from "readset/server";

export const recordRun = internalMutation({
  args: { jobName: v.string() },
  handler: (ctx, row) => ctx.db.insert("recurringRuns", row),
});

export const fail = internalMutation({
  args: {},
  handler: () => {
    throw new Error("this job always fails");
  },
});

const crons = cronJobs();
crons.interval("each second", { seconds: 1 }, "crons:recordRun", { jobName: "each second" });
crons.cron("leap day", { cron: "0 6 29 2 *", timeZone: "America/Chicago" }, "crons:recordRun", { jobName: "leap day" });
crons.interval("failing", { seconds: 1 }, "crons:fail", {});
export default crons;
