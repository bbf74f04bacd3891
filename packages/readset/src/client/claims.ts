import { v7 as createUuidV7 } from "uuid";
import { KEY_PREFIX } from "./cluster-storage.js";
import { getRequestTimeMs, hashText } from "./protocol.js";
import type { MutationStorage } from "./storage.js";

const CLAIM_PREFIX = `${KEY_PREFIX}/claim/`;
/** The servers refuse an older request id. */
const CLAIM_RETENTION_MS = 24 * 3600_000;
/** An "unused" marker precedes its record, and the page may be suspended between the two writes. */
const LONE_MARKER_RETENTION_MS = 30 * CLAIM_RETENTION_MS;
const DERIVED_ID_PERIOD_MS = 1000;

const MARKERS = ["cancelled", "confirmed", "unused"] as const;
/**
 * No client may start to send a "cancelled" record. The `unconfirmedSessionId` of a "confirmed" one does not apply.
 * An "unused" request id has not been sent without a claim.
 */
export type Marker = (typeof MARKERS)[number];

/** What the storage holds about a record, apart from this client's own claim. */
export interface RecordClaims {
  readonly requestIds: string[];
  readonly markers: Marker[];
  /** The ids of the "unused" markers. */
  readonly unusedIds: string[];
}

/** Returns a current request id, which is equal in clients that propose one for a record at the same moment. */
export function deriveRequestId(recordKey: string): string {
  const msecs = Math.ceil(Date.now() / DERIVED_ID_PERIOD_MS) * DERIVED_ID_PERIOD_MS;
  const random = Uint8Array.from(hashText(recordKey).match(/../g)!, (digits) => parseInt(digits, 16));
  return createUuidV7({ msecs, random });
}

/** The keys that clients add beside a record. See `OutboxEntry`. */
export class ClaimTable {
  #lastListing: Promise<unknown> = Promise.resolve();
  /** A listing that has not started yet. */
  #nextListing: Promise<{ allKeys: readonly string[]; claimsByRecord: Map<string, RecordClaims> }> | undefined;

  constructor(
    private readonly items: MutationStorage,
    private readonly queueId: string,
  ) {}

  getClaimKey(recordKey: string, requestId: string): string {
    return `${CLAIM_PREFIX}${hashText(recordKey)}/${this.queueId}/${requestId}`;
  }

  getMarkerKey(recordKey: string, marker: Marker, requestId: string): string {
    return `${CLAIM_PREFIX}${hashText(recordKey)}/${marker}/${requestId}`;
  }

  /** A marker expires like a claim. */
  writeMarker(recordKey: string, marker: Marker, requestId: string = createUuidV7()): Promise<void> {
    return this.items.setItem(this.getMarkerKey(recordKey, marker, requestId), "{}");
  }

  /** Calls that arrive during a listing share the next one. */
  async readClaims(recordKey: string): Promise<RecordClaims & { allKeys: readonly string[] }> {
    this.#nextListing ??= this.#lastListing.then(async () => {
      this.#nextListing = undefined;
      const allKeys = await this.items.getAllKeys();
      return { allKeys, claimsByRecord: this.#groupClaims(allKeys) };
    });
    this.#lastListing = this.#nextListing.catch(() => undefined);
    const { allKeys, claimsByRecord } = await this.#nextListing;
    return { ...(claimsByRecord.get(hashText(recordKey)) ?? createEmptyClaims()), allKeys };
  }

  /** Returns the claims that `allKeys` has for each of `recordKeys`. */
  selectClaims(recordKeys: readonly string[], allKeys: readonly string[]): RecordClaims[] {
    const claimsByRecord = this.#groupClaims(allKeys);
    return recordKeys.map((key) => claimsByRecord.get(hashText(key)) ?? createEmptyClaims());
  }

  /** Removes the claims and markers of each record that is gone, once all of their ids have expired. */
  async removeExpired(allKeys: readonly string[]): Promise<void> {
    const claims = parseClaims(allKeys);
    const claimedHashes = new Set(
      claims.flatMap(({ queueId, recordHash }) => (queueId === "unused" ? [] : recordHash)),
    );
    const liveClaims = claims.filter(({ recordHash, requestId }) => {
      const retentionMs = claimedHashes.has(recordHash) ? CLAIM_RETENTION_MS : LONE_MARKER_RETENTION_MS;
      return Date.now() - getRequestTimeMs(requestId) <= retentionMs;
    });
    if (liveClaims.length === claims.length) return;
    const usedHashes = new Set([...allKeys.map(hashText), ...liveClaims.map(({ recordHash }) => recordHash)]);
    const expired = claims.filter(({ recordHash }) => !usedHashes.has(recordHash));
    await Promise.all(expired.map(({ key }) => this.items.removeItem(key)));
  }

  #groupClaims(allKeys: readonly string[]): Map<string, RecordClaims> {
    const claimsByRecord = new Map<string, RecordClaims>();
    for (const { recordHash, queueId, requestId } of parseClaims(allKeys)) {
      const claims = claimsByRecord.get(recordHash) ?? createEmptyClaims();
      claimsByRecord.set(recordHash, claims);
      const marker = MARKERS.find((name) => name === queueId);
      if (marker === "unused") claims.unusedIds.push(requestId);
      else if (marker) claims.markers.push(marker);
      else if (queueId !== this.queueId) claims.requestIds.push(requestId);
    }
    return claimsByRecord;
  }
}

function createEmptyClaims(): RecordClaims {
  return { requestIds: [], markers: [], unusedIds: [] };
}

function parseClaims(allKeys: readonly string[]): Record<"key" | "recordHash" | "queueId" | "requestId", string>[] {
  return allKeys
    .filter((key) => key.startsWith(CLAIM_PREFIX))
    .map((key) => {
      const [recordHash = "", queueId = "", requestId = ""] = key.slice(CLAIM_PREFIX.length).split("/");
      return { key, recordHash, queueId, requestId };
    });
}
