// Commands and pages behind real proxies, with the configurations of docs/proxies.md.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer as createHttpServer, type IncomingMessage } from "node:http";
import { connect as connectHttp2, type Settings } from "node:http2";
import { get, request as requestHttps } from "node:https";
import { connect, createServer, type AddressInfo } from "node:net";
import { tmpdir, userInfo } from "node:os";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, test, type TestContext } from "node:test";
import { WebSocket } from "ws";
import { INSECURE_HOST, launchBrowser, NEEDS_BROWSER } from "./support/browser";
import { REPOSITORY, runCommand, startTestApp, type Cluster } from "./support/cluster";
import { waitUntil } from "./support/wait";

interface ProxySetup {
  name: string;
  program: "nginx" | "haproxy";
  configuration: string;
  /** PORT stands for the proxy's port. */
  url: string;
  /** The name under which a browser reaches the proxy. */
  pageHost: string;
  isMinimal?: boolean;
}

const MANUAL = await readFile(join(REPOSITORY, "docs/proxies.md"), "utf8");
const readConfiguration = (program: string): string => MANUAL.split("```" + program)[1]!.split("```")[0]!;

const SETUPS: ProxySetup[] = [
  {
    name: "nginx",
    program: "nginx",
    configuration: readConfiguration("nginx"),
    url: "https://127.0.0.1:PORT",
    pageHost: "127.0.0.1",
  },
  {
    name: "nginx that replaces Host",
    program: "nginx",
    configuration: readConfiguration("nginx").replace("proxy_set_header Host $http_host;", ""),
    url: "https://127.0.0.1:PORT",
    pageHost: INSECURE_HOST,
  },
  {
    name: "HAProxy",
    program: "haproxy",
    configuration: readConfiguration("haproxy"),
    url: "https://127.0.0.1:PORT",
    pageHost: "127.0.0.1",
  },
  {
    name: "nginx with its defaults, under a path",
    program: "nginx",
    configuration: "server { listen 0.0.0.0:443; location /db/ { proxy_pass http://10.0.0.1:7411/; } }",
    url: "http://127.0.0.1:PORT/db",
    pageHost: "127.0.0.1",
    isMinimal: true,
  },
];

const missingProgram = ["nginx", "haproxy", "openssl"].find((program) => spawnSync(program, ["-v"]).error);
const skip = NEEDS_BROWSER.skip || (missingProgram && !process.env["CI"] ? `needs ${missingProgram} on PATH` : false);

let cluster: Cluster, directory: string, certificateFile: string;

async function findFreePort(): Promise<number> {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const { port } = listener.address() as AddressInfo;
  await once(listener.close(), "close");
  return port;
}

function sendRawRequest(port: number, request: string): Promise<string> {
  const socket = connect(port, "127.0.0.1");
  socket.write(`${request}\r\n\r\n`);
  return text(socket);
}

/** Runs the proxy on loopback, in front of `serverUrls`, and returns its URL. */
async function startProxy(t: TestContext, setup: ProxySetup, serverUrls = cluster.urls): Promise<string> {
  const { program, configuration, url } = setup;
  const [port, file] = [await findFreePort(), join(directory, "proxy.conf")];
  const local = configuration
    .replace("0.0.0.0:443", `127.0.0.1:${port}`)
    .replace(/10\.0\.0\.(\d):7411/g, (_, serverNumber) => new URL(serverUrls[serverNumber - 1]!).host)
    .replaceAll("/etc/readset/site.pem", certificateFile);
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`);
  const nginxText = `daemon off; user ${userInfo().username}; pid nginx.pid; events {}
    http { access_log off; ${paths.join(" ")} ${local} }`;
  await writeFile(file, program === "nginx" ? nginxText : local);
  const child = spawn(program, program === "nginx" ? ["-e", "stderr", "-p", directory, "-c", file] : ["-f", file]);
  const log = text(child.stderr);
  t.after(() => (child.kill(), log));
  await waitUntil(async () => {
    if (child.exitCode !== null) throw new Error(`${program} exited: ${await log}`);
    return sendRawRequest(port, "GET / HTTP/1.0").then(
      () => true,
      ({ code }: NodeJS.ErrnoException) => code !== "ECONNREFUSED",
    );
  });
  return url.replace("PORT", String(port));
}

function runCli(url: string, ...commandArguments: string[]) {
  const env = { ...process.env, READSET_ADMIN_TOKEN: cluster.adminToken };
  return runCommand(cluster.binary, [...commandArguments, "--url", url, "--ca-file", certificateFile], {
    env,
    maxBuffer: 1 << 26,
  });
}

/** Deploys the test app with a module that holds `data`. */
async function deployWithData(url: string, data: string): Promise<void> {
  const app = join(directory, "app");
  await cp(join(REPOSITORY, "packages/readset/test/app"), app, { recursive: true });
  const source = `import { mutation, query } from "readset/server";
    const data = "${data}";
    export const measure = query({ args: {}, handler: () => data.trim().length });
    export const schedule = mutation({ args: {}, handler: (ctx) => ctx.scheduler.runAfter(1e9, "large:schedule", {}) });`;
  await writeFile(join(app, "large.ts"), source);
  const routes = `import { httpAction, httpRouter } from "readset/server";
    const http = httpRouter();
    const handler = httpAction((_, { url, headers }) => Response.json([url.split(":")[0], headers.get("X-Forwarded-For")]));
    http.route({ method: "GET", path: "/sender", handler });
    export default http;`;
  await writeFile(join(app, "http.ts"), routes);
  const schema = await readFile(join(app, "schema.ts"), "utf8");
  await writeFile(join(app, "schema.ts"), schema.replace("entries:", "note: v.optional(v.string()), entries:"));
  await runCli(url, "deploy", "--app", app);
}

async function checkCommands(url: string, { name, isMinimal }: ProxySetup): Promise<void> {
  await deployWithData(url, randomBytes(700_000).toString("hex"));
  assert.equal((await runCli(url, "run", "large:measure")).stdout, "1400000\n");
  if (isMinimal)
    await assert.rejects(deployWithData(url, randomBytes(1_200_000).toString("base64")), /client_max_body_size/);
  else {
    const request = get(`${url}/http/sender`, { ca: await readFile(certificateFile) });
    const [response] = (await once(request, "response")) as [IncomingMessage];
    assert.equal(await text(response), '["https","127.0.0.1"]');
  }

  const jobId = JSON.parse((await runCli(url, "run", "large:schedule")).stdout) as string;
  assert.ok((await runCli(url, "job", "list")).stdout.includes(jobId));
  assert.match((await runCli(url, "job", "cancel", jobId)).stdout, /Canceled 1 job/);

  // Compression does not bring the batch under 1 MiB, since its last row crosses that size.
  const rows = [...new Array<number>(300).fill(2400), 600_000].map((byteCount, rank) => {
    return JSON.stringify({
      id: `${name} ${1000 + rank}`,
      entries: [],
      note: randomBytes(byteCount).toString("base64"),
    });
  });
  await writeFile(join(directory, "logs.jsonl"), rows.join("\n"));
  await runCli(url, "import", join(directory, "logs.jsonl"));
  const exported = (await runCli(url, "export", "--table", "logs")).stdout.split("\n");
  const parseRows = (lines: string[]) => lines.map((line) => JSON.parse(line) as unknown);
  assert.deepEqual(parseRows(exported.filter((line) => line.includes(`"${name} 1`))), parseRows(rows));

  const watch = runCli(url, "watch", "large:measure");
  watch.child.stdout!.once("data", () => watch.child.kill("SIGINT"));
  if (isMinimal) await assert.rejects(watch, /proxy must forward the headers Upgrade and Connection/);
  else assert.match((await watch).stdout, /"value":1400000/);
}

async function checkDashboard(t: TestContext, url: string, { name, pageHost }: ProxySetup): Promise<void> {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  async function openDashboard(route: string) {
    const tab = await browser.newPage({ ignoreHTTPSErrors: true });
    await tab.goto(`${url.replace("127.0.0.1", pageHost)}/#${route}`);
    await tab.getByLabel("Admin token").fill(cluster.adminToken);
    await tab.getByRole("button", { name: "Sign in" }).click();
    return tab;
  }
  const [data, runner] = [await openDashboard("data/tasks"), await openDashboard("functions/tasks%3Aput")];
  await runner.getByLabel("Arguments").fill(JSON.stringify({ id: name, list: "proxied", rank: 1 }));
  await runner.getByRole("button", { name: "Run mutation" }).click();
  await data.getByRole("cell", { name, exact: true }).waitFor();
  for (const report of ["overview", "storage", "queries"]) {
    const response = runner.waitForResponse(`**/admin/dashboard/${report}?*`);
    await runner.getByRole("link", { name: report }).click();
    assert.equal((await response).status(), 200);
  }
}

/** Opens WebSockets that stay until the test ends, and rejects if a handshake fails. */
async function openSockets(t: TestContext, url: string, socketCount: number): Promise<void> {
  const ca = await readFile(certificateFile);
  for (let index = 0; index < socketCount; index++) {
    const socket = new WebSocket(`${url}/v1/sync`, { ca });
    t.after(() => socket.terminate());
    await once(socket, "message");
  }
}

/** Returns the status of /readyz, or undefined if the request fails. */
function getReadinessStatus(url: string): Promise<number | undefined> {
  return fetch(`${url}/readyz`, { method: "HEAD" }).then(
    ({ status }) => status,
    () => undefined,
  );
}

describe("proxies", { skip }, () => {
  before(async () => {
    [cluster, directory] = [await startTestApp(2), await mkdtemp(join(tmpdir(), "readset-proxy-"))];
    certificateFile = join(directory, "site.pem");
    const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout -";
    await writeFile(certificateFile, (await runCommand("openssl", request.split(" "))).stdout);
  });
  after(async () => {
    await cluster.stop();
    await rm(directory, { recursive: true });
  });

  test("a server answers the health checks of load balancers", async () => {
    for (const request of [
      "GET /readyz HTTP/1.0",
      "OPTIONS /readyz HTTP/1.0",
      "OPTIONS / HTTP/1.0",
      "HEAD /healthz HTTP/1.0\r\nHost: readset",
    ]) {
      assert.match(await sendRawRequest(Number(new URL(cluster.urls[0]!).port), request), /^HTTP\/1.0 200/, request);
    }
  });

  for (const setup of SETUPS) {
    test(`commands and the dashboard work behind ${setup.name}`, async (t) => {
      const url = await startProxy(t, setup);
      await checkCommands(url, setup);
      await checkDashboard(t, url, setup);
    });
  }

  test("nginx sends an HTTP action to another server only if the first has received nothing", async (t) => {
    const bodies: string[] = [];
    const server = createHttpServer((request, response) => {
      void text(request).then((body) => {
        bodies.push(`${request.method} ${request.url} ${body}`);
        if (request.url === "/http/crash") response.destroy();
        else response.end();
      });
    }).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    const liveUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const sendPut = async (url: string) => {
      const sent = requestHttps(url, { method: "PUT", rejectUnauthorized: false, agent: false }).end("body");
      const [response] = (await once(sent, "response")) as [IncomingMessage];
      return response.resume().statusCode;
    };
    for (const [name, otherUrl] of [
      ["running", liveUrl],
      ["stopped", `http://127.0.0.1:${await findFreePort()}`],
    ] as const) {
      await t.test(`the other server is ${name}`, async (t) => {
        const url = await startProxy(t, SETUPS[0]!, [otherUrl, liveUrl]);
        for (const path of ["/http/a%2Fb", "/http/crash", "/http/crash", "/http/a%2Fb"]) {
          assert.equal(await sendPut(url + path), path === "/http/crash" ? 502 : 200);
          assert.deepEqual(bodies.splice(0), [`PUT ${path} body`]);
        }
      });
    }
  });

  test("nginx skips a server whose machine answers no packet", { timeout: 45_000 }, async (t) => {
    // The kernel drops further SYNs once the accept queue of a blocked process is full.
    const script = `const server = net.createServer().listen({ port: 0, host: "127.0.0.1", backlog: 1 }, () => {
      fs.writeSync(1, String(server.address().port));
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    });`;
    const blocked = spawn(process.execPath, ["-e", script]);
    t.after(() => blocked.kill("SIGKILL"));
    const port = Number(String(await once(blocked.stdout, "data")));
    for (let count = 0; count < 2; count++) {
      const socket = connect(port, "127.0.0.1").on("error", () => undefined);
      t.after(() => socket.destroy());
      await once(socket, "connect");
    }
    const url = await startProxy(t, SETUPS[0]!, [`http://127.0.0.1:${port}`, cluster.urls[0]!]);
    for (const path of ["/healthz", "/healthz"]) {
      const request = get(url + path, { rejectUnauthorized: false, agent: false });
      assert.equal(((await once(request, "response")) as [IncomingMessage])[0].resume().statusCode, 200);
    }
  });

  test("HAProxy offers no WebSockets over HTTP/2", async (t) => {
    const session = connectHttp2(await startProxy(t, SETUPS[2]!), { ca: await readFile(certificateFile) });
    const [settings] = (await once(session, "remoteSettings")) as [Settings];
    session.destroy();
    assert.equal(settings.enableConnectProtocol, false);
  });

  for (const setup of [SETUPS[0]!, SETUPS[2]!]) {
    test(`${setup.name} lets an EventSource retry while no server answers`, async (t) => {
      const server = createHttpServer(({ url }, response) => {
        if (url === "/readyz") response.end();
        else if (!url!.includes("paused")) response.destroy();
      }).listen(0, "127.0.0.1");
      t.after(() => server.close().closeAllConnections());
      await once(server, "listening");
      const serverUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
      const url = await startProxy(t, setup, [serverUrl, serverUrl]);
      const ca = await readFile(certificateFile);
      async function sendRequest(parameters: string, accept: string): Promise<IncomingMessage> {
        const request = get(`${url}/v1/subscribe?${parameters}`, { ca, agent: false, headers: { accept } });
        return ((await once(request, "response")) as [IncomingMessage])[0].resume();
      }
      for (const parameters of ["function=paused", "function=failed", "maxStalenessMs=60000"]) {
        const { statusCode, headers } = await sendRequest(parameters, "text/event-stream");
        assert.deepEqual(
          [statusCode, headers["content-type"], headers["access-control-allow-origin"]],
          [200, "text/event-stream", "*"],
        );
      }
      assert.equal((await sendRequest("function=failed", "*/*")).statusCode, 502);
    });

    test(`${setup.name} ends only the silent event streams that have no lease`, { timeout: 45_000 }, async (t) => {
      let unansweredCount = 0;
      const server = createHttpServer(({ url }, response) => {
        if (url === "/readyz") response.end();
        else if (url!.includes("unanswered") && unansweredCount++ === 0) return;
        else response.writeHead(200, { "X-Accel-Buffering": "no" }).write(": heartbeat\n\n");
      }).listen(0, "127.0.0.1");
      t.after(() => server.close().closeAllConnections());
      await once(server, "listening");
      const serverUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
      const url = await startProxy(t, setup, [serverUrl, serverUrl]);
      const ca = await readFile(certificateFile);
      async function openStream(path: string): Promise<IncomingMessage> {
        const [response] = (await once(get(url + path, { ca, agent: false }), "response")) as [IncomingMessage];
        assert.equal(response.statusCode, 200);
        return response.on("error", () => undefined).resume();
      }
      const kept = [await openStream("/v1/subscribe?maxStalenessMs=60000"), await openStream("/http/slow")];
      await t.test("known issue, expected to fail: an EventSource leaves a paused server within 2 s", async () => {
        const [startTime, minRetryDelayMs] = [performance.now(), 250];
        const stream = await openStream("/v1/subscribe");
        await new Promise((resolve) => stream.once("close", resolve));
        assert.throws(() => assert.ok(performance.now() - startTime + minRetryDelayMs <= 2000));
      });
      // An error status would close an EventSource permanently, so the proxy repeats an unanswered request.
      const plain = await openStream("/v1/subscribe?function=unanswered");
      await new Promise((resolve) => plain.once("close", resolve));
      assert.ok(kept.every((stream) => !stream.closed));
      for (const stream of kept) stream.destroy();
    });
  }

  // This test is the last, since the servers that it restarts end with it.
  test("WebSockets connect through nginx during and after a restart of each server in turn", async (t) => {
    const url = await startProxy(t, SETUPS[0]!);
    const manifest = await readFile(join(dirname(cluster.binary), "data/cluster.json"), "utf8");
    const { nodes } = JSON.parse(manifest) as { nodes: { url?: string; command: [string, ...string[]] }[] };
    for (const [index, serverUrl] of cluster.urls.entries()) {
      cluster.signalServer(index, "SIGKILL");
      await waitUntil(async () => (await getReadinessStatus(serverUrl)) === undefined);
      // Round robin tries the stopped server for one of them. With its default max_fails, nginx would then admit only
      // one socket in 10 s to that server.
      await openSockets(t, url, 4);
      const [program, ...commandArguments] = nodes.find((node) => node.url === serverUrl)!.command;
      const server = spawn(program, commandArguments, { stdio: "ignore" });
      const exit = once(server, "exit");
      t.after(() => (server.kill("SIGKILL"), exit));
      await waitUntil(async () => (await getReadinessStatus(serverUrl)) === 200);
    }
    await openSockets(t, url, 4);
  });
});
