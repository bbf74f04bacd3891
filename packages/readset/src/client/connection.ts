import { WebSocket } from "isows";
import { getBackoffMs } from "./backoff.js";
import { ReadsetError, toError } from "./errors.js";
import { decodeError, PROTOCOL_VERSION, type AddressedLine, type ClientLine, type ConnectionLine } from "./protocol.js";
import { fetchToken, getIdentityKey, type GetToken } from "./token.js";

const CONNECT_TIMEOUT_MS = 3000;
/** Losing a connection of this age restarts the backoff. */
const STABLE_CONNECTION_MS = 5000;
/** A server that reports only failures for this long may be cut off from storage, so the next one is tried. */
const PROGRESS_TIMEOUT_MS = 10_000;
/** How long a heartbeat may be overdue before the server is pinged. */
const PING_DELAY_MS = 100;
/** How long the ping may be unanswered before the next server is probed. */
const PROBE_DELAY_MS = 150;
/** If the probe gets no answer either, the socket is dead after this many more heartbeat intervals. */
const PROBE_INTERVAL_COUNT = 1.5;
/** If this process was the one that stalled, the server's messages are waiting and need no longer than this. */
const RECHECK_DELAY_MS = 20;
/** A client that is not on its first server probes it after a delay in this range, and returns once it accepts. */
const MIN_FAILBACK_DELAY_MS = 10_000;
const MAX_FAILBACK_DELAY_MS = 70_000;
const MAX_TIMEOUT_FACTOR = 32;
const TOKEN_RETRY_MS = 1000;
const TOKEN_REFRESH_MARGIN_MS = 60_000;
/** A longer delay overflows `setTimeout`, which then fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;
/** Bounds a message that holds several lines. */
const MAX_BATCH_LENGTH = 64 * 1024;
/** Of the close codes of RFC 6455, a browser may send only 1000 and those from 3000. 4002 stands for 1002. */
const NORMAL_CLOSURE = 1000;
const PROTOCOL_ERROR = 4002;
const CLOSE_TIMEOUT_MS = 1000;

export interface ConnectionListener {
  /** Precedes each connection. See `getIdentityKey`. */
  handleIdentity(identityKey: string): void;
  /** `getToken` has failed, so an attempt ends without an identity. */
  handleTokenFailure(): void;
  /** The server has accepted the token, and `send` works. */
  handleConnect(): void;
  /** Reports each lost connection and each failed attempt. */
  handleDisconnect(cause: Error): void;
  /** Throws if the line violates the protocol, which ends the connection. */
  handleLine(line: AddressedLine, text: string): void;
}

type TimerName = "reconnect" | "silence" | "progress" | "token" | "failback";

/** A connection to the server that the client may move to. */
interface Probe {
  readonly socket: InstanceType<typeof WebSocket>;
  /** What the server has sent so far. */
  readonly messages: string[];
}

/** One attempt to connect, and the connection that results. Events of an attempt that is not current are ignored. */
interface Attempt {
  readonly lifetime: AbortController;
  socket?: InstanceType<typeof WebSocket>;
  token: string;
  connectedAt?: number;
  heartbeatIntervalMs: number;
  /** Of the next server, while this one is silent. */
  probe?: Probe | undefined;
  failbackProbe?: Probe | undefined;
  hasSeenHeartbeat: boolean;
  unsentText: string;
  /** The times of the first and last of the latest lines that each arrived within a heartbeat interval. */
  busyPeriod?: { start: number; end: number };
}

/** Keeps one authenticated WebSocket open to one of several servers. */
export class Connection {
  readonly #urls: readonly string[];
  readonly #listener: ConnectionListener;
  readonly #timers = new Map<TimerName, ReturnType<typeof setTimeout>>();
  #getToken: GetToken | undefined;
  #attempt: Attempt | undefined;
  /** The open probe that ended the last attempt, until the next attempt takes it. */
  #openProbe: Probe | undefined;
  #urlIndex = 0;
  #failureCount = 0;
  #needsFreshToken = false;
  /**
   * A browser shows nothing of a message until all of it has arrived, so a large result on a slow link looks like
   * silence. The factor grows while connections time out before their first heartbeat.
   */
  #timeoutFactor = 1;

  constructor(urls: readonly string[], shuffle: boolean, getToken: GetToken | undefined, listener: ConnectionListener) {
    if (urls.length === 0) throw new TypeError("urls must name at least one server");
    urls.forEach(getSyncUrl);
    // With one order for all clients, those of a failed server would all move to the same other one.
    const ranked = urls.map((url) => ({ url, rank: shuffle ? Math.random() : 0 }));
    this.#urls = ranked.sort((a, b) => a.rank - b.rank).map(({ url }) => url);
    this.#getToken = getToken;
    this.#listener = listener;
    this.#setTimer("reconnect", 0, () => void this.#connect());
  }

  get url(): string {
    return this.#urls[this.#urlIndex]!;
  }

  get isConnected(): boolean {
    return this.#attempt?.connectedAt !== undefined;
  }

  /** Sends `line` with the others of this microtask. While disconnected it is dropped. */
  send(line: ClientLine): void {
    const attempt = this.#attempt;
    if (attempt?.connectedAt === undefined) return;
    const text = JSON.stringify(line);
    if (attempt.unsentText.length + text.length > MAX_BATCH_LENGTH) flush(attempt);
    if (attempt.unsentText === "") queueMicrotask(() => flush(attempt));
    attempt.unsentText += attempt.unsentText === "" ? text : `\n${text}`;
  }

  /** Reconnects with another source of tokens. */
  setGetToken(getToken: GetToken | undefined): void {
    this.#getToken = getToken;
    this.#failureCount = 0;
    this.#reconnect(new Error("the identity changed"), 0);
  }

  close(): void {
    for (const timer of this.#timers.values()) clearTimeout(timer);
    this.#timers.clear();
    const attempt = this.#attempt;
    this.#attempt = undefined;
    attempt?.lifetime.abort();
    closeSocket(attempt?.socket);
    closeSocket(attempt?.probe?.socket);
    closeSocket(attempt?.failbackProbe?.socket);
    closeSocket(this.#openProbe?.socket);
    this.#openProbe = undefined;
  }

  async #connect(): Promise<void> {
    const attempt: Attempt = {
      lifetime: new AbortController(),
      token: "",
      heartbeatIntervalMs: 0,
      hasSeenHeartbeat: false,
      unsentText: "",
    };
    this.#attempt = attempt;
    try {
      if (this.#getToken) {
        attempt.token = await fetchToken(this.#getToken, this.#needsFreshToken, attempt.lifetime.signal);
      }
    } catch (cause) {
      if (this.#attempt === attempt) this.#listener.handleTokenFailure();
      this.#failOver(attempt, toError(cause));
    }
    if (this.#attempt !== attempt) return;
    this.#needsFreshToken = false;
    try {
      this.#listener.handleIdentity(getIdentityKey(attempt.token));
      if (this.#attempt === attempt) this.#openSocket(attempt);
    } catch (cause) {
      this.#failOver(attempt, toError(cause));
    }
  }

  #openSocket(attempt: Attempt): void {
    const probe = isOpen(this.#openProbe) ? this.#openProbe : undefined;
    this.#openProbe = undefined;
    const socket = (attempt.socket = probe?.socket ?? new WebSocket(getSyncUrl(this.url)));
    this.#restartSilenceTimer(attempt);
    const sendToken = (): void => {
      if (attempt.token !== "") socket.send(JSON.stringify({ type: "authenticate", token: attempt.token }));
    };
    socket.onerror = socket.onclose = () => {
      const event = attempt.connectedAt === undefined ? "cannot connect to" : "lost the connection to";
      this.#failOver(attempt, new Error(`${event} ${this.url}`));
    };
    const handleMessage = (data: string): void => {
      try {
        for (const text of data.split("\n")) {
          if (this.#attempt === attempt && text !== "") this.#handleLine(attempt, text);
        }
      } catch (cause) {
        closeSocket(socket, PROTOCOL_ERROR);
        this.#failOver(attempt, new Error(`protocol violation by ${this.url}: ${toError(cause).message}`, { cause }));
      }
      if (this.#attempt === attempt) this.#restartSilenceTimer(attempt);
    };
    socket.onmessage = ({ data }: MessageEvent<string>) => handleMessage(data);
    if (probe) {
      sendToken();
      probe.messages.forEach(handleMessage);
    } else {
      socket.onopen = sendToken;
    }
  }

  #handleLine(attempt: Attempt, text: string): void {
    const line = JSON.parse(text) as AddressedLine | ConnectionLine;
    if (line.id !== undefined) {
      this.#trackBusyPeriod(attempt);
      this.#trackProgress(attempt, line);
      this.#listener.handleLine(line, text);
      return;
    }
    switch (line.type) {
      case "hello":
        if (line.version !== PROTOCOL_VERSION) {
          throw new Error(`its version is ${line.version}, and this client supports ${PROTOCOL_VERSION}`);
        }
        attempt.heartbeatIntervalMs = line.heartbeatIntervalMs;
        if (attempt.token === "") this.#markConnected(attempt);
        break;
      case "authenticated":
        if (line.expiresInMs !== undefined) {
          const delayMs = line.expiresInMs - Math.min(line.expiresInMs / 2, TOKEN_REFRESH_MARGIN_MS);
          this.#scheduleTokenRefresh(attempt, Math.max(delayMs, getBackoffMs(2)));
        }
        this.#markConnected(attempt);
        break;
      case "heartbeat":
        this.#recordHeartbeat(attempt);
        break;
      case "drain":
        this.#failOver(attempt, new ReadsetError("unavailable", `${this.url} asked its clients to move`));
        break;
      case "error":
        this.#needsFreshToken = line.error.code === "unauthenticated";
        this.#failOver(attempt, decodeError(line.error), line.error.retryAfterMs);
    }
  }

  #markConnected(attempt: Attempt): void {
    if (attempt.connectedAt !== undefined) return;
    attempt.connectedAt = Date.now();
    if (this.#urlIndex !== 0) this.#scheduleFailback(attempt);
    this.#listener.handleConnect();
  }

  /** Without it a restarted server would stay idle, and the next failure would move most clients. */
  #scheduleFailback(attempt: Attempt): void {
    const delayMs = MIN_FAILBACK_DELAY_MS + Math.random() * (MAX_FAILBACK_DELAY_MS - MIN_FAILBACK_DELAY_MS);
    this.#setTimer("failback", delayMs, () => void this.#probeFirstServer(attempt));
  }

  async #probeFirstServer(attempt: Attempt): Promise<void> {
    this.#scheduleFailback(attempt);
    try {
      if (this.#getToken) await fetchToken(this.#getToken, false, attempt.lifetime.signal);
    } catch {
      return; // without a token, the client would lose a working connection
    }
    if (this.#attempt !== attempt) return;
    closeSocket(attempt.failbackProbe?.socket);
    attempt.failbackProbe = startProbe(this.#urls[0]!, (probe) => {
      if (this.#attempt !== attempt || attempt.failbackProbe !== probe) return;
      attempt.failbackProbe = undefined;
      this.#urlIndex = 0;
      this.#reconnect(new Error(`returning to ${this.url}`), 0, probe);
    });
  }

  #recordHeartbeat(attempt: Attempt): void {
    attempt.hasSeenHeartbeat = true;
    this.#timeoutFactor = 1;
  }

  /** A busy connection gets no heartbeats, so a heartbeat interval of lines that are not overdue counts as one. */
  #trackBusyPeriod(attempt: Attempt): void {
    const { busyPeriod, heartbeatIntervalMs } = attempt;
    const end = performance.now();
    const start = busyPeriod && end - busyPeriod.end <= heartbeatIntervalMs ? busyPeriod.start : end;
    attempt.busyPeriod = { start, end };
    if (end - start >= heartbeatIntervalMs) this.#recordHeartbeat(attempt);
  }

  #trackProgress(attempt: Attempt, line: AddressedLine): void {
    const isFailure = line.type === "stale" || (line.type === "error" && line.error.retryable);
    if (line.timestamp !== undefined) {
      clearTimeout(this.#timers.get("progress"));
      this.#timers.delete("progress");
    } else if (isFailure && this.#urls.length > 1 && !this.#timers.has("progress")) {
      this.#setTimer("progress", PROGRESS_TIMEOUT_MS * (1 + Math.random()), () => {
        this.#failOver(attempt, new ReadsetError("unavailable", `${this.url} makes no progress`));
      });
    }
  }

  #restartSilenceTimer(attempt: Attempt): void {
    closeSocket(attempt.probe?.socket);
    attempt.probe = undefined;
    if (attempt.connectedAt === undefined) {
      this.#setTimer("silence", CONNECT_TIMEOUT_MS, () => {
        this.#failOver(attempt, new Error(`${this.url} sent nothing for ${CONNECT_TIMEOUT_MS} ms`));
      });
      return;
    }
    this.#setTimer("silence", this.#timeoutFactor * (attempt.heartbeatIntervalMs + PING_DELAY_MS), () => {
      this.send({ type: "ping" });
      this.#setTimer("silence", PROBE_DELAY_MS, () => this.#probeNextServer(attempt));
    });
  }

  /**
   * Leaves a silent server early only if another one answers meanwhile. A short fixed timeout would make clients
   * reconnect whenever the whole cluster or their own network is slow.
   */
  #probeNextServer(attempt: Attempt): void {
    const leaveServer = (): void => {
      this.#setTimer("silence", RECHECK_DELAY_MS, () => {
        if (!attempt.hasSeenHeartbeat) this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
        this.#failOver(attempt, new Error(`${this.url} sent nothing, and did not answer a ping`));
      });
    };
    this.#setTimer("silence", this.#timeoutFactor * PROBE_INTERVAL_COUNT * attempt.heartbeatIntervalMs, leaveServer);
    attempt.probe = startProbe(this.#urls[(this.#urlIndex + 1) % this.#urls.length]!, (probe) => {
      if (this.#attempt === attempt && attempt.probe === probe) leaveServer();
    });
  }

  #scheduleTokenRefresh(attempt: Attempt, delayMs: number): void {
    this.#setTimer("token", Math.min(delayMs, MAX_TIMER_MS), () => void this.#refreshToken(attempt));
  }

  async #refreshToken(attempt: Attempt): Promise<void> {
    // A failure is not reported here: if it lasts, the server ends the connection at expiry, and the next attempt does.
    const token = await fetchToken(this.#getToken!, true, attempt.lifetime.signal).catch(() => attempt.token);
    if (this.#attempt !== attempt) return;
    if (token === attempt.token) {
      this.#scheduleTokenRefresh(attempt, TOKEN_RETRY_MS);
    } else if (getIdentityKey(token) === getIdentityKey(attempt.token)) {
      attempt.token = token;
      this.send({ type: "authenticate", token });
    } else {
      this.setGetToken(this.#getToken);
    }
  }

  #failOver(attempt: Attempt, cause: Error, retryAfterMs?: number): void {
    if (this.#attempt !== attempt) return;
    if (Date.now() - (attempt.connectedAt ?? Infinity) >= STABLE_CONNECTION_MS) this.#failureCount = 0;
    this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;
    const backoffMs = getBackoffMs(this.#failureCount++, retryAfterMs);
    const probe = isOpen(attempt.probe) ? attempt.probe : undefined;
    if (probe) attempt.probe = undefined;
    this.#reconnect(cause, probe ? 0 : backoffMs, probe);
  }

  #reconnect(cause: Error, delayMs: number, probe?: Probe): void {
    this.close();
    this.#openProbe = probe;
    this.#setTimer("reconnect", delayMs, () => void this.#connect());
    this.#listener.handleDisconnect(cause);
  }

  #setTimer(name: TimerName, delayMs: number, callback: () => void): void {
    clearTimeout(this.#timers.get(name));
    this.#timers.set(name, setTimeout(callback, delayMs));
  }
}

function startProbe(url: string, onOpen: (probe: Probe) => void): Probe {
  const probe: Probe = { socket: new WebSocket(getSyncUrl(url)), messages: [] };
  probe.socket.onerror = () => {}; // the caller's timer decides
  probe.socket.onmessage = ({ data }: MessageEvent<string>) => probe.messages.push(data);
  probe.socket.onopen = () => onOpen(probe);
  return probe;
}

function isOpen(probe: Probe | undefined): boolean {
  return probe?.socket.readyState === WebSocket.OPEN;
}

function closeSocket(
  socket: { close(code: number): void; terminate?(): void } | undefined,
  code = NORMAL_CLOSURE,
): void {
  socket?.close(code);
  // In Node, a dead socket would keep the process alive for 30 s, while it waits for the peer's close frame.
  if (socket?.terminate) AbortSignal.timeout(CLOSE_TIMEOUT_MS).addEventListener("abort", () => socket.terminate?.());
}

function flush(attempt: Attempt): void {
  if (attempt.unsentText !== "" && !attempt.lifetime.signal.aborted) attempt.socket?.send(attempt.unsentText);
  attempt.unsentText = "";
}

function getSyncUrl(serverUrl: string): string {
  if (!/^https?:\/\/[^/?#]+[^?#]*$/.test(serverUrl) || !URL.canParse(serverUrl)) {
    throw new TypeError(`server URL ${JSON.stringify(serverUrl)} must have the form http://host:port or https://host`);
  }
  return `${serverUrl.replace(/^http/, "ws").replace(/\/+$/, "")}/v1/sync`;
}
