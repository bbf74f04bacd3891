# A filter expression within `try` selected all rows or none

**Found by** an independent test of the TypeScript runtime. 7038974d has it too.

**Symptom.** `filter((q) => { try { return q.eq(...) } catch { return true } })` returned every row. And a predicate that built a condition and then returned `true`, as in `conditions[name] ?? true`, failed with a `TypeError`.

**Cause.** A predicate gets a row first, and the expression form was recognized only by the `TypeError` that `q.field(...)` throws on a row. The app's `catch` took that error. A boolean result of the builder's call counted as no expression.

**Fix.** The compiler reports each exception that reaches a `catch` or `finally` block, and the VM counts those for a call of a value that is not a function. If the count grows during the first row, the predicate is given a builder too, and is an expression if it uses that. A boolean result is accepted unless it depends on a condition, which is probed for each unused one, or a field is in no condition.

**Rejected designs.** Calling every predicate with a builder, or every one that catches any exception, repeats the side effects of row predicates, such as a counter. A proxy or a prototype with the builder's names changes the identity or the absent fields of the first row.

**Cost.** Two host calls for each filter, and one for each caught exception; none for later rows. The app's `catch` block runs once for the row. A row predicate that catches "not a function" at its first row is called once more, with the builder.

**Tests.** `TestExpressionWithinATryBlockSelectsItsRows`, `TestPredicateMayReturnABooleanAfterBuildingACondition`.
