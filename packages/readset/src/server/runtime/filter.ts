import { ExpressionBuild, RowExpression, type FieldPaths, type Predicate } from "./expression.js";
import type { RowFilter } from "./host.js";
import { refuseFieldOperator, refuseTestedCondition } from "./operands.js";

/** The distinct values of unused fields that are probed. A valid predicate may have such a field, and a probe of each row slows a scan tenfold. */
const MAX_PROBED_VALUE_COUNT = 16;

/**
 * Reports whether the result of `predicate` depends on an expression that is no part of it, as on `a` in `a && b`, also where the
 * compiler cannot follow that expression. A valid predicate may build one that it does not need, so it is called again, and gets
 * the result of `replaceUnused` for each such expression.
 */
function dependsOnUnused(
  predicate: Predicate,
  build: ExpressionBuild,
  replaceUnused: (expression: RowExpression<unknown>) => unknown,
): boolean {
  const probe = new ExpressionBuild(build.paths, (expression) =>
    build.expressions[expression.expressionIndex]?.isUsed ? expression : replaceUnused(expression),
  );
  probe.callPredicate(predicate);
  return probe.formatOperands() !== build.formatOperands();
}

function compileExpression(predicate: Predicate, paths: FieldPaths): ((row: unknown) => unknown) | undefined {
  const build = new ExpressionBuild(paths);
  const expression = build.callPredicate(predicate);
  if (!(expression instanceof RowExpression)) return undefined;
  const { expressions, pathChecks } = build;
  if (expressions.some(({ isUsed }) => !isUsed) && dependsOnUnused(predicate, build, () => false))
    refuseTestedCondition();
  if (pathChecks.length > 0 && !expressions.some(({ isField }) => isField)) {
    return (row) => {
      for (const checkPath of pathChecks) checkPath(row);
      return expression.evaluate(row);
    };
  }
  const checkedFields = expressions.filter(({ isField, isUsed, assumptions }) => isField && (!isUsed || assumptions));
  if (checkedFields.length === 0) return expression.evaluate;
  const probedValues = new Set<unknown>();
  return (row) => {
    const probedCount = probedValues.size;
    for (const { evaluate, isUsed, assumptions } of checkedFields) {
      const value = evaluate(row, true);
      if (assumptions?.some((holds) => !holds(value))) refuseFieldOperator();
      if (!isUsed && probedCount < MAX_PROBED_VALUE_COUNT) probedValues.add(value);
    }
    // A built-in, such as includes(), may have compared an unused field.
    if (
      probedValues.size > probedCount &&
      dependsOnUnused(predicate, build, (unused) => (unused.isField ? unused.evaluate(row, true) : unused))
    ) {
      refuseFieldOperator();
    }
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
