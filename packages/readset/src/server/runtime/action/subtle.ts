// crypto.subtle. The server does the work, and keeps no state: a key holds the bytes that it was imported from.

import { createDomException, tagClasses } from "../web/host.js";
import { copyBytes, type ActionHost } from "./host.js";

interface Algorithm {
  name: string;
  hash?: string | { name: string };
  namedCurve?: string;
  iv?: unknown;
  additionalData?: unknown;
  tagLength?: number;
  length?: number;
}

const ALGORITHM_NAMES = ["HMAC", "ECDSA", "RSASSA-PKCS1-v1_5", "Ed25519", "AES-GCM"];
const NO_BYTES = new ArrayBuffer(0);

function requireBytes(source: unknown, name: string): ArrayBuffer {
  const bytes = copyBytes(source);
  if (bytes === undefined) throw new TypeError(`${name} must be an ArrayBuffer or a view of one`);
  return bytes;
}

function getName(algorithm: string | { name: string } | undefined): string | undefined {
  return typeof algorithm === "object" ? algorithm.name?.toUpperCase() : algorithm?.toUpperCase();
}

class CryptoKey {
  constructor(
    readonly type: string,
    readonly extractable: boolean,
    readonly algorithm: Algorithm,
    readonly usages: string[],
  ) {}
}

export function createGlobals(host: ActionHost): Record<string, unknown> {
  const materials = new WeakMap<CryptoKey, { format: string; bytes: ArrayBuffer }>();

  function normalizeAlgorithm(algorithm: string | Algorithm): Algorithm {
    const name = ALGORITHM_NAMES.find((known) => known.toUpperCase() === getName(algorithm));
    if (name !== undefined) return { ...(typeof algorithm === "object" && algorithm), name };
    return host.refuse(`crypto.subtle does not support ${getName(algorithm)}; it has ${ALGORITHM_NAMES.join(", ")}`);
  }

  /** The server returns a string for a failure, as "name:message". */
  function apply(request: object, key: ArrayBuffer, data = NO_BYTES, extra = NO_BYTES, iv = NO_BYTES): any {
    const result = host.applyCrypto(request, key, data, extra, iv);
    if (typeof result !== "string") return result;
    throw createDomException(result.slice(result.indexOf(":") + 1), result.slice(0, result.indexOf(":")));
  }

  function applyKey(
    operation: string,
    requested: string | Algorithm,
    key: CryptoKey,
    data: unknown,
    signature?: unknown,
  ) {
    const algorithm = normalizeAlgorithm(requested);
    const material = materials.get(key);
    if (material === undefined) throw new TypeError("the key must be a result of importKey()");
    if (key.algorithm.name !== algorithm.name || !key.usages.includes(operation)) {
      throw createDomException(`the key does not permit ${operation} with ${algorithm.name}`, "InvalidAccessError");
    }
    if ((algorithm.tagLength ?? 128) !== 128) host.refuse("AES-GCM supports only a tagLength of 128");
    const hash = getName(key.algorithm.hash ?? algorithm.hash);
    const extra = operation === "verify" ? signature : (algorithm.additionalData ?? NO_BYTES);
    return apply(
      { operation, algorithm: algorithm.name, hash, curve: key.algorithm.namedCurve, format: material.format },
      material.bytes,
      requireBytes(data, "the data"),
      requireBytes(extra, operation === "verify" ? "the signature" : "additionalData"),
      algorithm.name === "AES-GCM" ? requireBytes(algorithm.iv, "iv") : NO_BYTES,
    );
  }

  const subtle = {
    digest: async (algorithm: string | Algorithm, data: unknown) =>
      apply({ operation: "digest", hash: getName(algorithm) }, NO_BYTES, requireBytes(data, "the data")),
    async importKey(format: string, source: unknown, requested: string | Algorithm, extractable: boolean, usages: []) {
      const { name, hash, namedCurve, length } = normalizeAlgorithm(requested);
      if (name === "HMAC" && length !== undefined) host.refuse('importKey() does not support "length" for HMAC');
      const bytes = format === "jwk" ? host.encodeUtf8(JSON.stringify(source)) : requireBytes(source, "the key data");
      const hasHash = name === "HMAC" || name === "RSASSA-PKCS1-v1_5";
      const hashName = hasHash ? getName(hash) : undefined;
      const request = { operation: "importKey", algorithm: name, hash: hashName, curve: namedCurve, format };
      const { type, ...details } = apply(request, bytes);
      const algorithm = { name, ...(hasHash && { hash: { name: hashName } }), ...details };
      const key = new CryptoKey(type, Boolean(extractable), algorithm, [...usages]);
      materials.set(key, { format, bytes });
      return key;
    },
    sign: async (algorithm: Algorithm, key: CryptoKey, data: unknown) => applyKey("sign", algorithm, key, data),
    verify: async (algorithm: Algorithm, key: CryptoKey, signature: unknown, data: unknown) =>
      applyKey("verify", algorithm, key, data, signature),
    encrypt: async (algorithm: Algorithm, key: CryptoKey, data: unknown) => applyKey("encrypt", algorithm, key, data),
    decrypt: async (algorithm: Algorithm, key: CryptoKey, data: unknown) => applyKey("decrypt", algorithm, key, data),
  };
  // Its other methods remain those of the previous crypto.subtle, which fail the run.
  return { subtle, ...tagClasses({ CryptoKey }) };
}
