import { build } from "esbuild";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";

/** Bundles a file of test/page, serves it on loopback, and returns its URL. */
export async function servePage(t: TestContext, file: string): Promise<string> {
  const entryPoints = [fileURLToPath(new URL(`../page/${file}`, import.meta.url))];
  // The annotation sideEffects of package.json would remove the imports of single-dial.ts.
  const { outputFiles } = await build({ entryPoints, bundle: true, write: false, ignoreAnnotations: true });
  const server = createServer((request, response) => {
    const isScript = request.url === "/main.js";
    response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? outputFiles[0]!.text : '<div id="root"></div><script src="/main.js"></script>');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
