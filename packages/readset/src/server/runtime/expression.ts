import type { Expression, FilterBuilder } from "../database.js";
import { refuse, refuseExtraArguments } from "../options.js";
import type { Host } from "./host.js";
import {
  refuseFieldOperator,
  refuseTestedCondition,
  USE_IN_COMPARISON,
  USE_IN_DEFAULT,
  USE_IN_FIXED_OR,
  USE_IN_OR,
  USE_IN_OR_WITH_LITERAL,
  USE_IN_OR_WITH_VARIABLE,
  USE_IN_OPEN_COMPARISON,
  USE_IN_TEST,
} from "./operands.js";

/** The fields of the filtered table. */
export interface FieldPaths {
  /** Fails the run unless a row can have a value at `path`. */
  checkPath(path: string): void;
  classifyConstant(text: string): ReturnType<Host["classifyConstant"]>;
}

export type Predicate = (subject: any) => unknown;

export class RowExpression<T> implements Expression<T> {
  isUsed = false;
  /** What the operators of JavaScript have taken for granted about the value of this field. The run fails at a row that refutes one. */
  assumptions: ((value: unknown) => boolean)[] | undefined;

  /** `expressionIndex` counts the earlier expressions of its build. */
  constructor(
    readonly evaluate: (row: any, acceptsArray?: boolean) => T,
    readonly expressionIndex: number,
    readonly isField: boolean,
    readonly operands: unknown[],
  ) {}

  /** Reports whether `part` is this expression, or one within it. */
  private includes(part: unknown): boolean {
    const visited = new Set<RowExpression<unknown>>([this]);
    for (const expression of visited) {
      if (expression === part) return true;
      for (const operand of expression.operands) if (operand instanceof RowExpression) visited.add(operand);
    }
    return false;
  }

  /** JavaScript takes an expression as true, as present, and as unequal to `other`. */
  checkUse(use: number, other: unknown): void {
    // An absent default, or one that is a part of this condition, adds no rows.
    const hasAlternative = use === USE_IN_OR_WITH_VARIABLE && Boolean(other) && !this.includes(other);
    const isTest = use === USE_IN_OR || use === USE_IN_TEST || hasAlternative;
    if (!this.isField) {
      if (isTest || (use === USE_IN_COMPARISON && typeof other === "boolean")) refuseTestedCondition();
    } else if (isTest || use === USE_IN_OR_WITH_LITERAL || use === USE_IN_FIXED_OR) {
      this.addAssumption(Boolean);
    } else if (use === USE_IN_DEFAULT) {
      this.addAssumption((value) => value !== undefined && value !== null);
    } else if (other instanceof RowExpression) {
      // A valid predicate compares two fields to learn which it has chosen.
    } else if (use === USE_IN_COMPARISON) {
      this.addAssumption((value) => this.isUsed && (value ?? null) !== (other ?? null));
    } else if (use === USE_IN_OPEN_COMPARISON && (typeof other === "string" || typeof other === "number")) {
      this.addAssumption((value) => value !== other); // other constants stand for the absence of an expression
    }
  }

  private addAssumption(holds: (value: unknown) => boolean): void {
    (this.assumptions ??= []).push(holds);
  }

  [Symbol.toPrimitive](): never {
    return refuseFieldOperator();
  }
}

function evaluate(operand: unknown, row: unknown): any {
  return operand instanceof RowExpression ? operand.evaluate(row) : operand;
}

const TYPE_ORDER = ["undefined", "object", "boolean", "number", "string"];

function getTypeRank(value: unknown): number {
  const rank = TYPE_ORDER.indexOf(typeof value);
  return rank >= 0 ? rank : refuse(`a filter expression cannot compare a ${typeof value}, which no row can hold`);
}

/** Orders scalars as an index does: absent, null, booleans, numbers, then strings by code point. */
function compare(left: any, right: any): number {
  if ((typeof left === "object" && left !== null) || (typeof right === "object" && right !== null)) {
    throw new TypeError("a filter expression cannot compare arrays or objects; use filter((row) => ...)");
  }
  if (left === right) return 0;
  if (typeof left !== typeof right) return getTypeRank(left) - getTypeRank(right);
  if (typeof left !== "string") return left - right;
  let index = 0;
  while (left.charCodeAt(index) === right.charCodeAt(index)) index++;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

/** Returns undefined if a field on the way is absent, or is not an object. With `acceptsArray` it returns an array on the way. */
function readPath(row: unknown, names: string[], acceptsArray = false): any {
  let value: any = row;
  for (const name of names) {
    if (Array.isArray(value) && acceptsArray) return value;
    if (Array.isArray(value)) refuse(`field("${names.join(".")}") leads into an array; use filter((row) => ...)`);
    if (typeof value !== "object" || value === null || !Object.hasOwn(value, name)) return undefined;
    value = value[name];
  }
  return value;
}

function refusePathComparison(name: string): never {
  return refuse(
    `filter: ${name}() compares two constants, but the first names a field; use ${name}(q.field(...), ...), or compare constants in JavaScript`,
  );
}

/** One call of a predicate with a FilterBuilder. */
export class ExpressionBuild {
  readonly expressions: RowExpression<unknown>[] = [];
  /** Each operand, and then the result of the predicate. */
  readonly operands: unknown[] = [];
  /** For each comparison whose first constant may be meant as a path: fails the run if that would change its result for `row`. */
  readonly pathChecks: ((row: unknown) => void)[] = [];

  /** With `replace`, the build is a probe: the predicate gets the result of `replace` for each expression. */
  constructor(
    readonly paths: FieldPaths,
    readonly replace?: (expression: RowExpression<unknown>) => unknown,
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

  /** Returns the `expressionIndex` of each operand. True differs from other constants, so that a probe notices `!a`. */
  formatOperands(): string {
    return this.operands
      .map((operand) => (operand instanceof RowExpression ? operand.expressionIndex : operand === true))
      .join();
  }

  private recordOperand(operand: unknown): void {
    this.operands.push(operand);
    if (operand instanceof RowExpression) operand.isUsed = true;
  }

  private addExpression(operands: unknown[], evaluateRow: RowExpression<unknown>["evaluate"], isField = false): any {
    const expression = new RowExpression(evaluateRow, this.expressions.length, isField, operands);
    this.expressions.push(expression);
    return this.replace ? this.replace(expression) : expression;
  }

  private addOperands(name: string, operands: unknown[]): void {
    for (const operand of operands) {
      if (!this.replace && !(operand instanceof RowExpression) && typeof operand !== "boolean") {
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
      if (!this.replace && typeof left === "string" && !(right instanceof RowExpression)) {
        const meaning = this.paths.classifyConstant(left);
        if (meaning === "path") refusePathComparison(name);
        // Equal constants, as in eq(role, "owner"), show that the name is the value that the program expects.
        if (meaning === "doubtful" && left !== right) {
          this.pathChecks.push((row) => {
            const value = readPath(row, left.split("."), true);
            const isScalar = typeof value !== "object" || value === null;
            if (!isScalar || accepts(compare(value, right)) !== accepts(compare(left, right)))
              refusePathComparison(name);
          });
        }
      }
      return this.addExpression([left, right], (row) => accepts(compare(evaluate(left, row), evaluate(right, row))));
    };
  }

  private createBuilder(): FilterBuilder<any> {
    return {
      field: (path, ...extra: []) => {
        refuseExtraArguments("field", extra);
        if (!this.replace) this.paths.checkPath(path);
        const names = path.split(".");
        return this.addExpression([], (row, acceptsArray) => readPath(row, names, acceptsArray), true);
      },
      eq: this.createComparison("eq", (order) => order === 0),
      neq: this.createComparison("neq", (order) => order !== 0),
      lt: this.createComparison("lt", (order) => order < 0),
      lte: this.createComparison("lte", (order) => order <= 0),
      gt: this.createComparison("gt", (order) => order > 0),
      gte: this.createComparison("gte", (order) => order >= 0),
      and: (...operands) => {
        this.addOperands("and", operands);
        return this.addExpression(operands, (row) => operands.every((operand) => evaluate(operand, row)));
      },
      or: (...operands) => {
        this.addOperands("or", operands);
        return this.addExpression(operands, (row) => operands.some((operand) => evaluate(operand, row)));
      },
      not: (operand, ...extra: []) => {
        refuseExtraArguments("not", extra);
        this.addOperands("not", [operand]);
        return this.addExpression([operand], (row) => !evaluate(operand, row));
      },
    };
  }
}
