# `Function.prototype.toString` omits the source (open)

Found by an independent test of npm libraries. doT builds a template from the text of one of its functions, and threw a `SyntaxError` for `{{!it.a}}`.

The VM sets `JS_STRIP_SOURCE`, so every function's body is `[native code]`.

## Attempt: keeping the source (777407c, reverted)

doT then worked. The engine keeps a copy of the text for each function, including that of the functions nested in it. That is part of the heap, which each run restores.

| Measurement, on three cores of a shared machine | Without source | With source |
|---|---|---|
| A query over HTTP, in a module that imports doT: medians of three runs | 1.1, 1.1 and 2.5 ms | 1.3, 1.4 and 2.9 ms |
| The same with the package `typescript` 5.9.3 | 2.0, 2.0 and 3.6 ms | 5.2, 5.5 and 5.8 ms |
| Peak RSS of `readset dev` with that package and 100 concurrent queries, one run | 315 MiB | 690 MiB |
| `BenchmarkDispatch/loads:loadBoard`, three runs | 28 to 41 µs | 32 to 42 µs |

An independent test of that commit showed two effects that are worse than the bug. A deployed bundle with a 20 MiB string in four nested functions no longer loaded after the upgrade.
And 48 callers of a module that imports zod got 464 to 563 calls a second instead of 891 to 946, on three busy cores.

Storing only offsets in the heap, and one copy of the text in Go, would avoid most of the cost. That was not built.

Test: `TestKnownIssueFunctionToStringOmitsTheSource`.
