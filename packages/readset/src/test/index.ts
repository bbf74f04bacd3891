/// <reference types="node" />

import { spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { copyCalls, decodeError, type ErrorBody } from "../client/protocol.js";
import {
  getFunctionName,
  type ActionReference,
  type ArgsOf,
  type MutationReference,
  type QueryReference,
  type ResultOf,
  type WithArgs,
} from "../client/types.js";
import type { FunctionReference } from "../server/reference.js";
import { CLAIM_NAMES } from "../server/runtime/identity.js";
import type { JsonValue } from "../server/validators.js";

export { ReadsetError } from "../client/errors.js";
export { createApi } from "../server/reference.js";

export interface TestOptions {
  /** The directory with schema.ts. Default: the working directory. */
  app?: string | URL;
  /** Set as by `readset env set`. */
  variables?: Readonly<Record<string, string>>;
  /** The program to run. Default: the variable READSET_BINARY, or `readset` in PATH. */
  binary?: string;
}

/** The fields of `UserIdentity`. Any other field becomes a claim of that name. */
export interface TestIdentity {
  readonly subject: string;
  readonly [field: string]: JsonValue;
}

/** A line of `readset job list --json`. */
export interface Job {
  readonly id: string;
  readonly state: "pending" | "running" | "retrying" | "failed" | "recurring";
  readonly function: string;
  readonly args: Record<string, JsonValue>;
  /** RFC 3339. A failed job has none. */
  readonly dueTime?: string;
  readonly failureCount: number;
  readonly error?: { code: string; message: string; detail?: string };
}

/** What `readset sandbox` prints. */
interface Access {
  url: string;
  adminToken: string;
  jwtSecret: string;
  time: number;
}

/** Calls functions with one identity. A failure is a `ReadsetError`. */
export class TestCaller {
  constructor(
    /** With `token`, it lets a `ReadsetClient` subscribe as this caller. */
    readonly url: string,
    readonly token: string | undefined,
  ) {}

  query<Query extends QueryReference>(query: Query, ...[args]: WithArgs<Query, ArgsOf<Query>>) {
    return this.#call<ResultOf<Query>>("query", query, args);
  }

  mutation<Mutation extends MutationReference>(mutation: Mutation, ...[args]: WithArgs<Mutation, ArgsOf<Mutation>>) {
    return this.#call<ResultOf<Mutation>>("mutation", mutation, args);
  }

  action<Action extends ActionReference>(action: Action, ...[args]: WithArgs<Action, ArgsOf<Action>>) {
    return this.#call<ResultOf<Action>>("action", action, args);
  }

  /** Calls an HTTP action. `path` is that of its route, without `/http`. */
  fetch(path: string, init: RequestInit = {}): Promise<Response> {
    return sendRequest(`${this.url}/http${path}`, this.token, { redirect: "manual", ...init });
  }

  async #call<Result>(kind: string, callee: FunctionReference | string, args: unknown): Promise<Result> {
    const body = JSON.stringify(copyCalls({ function: getFunctionName(callee), args: args ?? {} }));
    const text = await readAnswer(sendRequest(`${this.url}/v1/${kind}`, this.token, { method: "POST", body }));
    return (JSON.parse(text) as { value: Result }).value;
  }
}

/** An app with an empty database. Its own calls are anonymous. */
export class TestServer extends TestCaller {
  readonly #access: Access;
  /** Ends the server. That also happens when this process exits. */
  readonly close: () => Promise<void>;

  constructor(access: Access, close: () => Promise<void>) {
    super(access.url, undefined);
    this.#access = access;
    this.close = close;
  }

  withIdentity(identity: TestIdentity): TestCaller {
    const fields = Object.entries(identity).map(([name, value]) => [CLAIM_NAMES[name] ?? name, value] as const);
    const claims = { exp: Math.ceil(Date.now() / 1000) + 24 * 3600, ...Object.fromEntries(fields) };
    const parts = [{ alg: "HS256" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"));
    const signature = createHmac("sha256", this.#access.jwtSecret).update(parts.join(".")).digest("base64url");
    return new TestCaller(this.url, [...parts, signature].join("."));
  }

  /** The admin may call internal functions, and gets the `detail` of errors. */
  asAdmin(): TestCaller {
    return new TestCaller(this.url, this.#access.adminToken);
  }

  /** The time of the database, in milliseconds since the Unix epoch. It stands still between calls of `advanceTime`. */
  now(): number {
    return this.#access.time;
  }

  /** On the way, it runs each job at its due time, and waits for it. `advanceTime(0)` runs the jobs that are due now. */
  async advanceTime(milliseconds: number): Promise<void> {
    this.#access.time = Number(await this.#callAdmin("POST", `clock?milliseconds=${milliseconds}`));
  }

  async setVariable(name: string, value: string): Promise<void> {
    await this.#callAdmin("PUT", `variables?name=${encodeURIComponent(name)}`, value);
  }

  async listJobs(): Promise<Job[]> {
    const lines = (await this.#callAdmin("GET", "jobs")).split("\n");
    return lines.filter((line) => line !== "").map((line) => JSON.parse(line) as Job);
  }

  #callAdmin(method: string, path: string, body: string | null = null): Promise<string> {
    return readAnswer(sendRequest(`${this.url}/admin/${path}`, this.#access.adminToken, { method, body }));
  }
}

/** Taken now, since a test may replace the global. */
const nativeFetch = fetch;

function sendRequest(url: string, token: string | undefined, init: RequestInit): Promise<Response> {
  const headers = new Headers(init.headers);
  if (token !== undefined && !headers.has("Authorization")) headers.set("Authorization", `Bearer ${token}`);
  return nativeFetch(url, { ...init, headers });
}

async function readAnswer(request: Promise<Response>): Promise<string> {
  const response = await request;
  const text = await response.text();
  if (!response.ok) throw decodeError((JSON.parse(text) as { error: ErrorBody }).error);
  return text;
}

/** Starts the real server on the app, with its storage in memory. The server's log goes to standard error. */
export async function readsetTest(options: TestOptions = {}): Promise<TestServer> {
  const { app = ".", variables = {}, binary = process.env["READSET_BINARY"] ?? "readset", ...unknown } = options;
  for (const name of Object.keys(unknown)) throw new TypeError(`readsetTest() does not support the option "${name}"`);
  const child = spawn(binary, ["sandbox", `--app=${typeof app === "string" ? app : fileURLToPath(app)}`]);
  await once(child, "spawn").catch((cause: unknown) => {
    throw new Error(`cannot start "${binary}"; put readset in PATH, or set READSET_BINARY to its path`, { cause });
  });
  const closed = once(child, "close");
  let log = "";
  child.stderr.setEncoding("utf8").on("data", (text: string) => (log += text));
  const firstLine = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
  if (firstLine.done) {
    await closed;
    throw new Error(`the app did not start:\n${log}`);
  }
  process.stderr.write(log);
  child.stderr.removeAllListeners("data").on("data", (text: string) => process.stderr.write(text));
  // A server that is never closed must not keep this process alive. It exits when its standard input ends.
  const handles = [child, ...([child.stdin, child.stdout, child.stderr] as Socket[])];
  for (const handle of handles) handle.unref();
  const server = new TestServer(JSON.parse(firstLine.value) as Access, async () => {
    for (const handle of handles) handle.ref();
    child.stdin.end();
    await closed;
  });
  for (const [name, value] of Object.entries(variables)) await server.setVariable(name, value);
  return server;
}
