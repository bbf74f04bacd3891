// The stored form of a large value. KEY is the hash of its key, and VERSION is a UUIDv7 that each write draws.
//
//   the value's own key                 {"partVersion": VERSION, "partCount": COUNT}
//   readset/parts/KEY/VERSION/INDEX     one part of the value

import { createRequestId as createUniqueId, getRequestTimeMs, hashText } from "./protocol.js";
import type { MutationStorage } from "./storage.js";

const PART_PREFIX = "readset/parts/";
const MANIFEST_START = '{"partVersion":';
/** At most 1.5 MB in UTF-8. Android's `AsyncStorage` writes a row above 2 MiB, but cannot read it. */
const MAX_PART_LENGTH = 500_000;
/** Parts are written before their manifest, and the process may be suspended in between. */
const ORPHAN_RETENTION_MS = 24 * 3600_000;

interface Manifest {
  partVersion: string;
  partCount: number;
}

/**
 * Stores large values in parts. A write takes effect with its manifest, so a crash leaves the old value or the new one.
 * Each key must have one writer at a time, which has listed the keys since it became that writer.
 */
export class PartitionedStorage implements MutationStorage {
  /** The parts that the storage may have. */
  readonly #partKeys = new Set<string>();

  constructor(private readonly items: MutationStorage) {}

  async getAllKeys(): Promise<readonly string[]> {
    const allKeys = await this.items.getAllKeys();
    const [keys, partKeys] = [allKeys.filter((key) => !isPartKey(key)), allKeys.filter(isPartKey)];
    for (const partKey of partKeys) this.#partKeys.add(partKey);
    const oldKeys = partKeys.filter((key) => Date.now() - getRequestTimeMs(key.split("/")[3]!) > ORPHAN_RETENTION_MS);
    const usedPrefixes = oldKeys.length > 0 ? keys.map(getPartPrefix) : [];
    await this.#removeParts(oldKeys.filter((key) => !usedPrefixes.some((prefix) => key.startsWith(prefix))));
    return keys;
  }

  /** If a part is missing, it returns the manifest, which the caller finds to be a damaged value. */
  async getItem(key: string): Promise<string | null | undefined> {
    const text = await this.items.getItem(key);
    if (!text?.startsWith(MANIFEST_START) || !text.endsWith("}")) return text;
    const partKeys = listPartKeys(key, JSON.parse(text) as Manifest);
    const parts = await Promise.all(partKeys.map((partKey) => this.items.getItem(partKey)));
    return parts.every((part) => typeof part === "string") ? parts.join("") : text;
  }

  async setItem(key: string, value: string): Promise<void> {
    const previousKeys = this.#findParts(key);
    if (value.length <= MAX_PART_LENGTH) await this.items.setItem(key, value);
    else await this.#writeParts(key, splitText(value));
    await this.#removeParts(previousKeys);
  }

  async removeItem(key: string): Promise<void> {
    await this.items.removeItem(key);
    await this.#removeParts(this.#findParts(key));
  }

  async #writeParts(key: string, parts: string[]): Promise<void> {
    const manifest: Manifest = { partVersion: createUniqueId(), partCount: parts.length };
    const partKeys = listPartKeys(key, manifest);
    try {
      for (const [index, partKey] of partKeys.entries()) {
        this.#partKeys.add(partKey);
        await this.items.setItem(partKey, parts[index]!);
      }
      await this.items.setItem(key, JSON.stringify(manifest));
    } catch (error) {
      await this.#removeParts(partKeys);
      throw error;
    }
  }

  #findParts(key: string): string[] {
    if (this.#partKeys.size === 0) return [];
    const prefix = getPartPrefix(key);
    return [...this.#partKeys].filter((partKey) => partKey.startsWith(prefix));
  }

  /** It does not reject: no manifest names these parts, and a later listing finds those that stay. */
  async #removeParts(partKeys: string[]): Promise<void> {
    for (const partKey of partKeys) this.#partKeys.delete(partKey);
    await Promise.allSettled(partKeys.map(async (partKey) => this.items.removeItem(partKey)));
  }
}

function isPartKey(key: string): boolean {
  return key.startsWith(PART_PREFIX);
}

function getPartPrefix(key: string): string {
  return `${PART_PREFIX}${hashText(key)}/`;
}

function listPartKeys(key: string, { partVersion, partCount }: Manifest): string[] {
  return Array.from({ length: partCount }, (_, index) => `${getPartPrefix(key)}${partVersion}/${index}`);
}

/** It divides no surrogate pair, whose halves a storage in UTF-8 would replace. */
function splitText(text: string): string[] {
  const parts: string[] = [];
  for (let start = 0; start < text.length;) {
    const end = start + MAX_PART_LENGTH - Number((text.codePointAt(start + MAX_PART_LENGTH - 1) ?? 0) > 0xffff);
    parts.push(text.slice(start, end));
    start = end;
  }
  return parts;
}
