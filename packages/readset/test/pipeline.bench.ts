// Times a claim that waits behind 200 GPS points, in Chromium, at a round trip of 150 ms:
//
//   npm run bench:pipeline -- [OTHER_CHECKOUT]
//
// With another checkout, it alternates between the two clients.

import { build } from "esbuild";
import assert from "node:assert/strict";
import { join } from "node:path";
import type * as Library from "readset/client";
import { launchBrowser } from "./support/browser";
import { REPOSITORY, startCluster } from "./support/cluster";
import { startProxy } from "./support/proxy";

const ROUND_TRIP_MS = 150;
const REPEAT_COUNT = 3;

declare const readset: typeof Library;

/** Runs in the page. */
async function timeClaim({ urls, truck, pointCount }: { urls: string; truck: string; pointCount: number }) {
  const client = new readset.ReadsetClient({ urls });
  const board = await client.query("loads:loadBoard", { depot: "000-D00" });
  const load = (board.value as { loads: { id: string }[] }).loads[0]!.id;
  const since = Date.now();
  const start = performance.now();
  for (let index = 0; index < pointCount; index++) {
    const point = {
      truck,
      recordedAt: since + index,
      latitude: 40,
      longitude: -100,
      speed: 55,
      telemetry: "x".repeat(200),
    };
    void client.mutate("routes:recordCheckpoint", point);
  }
  const claim = await client.mutate("loads:claimLoad", { load, truck });
  const elapsedMs = Math.round(performance.now() - start);
  const history = await client.query("fleet:truckHistory", { truck, since });
  client.close();
  return {
    elapsedMs,
    claim: claim.value,
    storedCount: (history.value as { checkpointTimes: [] }).checkpointTimes.length,
  };
}

const cluster = await startCluster("demo", "--traffic=false");
const [proxy, browser] = [await startProxy(cluster.urls[0]!, ROUND_TRIP_MS), await launchBrowser()];
try {
  const pageUrl = (await cluster.waitForOutput(/is live at (\S+)/))[1]!;
  let truckNumber = 0;
  for (let repeat = 0; repeat < REPEAT_COUNT; repeat++) {
    for (const checkout of [REPOSITORY, ...process.argv.slice(2)]) {
      const { outputFiles } = await build({
        entryPoints: [join(checkout, "packages/readset/src/client/index.ts")],
        nodePaths: [join(REPOSITORY, "node_modules")],
        bundle: true,
        globalName: "readset",
        write: false,
      });
      for (const pointCount of [0, 200]) {
        const page = await browser.newPage();
        await page.goto(`${pageUrl}/config.json`);
        await page.addScriptTag({ content: outputFiles[0]!.text });
        const truck = `000-T${String(truckNumber++).padStart(4, "0")}`;
        const { elapsedMs, ...outcome } = await page.evaluate(timeClaim, { urls: proxy.url, truck, pointCount });
        assert.deepEqual(outcome, { claim: "claimed", storedCount: pointCount });
        console.log(`${checkout}: a claim behind ${pointCount} points took ${elapsedMs} ms`);
        await page.close();
      }
    }
  }
} finally {
  await browser.close();
  proxy.close();
  await cluster.stop();
}
