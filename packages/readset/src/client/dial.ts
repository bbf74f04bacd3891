import { toError } from "./errors.js";
import { throwIfAborted } from "./platform.js";
import type { Server } from "./servers.js";
import { DialedSocket, getSyncUrl } from "./socket.js";
import { StallTolerantTimer } from "./timer.js";

/** Bounds a race. */
export const DIAL_TIMEOUT_MS = 10_000;
/** This time and two round trips pass before another server is dialed too. */
export const HEDGE_DELAY_MS = 190;
/** The number of steps of a race after which that time doubles at each. It passes a silent zone. */
const QUICK_STEP_COUNT = 4;
/** TCP repeats the SYNs of two dials in each race often enough to notice the end of an outage within 2 s. */
const MAX_STEP_MS = DIAL_TIMEOUT_MS / 2;
/**
 * From 16 failed WebSockets in a few minutes, Chromium delays each new one by seconds. So after this many, a page asks
 * over HTTP before it dials, except once per `UNCHECKED_DIAL_INTERVAL_MS`, in case a proxy passes only WebSockets.
 */
const MAX_FAILED_DIAL_COUNT = 4;
const UNCHECKED_DIAL_INTERVAL_MS = 40_000;

/** Finds a server by dialing further ones while none has answered. See "Dialing" in docs/protocol.md. */
export interface DialRace {
  /** Returns at least one server, the best first. A hello may change it. */
  listCandidates(): readonly Server[];
  isAcceptable(dialed: DialedSocket): boolean;
  /** The client's own server is silent. Otherwise it still works, and hedges come later. */
  isUrgent?: boolean;
  /** A load balancer may keep sending dials to the client's own server, where they hang. */
  leavesLateServer?: boolean;
  /** The first answer wins if no acceptable one follows within a step. */
  acceptsAny?: boolean;
  /** The only candidate may be a load balancer, whose next server may answer better. */
  mayBeBalanced?: boolean;
  /** No connection works. The race continues the steps of recent ones, and its hedges have a timeout. */
  usesBackoff?: boolean;
  /** The race is worth only one dial. */
  isUnhedged?: boolean;
  /** Called once no step will dial again. */
  onLastStep?: (() => void) | undefined;
}

/** Opens the WebSockets of one client. */
export class Dialer {
  roundTripMs = 0;
  #backoff = { stepCount: 0, lastStepAt: 0 };
  readonly #isBrowser = "origin" in globalThis;
  #failedDialCount = 0;
  #lastDialAt = 0;
  /** A content security policy allows the WebSocket, but no HTTP request. */
  #isHttpBlocked = false;

  constructor(readonly maxStalenessMs: number) {}

  /**
   * The steps of races with `usesBackoff`, until `DIAL_TIMEOUT_MS` passes without one. Unanswered dials may mean that
   * the client's own link is congested, and would keep it so if each race began with quick steps.
   */
  get recentStepCount(): number {
    return performance.now() - this.#backoff.lastStepAt < DIAL_TIMEOUT_MS ? this.#backoff.stepCount : 0;
  }

  resetBackoff(): void {
    this.#backoff.stepCount = 0;
  }

  /**
   * Smooths the delays of heartbeats as TCP does, since a single one says little about a path with jitter. On a
   * congested link they lengthen all timeouts.
   */
  recordRoundTrip(sampleMs: number, isFirst: boolean): void {
    this.roundTripMs += (Math.min(sampleMs, this.maxStalenessMs / 2) - this.roundTripMs) / (isFirst ? 1 : 4);
  }

  /** Returns how many dials the step with `index` may start, and the time until the next. */
  getStep(
    index: number,
    candidateCount: number,
    isUrgent = false,
    leavesLateServer = false,
  ): { dialCount: number; delayMs: number } {
    const delayMs = (isUrgent ? 1 : 2) * HEDGE_DELAY_MS + 2 * this.roundTripMs;
    // A load balancer sends a share of the dials to the client's own server.
    const mayReturn = (isUrgent || leavesLateServer) && candidateCount === 1;
    const dialCount = mayReturn && index < QUICK_STEP_COUNT && !this.#isBrowser ? index + 1 : 1;
    return { dialCount, delayMs: Math.min(delayMs * 2 ** Math.max(0, index + 1 - QUICK_STEP_COUNT), MAX_STEP_MS) };
  }

  /** Returns the winner, or rejects with the first error. */
  runRace(race: DialRace, signal: AbortSignal): Promise<DialedSocket> {
    const [pending, dialCounts] = [new Map<AbortController, string>(), new Map<string, number>()];
    const countDials = ({ name }: Server) => dialCounts.get(name) ?? 0;
    const chooseNext = () => race.listCandidates().reduce((a, b) => (countDials(b) < countDials(a) ? b : a));
    let fallback: DialedSocket | undefined;
    let firstError: Error | undefined;
    const stepTimer = new StallTolerantTimer(this.maxStalenessMs / 2);
    let stepIndex = race.usesBackoff ? this.recentStepCount : 0;
    /** Of the dials, without the hedges that have timed out. */
    let liveCount = 0;
    const deadline = performance.now() + DIAL_TIMEOUT_MS;
    return new Promise((resolve, reject) => {
      throwIfAborted(signal);
      const cancelDial = (dial: AbortController) => pending.delete(dial) && dial.abort();
      const finish = (winner = fallback) => {
        stepTimer.stop();
        clearTimeout(timeoutTimer);
        signal.removeEventListener("abort", giveUp);
        for (const dial of pending.keys()) cancelDial(dial);
        if (winner !== fallback) fallback?.close();
        if (winner) resolve(winner);
        else reject(firstError ?? new Error(`cannot connect to ${race.listCandidates()[0]!.url}: it sent nothing`));
      };
      const finishWithAnswer = (winner?: DialedSocket) => {
        if (race.usesBackoff && stepIndex <= QUICK_STEP_COUNT) this.resetBackoff();
        finish(winner);
      };
      const giveUp = () => finish();
      const dialNext = async (timeoutMs = DIAL_TIMEOUT_MS, replacesPending = true) => {
        const [server, dial] = [chooseNext(), new AbortController()];
        // A browser starts no handshake with an address while another is in progress.
        if (this.#isBrowser && replacesPending) {
          for (const [other, name] of pending) if (name === server.name) cancelDial(other);
        }
        // A hedge ends before TCP repeats its SYN often. The oldest dial stays, in case the path is only slow.
        const timer = setTimeout(() => {
          if (!pending.has(dial) || pending.keys().next().value === dial) return;
          liveCount--;
          cancelDial(dial);
        }, timeoutMs);
        dial.signal.addEventListener("abort", () => clearTimeout(timer));
        pending.set(dial, server.name);
        dialCounts.set(server.name, countDials(server) + 1);
        liveCount++;
        let dialed: DialedSocket | undefined;
        try {
          dialed = await this.#dial(server, dial.signal);
          throwIfAborted(dial.signal);
          if (race.isAcceptable(dialed)) return finishWithAnswer(dialed);
          if (race.acceptsAny) fallback ??= dialed;
        } catch (cause) {
          if (pending.has(dial)) firstError ??= toError(cause);
        } finally {
          clearTimeout(timer);
        }
        if (dialed !== fallback) dialed?.close();
        if (!pending.delete(dial)) return;
        if (countDials(chooseNext()) < (race.mayBeBalanced ? QUICK_STEP_COUNT : 1)) void dialNext();
        else if (pending.size === 0) finishWithAnswer();
      };
      const startStep = () => {
        if (fallback) return finishWithAnswer();
        const candidateCount = race.listCandidates().length;
        const { dialCount, delayMs } = this.getStep(stepIndex++, candidateCount, race.isUrgent, race.leavesLateServer);
        if (race.usesBackoff) this.#backoff = { stepCount: stepIndex, lastStepAt: performance.now() };
        if (performance.now() + delayMs < deadline) stepTimer.start(delayMs, startStep);
        if (isExhausted(liveCount, candidateCount) || (race.isUnhedged && liveCount > 0)) return race.onLastStep?.();
        for (let count = 0; count < dialCount; count++) {
          void dialNext(race.usesBackoff ? delayMs + 3 * HEDGE_DELAY_MS : DIAL_TIMEOUT_MS, delayMs < MAX_STEP_MS);
        }
      };
      const timeoutTimer = setTimeout(giveUp, DIAL_TIMEOUT_MS);
      signal.addEventListener("abort", giveUp);
      startStep();
    });
  }

  async #dial(server: Server, signal: AbortSignal): Promise<DialedSocket> {
    try {
      const hasFailed = this.#failedDialCount >= MAX_FAILED_DIAL_COUNT;
      const isRecent = performance.now() - this.#lastDialAt < UNCHECKED_DIAL_INTERVAL_MS;
      if (this.#isBrowser && hasFailed && isRecent && !this.#isHttpBlocked) await this.#checkReachable(server, signal);
      this.#failedDialCount++;
      this.#lastDialAt = performance.now();
      const dialed = await DialedSocket.dial(server, this.maxStalenessMs, signal);
      this.#failedDialCount = 0;
      return dialed;
    } catch (cause) {
      throw new Error(`cannot connect to ${server.url}: ${toError(cause).message}`, { cause });
    }
  }

  /** A server refuses this request with a 4xx status, and a proxy without a server with a 5xx status. */
  async #checkReachable(server: Server, signal: AbortSignal): Promise<void> {
    const handleViolation = () => (this.#isHttpBlocked = true);
    globalThis.addEventListener?.("securitypolicyviolation", handleViolation);
    try {
      const { status } = await globalThis.fetch(getSyncUrl(server), { method: "HEAD", signal });
      if (status >= 500) throw new Error(`its status is ${status}`);
    } finally {
      // The event may follow the failure.
      setTimeout(() => globalThis.removeEventListener?.("securitypolicyviolation", handleViolation), HEDGE_DELAY_MS);
    }
  }
}

/** Reports whether more than `dialCount` dials would only queue up at paused servers. */
export function isExhausted(dialCount: number, candidateCount: number): boolean {
  return candidateCount > 1 && dialCount >= Math.max(candidateCount, QUICK_STEP_COUNT);
}
