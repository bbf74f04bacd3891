import type { ActionCtx } from "./context.js";
import type { FunctionDefinition } from "./functions.js";
import { recordDeclarations, refuseExtraArguments, refuseOptions } from "./options.js";

/** What `httpAction` returns. */
export interface HttpAction {
  readonly kind: "httpAction";
  readonly handler: (ctx: ActionCtx, request: Request) => Response | Promise<Response>;
}

/** A GET route also answers HEAD. */
export type RouteMethod = "GET" | "POST" | "PUT" | "PATCH" | "DELETE" | "OPTIONS";

/** The paths are relative to `/http`. A `pathPrefix` ends with "/", and the longest one that matches wins. */
export type Route = {
  method: RouteMethod;
  handler: HttpAction;
  /** Lets callers without a token in under `--require-identity`. The handler must check them, as by a signature. */
  allowAnonymous?: boolean;
} & ({ path: string } | { pathPrefix: string });

export interface HttpRouter {
  route(route: Route): void;
}

/** A route as the runtime finds it. The server checks the method and the path. */
export interface RouteDefinition extends Pick<FunctionDefinition, "handler"> {
  readonly method: string;
  readonly path: string;
  readonly isPrefix: boolean;
  readonly allowsAnonymous: boolean;
}

/** What the runtime finds as the default export of http.ts. */
export interface RouterDefinition extends HttpRouter {
  readonly readsetRoutes: readonly RouteDefinition[];
}

/** Defines an action that answers an HTTP request. Pass it to `route`. */
export function httpAction(handler: HttpAction["handler"], ...extra: []): HttpAction {
  refuseExtraArguments("httpAction", extra);
  if (typeof handler !== "function") throw new TypeError("httpAction() takes a handler function");
  return { kind: "httpAction", handler };
}

/** Returns an empty list of routes. Add to it in top-level code, and make it the default export of http.ts. */
export function httpRouter(...extra: []): HttpRouter {
  refuseExtraArguments("httpRouter", extra);
  const routes: RouteDefinition[] = [];
  recordDeclarations(routes);
  const router: RouterDefinition = {
    readsetRoutes: routes,
    route(route, ...extra: []) {
      refuseExtraArguments("route", extra);
      const {
        method,
        path,
        pathPrefix,
        handler,
        allowAnonymous = false,
        ...unknownOptions
      } = route as Route & Record<string, unknown>;
      refuseOptions("route", unknownOptions);
      const pattern = path ?? pathPrefix;
      if (typeof pattern !== "string" || (path !== undefined && pathPrefix !== undefined)) {
        throw new TypeError('a route needs either a "path" or a "pathPrefix"');
      }
      if (handler?.kind !== "httpAction") throw new TypeError(`the handler of ${pattern} must come from httpAction()`);
      if (typeof allowAnonymous !== "boolean") throw new TypeError(`"allowAnonymous" of ${pattern} must be a boolean`);
      routes.push({
        method: `${method}`,
        path: pattern,
        isPrefix: path === undefined,
        allowsAnonymous: allowAnonymous,
        handler: handler.handler,
      });
    },
  };
  return router;
}
