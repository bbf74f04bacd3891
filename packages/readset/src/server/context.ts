import type { DatabaseReader, DatabaseWriter } from "./database.js";
import type { FunctionReference } from "./reference.js";
import type { JsonValue } from "./validators.js";

/**
 * The verified claims of the caller. Subscribers share a query's run as long as they agree on the
 * claims that it read, so read only what you need. Any other claim is read by its name; spreading
 * or returning the identity reads and gives all but `exp`, `iat`, `nbf` and `jti`.
 */
export interface UserIdentity {
  /** The `sub` claim. */
  readonly subject: string;
  /** The `iss` claim. */
  readonly issuer?: string;
  /** `issuer|subject`, which is unique across identity providers. */
  readonly tokenIdentifier: string;
  readonly name?: string;
  readonly givenName?: string;
  readonly familyName?: string;
  readonly preferredUsername?: string;
  readonly pictureUrl?: string;
  readonly email?: string;
  readonly emailVerified?: boolean;
  readonly phoneNumber?: string;
  readonly [claim: string]: JsonValue | undefined;
}

export interface Auth {
  /** Returns null for an anonymous caller. */
  getUserIdentity(): Promise<UserIdentity | null>;
}

/** A mutation or an action, as a reference or as "module:export". */
export type ScheduledFunction<Args> = FunctionReference<"mutation" | "action", Args> | string;

/**
 * In a mutation, scheduling takes effect only if the mutation commits. In an action, each call commits by itself.
 * A scheduled mutation commits at most once, and a scheduled action runs at least once. A job that fails is retried,
 * and then kept for the admin.
 */
export interface Scheduler {
  /** Runs a function `delayMilliseconds` from now. Returns an id for `cancel`. */
  runAfter<Args extends object>(
    delayMilliseconds: number,
    callee: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): Promise<string>;
  /** Runs a function at `time`, a Date or milliseconds since the Unix epoch. */
  runAt<Args extends object>(
    time: number | Date,
    callee: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): Promise<string>;
  /** Returns whether there was such a job: waiting to run, running, or failed. */
  cancel(id: string): Promise<boolean>;
}

export interface QueryCtx {
  readonly db: DatabaseReader;
  readonly auth: Auth;
  /**
   * Returns whether the time of the database has reached `time`, a Date or milliseconds since the Unix epoch. A query
   * runs again when the answer changes, and a mutation commits only at a timestamp at which the answer holds.
   */
  isPast(time: number | Date): boolean;
  /**
   * Runs a query, which may be internal, with this function's snapshot and caller. It sees the writes of a calling
   * mutation. Queries that call it with equal arguments at one timestamp share one run, if they agree on the claims
   * that it reads.
   */
  runQuery<Args extends object, Result = any>(
    query: FunctionReference<"query", Args, Result> | string,
    args?: NoInfer<Args>,
  ): Promise<Result>;
}

export interface MutationCtx extends QueryCtx {
  readonly db: DatabaseWriter;
  readonly scheduler: Scheduler;
}

/** An action has no `db`. Each of its calls has the action's caller, may name an internal function, and stands alone. */
export interface ActionCtx {
  readonly auth: Auth;
  readonly scheduler: Scheduler;
  /** Equal in all attempts of a scheduled action, and so an idempotency key. Undefined if no job runs the action. */
  readonly jobId: string | undefined;
  /** The query sees every commit that precedes the call. */
  runQuery<Args extends object, Result = any>(
    query: FunctionReference<"query", Args, Result> | string,
    args?: NoInfer<Args>,
  ): Promise<Result>;
  /**
   * Runs one transaction. If the mutation has committed with this `idempotencyKey` and caller in the last 7 days, it
   * does not run, and the call returns the earlier result. It throws if `args` differ, except in a later attempt of the
   * same job.
   */
  runMutation<Args extends object, Result = any>(
    mutation: FunctionReference<"mutation", Args, Result> | string,
    args?: NoInfer<Args>,
    options?: { idempotencyKey?: string | undefined },
  ): Promise<Result>;
  runAction<Args extends object, Result = any>(
    action: FunctionReference<"action", Args, Result> | string,
    args?: NoInfer<Args>,
  ): Promise<Result>;
}
