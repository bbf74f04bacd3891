import { getBackoffMs } from "./backoff.js";
import type { ClusterStorage } from "./cluster-storage.js";
import type { Connection } from "./connection.js";
import { createAbortError, createIdentityChangeError, ReadsetError, toError } from "./errors.js";
import { addHome } from "./homes.js";
import { isSameUser, type Identity } from "./identity.js";
import { OutboxEntry, type SaveContext } from "./outbox-entry.js";
import { Outbox } from "./outbox.js";
import { getAbortReason } from "./platform.js";
import { createDatedRequestId, createRequestId, decodeError, type AddressedLine, type ErrorBody } from "./protocol.js";
import type { MutationRecord } from "./record.js";
import { mayPageBeEnding } from "./tab.js";
import type { PendingMutation, Reply } from "./types.js";

/** Bound what is sent ahead of the oldest answer, and so what a lost connection leaves in doubt. */
const MAX_WINDOW_COUNT = 256;
const MAX_WINDOW_LENGTH = 1024 * 1024;
/** No app has this function. A call of it has no effect, and gets `request_expired` if ids of its time have expired. */
const PROBE_FUNCTION = "#requestIdProbe";
/** How often the queue looks for the mutations of closed tabs, and repeats writes that failed. A hidden tab adds 1 s. */
const STORAGE_INTERVAL_MS = 8000;
/** A call waits for this many retries of a storage that blocks the queue, and is then rejected. */
const MAX_STORAGE_RETRY_COUNT = 5;
const STORAGE_RETRY_MS = 1000;
/** Bounds one wait for a rate limit, which a deploy may reset. */
const MAX_RATE_LIMIT_DELAY_MS = 60_000;

export interface MutationRequest {
  record: MutationRecord;
  identity: Identity;
  signal?: AbortSignal | undefined;
  /** Called, once or more, before this client can receive a result that includes the mutation. */
  onPossibleCommit?(): void;
  /** Called when no attempt has committed, and the mutation waits for a rate limit. `onPossibleCommit` may follow. */
  onPostponed?(): void;
  /** Called once. A restored mutation has none. */
  onSettled?: ((outcome: Reply<unknown> | Error) => void) | undefined;
}

export interface MutationQueueListener {
  /** The result of `listPending` may have changed. It must not call back into the queue synchronously. */
  handleChange(): void;
  handleRestoredOutcome(mutation: PendingMutation, outcome: Reply<unknown> | Error): void;
}

interface QueuedMutation extends MutationRequest {
  readonly id: number;
  /** Of the arguments' JSON. */
  readonly length: number;
  entry?: OutboxEntry | undefined;
  /** What `record` was before this client set `mayBeSent`. */
  unsentRecord?: MutationRecord | undefined;
  /** This client has sent it with its current request id. */
  isAttempted: boolean;
  /** An attempt that has no answer may have committed. */
  isInDoubt: boolean;
  /** It has failed, and only waits for the removal of its record. */
  isCancelled: boolean;
  /** It has waited for a connection, or behind a mutation that has. So the client, and not the app, has set its rate. */
  isBacklog: boolean;
  /** Set while it waits for its function's rate limit. */
  rateLimitTimer?: ReturnType<typeof setTimeout> | undefined;
  storageRetryCount: number;
  readonly handleAbort: () => void;
  /** What `listPending` last returned for it. */
  description?: PendingMutation;
}

/**
 * Runs mutations once and in order, through refusals, reconnects and restarts.
 *
 * Once: all attempts of a mutation carry one request id, which is stored before the first is sent. It gets another only
 * after the servers have refused every attempt.
 * In order: the attempts in flight share a sequence number, so the server runs them one by one and stops at an error
 * without a timestamp. A new sequence starts only when none is in flight, and always with the oldest mutation.
 */
export class MutationQueue {
  #mutations: QueuedMutation[] = [];
  readonly #inFlight = new Map<number, QueuedMutation>();
  #sequence = 0;
  /** Of retryable errors since the last answer. While there are some, only the oldest mutation is sent. */
  #failureCount = 0;
  /** A rate limit has postponed a mutation since the queue was last empty. Only the oldest mutation is sent. */
  #isRateLimited = false;
  /** The page is closing or cached. A write may outlive it, but not the attempt that follows the write. */
  #isPageEnding = false;
  /** What probes have recently shown. See `SaveContext`. */
  #minAcceptedTimeMs = Infinity;
  #maxExpiredTimeMs = -Infinity;
  /** The call of `PROBE_FUNCTION` that is in flight. */
  #probe: { id: number; timeMs: number } | undefined;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;

  #outbox: Outbox | undefined;
  #restoreCount = 0;
  #storageRetryTimer: ReturnType<typeof setTimeout> | undefined;
  #storageTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly connection: Connection,
    private readonly storage: ClusterStorage | undefined,
    private readonly allocateId: () => number,
    private readonly listener: MutationQueueListener,
  ) {}

  get count(): number {
    return this.#mutations.length;
  }

  get #storesMutations(): boolean {
    return this.#outbox !== undefined && !this.#outbox.storage.unlockedItems;
  }

  hasRequestId(requestId: string): boolean {
    return this.#mutations.some(({ record }) => record.requestId === requestId);
  }

  listPending(identity: Identity): PendingMutation[] {
    return this.#mutations.filter((mutation) => isSameUser(mutation.identity, identity)).map(describeMutation);
  }

  add(request: MutationRequest): void {
    const mutation = this.#createMutation(request);
    this.#mutations.push(mutation);
    this.listener.handleChange();
    mutation.signal?.addEventListener("abort", mutation.handleAbort);
    // If it can be sent now, one write stores both the mutation and its request id. A page that ends would leave that unsent.
    if (!this.#storesMutations || !mayPageBeEnding()) this.#sendWindow();
    if (!mutation.entry) this.#save(mutation);
  }

  /**
   * Drops the mutations of other users, which the server would run as the user of `identity`. A call with the `tokenKey`
   * of the token precedes each connection.
   */
  handleIdentity(identity: Identity, tokenKey?: string): void {
    if (this.storage && this.#outbox?.identityKey !== identity.key) {
      this.#outbox?.close();
      this.#outbox = new Outbox(this.storage, identity.key!);
    }
    if (tokenKey !== undefined) this.#outbox?.addUserKey(tokenKey);
    if (!this.#outbox?.hasRestored) this.#restore();
    for (const mutation of this.#mutations) if (!mutation.entry) this.#save(mutation);
    this.listener.handleChange();
    const foreign = this.#mutations.filter((mutation) => !isSameUser(mutation.identity, identity));
    this.#abandon(foreign, createIdentityChangeError());
  }

  handleConnect(): void {
    // The delay of a refusal, of up to 30 s, is for the server that has given it.
    if (this.connection.hasServerWithRoom) {
      clearTimeout(this.#retryTimer);
      this.#retryTimer = undefined;
    }
    this.#synchronizeStorage();
    this.#sendWindow();
  }

  /** A page that returns from the back/forward cache is its tab's next page, so it restores even while offline. */
  handlePageShow(): void {
    this.#isPageEnding = false;
    this.#restore();
  }

  handlePageHide(): void {
    this.#isPageEnding = true;
    if (this.#storesMutations) this.#withdrawUnusedRequestIds();
  }

  handleDisconnect(): void {
    for (const mutation of this.#inFlight.values()) mutation.isInDoubt = true;
    this.#inFlight.clear();
    this.#probe = undefined;
    for (const mutation of this.#mutations) mutation.isBacklog = true;
    this.#withdrawUnusedRequestIds();
  }

  handleLine(line: AddressedLine): void {
    if (line.id === this.#probe?.id) return this.#handleProbeAnswer(line, this.#probe.timeMs);
    const mutation = this.#inFlight.get(line.id);
    if (!mutation || (line.type !== "reply" && line.type !== "error")) return;
    this.#inFlight.delete(line.id);
    if (line.type === "error" && line.error.retryable && line.timestamp === undefined) {
      mutation.isInDoubt ||= line.error.code === "outcome_unknown";
      if (line.error.code !== "sequence_aborted" || this.#failureCount === 0) this.#backOff(line.error.retryAfterMs);
    } else {
      this.#failureCount = 0;
      // The record of this refusal excludes every attempt with the same id, also one that had no answer.
      if (line.type === "error" && line.error.code === "rate_limited") mutation.isInDoubt = false;
      if (line.type === "reply") this.#finish(mutation, { value: line.value, timestamp: line.timestamp });
      else if (line.timestamp !== undefined) this.#finish(mutation, decodeError(line.error));
      else if (outlastsRefusal(mutation, line.error)) this.#waitForRateLimit(mutation, line.error.retryAfterMs);
      else this.#cancel(mutation, decodeError(line.error));
    }
    // A rate limit may last longer than a request id.
    if (this.#isRateLimited && line.type === "error") {
      for (const postponed of this.#withdrawUnusedRequestIds()) postponed.onPostponed?.();
    }
    this.#sendWindow();
  }

  close(cause: Error): void {
    clearTimeout(this.#retryTimer);
    clearTimeout(this.#storageRetryTimer);
    clearTimeout(this.#storageTimer);
    this.handleDisconnect();
    this.#outbox?.close();
    this.#outbox = undefined;
    this.#abandon([...this.#mutations], cause);
  }

  #createMutation(request: MutationRequest, entry?: OutboxEntry): QueuedMutation {
    const mutation: QueuedMutation = {
      ...request,
      id: this.allocateId(),
      length: JSON.stringify(request.record.call.args).length,
      entry,
      isAttempted: false,
      isInDoubt: request.record.mayBeSent,
      isCancelled: false,
      isBacklog: !this.connection.isConnected || !request.onSettled || this.#mutations.at(-1)?.isBacklog === true,
      storageRetryCount: 0,
      handleAbort: () => {
        this.#abort(mutation, toError(getAbortReason(request.signal!)));
        this.#sendWindow();
      },
    };
    return mutation;
  }

  /** Makes the mutations that have certainly not run unsent again, so that no id expires while they wait, and returns them. */
  #withdrawUnusedRequestIds(): QueuedMutation[] {
    const unused = this.#mutations.filter(
      ({ id, unsentRecord, isInDoubt, isCancelled }) =>
        unsentRecord && !isInDoubt && !isCancelled && !this.#inFlight.has(id),
    );
    for (const mutation of unused) this.#withdrawRequestId(mutation);
    return unused;
  }

  #waitForRateLimit(mutation: QueuedMutation, retryAfterMs = 0): void {
    this.#isRateLimited = true;
    mutation.entry!.refusedId = mutation.record.requestId;
    mutation.unsentRecord = { ...mutation.record, requestId: createRequestId(), mayBeSent: false };
    mutation.rateLimitTimer = setTimeout(
      () => {
        mutation.rateLimitTimer = undefined;
        this.#sendWindow();
      },
      getBackoffMs(0, Math.min(retryAfterMs, MAX_RATE_LIMIT_DELAY_MS)),
    );
  }

  #withdrawRequestId(mutation: QueuedMutation): void {
    mutation.isAttempted = false;
    mutation.record = mutation.unsentRecord!;
    mutation.unsentRecord = undefined;
    this.#save(mutation);
    this.listener.handleChange();
  }

  #sendWindow(): void {
    if (!this.connection.isConnected || this.#restoreCount > 0 || this.#retryTimer) return;
    if (this.#failureCount > 0 && this.#inFlight.size > 0) return;
    if (this.#outbox?.hasRestored === false) return this.#scheduleStorageRetry();
    if (this.#mutations.length === 0 || (this.#isPageEnding && this.#storesMutations)) return;
    const nowMs = this.connection.requireServerTimeMs();
    if (nowMs === undefined) return;
    const windowCount = this.#failureCount > 0 || this.#isRateLimited ? 1 : MAX_WINDOW_COUNT;
    let windowLength = 0;
    let isBlocked = false;
    for (const mutation of this.#mutations.slice(0, windowCount)) {
      if (mutation.rateLimitTimer) return;
      // Mutations that share a signal are aborted one by one, and the later ones must not be sent in between.
      if (windowLength > MAX_WINDOW_LENGTH || mutation.isCancelled || mutation.signal?.aborted) return;
      windowLength += mutation.length;
      if (this.#inFlight.has(mutation.id)) continue;
      if (!mutation.record.mayBeSent) {
        // An id expires by its own age, so the first attempt gets a new one.
        const callerId = getCallerId(mutation.record);
        const requestId =
          callerId ?? addHome(createDatedRequestId(nowMs), mutation.record.call, this.connection.homeRules);
        mutation.unsentRecord = mutation.record;
        mutation.record = { ...mutation.record, requestId, isRequestIdGenerated: !callerId, mayBeSent: true };
        this.#save(mutation);
        this.listener.handleChange();
      }
      const { entry } = mutation;
      if (entry?.needsSave(this.#getSaveContext(mutation))) this.#save(mutation);
      isBlocked ||= entry?.isWriting === true;
      if (isBlocked) continue;
      if (entry) {
        if (entry.uncheckedTimeMs !== undefined) return this.#sendProbe(entry.uncheckedTimeMs);
        if (entry.isDeferred) return;
        if (!entry.sendableId) return this.#scheduleStorageRetry();
        if (entry.sendableId !== mutation.record.requestId) {
          mutation.record = { ...mutation.record, requestId: entry.sendableId };
        }
      }
      this.#send(mutation);
    }
  }

  #getSaveContext(mutation: QueuedMutation): SaveContext {
    const isOldest = mutation === this.#mutations[0];
    const nowMs = this.connection.requireServerTimeMs() ?? Date.now();
    return { nowMs, isOldest, minAcceptedTimeMs: this.#minAcceptedTimeMs, maxExpiredTimeMs: this.#maxExpiredTimeMs };
  }

  /** Asks whether ids of `timeMs` have expired. The mutation itself cannot ask: a lost refusal would leave it in doubt. */
  #sendProbe(timeMs: number): void {
    if (this.#probe) return;
    const [id, requestId] = [this.allocateId(), createDatedRequestId(timeMs)];
    this.#probe = { id, timeMs };
    this.connection.send({ type: "mutation", id, function: PROBE_FUNCTION, args: {}, requestId });
  }

  #handleProbeAnswer(line: AddressedLine, timeMs: number): void {
    this.#probe = undefined;
    const error = line.type === "error" ? line.error : undefined;
    if (error?.retryable) return this.#backOff(error.retryAfterMs);
    if (error?.code === "request_expired") this.#maxExpiredTimeMs = timeMs;
    else this.#minAcceptedTimeMs = timeMs;
    this.#sendWindow();
  }

  /** The storage blocks the queue: it cannot be read, or cannot record the request id of a stored mutation. */
  #scheduleStorageRetry(): void {
    this.#storageRetryTimer ??= setTimeout(() => {
      this.#storageRetryTimer = undefined;
      for (const mutation of this.#mutations.filter(({ isAttempted }) => !isAttempted)) {
        mutation.storageRetryCount++;
        if (mutation.storageRetryCount > MAX_STORAGE_RETRY_COUNT) this.#rejectBlockedCall(mutation);
      }
      this.#synchronizeStorage();
    }, STORAGE_RETRY_MS);
  }

  /** A stored mutation keeps its position, and continues like a restored mutation. */
  #rejectBlockedCall(mutation: QueuedMutation): void {
    const { onSettled } = mutation;
    if (!onSettled || mutation.isCancelled) return;
    const cause = new ReadsetError(
      "unavailable",
      "the storage is failing, and stored mutations must run first; see storageError, or set the option storage to null",
    );
    if (!mutation.entry?.record) return this.#abort(mutation, cause);
    mutation.signal?.removeEventListener("abort", mutation.handleAbort);
    Object.assign(mutation, {
      onSettled: undefined,
      onPossibleCommit: undefined,
      onPostponed: undefined,
      signal: undefined,
      description: undefined,
    });
    this.listener.handleChange();
    onSettled(createUnknownOutcome(mutation, "is stored, and runs once the storage works", cause));
  }

  #send(mutation: QueuedMutation): void {
    if (this.#inFlight.size === 0) this.#sequence++;
    this.#inFlight.set(mutation.id, mutation);
    const { call, requestId } = mutation.record;
    this.connection.send({
      type: "mutation",
      id: mutation.id,
      ...call,
      requestId: requestId!,
      sequence: this.#sequence,
    });
    if (mutation.isAttempted) return;
    mutation.isAttempted = true;
    mutation.onPossibleCommit?.();
    this.listener.handleChange();
  }

  #backOff(retryAfterMs: number | undefined): void {
    clearTimeout(this.#retryTimer);
    this.#retryTimer = setTimeout(
      () => {
        this.#retryTimer = undefined;
        this.#sendWindow();
      },
      getBackoffMs(this.#failureCount++, retryAfterMs),
    );
  }

  /** Ends a mutation with an outcome that stays true if a restore sends it again. */
  #finish(mutation: QueuedMutation, outcome: Reply<unknown> | Error): void {
    void mutation.entry?.remove();
    this.#settle(mutation, outcome);
  }

  /** Ends a mutation that no server has refused. */
  #abort(mutation: QueuedMutation, cause: Error): void {
    this.#cancel(mutation, createAbortError(getCallerId(mutation.record), cause));
  }

  /** Ends a mutation for which the server has no outcome. It certainly wrote nothing only once its record is gone. */
  #cancel(mutation: QueuedMutation, cause: Error): void {
    const { entry } = mutation;
    const isExpired = cause instanceof ReadsetError && cause.code === "request_expired";
    if (mutation.isInDoubt || isExpired || this.#inFlight.has(mutation.id)) {
      this.#finish(mutation, createUnknownOutcome(mutation, "may have committed", cause));
    } else if (!entry) {
      this.#settle(mutation, cause);
    } else if (!mutation.isCancelled) {
      mutation.isCancelled = true;
      void entry.remove().then((isRevoked) => {
        this.#settle(
          mutation,
          isRevoked ? cause : createUnknownOutcome(mutation, "may still be sent from the storage", cause),
        );
        this.#sendWindow();
      });
    }
  }

  /** Stops working on mutations. Those that are stored remain for the next client of their user. */
  #abandon(mutations: QueuedMutation[], cause: Error): void {
    for (const mutation of mutations) {
      const { entry } = mutation;
      if (mutation.isCancelled) continue;
      if (!entry?.mayBeStored) {
        this.#abort(mutation, cause);
      } else if (mutation.onSettled) {
        this.#settle(
          mutation,
          createUnknownOutcome(mutation, "is stored, and runs when its user next connects", cause),
        );
      } else {
        this.#remove(mutation);
      }
    }
  }

  #settle(mutation: QueuedMutation, outcome: Reply<unknown> | Error): void {
    if (!this.#remove(mutation)) return;
    if (mutation.onSettled) mutation.onSettled(outcome);
    else this.listener.handleRestoredOutcome(describeMutation(mutation), outcome);
  }

  #remove(mutation: QueuedMutation): boolean {
    const index = this.#mutations.indexOf(mutation);
    if (index < 0) return false;
    this.#mutations.splice(index, 1);
    this.#inFlight.delete(mutation.id);
    this.#isRateLimited &&= this.#mutations.length > 0;
    clearTimeout(mutation.rateLimitTimer);
    mutation.signal?.removeEventListener("abort", mutation.handleAbort);
    this.listener.handleChange();
    return true;
  }

  #save(mutation: QueuedMutation): void {
    const outbox = this.#outbox;
    if (!outbox || outbox.identityKey !== mutation.identity.key || mutation.isCancelled) return;
    if (!mutation.entry && outbox.storage.unlockedItems) {
      const error = new Error("mutations are not stored, since this page has no Web Locks; serve it over HTTPS");
      return queueMicrotask(() => outbox.storage.reportError(error));
    }
    const entry = (mutation.entry ??= new OutboxEntry(outbox));
    void entry.save(mutation.record, this.#getSaveContext(mutation)).then(() => {
      if (entry.isFinishedElsewhere) this.#remove(mutation);
      this.listener.handleChange();
      this.#sendWindow();
    });
  }

  #synchronizeStorage(): void {
    this.#isPageEnding = false; // the page still runs, even if no `pageshow` event has said so
    this.#minAcceptedTimeMs = Infinity;
    this.#maxExpiredTimeMs = -Infinity;
    for (const mutation of this.#mutations.filter(({ entry }) => entry?.hasSaveFailed)) {
      // An id that could not be stored would expire while the storage fails.
      if (mutation.unsentRecord && !mutation.entry!.sendableId) this.#withdrawRequestId(mutation);
      else this.#save(mutation);
    }
    // While offline, the mutations of a tab that reloads are left for its next page, which shows them and keeps order.
    if (this.connection.isConnected || !this.#outbox?.hasRestored) this.#restore();
    else this.#scheduleSynchronization();
  }

  /** In a hidden tab, Chromium runs an interval once a minute, but not a timer that an answer of the storage has set. */
  #scheduleSynchronization(): void {
    clearTimeout(this.#storageTimer);
    if (this.#outbox) this.#storageTimer = setTimeout(() => this.#synchronizeStorage(), STORAGE_INTERVAL_MS);
  }

  #restore(): void {
    const outbox = this.#outbox;
    if (!outbox) return;
    this.#restoreCount++;
    void outbox.restore().then((entries) => {
      this.#restoreCount--;
      if (outbox === this.#outbox && entries.length > 0) this.#insertRestored(entries, outbox.identityKey);
      this.#scheduleSynchronization();
      this.#sendWindow();
    });
  }

  /** Merges `entries` by position with the mutations that follow this client's last attempt. */
  #insertRestored(entries: OutboxEntry[], key: string): void {
    const identity = { key, isNamed: true, getToken: undefined };
    const restored = entries.map((entry) => this.#createMutation({ record: entry.record!, identity }, entry));
    const getRank = ({ entry }: QueuedMutation) => entry?.position ?? Number.MAX_SAFE_INTEGER;
    const waiting = this.#mutations.splice(this.#mutations.map(({ isAttempted }) => isAttempted).lastIndexOf(true) + 1);
    this.#mutations.push(...[...waiting, ...restored].sort((a, b) => getRank(a) - getRank(b)));
    this.listener.handleChange();
    for (const mutation of restored) this.#discardIfDefective(mutation);
  }

  #discardIfDefective(mutation: QueuedMutation): void {
    switch (mutation.entry?.restored?.defect) {
      case "cancelled":
        void mutation.entry.remove();
        this.#remove(mutation);
        break;
      case "unknownUser":
        this.#cancel(mutation, createUnknownUserError(mutation));
        break;
      case "unknownRequestId":
        this.#cancel(mutation, new Error("an earlier release stored several request ids for it"));
    }
  }
}

function getCallerId({ requestId, isRequestIdGenerated }: MutationRecord): string | undefined {
  return isRequestIdGenerated ? undefined : requestId;
}

/** A rate limit ends a call that the app has just made, or whose request id the app has chosen, but no stored backlog. */
function outlastsRefusal({ entry, record, isBacklog }: QueuedMutation, { code }: ErrorBody): boolean {
  return code === "rate_limited" && isBacklog && entry?.record !== undefined && getCallerId(record) === undefined;
}

function createUnknownOutcome({ record }: QueuedMutation, state: string, cause: Error): ReadsetError {
  return new ReadsetError("outcome_unknown", `mutation ${record.call.function} ${state}: ${cause.message}`, { cause });
}

function createUnknownUserError({ record }: QueuedMutation): ReadsetError {
  const message = `mutation ${record.call.function} was stored by an earlier release while getToken failed, and its user is unknown`;
  return new ReadsetError("unauthenticated", message);
}

/** Returns the same object for as long as its fields are unchanged. */
function describeMutation(mutation: QueuedMutation): PendingMutation {
  const { id, record, description: previous } = mutation;
  const status = mutation.isAttempted || mutation.isInDoubt ? "sent" : "queued";
  const isStored = mutation.entry?.record !== undefined;
  const requestId = record.mayBeSent ? record.requestId : getCallerId(record);
  if (previous?.status === status && previous.isStored === isStored && previous.requestId === requestId) {
    return previous;
  }
  return (mutation.description = {
    id,
    functionName: record.call.function,
    args: record.call.args as Record<string, unknown>,
    requestId,
    queuedAt: record.queuedAt,
    status,
    isStored,
    isRestored: !mutation.onSettled,
  });
}
