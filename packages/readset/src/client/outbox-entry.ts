import { getBackoffMs } from "./backoff.js";
import type { ClaimTable } from "./claims.js";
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
}

/** The key of one mutation. Its writes run in order, report their failures and do not reject. */
export class OutboxEntry {
  /** After `save` of a record with `mayBeSent`, the id to send it with. No other client will use another. */
  sendableId: string | undefined;
  /** Another client may have sent the mutation. */
  isClaimedElsewhere: boolean;
  /** Another client has finished or cancelled the mutation, and its request id is unknown. */
  isRemovedElsewhere = false;

  #key: string | undefined;
  #record: MutationRecord | undefined;
  /** `#record`, and the records of later writes that timed out. */
  #possibleRecords: MutationRecord[];
  /** Set if the client that made the record may still be writing it. This one then writes only claims. */
  readonly #claims: ClaimTable | undefined;
  #claimKey: string | undefined;
  #lastSaveStatus: "none" | "saved" | "failed" = "none";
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

  get position(): number {
    return this.#key === undefined ? Number.MAX_SAFE_INTEGER : Number(this.#key.slice(this.#key.lastIndexOf("/") + 1));
  }

  save(record: MutationRecord): Promise<void> {
    return this.#enqueueWrite(async () => {
      const { claims, storage } = this.outbox;
      this.#lastSaveStatus = "failed";
      if (!record.mayBeSent) this.sendableId = undefined;
      try {
        const isShared = claims && (this.#possibleRecords.length > 0 || this.isClaimedElsewhere);
        if (this.sendableId) await this.#publish({ ...record, requestId: this.sendableId });
        else if (isShared) await this.#saveShared(record, claims);
        else if (await this.#publish(record)) this.sendableId = record.requestId;
      } catch (cause) {
        this.#lastSaveStatus = "failed";
        storage.reportFailure(`claim the mutation ${record.call.function}`, cause);
      }
    });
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
        const wasStored = !claims || (await this.#readOtherClients(claims)).isStored;
        await this.#removeNow();
        if (this.#claimKey) await storage.items.removeItem(this.#claimKey);
        return wasStored && this.#possibleRecords.length === 0 && !(await claims?.listForeignIds(this.#key!))?.length;
      } catch (cause) {
        storage.reportFailure(`read the claims of the record ${this.#key}`, cause);
        await this.#removeNow();
        return false;
      }
    });
  }

  /** Saves a record that other clients may have restored. See `ClaimTable`. */
  async #saveShared(record: MutationRecord, claims: ClaimTable): Promise<void> {
    const unsentRecord = { ...this.#possibleRecords[0]!, mayBeSent: false };
    for (let attemptCount = 0; attemptCount < MAX_CLAIM_ATTEMPT_COUNT; attemptCount++) {
      const before = await this.#readOtherClients(claims);
      this.isRemovedElsewhere = !before.isStored && (this.#claims !== undefined || before.requestIds.length === 0);
      if (this.isRemovedElsewhere) return;
      if (!record.mayBeSent) return void (await this.#publish(record));
      const requestId = before.requestIds[0] ?? record.requestId!;
      if (!(await this.#publish({ ...record, requestId }))) return;
      const after = await this.#readOtherClients(claims);
      // The id of the client that made the record is removed with it.
      if (this.#claims && this.#record && !after.isStored) continue;
      if (after.requestIds.every((id) => id === requestId)) {
        this.sendableId = requestId;
        return;
      }
      await this.#publish(unsentRecord);
      await new Promise((resolve) => setTimeout(resolve, getBackoffMs(attemptCount)));
    }
    throw new Error("other clients claim different request ids for it");
  }

  async #readOtherClients(claims: ClaimTable): Promise<{ isStored: boolean; requestIds: string[] }> {
    const text = await this.outbox.storage.items.getItem(this.#key!);
    const requestIds = [...(await claims.listForeignIds(this.#key!))];
    const isStored = typeof text === "string";
    const foreignRecord = this.#claims && isStored ? (JSON.parse(text) as MutationRecord) : undefined;
    if (foreignRecord?.mayBeSent) requestIds.push(foreignRecord.requestId!);
    this.isClaimedElsewhere ||= requestIds.length > 0;
    return { isStored, requestIds };
  }

  /**
   * Writes `record`, and returns whether a restore would find its request id or nothing. If the write fails, it removes
   * a copy that a restore would send under a second id.
   */
  async #publish(record: MutationRecord): Promise<boolean> {
    const { storage } = this.outbox;
    try {
      await (this.#claims ? this.#writeClaim(record, this.#claims) : this.#writeRecord(record));
    } catch (cause) {
      storage.reportFailure(`store the mutation ${record.call.function}`, cause);
      if (!record.mayBeSent) return false;
      const hasSameId = ({ mayBeSent, requestId }: MutationRecord) => mayBeSent && requestId === record.requestId;
      if (!this.#possibleRecords.every(hasSameId)) await this.#removeNow();
      return this.#possibleRecords.every(hasSameId);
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
