import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";

const MISSING_BROWSER = "needs chromium on PATH, or its path in CHROMIUM";

/** A name of the loopback address on which a page is not a secure context. */
export const INSECURE_HOST = "insecure.test";

const executablePath =
  process.env["CHROMIUM"] ??
  (process.env["PATH"] ?? "")
    .split(delimiter)
    .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)))
    .find((path) => existsSync(path));

/** Test options that skip a test if there is no browser. With CI set, the test runs and fails instead. */
export const NEEDS_BROWSER = { skip: !executablePath && !process.env["CI"] && MISSING_BROWSER };

export function launchBrowser({ hasBackForwardCache = false } = {}): Promise<Browser> {
  if (!executablePath) throw new Error(`this test ${MISSING_BROWSER}`);
  return chromium.launch({
    executablePath,
    ignoreDefaultArgs: hasBackForwardCache ? ["--disable-back-forward-cache"] : [],
    args: ["--disable-quic", `--host-resolver-rules=MAP ${INSECURE_HOST} 127.0.0.1`, "--no-proxy-server"],
  });
}

/** Double-clicks `button` so slowly that its `row` is gone at the second click, which hits the row that took its place. */
export async function doubleClickSlowly(button: Locator, row: Locator): Promise<void> {
  const { mouse } = button.page();
  await button.click();
  await row.waitFor({ state: "detached" });
  await waitForAnimations(button.page());
  await mouse.down({ clickCount: 2 });
  await mouse.up({ clickCount: 2 });
}

/** A button that has moved ignores the pointer until its animation ends. */
export async function waitForAnimations(tab: Page): Promise<void> {
  await tab.waitForFunction(() => document.getAnimations().length === 0);
}

/** Presses and releases the mouse on `button`'s position right after `moveRows`, however slow the machine is. */
export async function clickAfterRowsMove(button: Locator, moveRows: () => Promise<unknown>): Promise<void> {
  const tab = button.page();
  await waitForAnimations(tab);
  await button.hover();
  const session = await tab.context().newCDPSession(tab);
  await session.send("Animation.setPlaybackRate", { playbackRate: 0 });
  await moveRows();
  await tab.mouse.down();
  await tab.mouse.up();
  await session.send("Animation.setPlaybackRate", { playbackRate: 1 });
}
