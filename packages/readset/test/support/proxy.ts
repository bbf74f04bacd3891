import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { INSECURE_HOST } from "./browser";

/** A local cluster admits only loopback origins. */
function replaceOrigin(data: Buffer): Buffer {
  const text = data.toString("latin1").replace(`Origin: http://${INSECURE_HOST}`, "Origin: http://127.0.0.1");
  return Buffer.from(text, "latin1");
}

/** Forwards TCP to a server on loopback, with `roundTripMs` of added delay. While down, it answers 503. */
export async function startProxy(targetUrl: string, roundTripMs = 0) {
  const sockets = new Set<Socket>();
  let isDown = false;
  let dropsAnswers = false;
  function forward(from: Socket, to: Socket, isDropped = () => false) {
    sockets.add(from.setNoDelay());
    from.on("data", (data: Buffer) => isDropped() || setTimeout(() => to.write(replaceOrigin(data)), roundTripMs / 2));
    from.on("error", () => undefined); // "close" follows
    from.on("close", () => {
      sockets.delete(from);
      setTimeout(() => to.end(), roundTripMs / 2);
    });
  }
  const server = createServer((socket) => {
    if (isDown) {
      socket.on("error", () => undefined).resume();
      socket.end("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
      return;
    }
    const upstream = connect(Number(new URL(targetUrl).port), "127.0.0.1");
    forward(socket, upstream);
    forward(upstream, socket, () => dropsAnswers);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  function setDown(value: boolean) {
    isDown = value;
    if (isDown) for (const socket of sockets) socket.destroy();
  }
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    setDown,
    /** Discards what the server sends, while requests still reach it. */
    setDropsAnswers: (value: boolean) => void (dropsAnswers = value),
    close: () => {
      setDown(true);
      server.close();
    },
  };
}
