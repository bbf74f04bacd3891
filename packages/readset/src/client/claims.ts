import { v7 as createUuidV7 } from "uuid";
import { KEY_PREFIX } from "./cluster-storage.js";
import { hashText } from "./protocol.js";
import type { MutationStorage } from "./storage.js";

const CLAIM_PREFIX = `${KEY_PREFIX}/claim/`;
/** The servers refuse an older request id. */
const CLAIM_RETENTION_MS = 24 * 3600_000;
/** How long a record keeps one derived request id, and so the maximum age of that id at its first attempt. */
const REQUEST_ID_PERIOD_MS = 3600_000;

const MARKERS = ["cancelled", "confirmed"] as const;
/** No client may start to send a "cancelled" record. The `unconfirmedSessionId` of a "confirmed" one does not apply. */
export type Marker = (typeof MARKERS)[number];

/** What the storage holds about a record, apart from this client's own claim. */
export interface RecordClaims {
  readonly requestIds: string[];
  readonly markers: Marker[];
}

/** Returns the start of the period that contains `timeMs`. Periods start at `queuedAt`. */
export function getDerivedIdTime(queuedAt: number, timeMs: number): number {
  return queuedAt + Math.floor((timeMs - queuedAt) / REQUEST_ID_PERIOD_MS) * REQUEST_ID_PERIOD_MS;
}

/** Returns the request id that every client proposes for a record at `timeMs`. */
export function deriveRequestId(recordKey: string, queuedAt: number, timeMs: number): string {
  const msecs = getDerivedIdTime(queuedAt, timeMs);
  const random = Uint8Array.from(hashText(recordKey).match(/../g)!, (digits) => parseInt(digits, 16));
  return createUuidV7({ msecs, random });
}

/**
 * Lets clients that share a storage, but no lock, agree on the request id of a record.
 *
 * A client publishes an id, then reads those of the others, and sends only if none differs. Of two clients, at least one
 * thus sees the id of the other. The client that made a record publishes in the record, and any other in a claim, so each
 * key has one writer. A claim outlives its record, so that the client that made the record can still ask for the reply.
 *
 * A full storage takes no claim, and a cleared one loses them. Clients then still agree through `deriveRequestId`.
 */
export class ClaimTable {
  #lastListing: Promise<unknown> = Promise.resolve();
  /** A listing that has not started yet. */
  #nextListing: Promise<Map<string, RecordClaims>> | undefined;

  constructor(
    private readonly items: MutationStorage,
    private readonly queueId: string,
  ) {}

  getClaimKey(recordKey: string, requestId: string): string {
    return `${CLAIM_PREFIX}${hashText(recordKey)}/${this.queueId}/${requestId}`;
  }

  /** A marker expires like a claim. */
  writeMarker(recordKey: string, marker: Marker): Promise<void> {
    return this.items.setItem(`${CLAIM_PREFIX}${hashText(recordKey)}/${marker}/${createUuidV7()}`, "{}");
  }

  /** Calls that arrive during a listing share the next one. */
  async readClaims(recordKey: string): Promise<RecordClaims> {
    this.#nextListing ??= this.#lastListing.then(async () => {
      this.#nextListing = undefined;
      return this.#groupClaims(await this.items.getAllKeys());
    });
    this.#lastListing = this.#nextListing.catch(() => undefined);
    return (await this.#nextListing).get(hashText(recordKey)) ?? createEmptyClaims();
  }

  /** Returns the claims that `allKeys` has for each of `recordKeys`. */
  selectClaims(recordKeys: readonly string[], allKeys: readonly string[]): RecordClaims[] {
    const claimsByRecord = this.#groupClaims(allKeys);
    return recordKeys.map((key) => claimsByRecord.get(hashText(key)) ?? createEmptyClaims());
  }

  /** Removes the claims whose record is gone and whose id has expired. */
  async removeExpired(allKeys: readonly string[]): Promise<void> {
    const expired = parseClaims(allKeys).filter(({ requestId }) => getAgeMs(requestId) > CLAIM_RETENTION_MS);
    if (expired.length === 0) return;
    const recordHashes = new Set(allKeys.map(hashText));
    const unused = expired.filter(({ recordHash }) => !recordHashes.has(recordHash));
    await Promise.all(unused.map(({ key }) => this.items.removeItem(key)));
  }

  #groupClaims(allKeys: readonly string[]): Map<string, RecordClaims> {
    const claimsByRecord = new Map<string, RecordClaims>();
    for (const { recordHash, queueId, requestId } of parseClaims(allKeys)) {
      const claims = claimsByRecord.get(recordHash) ?? createEmptyClaims();
      claimsByRecord.set(recordHash, claims);
      const marker = MARKERS.find((name) => name === queueId);
      if (marker) claims.markers.push(marker);
      else if (queueId !== this.queueId) claims.requestIds.push(requestId);
    }
    return claimsByRecord;
  }
}

function createEmptyClaims(): RecordClaims {
  return { requestIds: [], markers: [] };
}

function parseClaims(allKeys: readonly string[]): Record<"key" | "recordHash" | "queueId" | "requestId", string>[] {
  return allKeys
    .filter((key) => key.startsWith(CLAIM_PREFIX))
    .map((key) => {
      const [recordHash = "", queueId = "", requestId = ""] = key.slice(CLAIM_PREFIX.length).split("/");
      return { key, recordHash, queueId, requestId };
    });
}

/** A UUIDv7 starts with its time, as 12 hexadecimal digits. */
export function getAgeMs(requestId: string): number {
  return Date.now() - parseInt(requestId.replace("-", "").slice(0, 12), 16);
}
