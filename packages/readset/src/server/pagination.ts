import { v } from "./validators.js";

export interface PaginationOptions {
  /** The size of the page. It is ignored when `endCursor` is set. */
  numItems: number;
  /** The `continueCursor` of the previous page, or null for the first page. */
  cursor: string | null;
  /** This page's own earlier `continueCursor`. It pins the end of the page while rows come and go. */
  endCursor?: string | null | undefined;
}

export interface PaginationResult<T> {
  page: T[];
  isDone: boolean;
  continueCursor: string;
}

/** The validator of an argument that is passed to `paginate`. */
export const paginationOptsValidator = /* @__PURE__ */ createPaginationValidator();

function createPaginationValidator() {
  const cursor = v.union(v.string(), v.null());
  return v.object({ numItems: v.integer(), cursor, endCursor: v.optional(cursor) });
}
