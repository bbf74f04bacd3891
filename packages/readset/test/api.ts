import { createApi } from "readset/client";

export const api = createApi<{
  logs: typeof import("./app/logs");
  tasks: typeof import("./app/tasks");
}>();
