/** The stack at the definition of each function. The library of a bundle from release 7038974d or earlier records none. */
export const definitionStacks = new Map<unknown, string>();

/** The bundler makes a getter like this for each member of `export * as name`. */
const NAMESPACE_GETTER_PATTERN = /^\(\) => [\w$]+$/;

/** Returns the members of a plain object, an array or a class, without calling a getter of the app. */
function listMembers(container: any): [name: string, member: unknown][] {
  if (typeof container !== "function") {
    if (typeof container !== "object" || container === null) return [];
    if (![Object.prototype, Array.prototype, null].includes(Object.getPrototypeOf(container))) return [];
  }
  return Object.keys(container).map((name) => {
    const { get, value } = Object.getOwnPropertyDescriptor(container, name)!;
    return [name, get && NAMESPACE_GETTER_PATTERN.test(String(get)) ? container[name] : value];
  });
}

/** Returns the fields of `moduleDeclarations` in the server that describe functions. */
export function describeDefinitions(module: Record<string, unknown>) {
  const exported = new Set(Object.values(module).filter((member) => definitionStacks.has(member)));
  const nestedFunctions: [path: string, stack: string][] = [];
  const paths = new Map(Object.entries(module).map(([name, member]) => [member, name]));
  for (const [member, path] of exported.size < definitionStacks.size ? paths : []) {
    const stack = definitionStacks.get(member);
    if (stack !== undefined && !exported.has(member)) nestedFunctions.push([path, stack]);
    for (const [name, child] of stack === undefined ? listMembers(member) : []) {
      if (Object(child) === child && !paths.has(child)) paths.set(child, `${path}.${name}`);
    }
  }
  return { exportedStacks: [...exported].map((member) => definitionStacks.get(member)), nestedFunctions };
}
