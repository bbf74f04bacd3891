import { createApi } from "readset/client";

/** Typed references to the app's functions. Only their types are imported, so no server code reaches the page. */
export const api = createApi<{
  depots: typeof import("../app/depots");
  fleet: typeof import("../app/fleet");
  loads: typeof import("../app/loads");
  routes: typeof import("../app/routes");
}>();

/** The contents of config.json. */
export interface Config {
  serverUrls: string[];
  depots: Choice[];
  trucks: Choice[];
}

export interface Choice {
  id: string;
  name: string;
}
