import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser } from "playwright-core";

/** Starts the browser that CHROMIUM names, or a Chromium from PATH. */
export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env["PATH"] ?? "")
    .split(delimiter)
    .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)));
  const executablePath = process.env["CHROMIUM"] ?? candidates.find((path) => existsSync(path));
  if (!executablePath) throw new Error("the browser tests need chromium on PATH, or its path in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-quic"] });
}
