import { ExpressionBuild, refusePathComparison, RowExpression, type FieldPaths, type Predicate } from "./expression.js";
import type { RowFilter } from "./host.js";
import { refuseFieldOperator, refuseTestedCondition } from "./operands.js";

/**
 * Refuses a predicate whose result depends on an expression that is no part of it, as `a` in `a && b`, also where the compiler
 * cannot follow that expression. A valid predicate may build one that it does not need, so it is called again with false for those.
 */
function checkUnusedExpressions(predicate: Predicate, build: ExpressionBuild): void {
  const probe = new ExpressionBuild(build.paths, build);
  probe.callPredicate(predicate);
  if (probe.formatOperands() !== build.formatOperands()) refuseTestedCondition();
}

function compileExpression(predicate: Predicate, paths: FieldPaths): ((row: unknown) => unknown) | undefined {
  const build = new ExpressionBuild(paths);
  const expression = build.callPredicate(predicate);
  if (!(expression instanceof RowExpression)) return undefined;
  const { expressions, doubtfulComparison } = build;
  if (doubtfulComparison && !expressions.some(({ isField }) => isField)) refusePathComparison(doubtfulComparison);
  if (expressions.some(({ isUsed }) => !isUsed)) checkUnusedExpressions(predicate, build);
  const assumedFields = expressions.filter(({ assumptions }) => assumptions);
  if (assumedFields.length === 0) return expression.evaluate;
  return (row) => {
    for (const { evaluate, assumptions } of assumedFields) {
      const value = evaluate(row);
      if (!assumptions!.every((holds) => holds(value))) refuseFieldOperator();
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
