import { KEY_PREFIX } from "./cluster-storage.js";
import { hashText } from "./protocol.js";
import type { MutationStorage } from "./storage.js";

const CLAIM_PREFIX = `${KEY_PREFIX}/claim/`;
/** The servers refuse an older request id. */
const CLAIM_RETENTION_MS = 24 * 3600_000;

/**
 * Lets clients that share a storage, but no lock, agree on the request id of a record.
 *
 * A client publishes an id, then reads those of the others, and sends only if none differs. Of two clients, at least one
 * thus sees the id of the other. The client that made a record publishes in the record, and any other in a claim, so each
 * key has one writer. A claim outlives its record, so that the client that made the record can still ask for the reply.
 */
export class ClaimTable {
  #lastListing: Promise<unknown> = Promise.resolve();
  /** A listing that has not started yet. */
  #nextListing: Promise<Map<string, string[]>> | undefined;

  constructor(
    private readonly items: MutationStorage,
    private readonly queueId: string,
  ) {}

  getClaimKey(recordKey: string, requestId: string): string {
    return `${CLAIM_PREFIX}${hashText(recordKey)}/${this.queueId}/${requestId}`;
  }

  /** Returns the ids that other clients claim for a record. Calls that arrive during a listing share the next one. */
  async listForeignIds(recordKey: string): Promise<string[]> {
    this.#nextListing ??= this.#lastListing.then(async () => {
      this.#nextListing = undefined;
      return this.#groupForeignIds(await this.items.getAllKeys());
    });
    this.#lastListing = this.#nextListing.catch(() => undefined);
    return (await this.#nextListing).get(hashText(recordKey)) ?? [];
  }

  /** Returns those of `recordKeys` for which `allKeys` has the claim of another client. */
  selectClaimedKeys(recordKeys: readonly string[], allKeys: readonly string[]): Set<string> {
    const idsByRecord = this.#groupForeignIds(allKeys);
    return new Set(recordKeys.filter((key) => idsByRecord.has(hashText(key))));
  }

  /** Removes the claims whose record is gone and whose id has expired. */
  async removeExpired(allKeys: readonly string[]): Promise<void> {
    const expired = parseClaims(allKeys).filter(({ requestId }) => getAgeMs(requestId) > CLAIM_RETENTION_MS);
    if (expired.length === 0) return;
    const recordHashes = new Set(allKeys.map(hashText));
    const unused = expired.filter(({ recordHash }) => !recordHashes.has(recordHash));
    await Promise.all(unused.map(({ key }) => this.items.removeItem(key)));
  }

  #groupForeignIds(allKeys: readonly string[]): Map<string, string[]> {
    const idsByRecord = new Map<string, string[]>();
    for (const { recordHash, queueId, requestId } of parseClaims(allKeys)) {
      if (queueId !== this.queueId) idsByRecord.set(recordHash, [...(idsByRecord.get(recordHash) ?? []), requestId]);
    }
    return idsByRecord;
  }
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
function getAgeMs(requestId: string): number {
  return Date.now() - parseInt(requestId.replace("-", "").slice(0, 12), 16);
}
