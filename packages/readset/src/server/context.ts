import type { DatabaseReader, DatabaseWriter } from "./database.js";
import type { FunctionReference } from "./reference.js";
import type { JsonValue } from "./validators.js";

/**
 * The verified claims of the caller. Subscribers share a query's run as long as they agree on the
 * claims that it read, so read only what you need. Any other claim is read by its name; spreading
 * or returning the identity gives only the fields listed here.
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

/** A mutation, as a reference or as "module:export". */
export type ScheduledFunction<Args> = FunctionReference<"mutation", Args> | string;

/**
 * Scheduling is part of the transaction: it takes effect only if the mutation commits. A scheduled
 * mutation that fails is retried, and then kept for the admin.
 */
export interface Scheduler {
  /** Runs a mutation once, `delayMilliseconds` from now. Returns an id for `cancel`. */
  runAfter<Args extends object>(
    delayMilliseconds: number,
    mutation: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): Promise<string>;
  /** Runs a mutation once at `time`, a Date or milliseconds since the Unix epoch. */
  runAt<Args extends object>(
    time: number | Date,
    mutation: ScheduledFunction<Args>,
    args?: NoInfer<Args>,
  ): Promise<string>;
  /** Returns whether there was such a mutation: waiting to run, or failed. */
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
