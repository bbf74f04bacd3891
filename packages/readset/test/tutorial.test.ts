// Follows docs/tutorial.md outside the checkout, with the commit at HEAD as the installed version.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Browser } from "playwright-core";
import { launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, runCommand } from "./support/cluster";
import { waitUntil } from "./support/wait";

const DOCUMENTED_URL = "http://127.0.0.1:7411";
const SERVER_COMMAND = /^(readset dev|go run \. dev|readset cluster up .*)\n/m;

const tutorial = await readFile(join(REPOSITORY, "docs/tutorial.md"), "utf8");
let root: string, browser: Browser;

/** The reader's shell. npm's variables for this repository's own scripts must not reach it. */
let environment: NodeJS.ProcessEnv = {
  ...Object.fromEntries(Object.entries(process.env).filter(([name]) => !/^(npm_|NODE_TEST|TSX_)/.test(name))),
  REPOSITORY_URL: pathToFileURL(REPOSITORY).href.replace(/\/$/, ""),
  READSET_LISTEN: "127.0.0.1:0",
};
let server: { url: string; getOutput(): string; stop(): Promise<void> } | undefined;

async function runScript(script: string): Promise<string> {
  const separator = "--- environment ---";
  const { stdout } = await runCommand("bash", ["-ec", `${script}\necho '${separator}'; env -0`], {
    cwd: environment["PWD"]!,
    env: environment,
  });
  const [output, variables] = stdout.split(`${separator}\n`);
  environment = Object.fromEntries(variables!.split("\0").map((entry) => entry.split(/=(.*)/s, 2) as [string, string]));
  return output!;
}

async function stopServer(): Promise<void> {
  await server?.stop();
  server = undefined;
  delete environment["READSET_URL"];
}

async function startServer(command: string): Promise<void> {
  await stopServer();
  // The process group includes the binary that `go run` starts.
  const child = spawn("bash", ["-c", command], { cwd: environment["PWD"]!, env: environment, detached: true });
  const closed = once(child, "close");
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (data: Buffer) => (output += data.toString()));
  async function stop() {
    if (child.exitCode === null) process.kill(-child.pid!, "SIGINT");
    await closed;
  }
  server = { url: "", getOutput: () => output, stop };
  while (!/^(Serving|Press Ctrl-C)/m.test(output)) {
    assert.equal(child.exitCode, null, output);
    await Promise.race([once(child.stdout, "data"), closed]);
  }
  server.url = environment["READSET_URL"] = await waitUntil(() => /http:\/\/127\.0\.0\.1:\d+/.exec(output)?.[0]);
}

/** Saves a file, and waits until `readset dev` has reacted if the file is part of the app. */
async function saveFile(name: string, contents: string): Promise<string> {
  const file = join(environment["PWD"]!, name);
  const previousLength = server!.getOutput().length;
  await mkdir(dirname(file), { recursive: true });
  await writeFile(file, contents.replaceAll(DOCUMENTED_URL, server!.url));
  const getReaction = () => server!.getOutput().slice(previousLength);
  if (!/^_|\.test\.ts$/.test(name)) await waitUntil(() => /deployed/i.test(getReaction()));
  return getReaction();
}

/** Executes the code blocks under a heading, and returns what the commands printed. */
async function followSection(heading: string): Promise<string> {
  const section = tutorial.split(/^#+ /m).find((text) => text.startsWith(`${heading}\n`));
  assert.ok(section, `the tutorial has no section "${heading}"`);
  let output = "";
  for (const [, language, code] of section.matchAll(/^```(\w+)\n(.*?)^```/gms)) {
    if (language !== "sh") {
      assert.doesNotMatch(await saveFile(/^\/\/ (\S+)/.exec(code!)![1]!, code!), /not deployed/);
      continue;
    }
    const [script, serverCommand] = code!.split(SERVER_COMMAND);
    output += await runScript(script!.replaceAll(DOCUMENTED_URL, server?.url ?? DOCUMENTED_URL));
    if (serverCommand !== undefined) await startServer(serverCommand);
  }
  return output;
}

async function checkLivePage(): Promise<void> {
  const [poster, claimer] = [await browser.newPage(), await browser.newPage()];
  for (const tab of [poster, claimer]) {
    await tab.goto(server!.url);
    await tab.getByText("Live", { exact: true }).waitFor();
  }
  const destination = "<b>Tulsa</b>";
  await poster.getByLabel("Destination").fill(destination);
  await poster.getByLabel("Rate").fill("950");
  await poster.getByRole("button", { name: "Post" }).click();
  const row = poster.getByRole("listitem").filter({ hasText: destination });
  await row.waitFor();
  await claimer.getByRole("listitem").filter({ hasText: destination }).getByRole("button").click();
  await claimer.getByText(`is going to ${destination}`).waitFor();
  await row.waitFor({ state: "detached" });
  await Promise.all([poster.close(), claimer.close()]);
}

describe("the tutorial", NEEDS_BROWSER, () => {
  before(async () => {
    root = environment["PWD"] = await mkdtemp(join(tmpdir(), "readset-tutorial-"));
    browser = await launchBrowser();
    await followSection("Install");
  });
  after(async () => {
    await stopServer();
    await browser.close();
    await rm(root, { recursive: true });
  });

  for (const installation of ["From the git URL", "From a package that you build"]) {
    test(`TypeScript functions, with the client ${installation.replace("F", "f")}`, async () => {
      environment["PWD"] = await mkdtemp(join(root, "reader-"));
      await followSection("Start an app");
      await checkLivePage();
      assert.match(await followSection("Call functions from a terminal"), /"destination": ?"Denver"/);
      assert.match(await followSection("Add an index and a query"), /"loadCount": ?0/);

      assert.match(await saveFile("broken.ts", "\nexport const = 1;"), /^broken\.ts:2:14: .*\n.*not deployed/m);
      assert.match(await runScript("readset run loads:board"), /Denver/);
      assert.doesNotMatch(await saveFile("broken.ts", ""), /not deployed/);

      await followSection(installation);
      const race = await followSection("Race two trucks");
      assert.match(race, /won and has earned 2400/);
      assert.match(race, /lost and has earned 0/);
      await followSection("Call another service");
      assert.match(await followSection("Receive a webhook"), /^("\w+")\n\1$/m);
      assert.equal((await runScript("readset run loads:board")).match(/Omaha/g)?.length, 1);
      assert.match(await followSection("Test the app"), /pass 2\n. fail 0/);
      await followSection("Run it on a cluster");
      assert.match(await runScript(`readset run trucks:earnings '{"truck": "red"}'`), /"loadCount": ?0/);
    });
  }

  test("Go functions", async () => {
    environment["PWD"] = root;
    assert.match(await followSection("Use Go functions"), /^ok\s+board/m);
    await checkLivePage();
  });
});
