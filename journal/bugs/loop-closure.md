# A closure in a loop saw the next iteration's variable

Found by an independent test that compared the TypeScript runtime with Node.js: a mutation inserted the ids 1, 1, 2 instead of 0, 1, 2.
A closure refers to a stack slot until `leave_scope` moves the value to the heap. QuickJS emits that instruction before a `for` loop's
`continue` label, and not at all on the path of an exception or of a `return` that a `finally` block overrides.

## Options

| Option | Result |
|---|---|
| A newer libquickjs | v0.14.0 is the newest release |
| A patched engine | A `replace` directive does not reach programs that import this module |
| esbuild's lowering | Tried for [`for await`](generator-close.md), where it is wrong too |
| A source transform | Not built. It needs another parser and a second source map, and misses `eval` and `new Function` |
| A rewrite of the parser's output | Chosen. Labels and source positions are still instructions there, and the engine verifies the result |

## Fix

The engine has no hook after its parser, so `quickjs/compile.go` replaces the context's `eval_internal`. It calls the engine's parser and code
generator, with the setup that `__JS_EvalInternal` gives them, and rewrites each function in between. Bundles are stored as source, so deployed ones get the fix.
`quickjs/scope.go` adds `leave_scope` on entry to a scope and at the target of `continue`. The same mechanism fixes
[comparisons](bigint-comparison.md) and [`for await`](generator-close.md).

It depends on the instruction sequences of the pinned engine version, and on 17 more of its unexported functions.

## Check

The generator of the original test went from 546 differences in 4,000 programs to 0. A second one also varies scopes, iterators, comparisons and generators,
and records the job in which each event happens. 9c81c87 differs from Node.js 20 in 593 of 2,000 of its programs, and the fix in 0 of 35,000.
That count leaves out `yield*` in async generators, which has [its own fix](async-yield-star.md).

Tests: `TestClosuresKeepTheVariablesOfTheirIteration`. `TestEvalHasTheContextOfItsCaller` and `TestStackHasThePositionsOfCorrectedCode` pass with the engine's own compiler too.
