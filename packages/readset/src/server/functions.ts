import type { ActionCtx, MutationCtx, QueryCtx } from "./context.js";
import { recordDefinition, refuse, refuseExtraArguments } from "./options.js";
import type { FunctionKind, RegisteredFunction, Visibility } from "./reference.js";
import {
  describeFields,
  describeRequired,
  type FieldDescription,
  type Fields,
  type InferFields,
  type JsonValue,
  type ObjectValidator,
  type Validator,
  type ValidatorDescription,
} from "./validators.js";

/** A function as the runtime finds it among the exports of a module. */
export interface FunctionDefinition<
  Kind extends FunctionKind = FunctionKind,
  V extends Visibility = Visibility,
> extends RegisteredFunction<Kind, V> {
  readonly isReadsetFunction: true;
  readonly argumentFields: FieldDescription[];
  readonly returns: ValidatorDescription | undefined;
  readonly requestHome: RequestHome | undefined;
  readonly clockGranularityMs: number | undefined;
  readonly policy: { timeoutMs: unknown; retry: unknown } | undefined;
  readonly rateLimit: RateLimit | undefined;
  readonly handler: (ctx: never, args: never) => unknown;
}

/** The rows that a mutation usually writes: those of `table` whose primary key starts with the values of `args`. */
export interface RequestHome<ArgumentName extends string = string> {
  readonly table: string;
  readonly args: readonly ArgumentName[];
}

/** Each caller can make `count` calls at once, and one more after each `periodMs / count`, on all servers together. */
export interface RateLimit {
  readonly count: number;
  readonly periodMs: number;
}

/** How a scheduled action is repeated after it throws or times out. The delay doubles after each attempt. */
export interface RetryPolicy {
  /** Counts the first attempt too. The default is 10. */
  readonly maxAttempts?: number;
  /** The default is 1 second. */
  readonly initialBackoffMs?: number;
  /** The default is 10 minutes. */
  readonly maxBackoffMs?: number;
}

/** `T` after `JSON.stringify` has applied every `toJSON` method, such as that of a `Date`. A type without one keeps its name. */
type Serialized<T> = unknown extends T
  ? T
  : T extends JsonValue | undefined
    ? T
    : T extends { toJSON(key: never): infer Converted }
      ? Converted
      : T extends (infer Element)[]
        ? Element[] extends T
          ? Serialized<Element>[]
          : { [Index in keyof T]: Serialized<T[Index]> }
        : { [Name in keyof T]: Serialized<T[Name]> };

/** What a caller receives when a handler returns `T`: JSON has no `undefined`. */
type Returned<T> = T extends void ? null : Serialized<T>;

/** TypeScript infers "open" as string in an async handler, so literals are checked only at run time. */
type Widened<T> = T extends string
  ? string
  : T extends number
    ? number
    : T extends boolean
      ? boolean
      : T extends object
        ? { [Name in keyof T]: Widened<T[Name]> }
        : T;

/** A handler may return nothing where `returns` accepts null. */
type Accepted<T> = Widened<T> | (null extends T ? void : never);

export type FunctionBuilder<Kind extends FunctionKind, V extends Visibility, Ctx> = <
  Result extends Accepted<Declared> | Promise<Accepted<Declared>>,
  Args extends Fields = {},
  Declared = unknown,
>(
  definition:
    | {
        /** The server refuses a call whose arguments do not match. If omitted, there are none. */
        args?: Args | ObjectValidator<Args>;
        /** If the result does not match, the function fails instead of revealing it. */
        returns?: Validator<Declared, false>;
        /** Stores the record of each request beside these rows, which makes the commit faster. It changes no result. */
        requestHome?: [Kind, V] extends ["mutation", "public"] ? RequestHome<NoInfer<keyof Args & string>> : never;
        /** Lets a query read `Date.now()`, rounded down to a multiple of this. It runs again at each multiple. */
        clockGranularityMs?: Kind extends "query" ? number : never;
        /** The longest time of one run. The default is 10 minutes, and the limit 1 hour. */
        timeoutMs?: Kind extends "action" ? number : never;
        retry?: Kind extends "action" ? RetryPolicy : never;
        /** A call that throws counts too. A further call fails with the code `rate_limited`. */
        rateLimit?: [Kind, V] extends ["mutation" | "action", "public"] ? RateLimit : never;
        handler: (ctx: Ctx, args: InferFields<Args>) => Result;
      }
    | ((ctx: Ctx) => Result),
) => RegisteredFunction<Kind, V, InferFields<Args>, unknown extends Declared ? Returned<Awaited<Result>> : Declared>;

function describeRequestHome(home: RequestHome | undefined, isAllowed: boolean): RequestHome | undefined {
  if (home === undefined) return undefined;
  if (!isAllowed) refuse('only a public mutation can have a "requestHome"');
  const { table, args, ...unknownOptions } = { ...home };
  const areArgsValid = Array.isArray(args) && args.every((name) => typeof name === "string");
  if (typeof table !== "string" || !areArgsValid || Object.keys(unknownOptions).length > 0) {
    refuse('"requestHome" must be { table: string, args: string[] }');
  }
  return { table, args };
}

function describeClockGranularity(granularityMs: number | undefined, kind: FunctionKind): number | undefined {
  if (granularityMs === undefined) return undefined;
  if (kind !== "query") refuse('only a query can have a "clockGranularityMs"');
  if (!Number.isSafeInteger(granularityMs) || granularityMs < 1) {
    refuse(`"clockGranularityMs" must be a positive integer, got ${String(granularityMs)}`);
  }
  return granularityMs;
}

function createBuilder<Kind extends FunctionKind, V extends Visibility, Ctx>(
  kind: Kind,
  visibility: V,
): FunctionBuilder<Kind, V, Ctx> {
  return (definition, ...extra: []) => {
    refuseExtraArguments(kind, extra);
    const options = typeof definition === "function" ? { handler: definition } : definition;
    const {
      args = {},
      returns,
      requestHome,
      clockGranularityMs,
      timeoutMs,
      retry,
      rateLimit,
      handler,
      ...unknownOptions
    } = options;
    if (typeof handler !== "function") throw new TypeError(`${kind}() needs a handler function`);
    const [unknownOption] = Object.keys(unknownOptions);
    if (unknownOption !== undefined) {
      refuse(`unknown ${kind} option "${unknownOption}": expected "args", "returns" or "handler"`);
    }
    if (rateLimit !== undefined && (kind === "query" || visibility !== "public")) {
      refuse('only a public mutation or action can have a "rateLimit"');
    }
    const hasPolicy = timeoutMs !== undefined || retry !== undefined;
    if (hasPolicy && kind !== "action") refuse('only an action can have a "timeoutMs" or a "retry"');
    return recordDefinition({
      isReadsetFunction: true,
      kind,
      visibility,
      argumentFields: describeFields(args),
      returns: returns && describeRequired(returns, '"returns"'),
      requestHome: describeRequestHome(requestHome, kind === "mutation" && visibility === "public"),
      clockGranularityMs: describeClockGranularity(clockGranularityMs, kind),
      policy: hasPolicy ? { timeoutMs, retry } : undefined,
      rateLimit,
      handler,
    } satisfies FunctionDefinition<Kind, V>);
  };
}

/** Defines a pure function of the database, its arguments and the caller's identity. Clients can subscribe to it. */
export const query = /* @__PURE__ */ createBuilder<"query", "public", QueryCtx>("query", "public");

/** Defines a serializable transaction. It may run several times, and commits at most once. */
export const mutation = /* @__PURE__ */ createBuilder<"mutation", "public", MutationCtx>("mutation", "public");

/** Defines a query that only the admin can call. */
export const internalQuery = /* @__PURE__ */ createBuilder<"query", "internal", QueryCtx>("query", "internal");

/** Defines a mutation that only the admin and the scheduler can call. */
export const internalMutation = /* @__PURE__ */ createBuilder<"mutation", "internal", MutationCtx>(
  "mutation",
  "internal",
);

/** Defines a function that can call other services. A client's call runs at most once, and a job's at least once. */
export const action = /* @__PURE__ */ createBuilder<"action", "public", ActionCtx>("action", "public");

/** Defines an action that only the admin, the scheduler and other actions can call. */
export const internalAction = /* @__PURE__ */ createBuilder<"action", "internal", ActionCtx>("action", "internal");
