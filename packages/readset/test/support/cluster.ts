import { execFile, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { waitUntil } from "./wait";

export const REPOSITORY = fileURLToPath(new URL("../../../..", import.meta.url));

export const runCommand = promisify(execFile);

interface Manifest {
  nodes: { role: string; pid: number; address: string; url?: string }[];
  adminTokenFile: string;
  jwtSecretFile: string;
}

/** On Linux, a SIGSTOP returns once the process has stopped. Its threads run on until one is scheduled to take the signal. */
export function sendSignal(pid: number, signal: NodeJS.Signals): void {
  process.kill(pid, signal);
  if (signal !== "SIGSTOP" || process.platform !== "linux") return;
  while (!/^State:\s+[TZ]/m.test(readFileSync(`/proc/${pid}/status`, "utf8")));
}

/** Builds readset and runs one of its commands that start a cluster of processes on loopback. */
export async function startCluster(...commandArguments: string[]) {
  const directory = await mkdtemp(join(tmpdir(), "readset-test-"));
  const [binary, dataDirectory] = [join(directory, "readset"), join(directory, "data")];
  await runCommand("go", ["build", "-o", binary, "./cmd/readset"], { cwd: REPOSITORY });
  const child = spawn(binary, [commandArguments[0]!, `--data-dir=${dataDirectory}`, ...commandArguments.slice(1)]);
  const exit = once(child, "exit");
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (data: Buffer) => (output += data.toString()));

  async function stop() {
    child.kill("SIGTERM");
    await exit;
    await rm(directory, { recursive: true });
  }
  function waitWhileRunning<T>(check: () => T) {
    return waitUntil(() => {
      if (child.exitCode !== null) throw new Error(`readset exited with status ${child.exitCode}`);
      return check();
    }).catch(async (cause: unknown) => {
      await stop();
      throw new Error(`readset did not start:\n${output}`, { cause });
    });
  }

  const manifestFile = join(dataDirectory, "cluster.json");
  await waitWhileRunning(() => existsSync(manifestFile));
  const manifest = JSON.parse(await readFile(manifestFile, "utf8")) as Manifest;
  const jwtSecret = (await readFile(manifest.jwtSecretFile, "utf8")).trim();
  const servers = manifest.nodes.filter((node) => node.role === "server");
  const storageNodes = manifest.nodes.filter((node) => node.role === "storage");
  return {
    binary,
    urls: servers.map((server) => server.url!),
    adminToken: (await readFile(manifest.adminTokenFile, "utf8")).trim(),
    signalServer: (index: number, signal: NodeJS.Signals) => sendSignal(servers[index]!.pid, signal),
    signalStorageNode: (index: number, signal: NodeJS.Signals) => sendSignal(storageNodes[index]!.pid, signal),
    storageAddresses: storageNodes.map((node) => node.address),
    deploy: (app: string) =>
      runCommand(binary, [
        "deploy",
        "--app",
        app,
        "--url",
        servers[0]!.url!,
        "--admin-token-file",
        manifest.adminTokenFile,
      ]),
    signToken: (subject: string, lifetimeSeconds = 3600) => makeToken(subject, lifetimeSeconds, jwtSecret),
    waitForOutput: (pattern: RegExp) => waitWhileRunning(() => pattern.exec(output)),
    stop,
  };
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

/** Starts three storage nodes and `serverCount` servers with the app in test/app. */
export function startTestApp(serverCount: number): Promise<Cluster> {
  const app = join(REPOSITORY, "packages/readset/test/app");
  return startCluster("cluster", "up", "--app", app, "--storage-nodes=3", `--subscription-servers=${serverCount}`);
}

export function makeToken(subject: string, lifetimeSeconds: number, secret: string): string {
  const parts = [{ alg: "HS256" }, { sub: subject, exp: Math.ceil(Date.now() / 1000) + lifetimeSeconds }];
  const content = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${content}.${createHmac("sha256", secret).update(content).digest("base64url")}`;
}
