// Install the package "readset", tsx and @types/node, and run "npm test". A file with a second dot is not deployed.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createApi, readsetTest } from "readset/test";

const api = createApi<{ loads: typeof import("./loads") }>();

test("of two trucks that claim a load, exactly one gets it", async () => {
  const t = await readsetTest();
  const id = await t.mutation(api.loads.post, { destination: "Reno", rate: 2400 });
  const claims = await Promise.all(["red", "blue"].map((truck) => t.mutation(api.loads.claim, { id, truck })));
  assert.deepEqual(claims.sort(), [false, true]);
  assert.deepEqual(await t.query(api.loads.board), []);
  await t.close();
});
