import type { Expression, FilterBuilder } from "../database.js";
import { refuse, refuseExtraArguments } from "../options.js";
import type { RowFilter } from "./host.js";

type PathCheck = (path: string) => void;

class RowExpression<T> implements Expression<T> {
  constructor(readonly evaluate: (row: any) => T) {}
}

function evaluate(operand: unknown, row: unknown): any {
  return operand instanceof RowExpression ? operand.evaluate(row) : operand;
}

const TYPE_ORDER = ["undefined", "object", "boolean", "number", "string"];

/** Orders scalars as an index does: absent, null, booleans, numbers, then strings by code point. */
function compare(left: any, right: any): number {
  if ((typeof left === "object" && left !== null) || (typeof right === "object" && right !== null)) {
    throw new TypeError("a filter expression cannot compare arrays or objects; use filter((row) => ...)");
  }
  if (left === right) return 0;
  if (typeof left !== typeof right) return TYPE_ORDER.indexOf(typeof left) - TYPE_ORDER.indexOf(typeof right);
  if (typeof left !== "string") return left - right;
  let index = 0;
  while (left.charCodeAt(index) === right.charCodeAt(index)) index++;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

function createComparison(name: string, accepts: (order: number) => boolean) {
  return (left: unknown, right: unknown, ...extra: []) => {
    refuseExtraArguments(name, extra);
    return new RowExpression((row) => accepts(compare(evaluate(left, row), evaluate(right, row))));
  };
}

/** Returns undefined if a field on the way is absent, or is not an object. */
function readPath(row: unknown, names: string[]): any {
  let value: any = row;
  for (const name of names) {
    if (Array.isArray(value)) refuse(`field("${names.join(".")}") leads into an array; use filter((row) => ...)`);
    if (typeof value !== "object" || value === null || !Object.hasOwn(value, name)) return undefined;
    value = value[name];
  }
  return value;
}

function createFilterBuilder(checkPath: PathCheck): FilterBuilder<any> {
  return {
    field(path, ...extra: []) {
      refuseExtraArguments("field", extra);
      checkPath(path);
      const names = path.split(".");
      return new RowExpression((row) => readPath(row, names));
    },
    eq: createComparison("eq", (order) => order === 0),
    neq: createComparison("neq", (order) => order !== 0),
    lt: createComparison("lt", (order) => order < 0),
    lte: createComparison("lte", (order) => order <= 0),
    gt: createComparison("gt", (order) => order > 0),
    gte: createComparison("gte", (order) => order >= 0),
    and: (...operands) => new RowExpression((row) => operands.every((operand) => evaluate(operand, row))),
    or: (...operands) => new RowExpression((row) => operands.some((operand) => evaluate(operand, row))),
    not: (operand) => new RowExpression((row) => !evaluate(operand, row)),
  };
}

function buildExpression(
  predicate: (subject: any) => unknown,
  checkPath: PathCheck,
): RowExpression<unknown> | undefined {
  try {
    const expression = predicate(createFilterBuilder(checkPath));
    return expression instanceof RowExpression ? expression : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Accepts both forms of `Query.filter`. The predicate gets a row first: one that expects a
 * FilterBuilder fails at once, having done nothing, and is then given one.
 */
export function compileFilter(predicate: (subject: any) => unknown, checkPath: PathCheck): RowFilter {
  if (typeof predicate !== "function") throw new TypeError("filter() takes a function");
  let expression: RowExpression<unknown> | undefined;
  return (row) => {
    let result: unknown;
    try {
      result = expression ? expression.evaluate(row) : predicate(row);
    } catch (error) {
      if (expression || !(error instanceof TypeError)) throw error;
      expression = buildExpression(predicate, checkPath);
      if (!expression) throw error;
      result = expression.evaluate(row);
    }
    if (result instanceof Promise) throw new TypeError("the predicate of filter() cannot be async");
    return Boolean(result);
  };
}
