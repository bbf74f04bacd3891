import type { WebHost } from "./host.js";

/** The bundler replaces `process.env` with the global of this module. */
export function createGlobals(host: WebHost): Record<string, unknown> {
  const getVariable = (name: string | symbol) =>
    name === "NODE_ENV" ? "production" : typeof name === "string" ? host.getVariable(name) : undefined;
  const refuseChange = () => host.refuse("process.env cannot be changed; use `readset env set`");
  const variables = new Proxy<Record<string | symbol, unknown>>(
    {},
    {
      get: (target, name) => (name in target ? target[name] : getVariable(name)),
      has: (_, name) => getVariable(name) !== undefined,
      ownKeys: () => host.listVariables(),
      getOwnPropertyDescriptor(_, name) {
        const value = getVariable(name);
        return value === undefined ? undefined : { value, enumerable: true, configurable: true };
      },
      set: refuseChange,
      defineProperty: refuseChange,
      deleteProperty: refuseChange,
    },
  );
  return { readsetVariables: variables };
}
