// The modules of this directory are evaluated when a run first uses one of their globals, so other runs do not copy them.

/** The functions of the server that implement web APIs. None keeps state in the VM. */
export interface WebHost {
  /** Evaluates a module of this directory. */
  importWebModule(name: string): { createGlobals(host: WebHost): Record<string, unknown> };
  /** Ends the run, or the evaluation of a module, with `message`. JavaScript cannot catch that. */
  refuse(message: string): never;
  /** Adds the variable, or all variables, to the read set. */
  getVariable(name: string): string | undefined;
  listVariables(): string[];
  /** Returns null if `input` or `base` is invalid. */
  parseUrl(input: string, base: string | undefined): UrlComponents | null;
  setUrlComponent(href: string, name: string, value: string): UrlComponents;
  encodeUtf8(text: string): ArrayBuffer;
  /** Unless `isLast`, it leaves the bytes of an incomplete last character unread. */
  decodeUtf8(bytes: ArrayBuffer, isLast: boolean): [text: string, readByteCount: number, isValid: boolean];
  /** Decodes a name or a value of application/x-www-form-urlencoded. */
  decodeFormComponent(text: string): string;
  /** Returns null if a character is above U+00FF. */
  encodeBase64(binary: string): string | null;
  /** Returns null if `text` is invalid. */
  decodeBase64(text: string): string | null;
}

export type UrlComponents = Record<string, string> & { href: string; search: string };

/** Returns a DOMException, whose module is then evaluated. */
export function createDomException(message: string, name: string): Error {
  return new (globalThis as any).DOMException(message, name);
}

/** Sets the name that `Object.prototype.toString` gives the instances of each class. */
export function tagClasses<Classes extends Record<string, { prototype: object }>>(classes: Classes): Classes {
  for (const [name, { prototype }] of Object.entries(classes)) {
    Object.defineProperty(prototype, Symbol.toStringTag, { value: name, configurable: true });
  }
  return classes;
}
