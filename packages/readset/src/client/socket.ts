import { inflateSync } from "fflate";
import { WebSocket } from "isows";
import { toError } from "./errors.js";
import { decodeUtf8, throwIfAborted } from "./platform.js";
import { PROTOCOL_VERSION, type ConnectionLine, type HelloLine } from "./protocol.js";
import type { Server } from "./servers.js";

const NORMAL_CLOSURE = 1000;
/** The code of a close event without a close frame. */
const ABNORMAL_CLOSURE = 1006;
const CLOSE_TIMEOUT_MS = 1000;
/** A forward step of the device's clock counts as a suspension up to this size. The servers accept ids that far ahead. */
const MAX_CLOCK_STEP_MS = 3600_000;
/** See "Large messages" in docs/protocol.md. */
const DEFLATE_MARKER = 0x01;
const OVERTAKING_MARKER = "\x1e";

/** A WebSocket whose hello has arrived. It keeps what the server sends until `listen` is called. */
export class DialedSocket {
  hello!: HelloLine;

  readonly #socket: InstanceType<typeof WebSocket> & { terminate?(): void };
  /** The server's last report of its time, and the device's clocks at the dial or at a later report. */
  #serverTimeMs: number | undefined;
  #reportTime = readDeviceClocks();
  readonly #messages: string[] = [];
  /** The parts of an incomplete message. A damaged part makes that message a protocol violation. */
  readonly #parts: (string | undefined)[] = [];

  private constructor(
    readonly server: Server,
    maxStalenessMs: number,
  ) {
    this.#socket = new WebSocket(
      `${getSyncUrl(server).replace(/^http/, "ws")}?parts=true&deflate=true&overtaking=true&maxStalenessMs=${maxStalenessMs}`,
    );
    this.#socket.binaryType = "arraybuffer";
  }

  static async dial(server: Server, maxStalenessMs: number, signal: AbortSignal): Promise<DialedSocket> {
    throwIfAborted(signal);
    const dialed = new DialedSocket(server, maxStalenessMs);
    const close = () => dialed.close();
    signal.addEventListener("abort", close);
    try {
      dialed.hello = await dialed.#receiveHello();
      dialed.#serverTimeMs = dialed.hello.wallClockMs;
      if (dialed.hello.version !== PROTOCOL_VERSION) {
        throw new Error(`its version is ${dialed.hello.version}, and this client supports ${PROTOCOL_VERSION}`);
      }
      return dialed;
    } catch (cause) {
      close();
      throw cause;
    } finally {
      signal.removeEventListener("abort", close);
    }
  }

  get isOpen(): boolean {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  /**
   * Returns the server's time of day. It is undefined after the device's clock has stepped forward by over
   * `MAX_CLOCK_STEP_MS`, which is either a suspension or the correction of that clock.
   */
  readServerTimeMs(): number | undefined {
    if (this.#serverTimeMs === undefined) return Date.now();
    const elapsedMs = Math.floor(performance.now() - this.#reportTime.monotonicMs);
    const stepMs = Math.max(0, Date.now() - this.#reportTime.wallClockMs - elapsedMs);
    return stepMs > MAX_CLOCK_STEP_MS ? undefined : this.#serverTimeMs + elapsedMs + stepMs;
  }

  setServerTime(timeMs: number): void {
    this.#serverTimeMs = timeMs;
    this.#reportTime = readDeviceClocks();
  }

  send(text: string): void {
    this.#socket.send(text);
  }

  /**
   * Passes on every message, from the hello on. `onPart` reports progress within a large one. `wasReset` means that the
   * socket has ended without a close frame.
   */
  listen(onMessage: (data: string) => void, onPart: () => void, onClose: (wasReset: boolean) => void): void {
    this.#setMessageHandler(onMessage, onPart);
    this.#socket.onerror = () => onClose(true);
    this.#socket.onclose = (event?: { code?: number }) =>
      onClose((event?.code ?? ABNORMAL_CLOSURE) === ABNORMAL_CLOSURE);
    this.#messages.splice(0).forEach(onMessage);
    if (!this.isOpen) onClose(false);
  }

  close(code = NORMAL_CLOSURE): void {
    const socket = this.#socket;
    socket.close(code);
    // In Node, a dead socket would keep the process alive for 30 s, while it waits for the peer's close frame.
    if (socket.terminate) AbortSignal.timeout(CLOSE_TIMEOUT_MS).addEventListener("abort", () => socket.terminate?.());
  }

  #setMessageHandler(onMessage: (data: string) => void, onPart?: () => void): void {
    this.#socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      if (typeof data !== "string") {
        this.#parts.push(decodePart(new Uint8Array(data)));
        onPart?.();
      } else if (data.startsWith(OVERTAKING_MARKER)) {
        onMessage(data.slice(1));
      } else {
        const parts = this.#parts.splice(0);
        onMessage(parts.includes(undefined) ? "a part of a message is damaged" : parts.join("") + data);
      }
    };
  }

  #receiveHello(): Promise<HelloLine> {
    return new Promise((resolve, reject) => {
      this.#socket.onerror = this.#socket.onclose = () => reject(new Error("the socket has closed"));
      this.#setMessageHandler((data) => {
        this.#messages.push(data);
        try {
          for (const text of data.split("\n").filter((text) => text !== "")) {
            const line = JSON.parse(text) as ConnectionLine;
            if (line.type === "hello") resolve(line);
          }
        } catch (cause) {
          reject(toError(cause));
        }
      });
    });
  }
}

function readDeviceClocks() {
  return { wallClockMs: Date.now(), monotonicMs: performance.now() };
}

function decodePart(bytes: Uint8Array): string | undefined {
  try {
    return decodeUtf8(bytes[0] === DEFLATE_MARKER ? inflateSync(bytes.subarray(1)) : bytes);
  } catch {
    return undefined;
  }
}

export function getSyncUrl({ url }: Server): string {
  return `${url.replace(/\/+$/, "")}/v1/sync`;
}
