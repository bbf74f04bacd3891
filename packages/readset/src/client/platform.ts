// Web APIs that React Native lacks: TextDecoder, crypto, and the reason of an AbortSignal.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

/** Bounds the arguments of one call of `String.fromCharCode`. */
const DECODE_BLOCK_BYTES = 8192;

const decoder = globalThis.TextDecoder && new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
let randomState: Uint8Array = new Uint8Array();

/** It throws unless `bytes` is valid UTF-8. */
export function decodeUtf8(bytes: Uint8Array): string {
  if (decoder) return decoder.decode(bytes);
  let byteText = "";
  for (let offset = 0; offset < bytes.length; offset += DECODE_BLOCK_BYTES) {
    byteText += Reflect.apply(
      String.fromCharCode,
      undefined,
      bytes.subarray(offset, offset + DECODE_BLOCK_BYTES),
    ) as string;
  }
  return byteText.replace(/[\x80-\xff]+/g, (sequence) => decodeURIComponent(escape(sequence)));
}

/** Returns 16 bytes for an id, which must be unique, but need not be secret. */
export function createRandomBytes(): Uint8Array {
  if (typeof crypto !== "undefined") return crypto.getRandomValues(new Uint8Array(16));
  const noise = new TextEncoder().encode([Math.random(), Math.random(), Date.now(), performance.now()].join());
  randomState = sha256(concatBytes(randomState, noise));
  return randomState.slice(0, 16);
}

export function getAbortReason(signal: AbortSignal): unknown {
  return signal.reason ?? Object.assign(new Error("the operation was aborted"), { name: "AbortError" });
}

export function throwIfAborted(signal: AbortSignal | undefined): void {
  if (signal?.aborted) throw getAbortReason(signal);
}
