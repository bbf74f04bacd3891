import { once } from "node:events";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { ReadsetClient, type ClientOptions } from "readset/client";
import { WebSocketServer, type WebSocket } from "ws";
import { getRequestTimeMs } from "../../src/client/protocol";
import "./single-dial";
import { waitUntil } from "./wait";

export type Line = { type: string; id?: number } & Record<string, unknown>;

/** The server's side of one WebSocket. The test reads and writes every line but `hello`. */
export class MockConnection {
  readonly unreadLines: Line[] = [];
  /** Pings are not among the lines, since a client sends more of them after a slow handshake. */
  pingCount = 0;
  lastPingId: number | undefined;

  /** Decides the answer to a probe of request ids, which is not among the lines either. */
  retentionMs = 24 * 3600_000;

  /** `readTimeMs` is the server's clock. */
  constructor(
    readonly socket: WebSocket,
    readTimeMs: () => number,
  ) {
    socket.on("message", (data: Buffer) => {
      for (const text of data.toString().split("\n")) {
        const line = JSON.parse(text) as Line;
        if (line.type === "ping") {
          this.pingCount++;
          this.lastPingId = line.id;
          if (this.pingCount === 1)
            socket.send(JSON.stringify({ type: "heartbeat", id: line.id, timeMs: 1, lagMs: 1 }));
        } else if (line["function"] === "#requestIdProbe") {
          const isExpired = readTimeMs() - getRequestTimeMs(String(line["requestId"])) > this.retentionMs;
          socket.send(JSON.stringify(makeErrorLine(line.id, isExpired ? "request_expired" : "not_found")));
        } else {
          this.unreadLines.push(line);
        }
      }
    });
  }

  receive(): Promise<Line> {
    return waitUntil(() => this.unreadLines.shift());
  }

  async receiveMany(count: number): Promise<Line[]> {
    await waitUntil(() => this.unreadLines.length >= count);
    return this.unreadLines.splice(0, count);
  }

  /** Resolves once the client has handled `lines`, and whatever it sent in response has arrived. */
  async send(...lines: object[]): Promise<void> {
    this.socket.send(lines.map((line) => JSON.stringify(line)).join("\n"));
    for (let iteration = 0; iteration < 2 && this.socket.readyState === this.socket.OPEN; iteration++) {
      let hasPong = false;
      this.socket.once("pong", () => (hasPong = true)).ping();
      await waitUntil(() => hasPong || this.socket.readyState !== this.socket.OPEN);
    }
  }
}

/** A mock server renews a lease only once, so `createClient` gives its clients the longest. */
const mockUrls = new Set<string>();

/** Each connection gets the fields that `hello` then has. */
export async function startMockServer(t: TestContext, hello: object = {}) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const unaccepted: MockConnection[] = [];
  let connectionCount = 0;
  server.on("connection", (socket) => {
    connectionCount++;
    unaccepted.push(new MockConnection(socket, () => (hello as { wallClockMs?: number }).wallClockMs ?? Date.now()));
    socket.send(JSON.stringify({ type: "hello", version: 1, heartbeatIntervalMs: 60_000, ...hello }));
  });
  await once(server, "listening");
  t.after(() => {
    for (const socket of server.clients) socket.terminate();
    server.close();
  });
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  mockUrls.add(url);
  t.after(() => mockUrls.delete(url));
  return {
    url,
    countConnections: () => connectionCount,
    accept: () => waitUntil(() => unaccepted.shift()),
  };
}

export function createClient(t: TestContext, options: ClientOptions): ReadsetClient {
  const isMock = [options.urls].flat().some((url) => mockUrls.has(url));
  const client = new ReadsetClient({ shuffle: false, ...(isMock && { maxStalenessMs: 3_600_000 }), ...options });
  t.after(() => client.close());
  return client;
}

export async function connectToMock(t: TestContext, options: Partial<ClientOptions> = {}) {
  const server = await startMockServer(t);
  const client = createClient(t, { urls: server.url, ...options });
  return { server, client, connection: await server.accept() };
}

export function makeReplyLine(id: number | undefined, timestamp = 1): object {
  return { type: "reply", id, timestamp, value: null };
}

export function makeErrorLine(id: number | undefined, code: string, fields: object = {}): object {
  const retryable = ["overloaded", "unavailable", "outcome_unknown", "sequence_aborted"].includes(code);
  return { type: "error", id, ...fields, error: { code, message: code, retryable } };
}
