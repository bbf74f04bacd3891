import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { readsetTest } from "readset/test";
import { REPOSITORY, runCommand } from "./support/cluster";

const FILES = {
  "schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
    export default defineSchema({ pings: defineTable({ at: v.number() }).primaryKey(["at"]).expireAfter("at", { hours: 1 }) });`,
  "app.ts": `import { action, ApplicationError, internalMutation, mutation, query, v } from "readset/server";
    export const viewer = query((ctx) => ctx.auth.getUserIdentity().then((user) => user && [user.subject, user.givenName, user.carrier]));
    export const ping = internalMutation((ctx) => ctx.db.insert("pings", { at: Date.now() }));
    export const schedule = mutation((ctx) => ctx.scheduler.runAfter(1000, "app:ping"));
    export const state = query({ args: { deadline: v.number() }, clockGranularityMs: 1, handler: async (ctx, { deadline }) =>
      [ctx.isPast(deadline), Date.now() - deadline, (await ctx.db.query("pings").collect()).map(({ at }) => at - deadline)] });
    export const fail = action(() => { throw new ApplicationError("refused", { time: Date.now(), mode: process.env.MODE }) });`,
  "http.ts": `import { httpAction, httpRouter } from "readset/server";
    const http = httpRouter();
    http.route({ method: "GET", path: "/me", handler: httpAction(async (ctx) => Response.json(await ctx.runQuery("app:viewer"))) });
    export default http;`,
};

let app: string, binary: string;
before(async () => {
  app = await mkdtemp(join(tmpdir(), "readset-harness-"));
  binary = join(app, "readset");
  for (const [name, text] of Object.entries(FILES)) await writeFile(join(app, name), text);
  await runCommand("go", ["build", "-o", binary, "./cmd/readset"], { cwd: REPOSITORY });
});
after(() => rm(app, { recursive: true }));

test("identities, variables and errors", async (context) => {
  const t = await readsetTest({ app: pathToFileURL(app), binary, variables: { MODE: "test" } });
  context.after(t.close);
  const ada = t.withIdentity({ subject: "ada", givenName: "Ada", carrier: "C1" });
  assert.equal(await t.query("app:viewer"), null);
  assert.deepEqual(await ada.query("app:viewer"), ["ada", "Ada", "C1"]);
  assert.deepEqual(await (await ada.fetch("/me")).json(), ["ada", "Ada", "C1"]);
  await assert.rejects(ada.mutation("app:ping"), { code: "not_found" });
  assert.equal(await t.asAdmin().mutation("app:ping"), t.now());
  await assert.rejects(t.action("app:fail"), { message: "refused", data: { time: t.now(), mode: "test" } });
  await assert.rejects(t.advanceTime(-1), /whole number of milliseconds/);
});

test("advanceTime drives jobs, the clock of queries and expiry", async (context) => {
  const t = await readsetTest({ app, binary });
  context.after(t.close);
  const deadline = t.now() + 1000;
  await t.mutation("app:schedule");
  assert.equal(Date.parse((await t.listJobs())[0]!.dueTime!), deadline);
  const steps = [
    [999, [false, -1, []]],
    [1, [true, 0, [0]]],
    [3_599_999, [true, 3_599_999, [0]]],
    [1, [true, 3_600_000, []]],
  ] as const;
  for (const [milliseconds, expected] of steps) {
    await t.advanceTime(milliseconds);
    assert.deepEqual(await t.query("app:state", { deadline }), expected);
  }
});

test("a failure to start names its cause", async () => {
  await assert.rejects(readsetTest({ app, binary: join(app, "absent") }), /set READSET_BINARY/);
  await assert.rejects(readsetTest({ app: join(REPOSITORY, "scripts"), binary }), /it has no schema.ts/);
});
