// The stored form of pending mutations. USER, SERVERS and RECORD are hashes of a user, of URLs and of a record's key.
//
//   readset/2/USER/SERVERS/QUEUE/POSITION    a MutationRecord as JSON
//   readset/1/claim/RECORD/unused/REQUEST    a marker: the record's initial request id has not been sent
//   readset/1/claim/RECORD/sent/REQUEST      a marker: an unsent record may have been sent with this id instead
//   readset/1/reserve/NAME                   padding, whose removal makes room for a request id in a full storage
//
// Earlier releases derived USER from the token, and also wrote these keys:
//
//   readset/1/USER/SERVERS/QUEUE/POSITION    a MutationRecord without an initial request id
//   readset/1/claim/RECORD/QUEUE/REQUEST     a client without locks may have sent the record with this request id
//   readset/1/claim/RECORD/cancelled/UUID    the mutation was aborted
//   readset/1/claim/RECORD/confirmed/UUID    the record's `unconfirmedSessionId` does not apply
//   readset/1/contradicted/USER/SESSION      the records with this `presumedSessionId` may be another user's
//   readset/1/session/SERVERS                in `sessionStorage`: the tab's session, as JSON with an `id`

import { getRequestTimeMs, hashText, type Call } from "./protocol.js";
import { accessTabStorage } from "./tab.js";

/** New records get the first prefix. */
export const RECORD_PREFIXES = ["readset/2", "readset/1"];
export const RESERVE_PREFIX = "readset/1/reserve/";
const MARKER_PREFIX = "readset/1/claim/";
/** A marker may be written before its record, and the page may be suspended between the two writes. */
const MARKER_RETENTION_MS = 30 * 24 * 3600_000;

export interface MutationRecord {
  call: Call;
  /** In milliseconds since the epoch. */
  queuedAt: number;
  /** Until `mayBeSent` is set, it is the initial id. */
  requestId?: string;
  /** `requestId` is not the caller's, so the first attempt may use a newer id. */
  isRequestIdGenerated?: boolean;
  /** Storage has this flag, or lacks the "unused" marker, before the first attempt is sent. */
  mayBeSent: boolean;
  /** It was stored with an "unused" marker for `requestId`. */
  hasMarker?: boolean;
}

/** An earlier release guessed the user while `getToken` failed, and stored the session that had guessed. */
interface StoredRecord extends MutationRecord {
  unconfirmedSessionId?: string;
  presumedSessionId?: string;
}

export interface RestoredRecord {
  readonly key: string;
  readonly record: MutationRecord;
  readonly markerKeys: readonly string[];
  /** Why a record of an earlier release must not be sent. */
  readonly defect: "cancelled" | "unknownUser" | "unknownRequestId" | undefined;
}

export function getMarkerPrefix(recordKey: string): string {
  return `${MARKER_PREFIX}${hashText(recordKey)}/`;
}

export function getUnusedMarkerKey(recordKey: string, requestId: string): string {
  return `${getMarkerPrefix(recordKey)}unused/${requestId}`;
}

export function getSentMarkerKey(recordKey: string, requestId: string): string {
  return `${getMarkerPrefix(recordKey)}sent/${requestId}`;
}

export function getQueueName(recordKey: string): string {
  return recordKey.slice(0, recordKey.lastIndexOf("/"));
}

export function getPosition(recordKey: string): number {
  return Number(getLastSegment(recordKey)) || 0;
}

function getLastSegment(key: string): string {
  return key.slice(key.lastIndexOf("/") + 1);
}

/** The keys of a storage at one time, with the markers indexed by record. */
export class KeyListing {
  readonly #markerKeysByPrefix = new Map<string, string[]>();

  constructor(readonly keys: readonly string[]) {
    for (const key of keys.filter((key) => key.startsWith(MARKER_PREFIX))) {
      const prefix = key.slice(0, key.indexOf("/", MARKER_PREFIX.length) + 1);
      this.#markerKeysByPrefix.set(prefix, [...(this.#markerKeysByPrefix.get(prefix) ?? []), key]);
    }
  }

  /** Returns the old markers whose record is gone. */
  listExpiredMarkers(): string[] {
    const isExpired = (key: string) => Date.now() - getRequestTimeMs(getLastSegment(key)) > MARKER_RETENTION_MS;
    const expired = [...this.#markerKeysByPrefix].filter(([, markerKeys]) => markerKeys.every(isExpired));
    const usedPrefixes = new Set(expired.length > 0 ? this.keys.map(getMarkerPrefix) : []);
    return expired.flatMap(([prefix, markerKeys]) => (usedPrefixes.has(prefix) ? [] : markerKeys));
  }

  /** Parses the record `text` at `key`, and applies its markers. It throws if the record is damaged. */
  decodeRecord(key: string, text: string): RestoredRecord {
    const { unconfirmedSessionId, presumedSessionId, ...record } = JSON.parse(text) as StoredRecord;
    if (typeof record.call.function !== "string") throw new TypeError("it names no function");
    if (record.call.args === undefined) throw new TypeError("it has no args");
    const markerKeys = this.#markerKeysByPrefix.get(getMarkerPrefix(key)) ?? [];
    const hasMarker = (name: string) => markerKeys.some((markerKey) => markerKey.includes(`/${name}/`));

    const sentIds = listSentIds(key, record, markerKeys);
    if (sentIds.length > 0) Object.assign(record, { requestId: sentIds[0], mayBeSent: true });
    if (record.mayBeSent && typeof record.requestId !== "string") throw new TypeError("it has no requestId");

    const [, , userKey, servers] = key.split("/");
    const readTabSession = () => accessTabStorage((items) => items.getItem(`readset/1/session/${servers}`)) ?? "";
    const isUserUnknown = unconfirmedSessionId
      ? !hasMarker("confirmed") && !readTabSession().includes(`"id":"${unconfirmedSessionId}"`)
      : presumedSessionId && this.keys.includes(`readset/1/contradicted/${userKey}/${presumedSessionId}`);

    let defect: RestoredRecord["defect"];
    if (hasMarker("cancelled")) defect = "cancelled";
    else if (sentIds.length > 1) defect = "unknownRequestId";
    else if (isUserUnknown) defect = "unknownUser";
    return { key, record, markerKeys, defect };
  }
}

/** Returns the request ids with which `record` may have been sent. */
function listSentIds(key: string, record: MutationRecord, markerKeys: readonly string[]): (string | undefined)[] {
  if (record.mayBeSent) return [record.requestId];
  const ids = markerKeys.filter((markerKey) => !/\/(unused|cancelled|confirmed)\//.test(markerKey)).map(getLastSegment);
  if (record.hasMarker && !markerKeys.includes(getUnusedMarkerKey(key, record.requestId!))) ids.push(record.requestId!);
  return [...new Set(ids)];
}
