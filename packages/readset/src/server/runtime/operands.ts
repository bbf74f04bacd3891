// The server's compiler reports the operators of JavaScript that get the result of a filter's or a range's builder.

import { refuse } from "../options.js";

/** The values of `OperandUse` in the server's package quickjs. */
export const USE_IN_OR = 0;
export const USE_IN_TEST = 1;
export const USE_IN_DEFAULT = 2;
export const USE_IN_COMPARISON = 3;
export const USE_IN_OPEN_COMPARISON = 4;
export const USE_IN_OR_WITH_LITERAL = 5;
export const USE_IN_FIXED_OR = 6;
export const USE_AS_ALTERNATIVE = 7;
export const USE_BEFORE_OR_WITH_VARIABLE = 8;
export const USE_IN_OR_WITH_VARIABLE = 9;

export function refuseFieldOperator(): never {
  return refuse(
    "filter: an operator of JavaScript, such as === or ??, cannot read q.field(); use q.eq() and the like, or filter((row) => ...)",
  );
}

export function refuseTestedCondition(): never {
  return refuse(
    "filter: &&, ||, !, ===, ?: and if cannot read a condition; use q.and(), q.or() and q.not(), or ?? for a default",
  );
}
