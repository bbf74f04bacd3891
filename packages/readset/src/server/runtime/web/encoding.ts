import { createDomException, tagClasses, type WebHost } from "./host.js";

type BinaryData = ArrayBuffer | ArrayBufferView;

function viewBytes(input: BinaryData): Uint8Array {
  if (ArrayBuffer.isView(input)) return new Uint8Array(input.buffer, input.byteOffset, input.byteLength);
  if (input instanceof ArrayBuffer) return new Uint8Array(input);
  throw new TypeError("TextDecoder.decode() takes an ArrayBuffer or a view of one");
}

function requireConverted(result: string | null): string {
  if (result === null) throw createDomException("Invalid character", "InvalidCharacterError");
  return result;
}

export function createGlobals(host: WebHost): Record<string, unknown> {
  class TextEncoder {
    get encoding(): string {
      return "utf-8";
    }

    encode(text: unknown = ""): Uint8Array<ArrayBuffer> {
      return new Uint8Array(host.encodeUtf8(`${text}`));
    }

    encodeInto(text: string, destination: Uint8Array): { read: number; written: number } {
      const bytes = host.encodeUtf8(`${text}`.slice(0, destination.length + 1)).slice(0, destination.length);
      const [wholeCharacters, written] = host.decodeUtf8(bytes, false);
      destination.set(new Uint8Array(bytes, 0, written));
      return { read: wholeCharacters.length, written };
    }
  }

  class TextDecoder {
    readonly #label: string;
    readonly #isFatal: boolean;
    readonly #keepsByteOrderMark: boolean;
    /** The start of a character that the next chunk of a stream completes. */
    #pendingBytes = new Uint8Array();
    #isAtStart = true;

    constructor(label: unknown = "utf-8", options?: { fatal?: boolean; ignoreBOM?: boolean } | null) {
      this.#label = `${label}`.trim().toLowerCase();
      this.#isFatal = Boolean(options?.fatal);
      this.#keepsByteOrderMark = Boolean(options?.ignoreBOM);
    }

    /** Libraries create decoders that they may never use, so the constructor accepts any label. */
    #requireUtf8(): string {
      if (/^(unicode-1-1-)?utf-?8$/.test(this.#label)) return "utf-8";
      return host.refuse(`TextDecoder does not support the encoding "${this.#label}"; use "utf-8"`);
    }

    get encoding(): string {
      return this.#requireUtf8();
    }

    get fatal(): boolean {
      return this.#isFatal;
    }

    get ignoreBOM(): boolean {
      return this.#keepsByteOrderMark;
    }

    decode(input: BinaryData = new ArrayBuffer(0), options?: { stream?: boolean } | null): string {
      this.#requireUtf8();
      const chunk = viewBytes(input);
      const bytes = new Uint8Array(this.#pendingBytes.length + chunk.length);
      bytes.set(this.#pendingBytes);
      bytes.set(chunk, this.#pendingBytes.length);
      const [text, readByteCount, isValid] = host.decodeUtf8(bytes.buffer, !options?.stream);
      const hasByteOrderMark = this.#isAtStart && !this.#keepsByteOrderMark && text.startsWith("\uFEFF");
      this.#pendingBytes = bytes.slice(readByteCount);
      this.#isAtStart = !options?.stream || (this.#isAtStart && text === "");
      if (this.#isFatal && !isValid) throw new TypeError("The encoded data was not valid for encoding utf-8");
      return hasByteOrderMark ? text.slice(1) : text;
    }
  }

  return {
    ...tagClasses({ TextEncoder, TextDecoder }),
    atob: (text: unknown) => requireConverted(host.decodeBase64(`${text}`)),
    btoa: (binary: unknown) => requireConverted(host.encodeBase64(`${binary}`)),
  };
}
