import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { waitUntil } from "./wait";

export interface ServiceRequest {
  readonly headers: IncomingHttpHeaders;
  readonly body: string;
  readonly response: ServerResponse;
}

/** Starts an HTTP service on loopback, whose requests the test answers. */
export async function startMockService(t: TestContext) {
  const requests: ServiceRequest[] = [];
  const server = createServer((request, response) => {
    void text(request).then((body) => requests.push({ headers: request.headers, body, response }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.closeAllConnections();
    server.close();
  });
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { url, requests, receive: () => waitUntil(() => requests.shift()) };
}
