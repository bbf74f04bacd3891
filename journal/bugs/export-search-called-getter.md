# The search of exports called a getter of the app

**Found by** an independent test of deploys. 7038974d has no such search.

**Symptom.** A module that exported an object with the enumerable getter `() => process`, `() => fetch` or `() => window` was refused, and so was a getter without a prototype.

**Cause.** The search calls the getters that the bundler makes for `export * as name`, and recognized them by the text `() => identifier`, which also matches a global variable. It took that text with `String`, which needs a prototype.

**Fix.** The getter's bytecode must also read a variable of an enclosing scope, which has no effects. The text comes from `Function.prototype.toString`. A `catch` would not do, since the read of `process` ends the run.

**Test.** `TestSearchForNestedFunctionsReadsNoGlobalThroughAGetter`.
