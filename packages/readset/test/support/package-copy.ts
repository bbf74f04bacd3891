import { build } from "esbuild";
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
import { compileFunction } from "node:vm";
import type * as ClientPackage from "readset/client";

const entryPoints = [fileURLToPath(new URL("../../src/client/index.ts", import.meta.url))];
const define = { "Date.now": "getTimeMs" };
const { outputFiles } = await build({ entryPoints, define, bundle: true, platform: "node", write: false });
const runBundle = compileFunction(outputFiles[0]!.text, ["module", "require", "getTimeMs"]) as (
  ...args: unknown[]
) => void;

/** Returns a copy of the client package with its own clock, as in another process. */
export function loadPackageCopy(clockOffsetMs = 0): typeof ClientPackage {
  const module = {} as { exports: typeof ClientPackage };
  runBundle(module, createRequire(import.meta.url), () => Date.now() + clockOffsetMs);
  return module.exports;
}
