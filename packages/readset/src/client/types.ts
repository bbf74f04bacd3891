import type { FunctionReference } from "../server/reference.js";
import type { ReadsetError } from "./errors.js";

/** A typed reference from `createApi`, or a plain "module:export" name, as for a Go function. */
export type QueryReference = FunctionReference<"query"> | string;
export type MutationReference = FunctionReference<"mutation"> | string;
export type ActionReference = FunctionReference<"action"> | string;

export type ArgsOf<Reference> = Reference extends FunctionReference
  ? NonNullable<Reference["types"]>["args"]
  : Record<string, unknown>;

export type ResultOf<Reference> = Reference extends FunctionReference
  ? NonNullable<Reference["types"]>["result"]
  : unknown;

/** The rest parameters of a call, in which `args` may be omitted if it has no required field. */
export type WithArgs<Reference, Args, Rest extends unknown[] = []> =
  Record<string, never> extends ArgsOf<Reference> ? [args?: Args, ...rest: Rest] : [args: Args, ...rest: Rest];

/** A `[reference, args]` pair for each member of a group. */
export type GroupQueries<References> = {
  [Name in keyof References]: readonly [References[Name], NoInfer<ArgsOf<References[Name]>>];
};

export type GroupResult<References> = { [Name in keyof References]: ResultOf<References[Name]> };

/** A query's value and label, or a mutation's value and commit timestamp. */
export interface Reply<Value> {
  value: Value;
  timestamp: number;
}

/** What a subscription shows. It is immutable, and `value` keeps its identity while it is unchanged. */
export interface QueryState<Value> {
  /** Undefined before the first result, and while there is an `error`. */
  readonly value: Value | undefined;
  readonly error: ReadsetError | undefined;
  /**
   * The label: `value` is the exact answer at this timestamp, unless `isOptimistic`. It is 0 before the first result,
   * and never decreases.
   */
  readonly timestamp: number;
  /** Newer commits may be missing: the connection is lost or late, or the server cannot advance this subscription. */
  readonly isStale: boolean;
  readonly isOptimistic: boolean;
  /** Set while `keepPreviousValue` shows the value of other arguments. The state is then stale, and its timestamp is 0. */
  readonly isPreviousValue?: true;
}

export interface SubscribeOptions {
  /**
   * Shows a previous value, instead of none, until the first result. It is that of the given open subscription, or with
   * true that of the last subscription to the same query with this option. A change of user drops it.
   */
  keepPreviousValue?: boolean | Subscription<unknown>;
  /**
   * Has the server send at most one change in this time, up to an hour, and skip the runs in between. The result may lag by this
   * much more without being stale. The first result, and the result after an own optimistic update, do not wait.
   */
  minIntervalMs?: number;
}

export interface Subscription<State> {
  getState(): State;
  /** Resolves once the state includes every commit up to `timestamp`, such as that of a mutation's reply. */
  waitForTimestamp(timestamp: number, options?: { signal?: AbortSignal }): Promise<State>;
  close(): void;
}

export interface ConnectionState {
  readonly status: "connecting" | "connected" | "paused" | "closed";
  /** The server in use, or the next to be tried. */
  readonly url: string;
  /** While connecting, why the last connection or attempt ended. */
  readonly error: Error | undefined;
  /** The mutations that have no reply yet. */
  readonly pendingMutationCount: number;
  /** Why the storage of pending mutations last failed, until it has stored another. */
  readonly storageError: Error | undefined;
}

/** A mutation that has no answer yet. It is immutable, and keeps its identity while it is unchanged. */
export interface PendingMutation<Args = Record<string, unknown>> {
  /** Unique within this client. */
  readonly id: number;
  readonly functionName: string;
  readonly args: Args;
  /** The caller's, or from the first attempt on a generated one. */
  readonly requestId: string | undefined;
  /** When `mutate` was called, in milliseconds since the epoch. */
  readonly queuedAt: number;
  /** A mutation that is "sent" may have committed. */
  readonly status: "queued" | "sent";
  /** It is in storage, and survives a reload. */
  readonly isStored: boolean;
  /** An earlier page or another tab made it. Its outcome goes to `onRestoredOutcome`. */
  readonly isRestored: boolean;
}

export function getFunctionName(reference: FunctionReference | string): string {
  const name: unknown =
    typeof reference === "string" ? reference : (reference as FunctionReference | undefined)?.functionName;
  if (typeof name !== "string") throw new TypeError('expected a reference such as api.loads.board, or "loads:board"');
  return name;
}
