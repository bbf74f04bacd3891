# `Function.prototype.toString` omitted the source

Found by an independent test of npm libraries. doT builds a template from the text of one of its functions, and threw a `SyntaxError` for `{{!it.a}}`.

The VM set `JS_STRIP_SOURCE`, so every function's body was `[native code]`.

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

## Fix

A module is still compiled without its source, so loading it and restoring its heap cost what they did. Each function has its line and column for stack traces.
At the first `toString` of a function of a module, `quickjs/source.go` parses the module in a temporary VM that keeps the texts, and builds a Go map from
each position to a substring of the bundle. All VMs of the module share that map. The temporary VM has the limits of a run and draws on the same memory budget;
if the budget or the time runs out, the calling run fails likewise and the next call tries again.

Functions from `eval` and `new Function` keep their texts in the heap, where they are freed with the functions.

It costs one copy of each module's code in Go, that parse, the texts of evaluated functions, and three more unexported functions of the engine.

## Check

The texts of the 6,100 functions reachable from the exports of ten npm packages, among them zod and `typescript`, equal those in Node.js 20, both minified and not.
Two further functions existed in only one of the engines. For 2,828 scripts from `node_modules`, the text of `new Function(script)` is the one that the language prescribes.

Tests: `TestBundledFunctionCompilesFromItsText` and those in `quickjs/source_test.go`.

## Open

The engine's copies grow with size times depth of nesting. So that code which loaded before still loads, the body remains `[native code]` if the source of
one `eval` exceeds 256 KiB, or if the temporary VM exceeds the heap limit (`TestKnownIssueFunctionToStringOmitsALargeSource`).
The parser records the end of a function only when it makes the copy.

An independent test of the fix measured, in one or two runs each: immer over 20,000 Luxon objects is 32 to 40% slower, and the first `toString` in the `typescript` package takes 0.7 s and 100 MB.
The texts of evaluated functions count toward a run's memory: 100 results of `new Function` with 250 KB each, nested 22 deep, now get `limit_exceeded`.

**Since removed.** `eval` and `new Function` [throw](../unsupported-javascript.md), so the cases that need them, and that test, are gone.
