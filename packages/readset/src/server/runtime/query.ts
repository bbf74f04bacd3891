import type { Query, Range, TableQuery } from "../database.js";
import { refuseExtraArguments, refuseOptions } from "../options.js";
import type { PaginationOptions } from "../pagination.js";
import { compileFilter } from "./filter.js";
import type { Conditions, Host, Selection } from "./host.js";

const CLOSED_CURSOR = -1;

/** The server checks the conditions against the index. */
class RangeConditions implements Range {
  declare readonly conditions: Conditions;

  constructor(conditions: Conditions) {
    this.conditions = conditions;
  }

  eq(field: string, value: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("eq", [extra]);
    return new RangeConditions([this.conditions, "eq", field, value]);
  }
  in(field: string, values: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("in", [extra]);
    if (!Array.isArray(values) && !(values instanceof Set))
      throw new TypeError("in() takes an array or a Set of values");
    return new RangeConditions([this.conditions, "in", field, [...values]]);
  }
  contains(field: string, element: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("contains", [extra]);
    return new RangeConditions([this.conditions, "contains", field, element]);
  }
  gt(field: string, value: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("gt", [extra]);
    return new RangeConditions([this.conditions, "gt", field, value]);
  }
  gte(field: string, value: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("gte", [extra]);
    return new RangeConditions([this.conditions, "gte", field, value]);
  }
  lt(field: string, value: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("lt", [extra]);
    return new RangeConditions([this.conditions, "lt", field, value]);
  }
  lte(field: string, value: unknown, extra?: unknown) {
    if (extra !== undefined) refuseExtraArguments("lte", [extra]);
    return new RangeConditions([this.conditions, "lte", field, value]);
  }
}

const WHOLE_INDEX = new RangeConditions([]);

/** Returns the implementation of `ctx.db.query`. Queries are immutable, so one can be refined twice. */
export function createQueryFactory(host: Host): (table: string) => TableQuery<any, any> {
  class RowIterator implements AsyncIterableIterator<any> {
    declare private readonly selection: Selection;
    /** Opened by the first read, so that the limit on reads also bounds the open cursors. */
    declare private cursor: number | undefined;

    constructor(selection: Selection) {
      this.selection = selection;
    }

    next() {
      return host.advanceCursor((this.cursor ??= host.openCursor(this.selection)));
    }

    async return(value?: unknown) {
      host.closeCursor((this.cursor ??= CLOSED_CURSOR));
      return { value, done: true };
    }

    [Symbol.asyncIterator]() {
      return this;
    }
  }

  class QueryBuilder implements Query<any> {
    declare private readonly selection: Selection;

    constructor(selection: Selection) {
      this.selection = selection;
    }

    withIndex(index: string, range?: (q: any) => Range, extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("withIndex", [extra]);
      const selection = this.selection;
      if (selection[2] !== WHOLE_INDEX.conditions) throw new TypeError("withIndex() can be called only once per query");
      const conditions = range === undefined ? [] : range(WHOLE_INDEX)?.conditions;
      if (conditions === undefined) throw new TypeError("the range function of withIndex() must return its range");
      return new QueryBuilder([selection[0], index, conditions as Conditions, selection[3], selection[4]]);
    }

    order(direction: "asc" | "desc", extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("order", [extra]);
      if (direction !== "asc" && direction !== "desc") throw new TypeError('order() takes "asc" or "desc"');
      const selection = this.selection;
      return new QueryBuilder([selection[0], selection[1], selection[2], direction === "desc", selection[4]]);
    }

    filter(predicate: (subject: any) => unknown, extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("filter", [extra]);
      const [table, index, conditions, isDescending, previous] = this.selection;
      const next = compileFilter(predicate, (path) => host.checkFieldPath(table, path));
      return new QueryBuilder([
        table,
        index,
        conditions,
        isDescending,
        previous ? (row) => previous(row) && next(row) : next,
      ]);
    }

    take(rowCount: number, extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("take", [extra]);
      return host.take(this.selection, rowCount);
    }

    collect(extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("collect", [extra]);
      return host.take(this.selection, Infinity);
    }

    first(extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("first", [extra]);
      return host.first(this.selection);
    }

    unique(extra?: unknown) {
      if (extra !== undefined) refuseExtraArguments("unique", [extra]);
      return host.unique(this.selection);
    }

    paginate({ numItems, cursor, endCursor, ...unknownOptions }: PaginationOptions, ...extra: []) {
      refuseOptions("paginate", unknownOptions);
      refuseExtraArguments("paginate", extra);
      return host.paginate(this.selection, numItems, cursor, endCursor);
    }

    /** Otherwise a query that is returned or stored would become the JSON of its selection. */
    toJSON(): never {
      throw new TypeError("a query is not a value; is collect(), take(), first(), unique() or paginate() missing?");
    }

    [Symbol.asyncIterator]() {
      return new RowIterator(this.selection);
    }
  }

  return (table, extra?: unknown) => {
    if (typeof extra === "object") refuseExtraArguments("query", [extra]);
    return new QueryBuilder([table, "primary", WHOLE_INDEX.conditions, false, undefined]);
  };
}
