# Code could catch the engine's limit of arguments

**Found by** an independent comparison with Node.js. 7038974d has it too.

**Symptom.** `Math.max(...rates)` with 70,000 numbers works in Node.js. Here it threw a `RangeError`, which a `catch` or a parent query turned into another result. The manual did not name the limit.

**Cause.** The engine allows 65,534 arguments, and throws an ordinary exception above that.

**Fix.** Such a call fails the run. The engine builds argument lists for spread calls, whose array the compiler now has checked, and for `Function.prototype.apply`, `Reflect.apply` and `Reflect.construct`, whose exception is inspected. A check in `catch` blocks alone would miss the handlers of promises.

**Cost.** One call of the hook for each spread call. As with the call depth, code that catches the error to continue in chunks now fails too.

**Tests.** `TestLimitOfArgumentsCannotBeCaught`, `TestParentCannotCatchALimitOfItsSubquery`.
