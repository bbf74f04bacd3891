# A chain of iterators overflowed the Go stack

- **Found by** an independent test of functions and deploys.
- **Symptom.** A query with 1,000,000 calls of `drop(1)` ended the server.
- **Cause.** The engine checks its depth in calls, but wrapping iterators call native `next` and `return` methods directly.
- **Fix.** Those methods are wrapped in JavaScript functions. A search of the engine's call graph for cycles and indirect calls without a
  check found one more crash, a chain of the callbacks of `Promise.prototype.finally`; calls of the engine's own closures are now checked.
  Deep chains of bound functions, proxies, prototypes, generators, arrays and regular expressions ended in a result or an error.
- **Cost.** One JavaScript call for each step of an iterator helper.
- **Tests.** `TestLongIteratorChainThrows`, `TestChainOfNativeClosuresStopsAtTheDepthLimit`.
