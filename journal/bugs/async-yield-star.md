# `return()` through `yield*` left the inner iterator open

Found by comparing generated async generators with Node.js 20, after an independent test had listed `yield*` as barely covered. With `outer.return(Promise.reject(error))`,
the `finally` block of the inner generator never ran. Also, a last value of the inner iterator's `return()` that is a promise was unwrapped, and any other came one job late.

QuickJS awaits the argument of `return()` with no handler, whereas the language passes the rejection to the inner iterator's `throw()`. It also ends both outcomes of
`return()` with one `await`, which belongs only to an iterator without that method. `quickjs/yield.go` [rewrites](loop-closure.md) both sequences. It costs one local variable per `yield*`.

Before the fix 265 of 2,000 programs differed, and after it 0 of 11,000, of which 3,000 record the job of each event. The counts leave out two cases with a synchronous inner iterator:
one that yields a rejected promise, and `throw()` into one without that method, which is a `TypeError` here and the thrown value in Node.js 20.

Test: `TestReturnThroughAsyncYieldStar`.
