import { getBackoffMs } from "./backoff.js";
import { deriveRequestId, type ClaimTable } from "./claims.js";
import type { Outbox } from "./outbox.js";
import type { Call } from "./protocol.js";
import { StorageTimeoutError } from "./timed-storage.js";

/** How often one `save` tries to agree on a request id with other clients. */
const MAX_CLAIM_ATTEMPT_COUNT = 6;

export interface MutationRecord {
  call: Call;
  /** In milliseconds since the epoch. */
  queuedAt: number;
  /** The caller's, or one that was generated when `mayBeSent` became true. */
  requestId?: string;
  /** Storage has this flag, or a claim, before the first attempt is sent. */
  mayBeSent: boolean;
  /** The user is only presumed. The mutation runs if the `Session` with this id gets a token of that user. */
  unconfirmedSessionId?: string;
  /** The user is only presumed. The mutation runs unless the first token of the `Session` with this id is another user's. */
  presumedSessionId?: string;
}

interface SharedState {
  storedRecord: MutationRecord | undefined;
  /** The ids that other clients have published. */
  requestIds: string[];
  isCancelled: boolean;
}

/** The key of one mutation. Its writes run in order, report their failures and do not reject. */
export class OutboxEntry {
  /** After `save` of a record with `mayBeSent`, the id to send it with. No other client will use another. */
  sendableId: string | undefined;
  /** Another client may have sent the mutation. */
  isClaimedElsewhere: boolean;
  /** Another client may have finished or cancelled the mutation, and its request id is unknown. */
  isRemovedElsewhere = false;

  #key: string | undefined;
  #record: MutationRecord | undefined;
  /** `#record`, and the records of later writes that timed out. */
  #possibleRecords: MutationRecord[];
  /** Set if the client that made the record may still be writing it. This one then writes only claims. */
  readonly #claims: ClaimTable | undefined;
  #claimKey: string | undefined;
  /** The first record that other clients may have restored. */
  #firstSharedRecord: MutationRecord | undefined;
  #derivedIdStatus: "unused" | "sendable" | "expired" = "unused";
  /** `sendableId` cannot be withdrawn. */
  #isRequestIdPinned = false;
  #lastSaveStatus: "none" | "saved" | "failed" | "deferred" = "none";
  #lastWrite: Promise<unknown> = Promise.resolve();
  #pendingWriteCount = 0;

  constructor(
    readonly outbox: Outbox,
    restored?: { key: string; record: MutationRecord; isClaimed: boolean },
  ) {
    this.#key = restored?.key;
    this.#record = restored?.record;
    this.#possibleRecords = restored ? [restored.record] : [];
    this.#claims = restored && outbox.claims;
    this.isClaimedElsewhere = restored?.isClaimed ?? false;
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

  /** It was restored, and has no `sendableId` until `save` is called. */
  get needsFirstSave(): boolean {
    return !this.isWriting && this.#lastSaveStatus === "none";
  }

  get hasSaveFailed(): boolean {
    return !this.isWriting && this.#lastSaveStatus === "failed";
  }

  /** Its request id could not be written and its record was kept. It needs a `save` with `isOldest`. */
  get isRemovalDeferred(): boolean {
    return !this.isWriting && this.#lastSaveStatus === "deferred";
  }

  get position(): number {
    return this.#key === undefined ? Number.MAX_SAFE_INTEGER : Number(this.#key.slice(this.#key.lastIndexOf("/") + 1));
  }

  /** `isOldest` reports that no mutation precedes this one in the queue. */
  save(record: MutationRecord, isOldest: boolean): Promise<void> {
    return this.#enqueueWrite(async () => {
      const { claims, storage } = this.outbox;
      if (this.isRemovedElsewhere) return;
      this.#lastSaveStatus = "failed";
      if (!record.mayBeSent && !this.#isRequestIdPinned) this.sendableId = undefined;
      try {
        this.#firstSharedRecord ??= this.#possibleRecords[0];
        const isShared = claims && this.#firstSharedRecord;
        // Clients without exclusive locks would remove alternate records, and send them out of order.
        const shouldDeferRemoval = !isOldest && !claims;
        if (this.sendableId) await this.#publish({ ...record, requestId: this.sendableId, mayBeSent: true });
        else if (isShared) await this.#saveShared(record, claims);
        else if (await this.#publish(record, shouldDeferRemoval)) this.sendableId = record.requestId;
      } catch (cause) {
        this.#lastSaveStatus = "failed";
        storage.reportFailure(`claim the mutation ${record.call.function}`, cause);
      }
    });
  }

  /** Returns whether `sendableId` is a derived id. If so, later saves propose the id of their record instead. */
  discardDerivedId(): boolean {
    if (this.#derivedIdStatus !== "sendable") return false;
    this.#derivedIdStatus = "expired";
    return true;
  }

  remove(): Promise<void> {
    return this.#enqueueWrite(() => this.#removeNow());
  }

  /** Removes the record, and resolves to whether it is certain that no other client has sent it or will. */
  revoke(): Promise<boolean> {
    return this.#enqueueWrite(async () => {
      const { claims, storage } = this.outbox;
      if (this.#possibleRecords.length === 0) return !this.isClaimedElsewhere && !this.isRemovedElsewhere;
      try {
        // A sender publishes its id and then reads the markers, so at least one of the two clients sees the other.
        await claims?.writeMarker(this.#key!, "cancelled");
        const wasStored = !claims || (await this.#readOtherClients(claims)).storedRecord !== undefined;
        await this.#removeNow();
        if (this.#claimKey) await storage.items.removeItem(this.#claimKey);
        return wasStored && this.#possibleRecords.length === 0 && !this.isClaimedElsewhere;
      } catch (cause) {
        storage.reportFailure(`read the claims of the record ${this.#key}`, cause);
        await this.#removeNow();
        return false;
      }
    });
  }

  /** Saves a record that other clients may have restored. See `ClaimTable`. */
  async #saveShared(record: MutationRecord, claims: ClaimTable): Promise<void> {
    const deriveId = (timeMs: number) => deriveRequestId(this.#key!, record.queuedAt, timeMs);
    for (let attemptCount = 0; attemptCount < MAX_CLAIM_ATTEMPT_COUNT; attemptCount++) {
      const derivedId = this.#derivedIdStatus === "expired" ? undefined : deriveId(Date.now());
      const before = await this.#readOtherClients(claims);
      // If the storage was cleared, a lost claim can only have had the id that this client proposes.
      const hasSingleId = derivedId === deriveId(record.queuedAt) && !this.#firstSharedRecord!.mayBeSent;
      const canRecreate = !this.#claims && (before.requestIds.length > 0 || hasSingleId);
      if (before.isCancelled) await this.#removeNow();
      this.isRemovedElsewhere = before.isCancelled || (!before.storedRecord && !canRecreate);
      if (this.isRemovedElsewhere) return;
      if (!before.storedRecord) this.#pinRequestId();
      if (this.#claims && this.#record?.unconfirmedSessionId && !record.unconfirmedSessionId) {
        await this.#writeConfirmation(claims);
      }
      if (!record.mayBeSent && !this.#isRequestIdPinned) return void (await this.#publish(record));
      const unsentRecord = { ...(before.storedRecord ?? this.#firstSharedRecord!), mayBeSent: false };
      const requestId = before.requestIds[0] ?? unsentRecord.requestId ?? derivedId ?? record.requestId!;
      if (!(await this.#publish({ ...record, requestId, mayBeSent: true }))) return;
      // A client that cannot write a claim proposes the id of the next period, and may have read before this write.
      const isSuperseded = requestId === derivedId && derivedId !== deriveId(Date.now());
      const after = await this.#readOtherClients(claims);
      // The id of the client that made the record is removed with it.
      if (after.isCancelled || (this.#claims && this.#record && !after.storedRecord)) continue;
      if (!isSuperseded && after.requestIds.every((id) => id === requestId)) {
        this.sendableId = requestId;
        if (requestId === derivedId) this.#derivedIdStatus = "sendable";
        return;
      }
      await this.#publish(unsentRecord);
      await new Promise((resolve) => setTimeout(resolve, getBackoffMs(attemptCount)));
    }
    throw new Error("other clients claim different request ids for it");
  }

  /** Once the record is gone, another client may have sent the proposed request id without leaving a claim. */
  #pinRequestId(): void {
    this.#isRequestIdPinned = true;
    this.isClaimedElsewhere = true;
  }

  async #writeConfirmation(claims: ClaimTable): Promise<void> {
    try {
      await claims.writeMarker(this.#key!, "confirmed");
      delete this.#record!.unconfirmedSessionId;
    } catch (cause) {
      this.outbox.storage.reportFailure(`confirm the user of the record ${this.#key}`, cause);
    }
  }

  async #readOtherClients(claims: ClaimTable): Promise<SharedState> {
    const text = await this.outbox.storage.items.getItem(this.#key!);
    const { requestIds: claimedIds, markers } = await claims.readClaims(this.#key!);
    const storedRecord = typeof text === "string" ? (JSON.parse(text) as MutationRecord) : undefined;
    const requestIds = this.#claims && storedRecord?.mayBeSent ? [...claimedIds, storedRecord.requestId!] : claimedIds;
    this.isClaimedElsewhere ||= requestIds.length > 0;
    return { storedRecord, requestIds, isCancelled: markers.includes("cancelled") };
  }

  /**
   * Writes `record`, and returns whether a restore would find its request id or nothing. If the write fails, it removes
   * a copy that a restore would send under a second id, unless `shouldDeferRemoval` is set and the write did not time out.
   */
  async #publish(record: MutationRecord, shouldDeferRemoval = false): Promise<boolean> {
    const { storage } = this.outbox;
    try {
      await (this.#claims ? this.#writeClaim(record, this.#claims) : this.#writeRecord(record));
    } catch (cause) {
      storage.reportFailure(`store the mutation ${record.call.function}`, cause);
      if (!record.mayBeSent) return false;
      const hasSameId = ({ mayBeSent, requestId }: MutationRecord) => mayBeSent && requestId === record.requestId;
      if (this.#possibleRecords.every(hasSameId)) return true;
      if (shouldDeferRemoval && !(cause instanceof StorageTimeoutError)) {
        this.#lastSaveStatus = "deferred";
        return false;
      }
      await this.#removeNow();
      const isRemoved = this.#possibleRecords.length === 0;
      if (isRemoved && this.outbox.claims) this.#pinRequestId();
      return isRemoved;
    }
    this.#lastSaveStatus = "saved";
    storage.reportError(undefined);
    return record.mayBeSent;
  }

  async #writeRecord(record: MutationRecord): Promise<void> {
    this.#key ??= await this.outbox.allocateKey();
    try {
      await this.outbox.storage.items.setItem(this.#key, JSON.stringify(record));
    } catch (cause) {
      if (cause instanceof StorageTimeoutError) this.#possibleRecords.push(record);
      throw cause;
    }
    this.#record = record;
    this.#possibleRecords = [record];
  }

  /** A record without `mayBeSent` withdraws the claim. */
  async #writeClaim(record: MutationRecord, claims: ClaimTable): Promise<void> {
    const { items } = this.outbox.storage;
    const claimKey = record.mayBeSent ? claims.getClaimKey(this.#key!, record.requestId!) : undefined;
    if (this.#claimKey && this.#claimKey !== claimKey) await items.removeItem(this.#claimKey);
    this.#claimKey = claimKey;
    if (claimKey) await items.setItem(claimKey, "{}");
  }

  async #removeNow(): Promise<void> {
    if (this.#possibleRecords.length === 0) return;
    try {
      await this.outbox.storage.items.removeItem(this.#key!);
      this.#record = undefined;
      this.#possibleRecords = [];
    } catch (cause) {
      this.outbox.storage.reportFailure(`remove the record ${this.#key}`, cause);
    }
  }

  #enqueueWrite<T>(write: () => Promise<T>): Promise<T> {
    this.#pendingWriteCount++;
    const result = this.#lastWrite.then(write).finally(() => this.#pendingWriteCount--);
    this.#lastWrite = result;
    return this.outbox.track(result);
  }
}
