// Bundles the browser code that the readset binary embeds, so that building it needs only Go: the pages of
// `readset demo`, and the client that `readset init` writes. With --check, it fails if the files are out of date.

import { build, type BuildOptions } from "esbuild";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

const isCheck = process.argv.includes("--check");

const bundles: BuildOptions[] = [
  {
    entryPoints: ["main.tsx", "style.css", "index.html"].map((name) => `examples/dispatch/web/${name}`),
    loader: { ".html": "copy" },
    outdir: "internal/tools/demo/static",
  },
  {
    entryPoints: ["main.tsx", "style.css", "index.html"].map((name) => `examples/market/web/${name}`),
    loader: { ".html": "copy" },
    outdir: "internal/tools/demo/static/market",
  },
  {
    entryPoints: ["packages/readset/src/client/index.ts"],
    banner: {
      js: '// A bundle of "readset/client" (Apache-2.0), with @noble/hashes, isows and uuid (MIT) and idb (ISC). Do not edit it.',
    },
    outfile: "internal/tools/starter/common/public/readset.js",
  },
];

for (const bundle of bundles) {
  const { outputFiles } = await build({
    ...bundle,
    absWorkingDir: fileURLToPath(new URL("..", import.meta.url)),
    bundle: true,
    minify: true,
    format: "esm",
    write: !isCheck,
  });
  for (const { path, text } of outputFiles ?? []) {
    if (text !== (await readFile(path, "utf8")))
      throw new Error(`${path} is out of date: run "npm run build:embedded"`);
  }
}
