// Compiles app.ts as Metro would, runs it in the Hermes engine, and carries its sockets.

import { build } from "esbuild";
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { WebSocket } from "ws";
import { startTestApp } from "../support/cluster";
import type { HostCommand, HostEvent } from "./globals";

const require = createRequire(import.meta.url);

async function compileApp(): Promise<string> {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("app.ts", import.meta.url))],
    bundle: true,
    platform: "neutral",
    mainFields: ["main"],
    conditions: ["react-native"],
    format: "iife",
    write: false,
  });
  const babel = require("@babel/core") as { transformSync(code: string, options: object): { code: string } };
  // The profile "default" also compiles the classes and block scopes that this release of Hermes lacks.
  const options = { enableBabelRuntime: false, unstable_transformProfile: "default", dev: false };
  const presets = [[require.resolve("@react-native/babel-preset"), options]];
  return babel.transformSync(outputFiles[0]!.text, { presets, filename: "app.js", compact: true }).code;
}

/** Returns a literal in ASCII. */
function formatLiteral(value: unknown): string {
  const escapeUnit = (unit: string) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return (JSON.stringify(value) ?? "undefined").replace(/[\x7f-\uffff]/g, escapeUnit);
}

test("the client works in Hermes", { timeout: 300_000 }, async (t) => {
  const [code, cluster] = await Promise.all([compileApp(), startTestApp(2)]);
  const directory = process.platform === "darwin" ? "osx-bin" : "linux64-bin";
  const hermes = spawn(require.resolve(`hermes-engine-cli/${directory}/hermes`), ["-prompt=", "-w"]);
  const dispatch = (event: HostEvent) => hermes.stdin.write(`dispatch(${formatLiteral(event)})\n`);
  const sockets: WebSocket[] = [];
  const ticker = setInterval(dispatch, 5);
  t.after(async () => {
    clearInterval(ticker);
    for (const socket of sockets) socket.removeAllListeners("close").terminate();
    hermes.stdin.end();
    cluster.urls.forEach((_, index) => cluster.signalServer(index, "SIGCONT"));
    await cluster.stop();
  });
  const settings = { urls: cluster.urls, token: cluster.signToken("zoë") };
  hermes.stdin.write(`var settings = ${formatLiteral(settings)}; void (0, eval)(${formatLiteral(code)})\n`);

  for await (const line of createInterface(hermes.stdout)) {
    if (line === "undefined") continue; // the value of each line
    assert.ok(line.startsWith("@"), line);
    const command = JSON.parse(line.slice(1)) as HostCommand;
    switch (command.type) {
      case "open": {
        const { socketId } = command;
        sockets[socketId] = new WebSocket(command.url)
          .on("message", (data: Buffer, isBinary) => dispatch({ socketId, data: isBinary ? [...data] : String(data) }))
          .on("error", () => undefined) // "close" follows
          .on("close", () => dispatch({ socketId }));
        break;
      }
      case "send":
        sockets[command.socketId]!.send(command.text);
        break;
      case "close":
        sockets[command.socketId]!.close();
        break;
      case "freeze":
        cluster.signalServer(cluster.urls.indexOf(command.url), "SIGSTOP");
        break;
      case "outcome":
        await t.test(command.name, () => assert.equal(command.error, undefined));
        break;
      case "end":
        return;
    }
  }
  assert.fail("Hermes ended before the last check");
});
