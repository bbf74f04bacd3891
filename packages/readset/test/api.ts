import { createApi } from "readset/client";

export const api = createApi<{
  actions: typeof import("./app/actions");
  logs: typeof import("./app/logs");
  tasks: typeof import("./app/tasks");
}>();
