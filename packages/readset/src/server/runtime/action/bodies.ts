// The classes of bodies other than text and binary data. The server evaluates this module when a run first uses one.

import { tagClasses } from "../web/host.js";
import { copyBytes, type ActionHost } from "./host.js";
import { isDisturbed, ReadableStream, setHost } from "./stream.js";

let host: ActionHost;

function joinBytes(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const joined = new Uint8Array(parts.reduce((byteCount, part) => byteCount + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

function createStream(getBytes: () => Promise<Uint8Array>): ReadableStream {
  async function* generateChunks() {
    const bytes = await getBytes();
    if (bytes.length > 0) yield bytes;
  }
  return ReadableStream.from(generateChunks());
}

async function readStream(stream: ReadableStream): Promise<ArrayBuffer> {
  const parts: Uint8Array[] = [];
  const reader = stream.getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    if (!(chunk.value instanceof Uint8Array)) throw new TypeError("each chunk of a body must be a Uint8Array");
    parts.push(new Uint8Array(chunk.value)); // the source may refill its buffer
  }
  return joinBytes(parts).buffer;
}

class Blob {
  readonly #bytes: Uint8Array;
  readonly #type: string;

  constructor(parts: Iterable<unknown> = [], options?: { type?: string }) {
    const toBytes = (part: unknown) =>
      part instanceof Blob ? part.#bytes : new Uint8Array(copyBytes(part) ?? host.encodeUtf8(`${part}`));
    this.#bytes = joinBytes([...parts].map(toBytes));
    const type = `${options?.type ?? ""}`;
    this.#type = /[^ -~]/.test(type) ? "" : type.toLowerCase();
  }

  get size(): number {
    return this.#bytes.length;
  }

  get type(): string {
    return this.#type;
  }

  slice(start?: number, end?: number, type: string = ""): Blob {
    return new Blob([this.#bytes.subarray(start, end)], { type });
  }

  stream(): ReadableStream {
    return createStream(async () => this.#bytes.slice());
  }

  async bytes(): Promise<Uint8Array<ArrayBuffer>> {
    return this.#bytes.slice();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return (await this.bytes()).buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(this.#bytes);
  }
}

class File extends Blob {
  readonly name: string;
  readonly lastModified: number;

  constructor(parts: Iterable<unknown>, name: unknown, options?: { type?: string; lastModified?: number }) {
    super(parts, options);
    this.name = `${name}`;
    this.lastModified = options?.lastModified ?? Date.now();
  }
}

/** Libraries test bodies against this class. */
class FormData {
  constructor() {
    host.refuse("FormData is not supported; for a URL-encoded form, use URLSearchParams");
  }
}

export function createGlobals(actionHost: ActionHost) {
  host = actionHost;
  setHost(host);
  return { ...tagClasses({ Blob, File, FormData, ReadableStream }), createStream, readStream, isDisturbed };
}
