# `for await` did not await `return()`

Found by an independent test that compared the TypeScript runtime with Node.js: the code after a `break` missed the writes of the generator's `finally` block.
QuickJS closes async iterators with the synchronous `iterator_close`, and so does its unwinder. Its parser has three related mistakes:
it calls `return()` after the last iteration too, an async generator awaits the `return()` of a synchronous iterator, and a generator that returns
at a `yield` in the binding of a `for…of` loop does not close that loop's iterator, or fails to compile.

The [rewrite of the parser's output](loop-closure.md) fixes all four (`quickjs/forawait.go`). It follows the control flow to find the iterator of each
`iterator_close`, awaits those that are async, and gives each such loop an exception handler.

Failed attempts:

- esbuild 0.28.2 with `Supported: {"for-await": false}` keeps the body's exception in a `var` that it never resets. A loop that threw once throws
  that exception again after its next, successful execution in the same call. The case "second execution" of the test covers this.
- The first rewrite took `yield*` for a loop, since it starts with the same instruction. The engine's verifier refused the result.

Test: `TestForAwaitClosesItsIterator`.
