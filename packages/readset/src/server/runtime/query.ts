import type { Query, Range, TableQuery } from "../database.js";
import type { AggregateQuery, GeoPoint, GeoRectangle } from "../indexes.js";
import { refuse, refuseExtraArguments, refuseOptions } from "../options.js";
import type { PaginationOptions } from "../pagination.js";
import { RowExpression } from "./expression.js";
import { compileFilter } from "./filter.js";
import type { Conditions, Host, Selection } from "./host.js";
import { USE_AS_ALTERNATIVE, USE_BEFORE_OR_WITH_VARIABLE, USE_IN_FIXED_OR } from "./operands.js";

const CLOSED_CURSOR = -1;

/** The conditions of the ranges that the running range functions have made. */
const builtRanges: Conditions[] = [];
/** The conditions among those that the code of a range function can return, and their parents. */
const alternativeRanges: Conditions[] = [];

/** The server checks the conditions against the index. */
class RangeConditions implements Range {
  declare readonly conditions: Conditions;

  constructor(conditions: Conditions) {
    this.conditions = conditions;
    builtRanges.push(conditions);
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
  near(center: GeoPoint, options: { maxMeters?: number } = {}, ...extra: []) {
    if (typeof options !== "object")
      throw new TypeError("the options of near() must be an object, as in { maxMeters }");
    const { maxMeters = Infinity, ...unknownOptions } = options;
    refuseOptions("near", unknownOptions);
    refuseExtraArguments("near", extra);
    return new RangeConditions([this.conditions, "near", "", [center.latitude, center.longitude, maxMeters]]);
  }
  within({ south, west, north, east }: GeoRectangle, ...extra: []) {
    refuseExtraArguments("within", extra);
    return new RangeConditions([this.conditions, "within", "", [south, west, north, east]]);
  }
  search(field: string, text: string, ...extra: []) {
    refuseExtraArguments("search", extra);
    return new RangeConditions([this.conditions, "search", field, text]);
  }
}

const WHOLE_INDEX = new RangeConditions([]);

/** Fails the run if `use`, an operator of JavaScript, would ignore what `operand` stands for. Returns whether it needs the right operand. */
export function checkOperand(use: number, operand: object, other: unknown): boolean {
  if (operand instanceof RowExpression) operand.checkUse(use, other);
  if (!(operand instanceof RangeConditions))
    return use === USE_BEFORE_OR_WITH_VARIABLE && operand instanceof RowExpression;
  if (use === USE_IN_FIXED_OR) {
    refuse("a range function drops a condition; || cannot join ranges, so write q.in(...)");
  } else if (use === USE_AS_ALTERNATIVE) {
    for (let range: any = operand.conditions; range.length > 0; range = range[0]) alternativeRanges.push(range);
  }
  return false;
}

/** Reports whether an unused condition could have been added to `result`, or else is an alternative that was not chosen. */
function isDroppedCondition(unused: any, result: any): boolean {
  const [parent, operator, field] = unused;
  if (parent === result) return !alternativeRanges.includes(unused);
  let sibling = result;
  while (sibling !== undefined && sibling[0] !== parent) sibling = sibling[0];
  if (sibling === undefined) return false;
  return sibling[2] !== field || /^(gte? lte?|lte? gte?)$/.test(`${operator} ${sibling[1]}`);
}

/**
 * Reports whether `range` tests a range that it does not return, as in `a && b`. It calls `range` again, with false for the
 * ranges at `unusedIndexes`, which count the calls of methods.
 */
function hasTestedRange(range: (q: any) => Range, unusedIndexes: number[]): boolean {
  let callCount = 0;
  const probe: any = new Proxy(WHOLE_INDEX, { get: () => () => !unusedIndexes.includes(callCount++) && probe });
  try {
    return !range(probe);
  } catch {
    return false;
  }
}

function selectIndex(
  caller: string,
  selection: Selection,
  index: string,
  range: ((q: any) => Range) | undefined,
  extra: unknown,
): Selection {
  if (extra !== undefined) refuseExtraArguments(caller, [extra]);
  if (selection[2] !== WHOLE_INDEX.conditions) throw new TypeError(`${caller}() can be called only once per query`);
  const earlierCount = builtRanges.length;
  const earlierAlternativeCount = alternativeRanges.length;
  const conditions = range === undefined ? [] : range(WHOLE_INDEX)?.conditions;
  if (conditions === undefined) throw new TypeError(`the range function of ${caller}() must return its range`);
  let rest: any = conditions;
  let unusedIndexes: number[] | undefined;
  let unusedParents: unknown[] | undefined;
  while (builtRanges.length > earlierCount) {
    const built = builtRanges.pop();
    if (built === rest) {
      rest = rest[0];
    } else if (isDroppedCondition(built, conditions)) {
      refuse(`the range function of ${caller}() drops a condition; each returns a new range, so write q = q.eq(...)`);
    } else {
      if (!unusedParents?.includes(built)) (unusedIndexes ??= []).push(builtRanges.length - earlierCount);
      (unusedParents ??= []).push(built![0]);
    }
  }
  alternativeRanges.length = earlierAlternativeCount;
  if (unusedIndexes && hasTestedRange(range!, unusedIndexes)) {
    refuse(`the range function of ${caller}() drops a condition; && cannot join ranges, so write q.gte(...).lt(...)`);
  }
  return [selection[0], index, conditions as Conditions, selection[3], selection[4]];
}

/** Returns the implementation of `ctx.db.query`. Queries are immutable, so one can be refined twice. */
export function createQueryFactory(host: Host): (table: string) => TableQuery<any, any, any> {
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

  class AggregateBuilder implements AggregateQuery<string> {
    declare private readonly selection: Selection;

    constructor(selection: Selection) {
      if (selection[4]) throw new TypeError("an aggregate index reads no rows, so its query cannot have a filter()");
      this.selection = selection;
    }

    count(...extra: []) {
      refuseExtraArguments("count", extra);
      return host.count(this.selection);
    }

    sum(field: string, ...extra: []) {
      refuseExtraArguments("sum", extra);
      return host.sum(this.selection, field);
    }

    toJSON(): never {
      throw new TypeError("a query is not a value; is count() or sum() missing?");
    }
  }

  class QueryBuilder implements Query<any> {
    declare private readonly selection: Selection;

    constructor(selection: Selection) {
      this.selection = selection;
    }

    withIndex(index: string, range?: (q: any) => Range, extra?: unknown) {
      return new QueryBuilder(selectIndex("withIndex", this.selection, index, range, extra));
    }

    withAggregateIndex(index: string, range?: (q: any) => Range, extra?: unknown) {
      return new AggregateBuilder(selectIndex("withAggregateIndex", this.selection, index, range, extra));
    }

    withGeoIndex(index: string, range: (q: any) => Range, extra?: unknown) {
      return new QueryBuilder(selectIndex("withGeoIndex", this.selection, index, range, extra));
    }

    withSearchIndex(index: string, range: (q: any) => Range, extra?: unknown) {
      return new QueryBuilder(selectIndex("withSearchIndex", this.selection, index, range, extra));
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
      const next = compileFilter(predicate, host, {
        checkPath: (path) => host.checkFieldPath(table, path),
        classifyConstant: (text) => host.classifyConstant(table, text),
      });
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
