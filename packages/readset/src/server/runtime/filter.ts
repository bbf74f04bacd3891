import { refuse } from "../options.js";
import {
  ExpressionBuild,
  isField,
  OPERATOR_REFUSAL,
  refusePathComparison,
  RowExpression,
  type FieldPaths,
  type Predicate,
  type Replacement,
} from "./expression.js";
import type { RowFilter } from "./host.js";

/** The distinct values of an unused field that are checked. A valid predicate may have one, and a call for each row slows a scan tenfold. */
const MAX_CHECKED_VALUE_COUNT = 16;

/** Calls `predicate` again, and returns the build in which it gets the result of `replace` for each expression. */
function probePredicate(predicate: Predicate, build: ExpressionBuild, replace: Replacement): ExpressionBuild {
  const probe = new ExpressionBuild(build.paths, replace);
  probe.callPredicate(predicate);
  return probe;
}

/** Reports whether `probe` has the operands of `build`, or what it has replaced them with. */
function hasSameOperands(build: ExpressionBuild, probe: ExpressionBuild): boolean {
  if (probe.operands.length !== build.operands.length) return false;
  return build.operands.every((expected, index) => {
    const actual = probe.operands[index];
    if (!(expected instanceof RowExpression)) return Object.is(actual, expected);
    return actual instanceof RowExpression ? actual.key === expected.key : Object.is(actual, probe.replace!(expected));
  });
}

function refuseTestedCondition(): never {
  return refuse(
    "filter: &&, ||, !, ?: and if cannot test a condition; use q.and(), q.or() and q.not(), " +
      "and choose a default condition with ?? or by testing the argument",
  );
}

/** Refuses `a && b` and `a ? b : c`, in which the unused expression `a` decides, and `q.field(path) === value`. */
function checkUnusedExpressions(predicate: Predicate, build: ExpressionBuild): void {
  if (/\.field\("[^"]*"\) [!=]=|[!=]==? \w+\.field\("[^"]*"\)/.test(`${predicate}`)) refuse(OPERATOR_REFUSAL);
  const probe = probePredicate(
    predicate,
    build,
    (expression) => (build.expressions[expression.expressionIndex]?.isUsed ?? false) && expression,
  );
  if (probe.formatOperands() !== build.formatOperands()) refuseTestedCondition();
}

/** Refuses `a || b`, in which `b` replaces the used condition `a`. Returns whether a default replaces an undefined field. */
function checkDefaults(predicate: Predicate, build: ExpressionBuild, hasUnused: boolean): boolean {
  let probe = probePredicate(predicate, build, (expression) =>
    typeof expression.key === "string" ? undefined : !build.conditions[expression.key]?.isUsed && expression,
  );
  if (probe.conditions.some((condition) => condition.isUsed)) refuseTestedCondition();
  const operandCount = build.operands.length;
  // False conditions alone may remove operands, as in `list.filter(Boolean)`.
  if (probe.operands.length !== operandCount) {
    probe = probePredicate(predicate, build, (expression) => (isField(expression) ? undefined : expression));
  }
  // A valid predicate may test whether it has a field, and build another expression if not.
  if (probe.operands.length !== operandCount) return false;
  // The default is another field. With unused expressions, it is that of a choice, as in `byName[name] ?? q.field("id")`.
  if (!hasUnused && probe.fields.length > build.fields.length) return true;
  return build.operands.some((operand, index) => probe.operands[index] !== undefined && isField(operand));
}

/**
 * Returns a function that fails the run if `predicate` builds another expression when `q.field()` returns the values of a row.
 * It passes the values of `unusedFields`, which `===` may have read, and with `hasDefault` those that `??` or `||` may replace.
 */
function createRowCheck(
  predicate: Predicate,
  build: ExpressionBuild,
  unusedFields: RowExpression<unknown>[],
  hasDefault: boolean,
) {
  const isSameBuild = (values: Map<unknown, unknown>) =>
    hasSameOperands(
      build,
      probePredicate(predicate, build, (expression) =>
        values.has(expression.key) ? values.get(expression.key) : expression,
      ),
    );
  const samples = unusedFields.map((field) => ({ field, checkedValues: new Set<unknown>() }));
  const checkedFalsyValues = new Set<string>();
  const hasNewFalsyValues = (row: unknown) => {
    const values = build.fields.map((field) => field.evaluate(row, true));
    const key = values.map((value) => (value ? "true" : `${value}`)).join();
    if (values.every(Boolean) || checkedFalsyValues.has(key)) return false;
    checkedFalsyValues.add(key);
    return true;
  };
  return (row: unknown): void => {
    let needsProbe = hasDefault && hasNewFalsyValues(row);
    for (let index = 0; index < samples.length; index++) {
      const { field, checkedValues } = samples[index]!;
      const checkedCount = checkedValues.size;
      if (checkedCount < MAX_CHECKED_VALUE_COUNT) checkedValues.add(field.evaluate(row, true));
      needsProbe ||= checkedValues.size > checkedCount;
    }
    if (!needsProbe) return;
    const values = new Map<unknown, unknown>();
    for (const field of hasDefault ? build.fields : unusedFields) {
      const value = field.evaluate(row, true);
      if (!value || unusedFields.includes(field)) values.set(field.key, value);
    }
    // A constant that is random, or changes during the scan, also differs without any replacement.
    if (!isSameBuild(values) && isSameBuild(new Map())) refuse(OPERATOR_REFUSAL);
  };
}

/**
 * JavaScript takes every expression as true, and as unequal to every value. A valid predicate may also build an expression that
 * it does not need, so the checks call it again with other values for some expressions.
 */
function compileExpression(predicate: Predicate, paths: FieldPaths): ((row: unknown) => unknown) | undefined {
  const build = new ExpressionBuild(paths);
  const expression = build.callPredicate(predicate);
  if (!(expression instanceof RowExpression)) return undefined;
  if (build.pathComparison && build.fields.length === 0) refusePathComparison(build.pathComparison);
  const hasUnused = build.expressions.some(({ isUsed }) => !isUsed);
  if (hasUnused) checkUnusedExpressions(predicate, build);
  const hasDefault = checkDefaults(predicate, build, hasUnused);
  if (!hasUnused && !hasDefault) return expression.evaluate;
  const unusedFields = build.fields.filter(({ isUsed }) => !isUsed);
  const checkRow = createRowCheck(predicate, build, unusedFields, hasDefault);
  return (row) => {
    checkRow(row);
    return expression.evaluate(row);
  };
}

/**
 * Accepts both forms of `Query.filter`. The predicate gets a row first: one that expects a
 * FilterBuilder fails at once, having done nothing, and is then given one.
 */
export function compileFilter(predicate: Predicate, paths: FieldPaths): RowFilter {
  if (typeof predicate !== "function") throw new TypeError("filter() takes a function");
  let evaluateRow: ((row: unknown) => unknown) | undefined;
  return (row) => {
    let result: unknown;
    try {
      result = evaluateRow ? evaluateRow(row) : predicate(row);
    } catch (error) {
      if (evaluateRow || !(error instanceof TypeError)) throw error;
      evaluateRow = compileExpression(predicate, paths);
      if (!evaluateRow) throw error;
      result = evaluateRow(row);
    }
    if (result instanceof Promise) throw new TypeError("the predicate of filter() cannot be async");
    return Boolean(result);
  };
}
