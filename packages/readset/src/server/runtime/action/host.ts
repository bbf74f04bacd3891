// The modules of this directory are evaluated only in the VMs that run actions.

import type { Host } from "../host.js";

/** The content of a request or a response. The server encodes a string as UTF-8. */
export type Content = string | ArrayBuffer | null;

export type HeaderPair = [name: string, value: string];

/** The part of a request or a response that crosses to the server as JSON. */
export interface RequestHead {
  method: string;
  url: string;
  headers: HeaderPair[];
}

export interface ResponseHead {
  status: number;
  statusText: string;
  headers: HeaderPair[];
  url?: string;
  redirected?: boolean;
}

export interface FetchHead extends RequestHead {
  redirect: string;
  /** A request with a signal has no default timeout. */
  hasSignal: boolean;
}

/** With a head, the failure is that of the body. */
export interface FetchResult {
  head?: ResponseHead;
  failure?: { message: string; code?: string };
}

/** The operations that wait, by name, with their arguments. */
export interface Operations {
  runQuery: { name: string; args: object };
  runMutation: { name: string; args: object; idempotencyKey: string | undefined };
  runAction: { name: string; args: object };
  schedule: { name: string; args: object; time: number; delayStart: number };
  cancel: { name: string };
  fetch: FetchHead;
}

/** The functions of the server that only actions have. */
export interface ActionHost extends Host {
  /** Returns an id, which the server later passes to `settleOperation`. */
  startOperation<Name extends keyof Operations>(name: Name, head: Operations[Name], content: Content): number;
  abortOperation(id: number): void;
  /** Fails the deploy if top-level code is running, which cannot use `name`. */
  requireRun(name: string): void;
  getJobId(): string | undefined;
  /** Milliseconds since the start of the run, by a clock that is never set back. */
  getElapsedTime(): number;
  applyCrypto(request: object, key: ArrayBuffer, data: ArrayBuffer, extra: ArrayBuffer, iv: ArrayBuffer): any;
}

/** Returns a copy of the bytes of `source`, or undefined if it is not binary data. */
export function copyBytes(source: unknown): ArrayBuffer | undefined {
  if (source instanceof ArrayBuffer) return source.slice(0);
  if (!ArrayBuffer.isView(source)) return undefined;
  return (source.buffer as ArrayBuffer).slice(source.byteOffset, source.byteOffset + source.byteLength);
}
