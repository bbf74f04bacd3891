import { ActionServer } from "./action-server.js";
import type { ActionTarget } from "./actions.js";
import { getBackoffMs, MAX_BACKOFF_MS } from "./backoff.js";
import { DIAL_TIMEOUT_MS, Dialer, type DialRace } from "./dial.js";
import { ReadsetError, toError } from "./errors.js";
import { Lease, LeaseClock } from "./lease.js";
import {
  decodeError,
  type AddressedLine,
  type ClientLine,
  type ConnectionLine,
  type HeartbeatLine,
  type HomeRules,
} from "./protocol.js";
import type { Server, ServerList } from "./servers.js";
import type { DialedSocket } from "./socket.js";
import { fetchToken, getIdentityKey, type GetToken } from "./token.js";
import { Watchdog } from "./watchdog.js";

/** A client that is not on its first server dials it after a seventh to all of this time, to see if it has room. */
const MAX_FAILBACK_DELAY_MS = 70_000;
/** Timers stand still while a device is suspended, so a long timer would report the end of a lease late. */
const MAX_LEASE_CHECK_DELAY_MS = 1000;
const TOKEN_RETRY_MS = 1000;
const TOKEN_REFRESH_MARGIN_MS = 60_000;
/** A longer delay overflows `setTimeout`, which then fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;
/** Bounds a message that holds several lines. */
const MAX_BATCH_LENGTH = 64 * 1024;
/** A browser may send no close code from 1001 to 2999. This one stands for 1002. */
const PROTOCOL_ERROR = 4002;

export interface ConnectionListener {
  /** Precedes each connection. See `getIdentityKey`. */
  handleIdentity(identityKey: string): void;
  /** The server has accepted the token, and `send` works. */
  handleConnect(): void;
  /** Reports each lost connection and each failed attempt. `isFailure` is false for a change of identity. */
  handleDisconnect(cause: Error, isFailure: boolean): void;
  /** `isLapsed` may have changed. */
  handleLeaseChange(): void;
  /** Throws if the line violates the protocol, which ends the connection. */
  handleLine(line: AddressedLine, text: string): void;
}

type TimerName = "reconnect" | "authentication" | "token" | "failback" | "lease";

/** One attempt to connect, and the connection that results. Events of an attempt that is not current are ignored. */
interface Attempt {
  /** Its end also closes the attempt's dials. */
  readonly lifetime: AbortController;
  readonly actionServer: ActionServer;
  dialed?: DialedSocket;
  token: string;
  /** For the last token that the server has answered, unless that does not expire. */
  refreshDelayMs?: number | undefined;
  isRefreshing?: boolean;
  connectedAt?: number;
  lease?: Lease;
  lastKeepaliveMs: number;
  unsentText: string;
  /** Identifies the race of a `move` line, while that has steps left. */
  moveRace?: symbol | undefined;
  /** Of the last `move` line. */
  maxTargetDelayMs?: number | undefined;
}

/** Keeps one authenticated WebSocket open to one of several servers. */
export class Connection {
  /** As the current server has published them. */
  homeRules: HomeRules = {};
  readonly #servers: ServerList;
  readonly #listener: ConnectionListener;
  readonly #timers = new Map<TimerName, ReturnType<typeof setTimeout>>();
  readonly #dialer: Dialer;
  readonly #watchdog: Watchdog;
  readonly clock = new LeaseClock();
  #getToken: GetToken | undefined;
  #attempt: Attempt | undefined;
  /** The open socket that ended the last attempt, until the next attempt takes it. */
  #successor: DialedSocket | undefined;
  #server: Server;
  /** The server of the last connection, which the next attempt dials last, and the servers that it has named. */
  #previous: { server: Server; targetUrls?: readonly string[] | undefined } | undefined;
  #isPaused = false;
  #failureCount = 0;
  #needsFreshToken = false;

  constructor(
    servers: ServerList,
    maxStalenessMs: number,
    getToken: GetToken | undefined,
    listener: ConnectionListener,
  ) {
    this.#dialer = new Dialer(maxStalenessMs);
    this.#watchdog = new Watchdog(this.#dialer, this.clock);
    this.#servers = servers;
    this.#server = servers.first;
    this.#getToken = getToken;
    this.#listener = listener;
    this.#setTimer("reconnect", 0, () => void this.#connect());
  }

  get url(): string {
    return this.#server.url;
  }

  get isConnected(): boolean {
    return this.#attempt?.connectedAt !== undefined;
  }

  /** The hello of the current connection has shown a server with room. */
  get hasServerWithRoom(): boolean {
    return this.isConnected && hasRoom(this.#attempt!.dialed!);
  }

  get actionTarget(): ActionTarget | undefined {
    const timeMs = this.requireServerTimeMs();
    if (timeMs === undefined) return undefined;
    const { token, actionServer } = this.#attempt!;
    return { url: this.url, token, timeMs, server: actionServer };
  }

  /**
   * Returns the time for a new request id, since the device's clock may be wrong. If it returns undefined, a new
   * connection follows, whose hello has the time.
   */
  requireServerTimeMs(): number | undefined {
    if (!this.isConnected) return undefined;
    const timeMs = this.#attempt!.dialed!.readServerTimeMs();
    if (timeMs === undefined) {
      this.#setTimer("reconnect", 0, () => this.restart(new Error("the device was suspended, or its clock was set")));
    }
    return timeMs;
  }

  /** The connection is open, but its lease has expired. */
  get isLapsed(): boolean {
    return this.clock.readMs() >= this.expiryMs;
  }

  /** The end of the lease, on `clock`. Without a connection, results are marked stale instead. */
  get expiryMs(): number {
    return this.#attempt?.lease?.expiryMs ?? Infinity;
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
    this.#changeIdentity();
  }

  /** Replaces the connection, if there is one. */
  restart(cause: Error): void {
    if (!this.isConnected) return;
    this.#previous = undefined;
    this.#reconnect(cause, 0);
  }

  /** Ends a backoff, or an attempt that may wait for a network that has gone. */
  retryNow(): void {
    if (this.isConnected) return;
    this.#failureCount = 0;
    this.#dialer.resetBackoff();
    this.#scheduleConnect(0);
  }

  get isPaused(): boolean {
    return this.#isPaused;
  }

  /** With true, closes the connection, and opens none until it is called with false. */
  setPaused(isPaused: boolean): void {
    if (isPaused === this.#isPaused) return;
    this.#isPaused = isPaused;
    this.#failureCount = 0;
    this.#dialer.resetBackoff();
    this.#previous = undefined;
    this.#reconnect(new Error("the client was paused"), 0);
  }

  setAffinityKey(affinityKey: string | undefined): void {
    this.#servers.setAffinityKey(affinityKey);
    if (this.#attempt) void this.#tryFailback(this.#attempt);
    else [this.#server, this.#previous] = [this.#servers.first, undefined];
  }

  close(): void {
    for (const timer of this.#timers.values()) clearTimeout(timer);
    this.#timers.clear();
    this.#watchdog.stop();
    const attempt = this.#attempt;
    this.#attempt = undefined;
    attempt?.lifetime.abort();
    attempt?.dialed?.close();
    const server = attempt?.dialed?.server;
    if (server) attempt.actionServer.scheduleProbe(() => this.#probeServer(server));
    this.#successor?.close();
    this.#successor = undefined;
  }

  async #connect(): Promise<void> {
    const attempt: Attempt = {
      lifetime: new AbortController(),
      actionServer: new ActionServer(),
      token: "",
      unsentText: "",
      lastKeepaliveMs: this.clock.readMs(),
    };
    this.#attempt = attempt;
    try {
      if (this.#getToken) {
        attempt.token = await fetchToken(this.#getToken, this.#needsFreshToken, attempt.lifetime.signal);
      }
    } catch (cause) {
      this.#failOver(attempt, toError(cause));
    }
    if (this.#attempt !== attempt) return;
    this.#needsFreshToken = false;
    const dialedAt = performance.now();
    try {
      this.#listener.handleIdentity(getIdentityKey(attempt.token));
      if (this.#attempt !== attempt) return;
      const successor = this.#successor?.isOpen ? this.#successor : undefined;
      this.#successor = undefined;
      const race = {
        usesBackoff: true,
        listCandidates: () => this.#listCandidates(),
        isAcceptable: ({ server, hello }: DialedSocket) =>
          !this.#servers.adoptUrls(server, hello.servers) && !hello.avoid,
        acceptsAny: true,
        mayBeBalanced: this.#servers.hasSingleUrl && this.#failureCount <= 1, // later ones would only add to an outage
      };
      const dialed = successor ?? (await this.#dialer.runRace(race, attempt.lifetime.signal));
      if (this.#attempt === attempt) this.#useSocket(attempt, dialed);
      else dialed.close();
    } catch (cause) {
      // The time of the race counts towards the backoff.
      this.#failOver(attempt, toError(cause), dialedAt - performance.now());
    }
  }

  /** See `ProbeServer`. */
  async #probeServer(server: Server): Promise<boolean | undefined> {
    if (!this.isConnected) return undefined;
    const { signal } = this.#attempt!.lifetime;
    const race = { listCandidates: () => [server], isAcceptable: () => true };
    const dialed = await this.#dialer.runRace(race, signal).catch(() => undefined);
    dialed?.close();
    return !dialed && (signal.aborted || this.isLapsed) ? undefined : dialed !== undefined;
  }

  #listCandidates(): Server[] {
    const skipCount = Math.max(0, this.#failureCount - 1);
    return this.#servers.listCandidates(this.#previous?.server, this.#previous?.targetUrls, skipCount);
  }

  #useSocket(attempt: Attempt, dialed: DialedSocket): void {
    attempt.dialed = dialed;
    this.#server = dialed.server;
    this.#previous = { server: dialed.server };
    attempt.lease = new Lease(this.#dialer.maxStalenessMs);
    const lines: ClientLine[] = [attempt.lease.createPing(this.clock.readMs(), 0)];
    if (attempt.token !== "") lines.push({ type: "authenticate", token: attempt.token });
    dialed.send(lines.map((line) => JSON.stringify(line)).join("\n"));
    this.#setTimer("authentication", DIAL_TIMEOUT_MS, () => {
      this.#failOver(attempt, new Error(`${this.url} did not answer the token`));
    });
    const handleMessage = (data: string): void => {
      try {
        for (const text of data.split("\n")) {
          if (this.#attempt === attempt && text !== "") this.#handleLine(attempt, text);
        }
      } catch (cause) {
        dialed.close(PROTOCOL_ERROR);
        this.#failOver(attempt, new Error(`protocol violation by ${this.url}: ${toError(cause).message}`, { cause }));
      }
      handlePart();
    };
    const handlePart = (): void => {
      if (this.#attempt !== attempt) return;
      const nowMs = this.clock.readMs();
      // The server's pings wait behind a long download, and it drops a client that is silent for 20 times maxStalenessMs.
      if (nowMs - attempt.lastKeepaliveMs >= 5 * this.#dialer.maxStalenessMs && this.isLapsed) {
        attempt.lastKeepaliveMs = nowMs;
        this.send({ type: "ping" });
      }
      this.#watchdog.recordMessage();
    };
    dialed.listen(handleMessage, handlePart, (wasReset) => {
      // A reset is no evidence against the server: a proxy may have restarted, and a killed server refuses a dial at once.
      if (wasReset && this.#attempt === attempt && isStable(attempt)) this.#previous = undefined;
      this.#failOver(attempt, new Error(`lost the connection to ${this.url}`));
    });
  }

  #handleLine(attempt: Attempt, text: string): void {
    const line = JSON.parse(text) as AddressedLine | ConnectionLine;
    if (line.type === "heartbeat") {
      // The answer to a ping may precede a large result, and so says nothing about how long messages take.
      this.#recordHeartbeat(attempt, attempt.lease!, line);
      return;
    }
    if (line.id !== undefined) {
      this.#listener.handleLine(line, text);
      return;
    }
    if (line.type === "hello" || line.type === "homes") this.homeRules = line.homes ?? {};
    switch (line.type) {
      case "hello":
      case "servers":
        this.#servers.adoptUrls(this.#server, line.servers);
        this.#scheduleFailback(attempt);
        if (attempt.token === "") this.#markConnected(attempt);
        break;
      case "authenticated":
        attempt.refreshDelayMs = undefined;
        clearTimeout(this.#timers.get("token"));
        if (line.expiresInMs !== undefined) {
          const delayMs = line.expiresInMs - Math.min(line.expiresInMs / 2, TOKEN_REFRESH_MARGIN_MS);
          attempt.refreshDelayMs = Math.max(delayMs, getBackoffMs(2));
          this.#scheduleTokenRefresh(attempt, attempt.refreshDelayMs);
        }
        this.#markConnected(attempt);
        break;
      case "clock":
        attempt.dialed!.setServerTime(line.wallClockMs);
        break;
      case "move":
        void this.#moveToNextServer(attempt, line.servers, line.maxDelayMs);
        break;
      case "drain":
        this.#previous = { server: this.#server, targetUrls: line.servers };
        this.#failOver(attempt, new ReadsetError("unavailable", `${this.url} asked its clients to move`));
        break;
      case "error":
        this.#needsFreshToken = line.error.code === "unauthenticated";
        this.#failOver(attempt, decodeError(line.error), line.error.retryAfterMs);
    }
  }

  #recordHeartbeat(attempt: Attempt, lease: Lease, line: HeartbeatLine): void {
    const [nowMs, previousExpiryMs] = [this.clock.readMs(), lease.expiryMs];
    const ping = lease.recordHeartbeat(nowMs, line);
    this.#dialer.recordRoundTrip(lease.roundTripMs, previousExpiryMs === -Infinity);
    if (nowMs < previousExpiryMs && (line.timeMs ?? 0) >= lease.maxStalenessMs) this.#watchdog.recordTimelyRenewal();
    if (line.lagMs === undefined) this.#watchdog.recordPong();
    else this.#watchdog.recordRenewal(lease.toClientTime(line.timeMs ?? 0));
    if (ping) attempt.dialed?.send(JSON.stringify(ping));
    if (nowMs >= previousExpiryMs || lease.expiryMs < previousExpiryMs) this.#checkLease(lease, true);
  }

  /** Runs again by the expiry of `lease`, which renewals have usually extended by then. */
  #checkLease(lease: Lease, hasChanged: boolean): void {
    const remainingMs = lease.expiryMs - this.clock.readMs();
    if (remainingMs > 0)
      this.#setTimer("lease", Math.min(remainingMs, MAX_LEASE_CHECK_DELAY_MS), () => this.#checkLease(lease, false));
    if (hasChanged || remainingMs <= 0) this.#listener.handleLeaseChange();
  }

  #markConnected(attempt: Attempt): void {
    if (attempt.connectedAt !== undefined) return;
    attempt.connectedAt = Date.now();
    clearTimeout(this.#timers.get("authentication"));
    const createSilenceError = () => new Error(`${this.url} sent nothing, and did not answer a ping`);
    this.#watchdog.start({
      heartbeatIntervalMs: attempt.dialed!.hello.heartbeatIntervalMs,
      sendPing: () => this.send({ type: "ping" }),
      listCandidates: () => this.#servers.listCandidates(this.#server),
      leaveServer: (successor) => {
        attempt.actionServer.reportSilence();
        this.#reconnect(createSilenceError(), 0, successor);
      },
      replaceSocket: (successor) => {
        const cause = new Error(`${this.url} sends again after a silence, but has not received the client's ping`);
        this.#reconnect(cause, 0, successor);
      },
      giveUp: () => {
        attempt.actionServer.reportSilence();
        this.#failOver(attempt, createSilenceError());
      },
    });
    this.#listener.handleConnect();
  }

  async #moveToNextServer(attempt: Attempt, targetUrls: string[] | undefined, maxDelayMs: number | undefined) {
    attempt.maxTargetDelayMs = maxDelayMs;
    if (attempt.moveRace) return;
    // After its last step a race may be waiting for one hanging dial, and so would miss a server that has recovered.
    const moveRace = (attempt.moveRace = Symbol());
    const allowNextRace = () => {
      if (attempt.moveRace === moveRace) attempt.moveRace = undefined;
    };
    const isBetter = (dialed: DialedSocket) =>
      attempt.maxTargetDelayMs === undefined
        ? hasRoom(dialed)
        : (dialed.hello.delayMs ?? 0) <= attempt.maxTargetDelayMs;
    const all = this.#servers.listCandidates(this.#server, targetUrls);
    // A single URL may be a load balancer.
    const candidates = all.filter(({ name }) => all.length === 1 || name !== this.#server.name);
    await this.#tryMove(attempt, candidates, isBetter, (url) => `moving to ${url}, as ${this.url} has asked`, {
      onLastStep: allowNextRace,
      leavesLateServer: maxDelayMs !== undefined,
    });
    allowNextRace();
  }

  /** Without it a restarted server would stay idle, and the next failure would move most clients. */
  #scheduleFailback(attempt: Attempt): void {
    if (this.#timers.has("failback") || this.#server.name === this.#servers.first.name) return;
    const delayMs = (MAX_FAILBACK_DELAY_MS * (1 + 6 * Math.random())) / 7;
    this.#setTimer("failback", delayMs, () => void this.#tryFailback(attempt));
  }

  async #tryFailback(attempt: Attempt): Promise<void> {
    clearTimeout(this.#timers.get("failback"));
    this.#timers.delete("failback");
    this.#scheduleFailback(attempt);
    const { first } = this.#servers;
    if (first.name === this.#server.name) return;
    await this.#tryMove(attempt, [first], hasRoom, (url) => `returning to ${url}`, { isUnhedged: true });
  }

  /** Ends the connection once it has another, to the first of `candidates` to answer, if its hello satisfies `isBetter`. */
  async #tryMove(
    attempt: Attempt,
    candidates: readonly Server[],
    isBetter: (dialed: DialedSocket) => boolean,
    formatReason: (url: string) => string,
    options: Pick<DialRace, "onLastStep" | "isUnhedged" | "leavesLateServer">,
  ) {
    try {
      if (this.#getToken) await fetchToken(this.#getToken, false, attempt.lifetime.signal);
    } catch {
      return; // without a token, the client would lose a working connection
    }
    const mayBeBalanced = this.#servers.hasSingleUrl;
    const race = { listCandidates: () => candidates, isAcceptable: isBetter, mayBeBalanced, ...options };
    const successor = await this.#dialer.runRace(race, attempt.lifetime.signal).catch(() => undefined);
    if (!successor || this.#attempt !== attempt) return successor?.close();
    this.#reconnect(new Error(formatReason(successor.server.url)), 0, successor);
  }

  #scheduleTokenRefresh(attempt: Attempt, delayMs: number): void {
    this.#setTimer("token", Math.min(delayMs, MAX_TIMER_MS), () => void this.#refreshToken(attempt));
  }

  async #refreshToken(attempt: Attempt): Promise<void> {
    if (attempt.isRefreshing) return; // the refresh in progress schedules the next
    attempt.isRefreshing = true;
    // A failure is not reported here: if it lasts, the server ends the connection at expiry, and the next attempt does.
    const token = await fetchToken(this.#getToken!, true, attempt.lifetime.signal).catch(() => attempt.token);
    attempt.isRefreshing = false;
    if (this.#attempt !== attempt) return;
    if (token === attempt.token) {
      this.#scheduleTokenRefresh(attempt, TOKEN_RETRY_MS);
    } else if (getIdentityKey(token) === getIdentityKey(attempt.token)) {
      attempt.token = token;
      this.send({ type: "authenticate", token });
      // The answer gives the token's lifetime, but may wait behind a download for longer than that.
      if (attempt.refreshDelayMs !== undefined) this.#scheduleTokenRefresh(attempt, attempt.refreshDelayMs / 2);
    } else {
      this.#changeIdentity(getIdentityKey(token));
    }
  }

  /** Reports `identityKey` first, so that a request from a listener of the disconnect is the new user's. */
  #changeIdentity(identityKey?: string): void {
    this.#failureCount = 0;
    this.#previous = undefined;
    this.#scheduleConnect(0);
    if (identityKey !== undefined) this.#listener.handleIdentity(identityKey);
    this.#listener.handleDisconnect(new Error("the identity changed"), false);
  }

  #failOver(attempt: Attempt, cause: Error, extraDelayMs?: number): void {
    if (this.#attempt !== attempt) return;
    if (isStable(attempt)) this.#failureCount = 0;
    const delayMs = Math.max(0, getBackoffMs(this.#failureCount++, extraDelayMs));
    this.#server = this.#listCandidates()[0]!;
    this.#scheduleConnect(delayMs);
    this.#listener.handleDisconnect(cause, true);
  }

  #reconnect(cause: Error, delayMs: number, successor?: DialedSocket): void {
    this.#scheduleConnect(delayMs, successor);
    this.#listener.handleDisconnect(cause, true);
  }

  #scheduleConnect(delayMs: number, successor?: DialedSocket): void {
    this.close();
    this.#successor = successor;
    this.#server = successor?.server ?? this.#server;
    if (!this.#isPaused) this.#setTimer("reconnect", delayMs, () => void this.#connect());
  }

  #setTimer(name: TimerName, delayMs: number, callback: () => void): void {
    clearTimeout(this.#timers.get(name));
    this.#timers.set(name, setTimeout(callback, delayMs));
  }
}

function isStable(attempt: Attempt): boolean {
  return Date.now() - (attempt.connectedAt ?? Infinity) >= MAX_BACKOFF_MS;
}

function hasRoom({ hello: { avoid = false, delayMs = 0 } }: DialedSocket): boolean {
  return !avoid && delayMs === 0;
}

function flush(attempt: Attempt): void {
  if (attempt.unsentText !== "" && !attempt.lifetime.signal.aborted) attempt.dialed?.send(attempt.unsentText);
  attempt.unsentText = "";
}
