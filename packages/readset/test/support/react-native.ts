// Loads the client into a context that has only the language's globals and those of React Native 0.86.

import { AbortController, AbortSignal } from "abort-controller";
import { build } from "esbuild";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";
import type * as ClientPackage from "readset/client";
import { WebSocket as NodeWebSocket } from "ws";

const { outputFiles } = await build({
  entryPoints: [fileURLToPath(new URL("../../src/client/index.ts", import.meta.url))],
  bundle: true,
  platform: "neutral",
  conditions: ["react-native"],
  format: "iife",
  globalName: "readset",
  write: false,
});

/** Like React Native's URL, it has no static `canParse`, never throws, and normalizes nothing. */
class TextualUrl {
  readonly origin: string;
  readonly pathname: string;

  constructor(url: string) {
    const segments = url.split("/");
    this.origin = segments.slice(0, 3).join("/");
    this.pathname = `/${segments.slice(3).join("/")}`;
  }
}

/** Like React Native's WebSocket, it has no `terminate`, and sends the server's own origin. */
class AppWebSocket extends NodeWebSocket {
  constructor(url: string) {
    super(url, { origin: new URL(url.replace(/^ws/, "http")).origin });
    Object.assign(this, { terminate: undefined });
  }
}

/** Each call is a new start of the app. */
export function loadInReactNative(): typeof ClientPackage {
  const globals = {
    ...{ AbortController, AbortSignal, URL: TextualUrl, WebSocket: AppWebSocket, TextEncoder },
    ...{ atob, btoa, console, queueMicrotask, clearTimeout, clearInterval },
    setTimeout: (callback: () => void, delayMs: number) => Number(setTimeout(callback, delayMs)),
    setInterval: (callback: () => void, periodMs: number) => Number(setInterval(callback, periodMs)),
    navigator: { product: "ReactNative" },
    performance: { now: () => performance.now() },
  };
  const source = `var window = globalThis, self = globalThis, global = globalThis; ${outputFiles[0]!.text}; readset`;
  return runInNewContext(source, globals) as typeof ClientPackage;
}
