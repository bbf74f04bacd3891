# A parent caught the memory limit and the stack overflow of its subquery

- **Found by** an independent test of the TypeScript runtime.
- **Symptom.** `ctx.runQuery(...).catch(...)` returned its fallback for a recursion that Node.js completes, and for a heap above the limit. The manual says that code can catch neither.
- **Cause.** Both were ordinary thrown errors of the subquery, and only a refusal ended its parent.
- **Fix.** Both have the mark of a refusal, and so fail every TypeScript parent. A Go parent and an action still get an error.
- **Test.** `TestParentCannotCatchALimitOfItsSubquery`.
