import { ExpressionBuild, RowExpression, type FieldPaths, type Predicate } from "./expression.js";
import type { Host, RowFilter } from "./host.js";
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

function throwMissingCondition(): never {
  throw new TypeError("the predicate of filter() used its builder, but threw or returned no condition");
}

/** Returns undefined if `predicate` does not use a FilterBuilder, or gives no condition and has not caught an error. */
function compileExpression(
  predicate: Predicate,
  paths: FieldPaths,
  hasCaught: boolean,
): ((row: unknown) => unknown) | undefined {
  const build = new ExpressionBuild(paths);
  const result = build.callPredicate(predicate);
  const { expressions, pathChecks } = build;
  if (!(result instanceof RowExpression)) {
    if (expressions.length === 0) return undefined;
    // An unused field may have given the boolean, as in includes(q.field(...)), unless an exception has ended its condition.
    const isConstant =
      typeof result === "boolean" && (hasCaught || expressions.every(({ isField, isUsed }) => isUsed || !isField));
    if (!isConstant) return hasCaught ? throwMissingCondition : undefined;
    // `a && !b` is false both if all conditions are true and if all are false, so each is also probed alone.
    for (const { expressionIndex, isUsed } of expressions) {
      if (
        !isUsed &&
        dependsOnUnused(predicate, build, (unused) => unused.expressionIndex !== expressionIndex && unused)
      )
        refuseTestedCondition();
    }
  }
  const expression = result instanceof RowExpression ? result : { evaluate: () => result };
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
 * FilterBuilder fails at once, having done nothing, and is then given one. So is one that catches that failure.
 */
export function compileFilter(predicate: Predicate, host: Host, paths: FieldPaths): RowFilter {
  if (typeof predicate !== "function") throw new TypeError("filter() takes a function");
  let evaluateRow: (row: unknown) => unknown = (row) => {
    const previousCount = host.getCaughtCallErrorCount();
    let result: unknown;
    let failure: { error: unknown } | undefined;
    try {
      result = predicate(row);
    } catch (error) {
      failure = { error };
    }
    const hasCaught = host.getCaughtCallErrorCount() > previousCount;
    const mayExpectBuilder = hasCaught || failure?.error instanceof TypeError;
    const compiled = mayExpectBuilder ? compileExpression(predicate, paths, hasCaught) : undefined;
    if (failure && (!compiled || compiled === throwMissingCondition)) throw failure.error;
    evaluateRow = compiled ?? predicate;
    return compiled ? compiled(row) : result;
  };
  return (row) => {
    const result = evaluateRow(row);
    if (result instanceof Promise) throw new TypeError("the predicate of filter() cannot be async");
    return Boolean(result);
  };
}
