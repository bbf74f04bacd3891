// ReadableStream, for the bodies of messages. The server sends and receives a body whole.

import type { ActionHost } from "./host.js";

interface Source {
  start?(controller: object): unknown;
  pull?(controller: object): unknown;
  cancel?(reason: unknown): unknown;
  type?: string;
}

interface ReadResult {
  value: unknown;
  done: boolean;
}

interface Reader {
  readonly closed: Promise<void>;
  read(): Promise<ReadResult>;
  cancel(reason?: unknown): Promise<void>;
  releaseLock(): void;
}

interface Deferred<Value> {
  promise: Promise<Value>;
  resolve(value: Value): void;
  reject(error: unknown): void;
}

let host: ActionHost;

/** Must precede all other uses of this module. */
export function setHost(actionHost: ActionHost): void {
  host = actionHost;
}

function createDeferred<Value>(): Deferred<Value> {
  const deferred = {} as Deferred<Value>;
  deferred.promise = new Promise((resolve, reject) => Object.assign(deferred, { resolve, reject }));
  return deferred;
}

/** The chunks that a source has written, and the reads that wait for one. */
class ChunkQueue {
  isDisturbed = false;
  readonly completion = createDeferred<void>();
  readonly #source: Source;
  readonly #highWaterMark: number;
  readonly #controller: object;
  #chunks: unknown[] = [];
  #reads: Deferred<ReadResult>[] = [];
  #state: "open" | "closing" | "closed" | "failed" = "open";
  #error: unknown;
  /** `start` or `pull` of the source is running. */
  #isSourceBusy = true;
  #isPullDue = true;

  constructor(source: Source, highWaterMark: number) {
    this.#source = source;
    this.#highWaterMark = highWaterMark;
    this.completion.promise.catch(() => {}); // a read reports the error
    const controller = {
      enqueue: (chunk: unknown) => this.#enqueue(chunk),
      close: () => this.#close(),
      error: (error: unknown) => this.#fail(error),
    };
    const getDesiredSize = () => (this.#state === "failed" ? null : this.#getDesiredSize());
    this.#controller = Object.defineProperty(controller, "desiredSize", { get: getDesiredSize });
    this.#waitForSource(source.start?.(this.#controller));
  }

  async read(): Promise<ReadResult> {
    this.isDisturbed = true;
    if (this.#state === "failed") throw this.#error;
    const read = createDeferred<ReadResult>();
    this.#reads.push(read);
    this.#advance();
    return read.promise;
  }

  async cancel(reason: unknown): Promise<void> {
    this.isDisturbed = true;
    if (this.#state === "failed") throw this.#error;
    if (this.#state === "closed") return;
    this.#chunks = [];
    this.#state = "closing";
    this.#advance();
    await this.#source.cancel?.(reason);
  }

  rejectReads(error: unknown): void {
    for (const read of this.#reads.splice(0)) read.reject(error);
  }

  #getDesiredSize(): number {
    return this.#state === "closed" ? 0 : this.#highWaterMark - this.#chunks.length;
  }

  #enqueue(chunk: unknown): void {
    if (this.#state !== "open") throw new TypeError("the stream is closed");
    this.#chunks.push(chunk);
    this.#advance();
  }

  #close(): void {
    if (this.#state !== "open") throw new TypeError("the stream is closed");
    this.#state = "closing";
    this.#advance();
  }

  #fail(error: unknown): void {
    if (this.#state === "closed" || this.#state === "failed") return;
    this.#state = "failed";
    this.#error = error;
    this.rejectReads(error);
    this.completion.reject(error);
  }

  /** Answers the reads that it can, and asks the source for more. */
  #advance(): void {
    while (this.#reads.length > 0 && this.#chunks.length > 0) {
      this.#reads.shift()!.resolve({ value: this.#chunks.shift(), done: false });
    }
    if (this.#state === "closing" && this.#chunks.length === 0) this.#state = "closed";
    if (this.#state === "closed") {
      for (const read of this.#reads.splice(0)) read.resolve({ value: undefined, done: true });
      this.completion.resolve();
    }
    if (this.#state !== "open" || (this.#reads.length === 0 && this.#getDesiredSize() <= 0)) return;
    this.#isPullDue = this.#isSourceBusy;
    if (this.#isSourceBusy) return;
    this.#isSourceBusy = true;
    this.#waitForSource(new Promise((resolve) => resolve(this.#source.pull?.(this.#controller))));
  }

  #waitForSource(result: unknown): void {
    Promise.resolve(result).then(
      () => {
        this.#isSourceBusy = false;
        if (this.#isPullDue) this.#advance();
      },
      (error) => this.#fail(error),
    );
  }
}

/** Returns whether a stream has been read or canceled. */
export let isDisturbed: (stream: ReadableStream) => boolean;

export class ReadableStream {
  readonly #queue: ChunkQueue;
  #reader: Reader | undefined;

  static {
    isDisturbed = (stream) => stream.#queue.isDisturbed;
  }

  constructor(source: Source = {}, strategy?: { highWaterMark?: number; size?: unknown }) {
    if (strategy?.size) host.refuse('ReadableStream does not support the option "size"');
    this.#queue = new ChunkQueue(source, strategy?.highWaterMark ?? (source.type === "bytes" ? 0 : 1));
  }

  static from(chunks: any): ReadableStream {
    const iterator = (chunks[Symbol.asyncIterator] ?? chunks[Symbol.iterator]).call(chunks);
    const pull = async (controller: any) => {
      const { value, done } = await iterator.next();
      if (done) controller.close();
      else controller.enqueue(await value);
    };
    return new ReadableStream({ pull, cancel: (reason) => iterator.return?.(reason) }, { highWaterMark: 0 });
  }

  get locked(): boolean {
    return this.#reader !== undefined;
  }

  getReader(options?: { mode?: string }): Reader {
    if (options?.mode) host.refuse('getReader() does not support the option "mode"');
    this.#checkUnlocked();
    const getQueue = () => {
      if (this.#reader !== reader) throw new TypeError("the reader has been released");
      return this.#queue;
    };
    const reader: Reader = {
      closed: this.#queue.completion.promise,
      read: async () => getQueue().read(),
      cancel: async (reason) => getQueue().cancel(reason),
      releaseLock: () => {
        if (this.#reader !== reader) return;
        this.#reader = undefined;
        this.#queue.rejectReads(new TypeError("the reader has been released"));
      },
    };
    this.#reader = reader;
    return reader;
  }

  async cancel(reason?: unknown): Promise<void> {
    this.#checkUnlocked();
    return this.#queue.cancel(reason);
  }

  tee(): [ReadableStream, ReadableStream] {
    const reader = this.getReader();
    const controllers = new Set<any>();
    const pull = async () => {
      try {
        const { value, done } = await reader.read();
        for (const controller of controllers) {
          if (done) controller.close();
          else controller.enqueue(value instanceof Uint8Array ? new Uint8Array(value) : value); // a branch may change it
        }
        if (done) controllers.clear();
      } catch (error) {
        for (const controller of controllers) controller.error(error);
      }
    };
    const createBranch = () => {
      let ownController: object;
      const start = (controller: object) => controllers.add((ownController = controller));
      const cancel = (reason: unknown) =>
        controllers.delete(ownController) && controllers.size === 0 ? reader.cancel(reason) : undefined;
      return new ReadableStream({ start, pull, cancel });
    };
    return [createBranch(), createBranch()];
  }

  async *values(options?: { preventCancel?: boolean }): AsyncGenerator<unknown> {
    const reader = this.getReader();
    try {
      for (let result = await reader.read(); !result.done; result = await reader.read()) yield result.value;
    } finally {
      if (!options?.preventCancel) await reader.cancel();
      reader.releaseLock();
    }
  }

  [Symbol.asyncIterator](): AsyncGenerator<unknown> {
    return this.values();
  }

  pipeTo(): never {
    return host.refuse("pipeTo() is not supported; read the stream with getReader() or for await");
  }

  pipeThrough(): never {
    return host.refuse("pipeThrough() is not supported; read the stream with getReader() or for await");
  }

  #checkUnlocked(): void {
    if (this.locked) throw new TypeError("the stream is locked");
  }
}
