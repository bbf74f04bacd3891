import { createApi } from "readset/client";

export const api = createApi<{ market: typeof import("../app/market") }>();
