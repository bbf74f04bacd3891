import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser } from "playwright-core";

const MISSING_BROWSER = "needs chromium on PATH, or its path in CHROMIUM";

const executablePath =
  process.env["CHROMIUM"] ??
  (process.env["PATH"] ?? "")
    .split(delimiter)
    .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)))
    .find((path) => existsSync(path));

/** Test options that skip a test if there is no browser. With CI set, the test runs and fails instead. */
export const NEEDS_BROWSER = { skip: !executablePath && !process.env["CI"] && MISSING_BROWSER };

export function launchBrowser(): Promise<Browser> {
  if (!executablePath) throw new Error(`this test ${MISSING_BROWSER}`);
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}
