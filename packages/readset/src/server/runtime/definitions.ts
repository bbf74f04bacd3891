import type { Host } from "./host.js";

/** The stack at the definition of each function. The library of a bundle from release 7038974d or earlier records none. */
export const definitionStacks = new Map<unknown, string>();

/** The bundler makes a getter like this for each member of `export * as name`. */
const NAMESPACE_GETTER_PATTERN = /^\(\) => [\w$]+$/;

/** Calls only a getter that returns a variable. The host passes none that reads a global one. */
const readNamespaceGetter = (getter: () => unknown) =>
  NAMESPACE_GETTER_PATTERN.test(Function.prototype.toString.call(getter)) ? getter() : undefined;

/** Returns the fields of `moduleDeclarations` in the server that describe functions. */
export function describeDefinitions(module: Record<string, unknown>, host: Host) {
  const exported = new Set(Object.values(module).filter((member) => definitionStacks.has(member)));
  const hasOthers = exported.size < definitionStacks.size;
  const members = hasOthers ? host.findMembers({ ...module }, [...definitionStacks.keys()], readNamespaceGetter) : [];
  return {
    exportedStacks: [...exported].map((member) => definitionStacks.get(member)),
    nestedFunctions: members
      .filter(([, member]) => !exported.has(member))
      .map(([path, member]) => [path, definitionStacks.get(member)]),
  };
}
