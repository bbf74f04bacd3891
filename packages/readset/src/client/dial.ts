import { WebSocket } from "isows";
import { toError } from "./errors.js";
import type { Path } from "./path.js";
import { decodeUtf8, throwIfAborted } from "./platform.js";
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
/**
 * How long a server may take to answer before the next one is dialed too. Later ones get half as long, since several
 * servers fail together, as in the loss of a zone. Two round trips add to each.
 */
const PROBE_HEDGE_DELAY_MS = 250;
const DIAL_HEDGE_DELAY_MS = 1000;
const NORMAL_CLOSURE = 1000;
const CLOSE_TIMEOUT_MS = 1000;

/** A WebSocket whose hello has arrived. It keeps what the server sends until `listen` is called. */
export class DialedSocket {
  hello!: HelloLine;
  handshakeMs = 0;

  readonly #socket: InstanceType<typeof WebSocket> & { terminate?(): void };
  readonly #messages: string[] = [];
  /** The parts of an incomplete message. */
  readonly #parts: string[] = [];

  private constructor(
    readonly server: Server,
    maxStalenessMs: number,
  ) {
    this.#socket = new WebSocket(
      `${server.url.replace(/^http/, "ws").replace(/\/+$/, "")}/v1/sync?parts=true&maxStalenessMs=${maxStalenessMs}`,
    );
    this.#socket.binaryType = "arraybuffer";
  }

  static async dial(server: Server, path: Path, timeoutMs: number, signal: AbortSignal): Promise<DialedSocket> {
    throwIfAborted(signal);
    const [startedAt, dialed] = [performance.now(), new DialedSocket(server, path.maxStalenessMs)];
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

  /** Passes on every message, from the hello on. `onPart` reports progress within a large one. */
  listen(onMessage: (data: string) => void, onPart: () => void, onClose: () => void): void {
    this.#setMessageHandler(onMessage, onPart);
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

  #setMessageHandler(onMessage: (data: string) => void, onPart?: () => void): void {
    this.#socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      if (typeof data === "string") return onMessage(this.#parts.splice(0).join("") + data);
      this.#parts.push(decodeUtf8(new Uint8Array(data)));
      onPart?.();
    };
  }

  #receiveLine(timeoutMs: number, isAwaited: (line: ConnectionLine) => boolean): Promise<ConnectionLine> {
    let timer: ReturnType<typeof setTimeout>;
    return new Promise<ConnectionLine>((resolve, reject) => {
      timer = setTimeout(() => reject(new Error(`it sent nothing for ${Math.round(timeoutMs)} ms`)), timeoutMs);
      this.#socket.onerror = this.#socket.onclose = () => reject(new Error("the socket has closed"));
      this.#setMessageHandler((data) => {
        this.#messages.push(data);
        try {
          for (const text of data.split("\n").filter((text) => text !== "")) {
            const line = JSON.parse(text) as ConnectionLine;
            if (isAwaited(line)) resolve(line);
          }
        } catch (cause) {
          reject(toError(cause));
        }
      });
    }).finally(() => clearTimeout(timer));
  }
}

/**
 * Returns the first of `candidates` to answer, or rejects with the first error. It starts the next dial after
 * `hedgeDelayMs` or a failure, if `shouldContinue` agrees, which gets the number of dials in progress.
 */
function dialFirstAvailable(
  candidates: readonly Server[],
  path: Path,
  signal: AbortSignal,
  hedgeDelayMs: number,
  shouldContinue: (pendingCount: number) => boolean,
): Promise<DialedSocket> {
  const [remaining, pending] = [[...candidates], new Set<AbortController>()];
  let timer: ReturnType<typeof setTimeout> | undefined;
  let firstError: Error | undefined;
  function stopDialing(): void {
    remaining.length = 0;
    clearTimeout(timer);
    signal.removeEventListener("abort", stopDialing);
    for (const dial of pending) dial.abort();
  }
  return new Promise<DialedSocket>((resolve, reject) => {
    async function dialNext(delayMs: number): Promise<void> {
      const dial = new AbortController();
      pending.add(dial);
      clearTimeout(timer);
      timer = setTimeout(continueDialing, delayMs + 2 * path.roundTripMs);
      try {
        const dialed = await DialedSocket.dial(
          remaining.shift()!,
          path,
          DIAL_TIMEOUT_MS + path.allowanceMs,
          dial.signal,
        );
        if (dial.signal.aborted) dialed.close();
        resolve(dialed);
        stopDialing();
      } catch (cause) {
        firstError ??= toError(cause);
        pending.delete(dial);
        continueDialing();
        if (pending.size === 0) reject(firstError);
      }
    }
    function continueDialing(): void {
      if (remaining.length > 0 && shouldContinue(pending.size)) void dialNext(hedgeDelayMs / 2);
    }
    throwIfAborted(signal);
    signal.addEventListener("abort", stopDialing);
    void dialNext(hedgeDelayMs);
  }).finally(stopDialing);
}

/**
 * Connects to the first of `candidates` to answer. With `isSilent`, it tries further ones early and only while that holds.
 * A move must not: all clients of a server may move at once, and early hedges would multiply the load on the others.
 */
export function probeServers(
  candidates: readonly Server[],
  path: Path,
  signal: AbortSignal,
  isSilent?: () => boolean,
): Promise<DialedSocket | undefined> {
  const hedgeDelayMs = isSilent ? PROBE_HEDGE_DELAY_MS : DIAL_HEDGE_DELAY_MS;
  return dialFirstAvailable(candidates, path, signal, hedgeDelayMs, isSilent ?? (() => true)).catch(() => undefined);
}

/**
 * Connects to `preferred`, to a successor if that is silent, or to a better server that the hello reveals. With
 * `isFailback`, `preferred` has just failed. The others are then probed by rank, since the first ones may still be down,
 * and `preferred` last, since only its connection may have failed.
 */
export async function dialBestServer(
  servers: ServerList,
  preferred: Server,
  isFailback: boolean,
  path: Path,
  signal: AbortSignal,
) {
  const candidates = isFailback
    ? [...servers.listAlternatives(preferred, 0), preferred]
    : [preferred, ...servers.listSuccessors(preferred)];
  const hedgeDelayMs = isFailback ? PROBE_HEDGE_DELAY_MS : DIAL_HEDGE_DELAY_MS;
  const shouldContinue = (pendingCount: number) => isFailback || pendingCount > 0;
  const first = await dialFirstAvailable(candidates, path, signal, hedgeDelayMs, shouldContinue).catch(
    (cause: unknown) => {
      path.recordFailedDial();
      throw cause;
    },
  );
  path.recordHandshake(first.handshakeMs);
  const target = first.server;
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
    const other = await DialedSocket.dial(candidate, path, timeoutMs, signal).catch(() => undefined);
    if (other && !other.hello.avoid) {
      first.close();
      return other;
    }
    other?.close();
  }
  return first;
}
