export type FunctionKind = "query" | "mutation" | "action";

export type Visibility = "public" | "internal";

/** What `query`, `mutation`, `action` and their internal variants return. */
export interface RegisteredFunction<
  Kind extends FunctionKind = FunctionKind,
  V extends Visibility = Visibility,
  Args = any,
  Result = any,
> {
  readonly kind: Kind;
  readonly visibility: V;
  /** Never set; it carries the types. */
  readonly types?: { args: Args; result: Result };
}

/** The name of a deployed function, with its argument and result types. */
export interface FunctionReference<Kind extends FunctionKind = FunctionKind, Args = any, Result = any> {
  /** "module:export" */
  readonly functionName: string;
  /** Never set; it carries the types. */
  readonly types?: { kind: Kind; args: Args; result: Result };
}

/** References to the functions of `Modules`, which maps each module's name to its `typeof import(...)`. */
export type Api<Modules, V extends Visibility = "public"> = {
  readonly [Module in keyof Modules]: {
    readonly [
      Name in keyof Modules[Module] as Modules[Module][Name] extends RegisteredFunction<FunctionKind, V> ? Name : never
    ]: Modules[Module][Name] extends RegisteredFunction<infer Kind, V, infer Args, infer Result>
      ? FunctionReference<Kind, Args, Result>
      : never;
  };
};

/**
 * Returns typed function references without importing any server code:
 *
 *     const api = createApi<{ loads: typeof import("../loads") }>();
 *     api.loads.board; // names "loads:board"
 *
 * Each reference is created once, so references can be compared by identity.
 */
export function createApi<Modules, V extends Visibility = "public">(): Api<Modules, V> {
  return createLazyRecord((module) => createLazyRecord((name) => ({ functionName: `${module}:${name}` }))) as Api<
    Modules,
    V
  >;
}

function createLazyRecord<T>(createEntry: (name: string) => T): Record<string, T> {
  return new Proxy(Object.create(null) as Record<string, T>, {
    get: (entries, name) => (typeof name === "string" ? (entries[name] ??= createEntry(name)) : undefined),
  });
}
