import type { Expression, FilterBuilder } from "../database.js";
import { refuse, refuseExtraArguments } from "../options.js";
import type { RowFilter } from "./host.js";

/** The fields of the filtered table. */
export interface FieldPaths {
  /** Fails the run unless `hasPath(path)`. */
  checkPath(path: string): void;
  hasPath(path: string): boolean;
}

type Predicate = (subject: any) => unknown;

const OPERATOR_REFUSAL =
  "filter: an operator of JavaScript cannot read q.field(); use q.eq() and the like, or filter((row) => ...)";

class RowExpression<T> implements Expression<T> {
  /** `expressionIndex` counts the earlier expressions of its build. */
  constructor(
    readonly evaluate: (row: any) => T,
    readonly expressionIndex: number,
  ) {}

  [Symbol.toPrimitive](): never {
    return refuse(OPERATOR_REFUSAL);
  }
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

/** These stand for the operands that are no expressions. True has its own, so that a probe notices `!a`. */
const TRUE_INDEX = -1;
const CONSTANT_INDEX = -2;

/** One call of a predicate with a FilterBuilder. */
class ExpressionBuild {
  expressionCount = 0;
  /** The `expressionIndex` of each operand, and then of the result of the predicate. */
  readonly operandIndexes: number[] = [];
  hasField = false;
  /** The comparisons of two constants, the first of which is the path of a field. */
  readonly pathComparisons: [name: string, path: string][] = [];

  /** With `isFalse`, the build is a probe: the predicate gets false for the expressions that it accepts. */
  constructor(
    private readonly paths: FieldPaths,
    private readonly isFalse?: (expressionIndex: number) => boolean,
  ) {}

  /** Returns undefined if `predicate` throws. */
  callPredicate(predicate: Predicate): unknown {
    try {
      const result = predicate(this.createBuilder());
      this.recordOperand(result);
      return result;
    } catch {
      return undefined;
    }
  }

  getUsedIndexes(): Set<number> {
    return new Set(this.operandIndexes.filter((index) => index >= 0));
  }

  private recordOperand(operand: unknown): void {
    this.operandIndexes.push(
      operand instanceof RowExpression ? operand.expressionIndex : operand === true ? TRUE_INDEX : CONSTANT_INDEX,
    );
  }

  private addExpression(evaluateRow: (row: unknown) => unknown): any {
    const index = this.expressionCount++;
    return this.isFalse?.(index) ? false : new RowExpression(evaluateRow, index);
  }

  private addOperands(name: string, operands: unknown[]): void {
    for (const operand of operands) {
      if (!this.isFalse && !(operand instanceof RowExpression) && typeof operand !== "boolean") {
        refuse(`filter: an operand of ${name}() must be a condition or a boolean; spread an array, as in or(...list)`);
      }
      this.recordOperand(operand);
    }
  }

  private createComparison(name: string, accepts: (order: number) => boolean) {
    return (left: unknown, right: unknown, ...extra: []) => {
      refuseExtraArguments(name, extra);
      this.recordOperand(left);
      this.recordOperand(right);
      if (!this.isFalse && typeof left === "string" && !(right instanceof RowExpression) && this.paths.hasPath(left)) {
        this.pathComparisons.push([name, left]);
      }
      return this.addExpression((row) => accepts(compare(evaluate(left, row), evaluate(right, row))));
    };
  }

  private createBuilder(): FilterBuilder<any> {
    return {
      field: (path, ...extra: []) => {
        refuseExtraArguments("field", extra);
        this.paths.checkPath(path);
        this.hasField = true;
        const names = path.split(".");
        return this.addExpression((row) => readPath(row, names));
      },
      eq: this.createComparison("eq", (order) => order === 0),
      neq: this.createComparison("neq", (order) => order !== 0),
      lt: this.createComparison("lt", (order) => order < 0),
      lte: this.createComparison("lte", (order) => order <= 0),
      gt: this.createComparison("gt", (order) => order > 0),
      gte: this.createComparison("gte", (order) => order >= 0),
      and: (...operands) => {
        this.addOperands("and", operands);
        return this.addExpression((row) => operands.every((operand) => evaluate(operand, row)));
      },
      or: (...operands) => {
        this.addOperands("or", operands);
        return this.addExpression((row) => operands.some((operand) => evaluate(operand, row)));
      },
      not: (operand, ...extra: []) => {
        refuseExtraArguments("not", extra);
        this.addOperands("not", [operand]);
        return this.addExpression((row) => !evaluate(operand, row));
      },
    };
  }
}

/**
 * Reports whether an operator of JavaScript has dropped a condition, since it takes every condition as true. A predicate may
 * also build a condition that it does not need, so this calls it again with false for some conditions.
 */
function hasDroppedCondition(predicate: Predicate, paths: FieldPaths, build: ExpressionBuild): boolean {
  const usedIndexes = build.getUsedIndexes();
  const listOperands = (isFalse: (expressionIndex: number) => boolean) => {
    const probe = new ExpressionBuild(paths, isFalse);
    probe.callPredicate(predicate);
    return probe.operandIndexes;
  };
  // In `a && b` and `a ? b : c`, the unused condition `a` decides. In `a || b`, `b` takes the place of the used condition `a`.
  const hasUnused = usedIndexes.size < build.expressionCount;
  if (hasUnused && listOperands((index) => !usedIndexes.has(index)).join() !== build.operandIndexes.join()) return true;
  return listOperands((index) => usedIndexes.has(index)).some((index) => index >= 0);
}

/**
 * Refuses the mistakes that only the source of `predicate` tells from a correct use of constants. It reads the source only
 * for a suspicious build, since the first read parses the module again.
 */
function checkSource(predicate: Predicate, build: ExpressionBuild): void {
  // A caller's argument may equal the name of a field.
  for (const [name, path] of build.pathComparisons) {
    if (!build.hasField || `${predicate}`.includes(`.${name}("${path}",`)) {
      refuse(`filter: ${name}() compares two constants, but the first names a field; use ${name}(q.field(...), ...)`);
    }
  }
  const hasUnused = build.getUsedIndexes().size < build.expressionCount;
  if (hasUnused && /\.field\("[^"]*"\) [!=]=|[!=]==? \w+\.field\("[^"]*"\)/.test(`${predicate}`)) {
    refuse(OPERATOR_REFUSAL);
  }
}

function buildExpression(predicate: Predicate, paths: FieldPaths): RowExpression<unknown> | undefined {
  const build = new ExpressionBuild(paths);
  const expression = build.callPredicate(predicate);
  if (!(expression instanceof RowExpression)) return undefined;
  checkSource(predicate, build);
  if (hasDroppedCondition(predicate, paths, build)) {
    refuse(
      "filter: &&, ||, !, ?: and if cannot test a condition; use q.and(), q.or() and q.not(), " +
        "and choose a default with ?? or by testing the argument",
    );
  }
  return expression;
}

/**
 * Accepts both forms of `Query.filter`. The predicate gets a row first: one that expects a
 * FilterBuilder fails at once, having done nothing, and is then given one.
 */
export function compileFilter(predicate: Predicate, paths: FieldPaths): RowFilter {
  if (typeof predicate !== "function") throw new TypeError("filter() takes a function");
  let expression: RowExpression<unknown> | undefined;
  return (row) => {
    let result: unknown;
    try {
      result = expression ? expression.evaluate(row) : predicate(row);
    } catch (error) {
      if (expression || !(error instanceof TypeError)) throw error;
      expression = buildExpression(predicate, paths);
      if (!expression) throw error;
      result = expression.evaluate(row);
    }
    if (result instanceof Promise) throw new TypeError("the predicate of filter() cannot be async");
    return Boolean(result);
  };
}
