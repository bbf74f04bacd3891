import type { Outbox } from "./outbox.js";
import { getRequestTimeMs } from "./protocol.js";
import {
  getMarkerPrefix,
  getPosition,
  getSentMarkerKey,
  getUnusedMarkerKey,
  KeyListing,
  type MutationRecord,
  type RestoredRecord,
} from "./record.js";
import type { IndexedDbStorage } from "./storage.js";
import { StorageTimeoutError } from "./timed-storage.js";

/** A request id of at most this age counts as new. */
const MAX_NEW_ID_AGE_MS = 5000;
/** An older initial id is sent only if the servers accept ids that are this much older, which leaves time for retries. */
const MIN_RETRY_PERIOD_MS = 3600_000;
/** Half of the time by which a request id may be ahead of a server's clock. */
const MAX_ID_LEAD_MS = 12 * 3600_000;

export interface SaveContext {
  /** The server's time of day, or without a connection the device's. */
  readonly nowMs: number;
  /** No mutation precedes this one in the queue. */
  readonly isOldest: boolean;
  /** The servers accept request ids from this time on. */
  readonly minAcceptedTimeMs: number;
  /** They refuse those up to this time. */
  readonly maxExpiredTimeMs: number;
}

/** A `SaveContext` does not tell whether the servers accept request ids of `timeMs`. */
class UnknownExpiryError extends Error {
  constructor(readonly timeMs: number) {
    super();
  }
}

/**
 * The key of one mutation. Its writes run in order, report their failures and do not reject.
 *
 * A record is removed only when its mutation has an outcome, and is sent only when storage tells every later client the
 * request id. An id expires by its own age, so a client normally publishes a new id for the first attempt, by rewriting
 * the record. A full storage takes no write, so a record is stored with an initial id, which the removal of its "unused"
 * marker publishes. If that id is too old, the reserve makes room for a "sent" marker with a new id.
 */
export class OutboxEntry {
  /** After `save` of a record with `mayBeSent`, the id to send it with. No other client will use another id. */
  sendableId: string | undefined;
  /** Another tab has ended the mutation. Only a storage with `unlockedItems` allows that. */
  isFinishedElsewhere = false;
  /** The server has stored a refusal for this id, so the mutation can run only with another. */
  refusedId: string | undefined;

  /** It is kept if the first write fails, so that a later mutation is not stored before this one. */
  #position: number | undefined;
  #key: string | undefined;
  #record: MutationRecord | undefined;
  /** `#record`, and the records of later writes that may have taken effect. */
  #possibleRecords: MutationRecord[];
  /** The markers that storage may have. */
  readonly #markerKeys: Set<string>;
  #lastSaveStatus: "saved" | "failed" | "deferred" | UnknownExpiryError = "saved";
  #lastWrite: Promise<unknown> = Promise.resolve();
  #pendingWriteCount = 0;

  constructor(
    readonly outbox: Outbox,
    readonly restored?: RestoredRecord,
  ) {
    this.#key = restored?.key;
    this.#position = restored && getPosition(restored.key);
    this.#record = restored?.record;
    this.#possibleRecords = restored ? [restored.record] : [];
    this.#markerKeys = new Set(restored?.markerKeys);
    if (restored?.record.mayBeSent) this.sendableId = restored.record.requestId;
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

  /** Reports whether a `save` with `context` can get further than the last `save`. */
  needsSave(context: SaveContext): boolean {
    if (this.isWriting) return false;
    if (this.uncheckedTimeMs !== undefined) return isTimeAccepted(this.uncheckedTimeMs, context) !== undefined;
    return this.isDeferred && context.isOldest;
  }

  save(record: MutationRecord, context: SaveContext): Promise<void> {
    return this.#enqueueWrite(async () => {
      const { unlockedItems } = this.outbox.storage;
      if (!record.mayBeSent) this.sendableId = undefined;
      if (this.sendableId) record = { ...record, requestId: this.sendableId, mayBeSent: true };
      this.#lastSaveStatus = "saved";
      try {
        if (unlockedItems) await this.#publishWithoutLock(record, unlockedItems);
        else if (!record.mayBeSent || this.sendableId) await this.#writeRecord(record);
        else this.sendableId = await this.#publishRequestId(record, context);
      } catch (cause) {
        if (cause instanceof UnknownExpiryError) this.#lastSaveStatus = cause;
        else this.#reportSaveFailure(record, cause);
      }
    });
  }

  /** Removes the record, and resolves to whether it is certain that no other client will send it. */
  remove(): Promise<boolean> {
    return this.#enqueueWrite(async () => {
      const { storage } = this.outbox;
      try {
        if (this.#possibleRecords.length > 0) await storage.items.removeItem(this.#key!);
        this.#record = undefined;
        this.#possibleRecords = [];
        if (!storage.unlockedItems) await this.outbox.removeKeys([...this.#markerKeys]);
      } catch (cause) {
        storage.reportFailure(`remove the record ${this.#key}`, cause);
      }
      return this.#possibleRecords.length === 0 && !storage.unlockedItems;
    });
  }

  /**
   * Publishes the id of `record`, or else the id that storage already has, and returns that id. It returns undefined if
   * the entry is deferred.
   */
  async #publishRequestId(record: MutationRecord, context: SaveContext): Promise<string | undefined> {
    try {
      await this.#writeRecord(record);
      return record.requestId;
    } catch (cause) {
      this.#reportSaveFailure(record, cause);
    }
    const [storedRecord = record] = this.#possibleRecords;
    const { requestId } = storedRecord;
    const isSingleId = this.#possibleRecords.every((each) => each.requestId === requestId);
    const isRefused = requestId !== undefined && requestId === this.refusedId;
    if (isSingleId && !isRefused && (requestId === record.requestId || canUseStoredId(storedRecord, context))) {
      if (this.#possibleRecords.every(({ mayBeSent }) => mayBeSent)) return requestId;
      await this.outbox.storage.items.removeItem(getUnusedMarkerKey(this.#key!, requestId!));
      return requestId;
    }
    if (!context.isOldest) return void (this.#lastSaveStatus = "deferred");
    await this.outbox.releaseReserve();
    if (await this.#isStoredAsUnsent()) await this.#writeSentMarker(record);
    else await this.#writeRecord(record);
    return record.requestId;
  }

  /** Reads the storage, since a marker may be missing after a failed write, or after an earlier attempt. */
  async #isStoredAsUnsent(): Promise<boolean> {
    const [key, { items }] = [this.#key, this.outbox.storage];
    const text = key && (await items.getItem(key));
    if (!text) return false;
    return !new KeyListing(await items.getAllKeys()).decodeRecord(key, text).record.mayBeSent;
  }

  /** Unlike a second copy of the record, the marker fits into the reserve. */
  async #writeSentMarker(record: MutationRecord): Promise<void> {
    const markerKey = getSentMarkerKey(this.#key!, record.requestId!);
    this.#markerKeys.add(markerKey);
    this.#possibleRecords.push(record);
    await this.outbox.storage.items.setItem(markerKey, "{}");
  }

  /** Precedes the write of an unsent `record`, which such a marker would override. */
  async #removeSentMarkers(record: MutationRecord): Promise<void> {
    const sentKeys = [...this.#markerKeys].filter((key) => key.startsWith(getSentMarkerKey(this.#key!, "")));
    if (sentKeys.length === 0) return;
    this.#possibleRecords.push(record);
    await this.outbox.removeKeys(sentKeys);
    for (const key of sentKeys) this.#markerKeys.delete(key);
  }

  /** Several tabs may send a record of an earlier release. The first transaction decides the request id for them all. */
  async #publishWithoutLock(record: MutationRecord, items: IndexedDbStorage): Promise<void> {
    if (!record.mayBeSent) return;
    const [key, markerPrefix] = [this.#key!, getMarkerPrefix(this.#key!)];
    let requestId: string | undefined;
    const publish = () =>
      items.updateItems(key, markerPrefix, (text, markerKeys) => {
        const stored = text === undefined ? undefined : new KeyListing(markerKeys).decodeRecord(key, text);
        if (!stored || stored.defect === "cancelled") return {};
        if (stored.defect === "unknownRequestId") throw new Error("other tabs have not agreed on its request id");
        const keepsStoredId = stored.record.mayBeSent && stored.record.requestId !== this.refusedId;
        requestId = (keepsStoredId ? stored.record : record).requestId;
        // If a tab of that release made the mutation and is still open, it finds the id in the marker.
        return keepsStoredId ? {} : { [key]: JSON.stringify(record), [getSentMarkerKey(key, requestId!)]: "{}" };
      });
    try {
      await this.outbox.storage.items.runOperation(publish);
    } catch (error) {
      await this.outbox.releaseReserve();
      throw error;
    }
    this.sendableId = requestId;
    this.isFinishedElsewhere = requestId === undefined;
  }

  async #writeRecord(record: MutationRecord): Promise<void> {
    const { storage } = this.outbox;
    this.#position ??= await this.outbox.allocatePosition();
    const key = (this.#key ??= await this.outbox.getWritableKey(this.#position));
    if (!record.mayBeSent && this.#markerKeys.size > 0) await this.#removeSentMarkers(record);
    const hasMarker = !record.mayBeSent && record.requestId !== undefined;
    const markerKey = hasMarker ? getUnusedMarkerKey(key, record.requestId!) : undefined;
    if (markerKey) this.#markerKeys.add(markerKey);
    // IndexedDB commits the two writes together, as a page that unloads needs.
    const markerWrite = markerKey ? storage.items.setItem(markerKey, "{}") : Promise.resolve();
    const recordWrite = storage.items.setItem(key, JSON.stringify({ ...record, hasMarker }));
    const [result] = await Promise.allSettled([recordWrite, markerWrite]);
    if (result.status === "fulfilled") this.#possibleRecords = [record];
    else if (result.reason instanceof StorageTimeoutError) this.#possibleRecords.push(record);
    await Promise.all([recordWrite, markerWrite]);
    this.#record = record;
    storage.reportError(undefined);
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

/** A generated id must leave `MIN_RETRY_PERIOD_MS` for retries. */
function canUseStoredId(record: MutationRecord, context: SaveContext): boolean {
  if (record.requestId === undefined || !record.isRequestIdGenerated) return record.requestId !== undefined;
  const timeMs = getRequestTimeMs(record.requestId);
  const ageMs = context.nowMs - timeMs;
  if (Math.abs(ageMs) <= MAX_NEW_ID_AGE_MS) return true;
  if (ageMs < -MAX_ID_LEAD_MS) return false;
  const isAccepted = isTimeAccepted(timeMs - MIN_RETRY_PERIOD_MS, context);
  if (isAccepted === undefined) throw new UnknownExpiryError(timeMs - MIN_RETRY_PERIOD_MS);
  return isAccepted;
}

function isTimeAccepted(timeMs: number, { minAcceptedTimeMs, maxExpiredTimeMs }: SaveContext): boolean | undefined {
  if (timeMs <= maxExpiredTimeMs) return false;
  return timeMs >= minAcceptedTimeMs ? true : undefined;
}
