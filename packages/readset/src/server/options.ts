/** The runtime stores `Host.refuse` under this key of the global object. */
export const REFUSE_KEY: unique symbol = /* @__PURE__ */ Symbol.for("readset.refuse");

/** The runtime stores an array under this key of the global object. */
export const DECLARATIONS_KEY: unique symbol = /* @__PURE__ */ Symbol.for("readset.declarations");

/** The runtime stores a map under this key of the global object. */
export const DEFINITIONS_KEY: unique symbol = /* @__PURE__ */ Symbol.for("readset.definitions");

/** Lets a deploy fail if the function `definition` is exported only inside an object. Its stack identifies it in all modules. */
export function recordDefinition<Definition extends object>(definition: Definition): Definition {
  const stacks = (globalThis as { [DEFINITIONS_KEY]?: Map<object, string | undefined> })[DEFINITIONS_KEY];
  stacks?.set(definition, new Error().stack);
  return definition;
}

/** Lets a deploy fail unless it serves every element that is added to `list`, a list of routes or of recurring jobs. */
export function recordDeclarations(list: readonly object[]): void {
  (globalThis as { [DECLARATIONS_KEY]?: unknown[] })[DECLARATIONS_KEY]?.push(list);
}

/** Fails the run or the deploy, in a way that no `catch` can hide. Outside a server, it throws. */
export function refuse(message: string): never {
  (globalThis as { [REFUSE_KEY]?: (message: string) => never })[REFUSE_KEY]?.(message);
  throw new TypeError(message);
}

/** Refuses `options`, which are those that `caller` does not know, unless all are undefined. */
export function refuseOptions(caller: string, options: object): void {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined) refuse(`${caller}() does not support the option "${name}"`);
  }
}

/** Refuses the arguments that follow the last parameter of `caller`, since they ask for something that it would not do. */
export function refuseExtraArguments(caller: string, extraArguments: unknown[]): void {
  const isArrayCallback = typeof extraArguments[0] === "number" && Array.isArray(extraArguments[1]);
  if (isArrayCallback) return; // as in ["open", "claimed"].map(v.literal)
  for (const argument of extraArguments) {
    if (argument === undefined) continue;
    if (argument?.constructor === Object && !Object.hasOwn(argument, "isOptional")) refuseOptions(caller, argument);
    else refuse(`${caller}() got more arguments than it supports`);
  }
}
