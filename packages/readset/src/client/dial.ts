import { WebSocket } from "isows";
import { toError } from "./errors.js";
import type { Path } from "./path.js";
import { PROTOCOL_VERSION, type ConnectionLine, type HelloLine } from "./protocol.js";
import type { Server, ServerList } from "./servers.js";

/** Covers the handshake and the hello. A slow path adds its allowance. */
export const DIAL_TIMEOUT_MS = 3000;
/**
 * A new connection tries up to this many servers for one that is not to be avoided. Once one has answered, each of the
 * others gets `CANDIDATE_TIMEOUT_MS` and twice the time that the first took.
 */
const MAX_CANDIDATE_COUNT = 4;
const CANDIDATE_TIMEOUT_MS = 500;
const NORMAL_CLOSURE = 1000;
const CLOSE_TIMEOUT_MS = 1000;

/** A WebSocket whose hello has arrived. It keeps what the server sends until `listen` is called. */
export class DialedSocket {
  hello!: HelloLine;
  handshakeMs = 0;

  readonly #socket: InstanceType<typeof WebSocket> & { terminate?(): void };
  readonly #messages: string[] = [];

  private constructor(readonly server: Server) {
    this.#socket = new WebSocket(`${server.url.replace(/^http/, "ws").replace(/\/+$/, "")}/v1/sync`);
  }

  static async dial(server: Server, timeoutMs: number, signal: AbortSignal): Promise<DialedSocket> {
    signal.throwIfAborted();
    const [startedAt, dialed] = [performance.now(), new DialedSocket(server)];
    const close = () => dialed.close();
    signal.addEventListener("abort", close);
    try {
      dialed.hello = (await dialed.#receiveLine(timeoutMs, ({ type }) => type === "hello")) as HelloLine;
      if (dialed.hello.version !== PROTOCOL_VERSION) {
        throw new Error(`its version is ${dialed.hello.version}, and this client supports ${PROTOCOL_VERSION}`);
      }
    } catch (cause) {
      close();
      throw new Error(`cannot connect to ${server.url}: ${toError(cause).message}`, { cause });
    } finally {
      signal.removeEventListener("abort", close);
    }
    dialed.handshakeMs = performance.now() - startedAt;
    return dialed;
  }

  get isOpen(): boolean {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  send(text: string): void {
    this.#socket.send(text);
  }

  /** Passes on every message, from the hello on. */
  listen(onMessage: (data: string) => void, onClose: () => void): void {
    this.#socket.onmessage = ({ data }: MessageEvent<string>) => onMessage(data);
    this.#socket.onerror = this.#socket.onclose = onClose;
    this.#messages.splice(0).forEach(onMessage);
    if (!this.isOpen) onClose();
  }

  /** Makes one ping, whose answer lowers the estimate of `path`. Returns false if there is none. */
  async measureRoundTrip(path: Path, timeoutMs: number): Promise<boolean> {
    const ping = path.createPing();
    this.send(JSON.stringify(ping));
    const pong = await this.#receiveLine(timeoutMs, ({ id }) => id === ping.id).catch(() => undefined);
    if (pong) path.recordPong(ping.id);
    return pong !== undefined;
  }

  close(code = NORMAL_CLOSURE): void {
    const socket = this.#socket;
    socket.close(code);
    // In Node, a dead socket would keep the process alive for 30 s, while it waits for the peer's close frame.
    if (socket.terminate) AbortSignal.timeout(CLOSE_TIMEOUT_MS).addEventListener("abort", () => socket.terminate?.());
  }

  #receiveLine(timeoutMs: number, isAwaited: (line: ConnectionLine) => boolean): Promise<ConnectionLine> {
    let timer: ReturnType<typeof setTimeout>;
    return new Promise<ConnectionLine>((resolve, reject) => {
      timer = setTimeout(() => reject(new Error(`it sent nothing for ${Math.round(timeoutMs)} ms`)), timeoutMs);
      this.#socket.onerror = this.#socket.onclose = () => reject(new Error("the socket has closed"));
      this.#socket.onmessage = ({ data }: MessageEvent<string>) => {
        this.#messages.push(data);
        try {
          for (const text of data.split("\n").filter((text) => text !== "")) {
            const line = JSON.parse(text) as ConnectionLine;
            if (isAwaited(line)) resolve(line);
          }
        } catch (cause) {
          reject(toError(cause));
        }
      };
    }).finally(() => clearTimeout(timer));
  }
}

/** Connects to `target`, or to a better server that its hello reveals. */
export async function dialBestServer(servers: ServerList, target: Server, path: Path, signal: AbortSignal) {
  const first = await DialedSocket.dial(target, DIAL_TIMEOUT_MS + path.allowanceMs, signal).catch((cause: unknown) => {
    path.recordFailedDial();
    throw cause;
  });
  path.recordHandshake(first.handshakeMs);
  let start = target;
  try {
    if (servers.adoptUrls(target, first.hello.servers)) start = servers.first;
  } catch (cause) {
    first.close(); // `isTrustedServer` has thrown
    throw cause;
  }
  for (const candidate of [start, ...servers.listSuccessors(start)].slice(0, MAX_CANDIDATE_COUNT)) {
    if (candidate.name === target.name) {
      if (!first.hello.avoid) break;
      continue;
    }
    const timeoutMs = CANDIDATE_TIMEOUT_MS + 2 * first.handshakeMs;
    const other = await DialedSocket.dial(candidate, timeoutMs, signal).catch(() => undefined);
    if (other && !other.hello.avoid) {
      first.close();
      return other;
    }
    other?.close();
  }
  return first;
}
