import { getBackoffMs } from "./backoff.js";
import { deriveRequestId, type RecordClaims } from "./claims.js";
import type { Outbox } from "./outbox.js";
import { getRequestTimeMs, type Call } from "./protocol.js";
import { StorageTimeoutError } from "./timed-storage.js";

/** How often one `save` tries to agree on a request id with other clients. */
const MAX_CLAIM_ATTEMPT_COUNT = 6;
/** A request id of at most this age counts as new. */
const MAX_NEW_ID_AGE_MS = 5000;
/** An older initial id is sent only if the servers accept ids that are this much older, which leaves time for retries. */
const MIN_RETRY_PERIOD_MS = 3600_000;
/** Up to this age, all clients of a shared storage prefer the initial id, so that they agree even if it is cleared. */
const INITIAL_ID_PERIOD_MS = 3600_000;

export interface MutationRecord {
  call: Call;
  /** In milliseconds since the epoch. */
  queuedAt: number;
  /** Until `mayBeSent` is set, it is the initial id. Earlier releases then stored only the caller's. */
  requestId?: string;
  /** `requestId` is not the caller's, so the first attempt may use a newer one. */
  isRequestIdGenerated?: boolean;
  /** Storage has this flag or a claim, or lacks the "unused" marker, before the first attempt is sent. */
  mayBeSent: boolean;
  /** It was stored with an "unused" marker for `requestId`. */
  hasMarker?: boolean;
  /** The user is only presumed. The mutation runs if the `Session` with this id gets a token of that user. */
  unconfirmedSessionId?: string | undefined;
  /** The user is only presumed. The mutation runs unless the first token of the `Session` with this id is another user's. */
  presumedSessionId?: string;
}

export interface SaveContext {
  /** No mutation precedes this one in the queue. */
  readonly isOldest: boolean;
  /** The servers accept request ids from this time on. */
  readonly minAcceptedTimeMs: number;
  /** They refuse those up to this time. */
  readonly maxExpiredTimeMs: number;
}

interface SharedState extends RecordClaims {
  readonly allKeys: readonly string[];
  readonly storedRecord: MutationRecord | undefined;
}

/** A `SaveContext` does not tell whether the servers accept request ids of `timeMs`. */
class UnknownExpiryError extends Error {
  constructor(readonly timeMs: number) {
    super();
  }
}

/** Parses a stored record. The removal of its "unused" marker has the effect of setting `mayBeSent`. */
export function decodeRecord(text: string, { markers, unusedIds }: RecordClaims): MutationRecord {
  const record = JSON.parse(text) as MutationRecord;
  if (typeof record.call.function !== "string") throw new TypeError("it names no function");
  if (record.hasMarker && !unusedIds.includes(record.requestId!)) record.mayBeSent = true;
  if (record.mayBeSent && typeof record.requestId !== "string") throw new TypeError("it has no requestId");
  if (markers.includes("confirmed")) delete record.unconfirmedSessionId;
  return record;
}

/**
 * The key of one mutation. Its writes run in order, report their failures and do not reject.
 *
 * A record is removed only when its mutation has an outcome, and is sent only when storage tells every other client the
 * request id. An id expires by its own age, so a client normally publishes a new one for the first attempt. A full
 * storage takes no write, so a record is stored with an initial id, which the removal of a marker publishes.
 *
 * Under exclusive locks a client publishes an id by rewriting the record. A shared record is written once, and each
 * client publishes in a claim of its own, then reads those of the others, and sends only if none differs. Of two clients,
 * at least one thus sees the id of the other. The claim of a client that restored a record outlives it, so that the
 * client that made the record can still ask for the reply. A record of format version 1 is rewritten once, with the
 * agreed id. If that undoes a removal, the mutation is only retried under the same id.
 */
export class OutboxEntry {
  /** After `save` of a record with `mayBeSent`, the id to send it with. No other client will use another. */
  sendableId: string | undefined;
  /** Another client may have sent the mutation. */
  isClaimedElsewhere: boolean;
  /** Set if the shared record is gone and cannot be sent. "finished" means that another client has its outcome. */
  removalCause: "finished" | "unknown" | undefined;

  /** It is kept if the first write fails, so that a later mutation is not stored before this one. */
  #position: number | undefined;
  #key: string | undefined;
  #record: MutationRecord | undefined;
  /** `#record`, and the records of later writes that may have taken effect. */
  #possibleRecords: MutationRecord[];
  /** The "unused" marker, if storage may have it. */
  #markerKey: string | undefined;
  #claimKey: string | undefined;
  /** Another client may have sent `sendableId` and left no trace, so it cannot be withdrawn. */
  #isRequestIdPinned = false;
  #lastSaveStatus: "none" | "saved" | "failed" | "deferred" | UnknownExpiryError = "none";
  #lastWrite: Promise<unknown> = Promise.resolve();
  #pendingWriteCount = 0;

  constructor(
    readonly outbox: Outbox,
    /** `reserveKey` was in storage together with the record, so its absence may mean that the storage was cleared. */
    private readonly restored?: {
      key: string;
      record: MutationRecord;
      isClaimed: boolean;
      reserveKey: string | undefined;
    },
  ) {
    this.#key = restored?.key;
    this.#position = restored && Number(restored.key.slice(restored.key.lastIndexOf("/") + 1));
    this.#record = restored?.record;
    this.#possibleRecords = restored ? [restored.record] : [];
    this.isClaimedElsewhere = restored?.isClaimed ?? false;
    if (restored?.record.hasMarker) {
      this.#markerKey = outbox.claims.getMarkerKey(restored.key, "unused", restored.record.requestId!);
    }
  }

  /** What storage holds. */
  get record(): MutationRecord | undefined {
    return this.#record;
  }

  get isWriting(): boolean {
    return this.#pendingWriteCount > 0;
  }

  get mayBeStored(): boolean {
    return this.isWriting || this.#possibleRecords.length > 0;
  }

  get hasSaveFailed(): boolean {
    return !this.isWriting && this.#lastSaveStatus === "failed";
  }

  /** Its request id could not be written. It needs a `save` with `isOldest`. */
  get isDeferred(): boolean {
    return this.#lastSaveStatus === "deferred";
  }

  /** If set, it needs a `save` whose context tells whether the servers accept request ids of this time. */
  get uncheckedTimeMs(): number | undefined {
    return this.#lastSaveStatus instanceof UnknownExpiryError ? this.#lastSaveStatus.timeMs : undefined;
  }

  get position(): number {
    return this.#position ?? Number.MAX_SAFE_INTEGER;
  }

  /** Reports whether a `save` with `context` can get further than the last one. A restored entry needs a first one. */
  needsSave(context: SaveContext): boolean {
    if (this.isWriting) return false;
    if (this.uncheckedTimeMs !== undefined) return isTimeAccepted(this.uncheckedTimeMs, context) !== undefined;
    return this.#lastSaveStatus === "none" || (this.isDeferred && context.isOldest);
  }

  save(record: MutationRecord, context: SaveContext): Promise<void> {
    return this.#enqueueWrite(async () => {
      if (!record.mayBeSent && !this.#isRequestIdPinned) this.sendableId = undefined;
      if (this.removalCause) return;
      if (this.sendableId) record = { ...record, requestId: this.sendableId, mayBeSent: true };
      this.#lastSaveStatus = "saved";
      try {
        if (this.outbox.isShared && this.#possibleRecords.length > 0) await this.#saveShared(record, context);
        else await this.#saveExclusive(record, context);
      } catch (cause) {
        if (cause instanceof UnknownExpiryError) this.#lastSaveStatus = cause;
        else this.#reportSaveFailure(record, cause);
      }
    });
  }

  remove(): Promise<void> {
    return this.#enqueueWrite(() => this.#removeNow());
  }

  /** Removes the record, and resolves to whether it is certain that no other client has sent it or will. */
  revoke(): Promise<boolean> {
    return this.#enqueueWrite(async () => {
      const { claims, isShared, storage } = this.outbox;
      if (this.#possibleRecords.length === 0) return !this.isClaimedElsewhere && !this.removalCause;
      try {
        // A sender publishes its id and then reads the markers, so at least one of the two clients sees the other.
        if (isShared) await claims.writeMarker(this.#key!, "cancelled");
        const wasStored = !isShared || (await this.#readOtherClients()).storedRecord !== undefined;
        await this.#removeNow();
        await this.#writeClaim(undefined);
        return wasStored && this.#possibleRecords.length === 0 && !this.isClaimedElsewhere;
      } catch (cause) {
        storage.reportFailure(`read the claims of the record ${this.#key}`, cause);
        await this.#removeNow();
        return false;
      }
    });
  }

  /** Saves a record that no other client can have restored. */
  async #saveExclusive(record: MutationRecord, context: SaveContext): Promise<void> {
    if (!record.mayBeSent || this.sendableId) return this.#writeRecord(record);
    this.sendableId = await this.#publishRequestId(record, context, () => this.#writeRecord(record));
  }

  /** Saves a record that other clients may have restored. */
  async #saveShared(record: MutationRecord, context: SaveContext): Promise<void> {
    if (this.#possibleRecords[0]!.unconfirmedSessionId && !record.unconfirmedSessionId) {
      await this.#writeConfirmation().catch((cause) => this.#reportSaveFailure(record, cause));
    }
    const needsRequestId = record.mayBeSent && !this.sendableId;
    if (!record.mayBeSent) await this.#writeClaim(undefined);
    if (this.#record && !needsRequestId) return;
    for (let attemptCount = 0; attemptCount < MAX_CLAIM_ATTEMPT_COUNT; attemptCount++) {
      const before = await this.#readOtherClients();
      const { storedRecord } = before;
      if (!storedRecord || before.markers.includes("cancelled")) return this.#handleRemoval(record, before, context);
      this.#possibleRecords = [(this.#record = storedRecord)];
      if (!needsRequestId) return;
      const proposedId = before.requestIds[0] ?? this.#proposeRequestId(storedRecord, context);
      const writeClaim = () => this.#writeClaim(proposedId);
      const requestId = storedRecord.mayBeSent
        ? storedRecord.requestId
        : await this.#publishRequestId({ ...record, requestId: proposedId }, context, writeClaim, before.requestIds);
      if (requestId === undefined) return;
      const after = await this.#readOtherClients();
      const isRemoved = !after.storedRecord || after.markers.includes("cancelled");
      if (!isRemoved && after.requestIds.every((id) => id === requestId)) {
        // Only a client of format version 1 stores no id. It ignores claims, so the record must tell it the agreed one.
        if (!storedRecord.requestId) await this.#rewriteVersion1Record({ ...record, requestId });
        this.sendableId = requestId;
        return;
      }
      await this.#writeClaim(undefined);
      if (!isRemoved) await new Promise((resolve) => setTimeout(resolve, getBackoffMs(attemptCount)));
    }
    throw new Error("other clients claim different request ids for it");
  }

  /** A failure must not delay the mutation: its claim has published the id, which expires even if it is never sent. */
  async #rewriteVersion1Record(record: MutationRecord): Promise<void> {
    const { storage } = this.outbox;
    try {
      await storage.items.setItem(this.#key!, JSON.stringify(record));
    } catch (cause) {
      storage.reportFailure(`store the request id in the record ${this.#key}`, cause);
    }
  }

  #proposeRequestId(record: MutationRecord, context: SaveContext): string {
    const isInitialIdPreferred = canUseStoredId(record, INITIAL_ID_PERIOD_MS, MIN_RETRY_PERIOD_MS, context);
    return isInitialIdPreferred ? record.requestId! : deriveRequestId(this.#key!);
  }

  /** Decides whether a shared record that is gone or cancelled can still be sent. */
  async #handleRemoval(record: MutationRecord, state: SharedState, context: SaveContext): Promise<void> {
    const isCancelled = state.markers.includes("cancelled");
    const lastRecord = this.#possibleRecords[0]!;
    const claimedIds = new Set(state.requestIds);
    const hasMarker = state.unusedIds.includes(lastRecord.requestId!);
    if (isCancelled) await this.#removeNow();
    if (isCancelled || this.restored) {
      // A client that restored the record must not send it, since a cleared storage hides a cancellation.
      const isFinished = isCancelled || claimedIds.size > 0 || state.allKeys.includes(this.restored!.reserveKey!);
      this.removalCause = isFinished ? "finished" : "unknown";
    } else if (hasMarker && claimedIds.size === 1) {
      if (record.mayBeSent) this.sendableId ??= state.requestIds[0];
    } else if (hasMarker && claimedIds.size === 0 && !this.#record) {
      this.#possibleRecords = []; // a write that timed out has failed
      await this.#saveExclusive(record, context);
    } else if (record.mayBeSent && !this.sendableId) {
      // If the storage was cleared, the lost claims had the initial id only if every client has preferred that so far.
      const marginMs = MIN_RETRY_PERIOD_MS + INITIAL_ID_PERIOD_MS;
      if (!canUseStoredId(lastRecord, INITIAL_ID_PERIOD_MS, marginMs, context)) {
        this.removalCause = "unknown";
        return;
      }
      this.sendableId = lastRecord.requestId!;
      this.#isRequestIdPinned = this.isClaimedElsewhere = true;
      this.#record = undefined;
      this.#possibleRecords = [];
      await this.#writeRecord({ ...record, requestId: this.sendableId });
    }
  }

  /**
   * Publishes the id of `record` with `write`, or else the id that storage already has, and returns that id. It returns
   * undefined if the entry is deferred. `otherIds` are those that other clients have published.
   */
  async #publishRequestId(
    record: MutationRecord,
    context: SaveContext,
    write: () => Promise<void>,
    otherIds: readonly string[] = [],
  ): Promise<string | undefined> {
    try {
      await write();
      return record.requestId;
    } catch (cause) {
      this.#reportSaveFailure(record, cause);
    }
    const [storedRecord = record] = this.#possibleRecords;
    const { requestId } = storedRecord;
    const isSingleId = [...this.#possibleRecords.map((each) => each.requestId), ...otherIds].every(
      (id) => id === requestId,
    );
    const isUsable = () => canUseStoredId(storedRecord, Infinity, MIN_RETRY_PERIOD_MS, context);
    if (isSingleId && (requestId === record.requestId || isUsable())) {
      if (this.#possibleRecords.every(({ mayBeSent }) => mayBeSent)) return requestId;
      await this.#writeClaim(undefined);
      await this.#removeMarker();
      return requestId;
    }
    if (!context.isOldest) return void (this.#lastSaveStatus = "deferred");
    await this.outbox.releaseReserve();
    await write();
    return record.requestId;
  }

  async #readOtherClients(): Promise<SharedState> {
    const { claims, storage } = this.outbox;
    // Claims are removed only after their record, so a listing that precedes a read of the record has them all.
    let recordClaims = await claims.readClaims(this.#key!);
    const text = await storage.items.getItem(this.#key!);
    if (typeof text !== "string") recordClaims = await claims.readClaims(this.#key!);
    const storedRecord = typeof text === "string" ? decodeRecord(text, recordClaims) : undefined;
    const requestIds = [...(storedRecord?.mayBeSent ? [storedRecord.requestId!] : []), ...recordClaims.requestIds];
    this.isClaimedElsewhere ||= requestIds.length > 0;
    return { ...recordClaims, storedRecord, requestIds };
  }

  async #writeRecord(record: MutationRecord): Promise<void> {
    const { claims, isShared, storage } = this.outbox;
    this.#position ??= await this.outbox.allocatePosition();
    const key = (this.#key ??= await this.outbox.getWritableKey(this.#position));
    const mayBeSent = isShared ? this.#isRequestIdPinned : record.mayBeSent;
    const hasMarker = !mayBeSent && record.requestId !== undefined;
    if (hasMarker) this.#markerKey = claims.getMarkerKey(key, "unused", record.requestId!);
    const companionWrites = Promise.all([
      hasMarker && claims.writeMarker(key, "unused", record.requestId),
      isShared && this.#writeClaim(hasMarker && record.mayBeSent ? record.requestId : undefined),
    ]);
    // Another client may restore a shared record at once. Otherwise one commit serves, as a page that unloads needs.
    if (isShared) await companionWrites;
    const recordWrite = storage.items.setItem(key, JSON.stringify({ ...record, mayBeSent, hasMarker }));
    const [result] = await Promise.allSettled([recordWrite, companionWrites]);
    if (result.status === "fulfilled") this.#possibleRecords = [record];
    else if (result.reason instanceof StorageTimeoutError) this.#possibleRecords.push(record);
    await Promise.all([recordWrite, companionWrites]);
    this.#record = record;
    storage.reportError(undefined);
  }

  /** Replaces this client's claim, or with undefined withdraws it. */
  async #writeClaim(requestId: string | undefined): Promise<void> {
    const { claims, storage } = this.outbox;
    const claimKey = requestId && claims.getClaimKey(this.#key!, requestId);
    if (this.#claimKey && this.#claimKey !== claimKey) await storage.items.removeItem(this.#claimKey);
    this.#claimKey = claimKey;
    if (!claimKey) return;
    await storage.items.setItem(claimKey, "{}");
    if (this.#record) storage.reportError(undefined);
  }

  async #writeConfirmation(): Promise<void> {
    await this.outbox.claims.writeMarker(this.#key!, "confirmed");
    this.#possibleRecords = this.#possibleRecords.map((record) => ({ ...record, unconfirmedSessionId: undefined }));
  }

  async #removeMarker(): Promise<void> {
    if (this.#markerKey) await this.outbox.storage.items.removeItem(this.#markerKey);
    this.#markerKey = undefined;
  }

  async #removeNow(): Promise<void> {
    const { isShared, storage } = this.outbox;
    try {
      if (this.#possibleRecords.length > 0) await storage.items.removeItem(this.#key!);
      this.#record = undefined;
      this.#possibleRecords = [];
      if (!isShared || !this.restored) await Promise.all([this.#removeMarker(), this.#writeClaim(undefined)]);
    } catch (cause) {
      storage.reportFailure(`remove the record ${this.#key}`, cause);
    }
  }

  #reportSaveFailure(record: MutationRecord, cause: unknown): void {
    this.#lastSaveStatus = "failed";
    this.outbox.storage.reportFailure(`store the mutation ${record.call.function}`, cause);
  }

  #enqueueWrite<T>(write: () => Promise<T>): Promise<T> {
    this.#pendingWriteCount++;
    const result = this.#lastWrite.then(write).finally(() => this.#pendingWriteCount--);
    this.#lastWrite = result;
    return this.outbox.track(result);
  }
}

/** A generated id must be at most `maxAgeMs` old, and the servers must accept ids that are `marginMs` older still. */
function canUseStoredId(record: MutationRecord, maxAgeMs: number, marginMs: number, context: SaveContext): boolean {
  if (record.requestId === undefined || !record.isRequestIdGenerated) return record.requestId !== undefined;
  const timeMs = getRequestTimeMs(record.requestId);
  const ageMs = Date.now() - timeMs;
  if (Math.abs(ageMs) <= MAX_NEW_ID_AGE_MS) return true;
  if (ageMs < 0 || ageMs >= maxAgeMs) return false;
  const isAccepted = isTimeAccepted(timeMs - marginMs, context);
  if (isAccepted === undefined) throw new UnknownExpiryError(timeMs - marginMs);
  return isAccepted;
}

function isTimeAccepted(timeMs: number, { minAcceptedTimeMs, maxExpiredTimeMs }: SaveContext): boolean | undefined {
  if (timeMs <= maxExpiredTimeMs) return false;
  return timeMs >= minAcceptedTimeMs ? true : undefined;
}
