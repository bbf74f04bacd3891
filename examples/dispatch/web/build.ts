// Bundles the page into the files that `readset demo` embeds. With --check, it fails if they are out of date.

import { build } from "esbuild";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

const isCheck = process.argv.includes("--check");

const { outputFiles } = await build({
  absWorkingDir: fileURLToPath(new URL(".", import.meta.url)),
  entryPoints: ["main.tsx", "style.css", "index.html"],
  loader: { ".html": "copy" },
  outdir: "../../../internal/demo/static",
  bundle: true,
  minify: true,
  format: "esm",
  write: !isCheck,
});

for (const { path, text } of outputFiles ?? []) {
  if (text !== (await readFile(path, "utf8"))) throw new Error(`${path} is out of date: run "npm run build:demo"`);
}
