# What the TypeScript runtime does not support fails the run

## Problem

Ordinary libraries gave wrong results without an error. Luxon caught the error of `Date.now()` in a query and returned an invalid date. zod caught the
`ReferenceError` of `URL` and rejected correct URLs. `{ unique: true }` was ignored, `q.field("drop.zip")` matched nothing, and `NaN` became `null`.
Eight known issues remained in the engine, all but two of them reachable only through `eval`, after 700 lines of corrections for sloppy mode.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to stop a `catch` | A host function unwinds to `VM.Run` with a `refusal`, as the memory limit already did | A flag that fails the run at its end: the code goes on with a made-up value, and may loop or time out first |
| Missing globals | A hook on the global object's prototype fails the run only for the instruction that reads a variable, so `typeof fetch` stays `"undefined"` | Stubs that fail when called: libraries that test with `typeof` would leave their working fallback. Failing on every unknown name: `try { window } catch` is a common test, and throws in Node.js too |
| `eval` | An ordinary `EvalError`, since zod and others try it and fall back | A refusal, which would break those libraries. Allowing it at the top level keeps every correction |
| Locale errors | A refusal, unless Node.js throws too (`isValidZone` of Luxon depends on that) | |
| Web globals | Getters that evaluate a module on first use. Go parses URLs and converts UTF-8 and Base64 | JavaScript polyfills in the snapshot: every run copies the heap |
| Bigint comparisons | Corrected only in a module with a bigint literal or the name of a built-in that creates one. In other modules those built-ins refuse | An inline type test before the call: any test that keeps `valueOf` from running twice needs about as many instructions as the call |

## Measured

`go test ./internal/server/typescript -bench Runtime`, three alternating runs on one core of a busy machine:

| | Before | After |
|---|---|---|
| Empty query | 9.8 to 11.1 µs | 11.0 to 12.8 µs |
| Loop of 100,000 iterations | 14.8 to 16.0 ms | 6.6 to 8.4 ms |
| The same in a module that names `BigInt` | 13.9 to 14.8 ms | 14.9 to 18.6 ms |
| Query with its first `URL`; with its first `structuredClone` | | 190 to 215 µs; 68 to 81 µs |

The `quickjs` package lost 912 lines and gained 306. With the new globals and checks, the whole runtime is 500 lines longer.

## What failed

- The comparison with Node.js on generated input found that `whatwg-url` refuses international domains with `_`, which `url.go` corrects. It also found two cases in which
  Node.js 20 deviates from the URL standard: a port that starts with a letter, and a final `..` in the path of an unknown scheme. The runtime follows the standard there.
- That library and Punycode take quadratic time in the host and credentials: 4 to 6 s for 64 KiB, during which a run cannot be stopped. Those parts are limited to 4 KiB.
- Strings that Go created were never freed within a run, and reading a concatenated string leaked its flat copy. 300 calls of `btoa` on 9 KB exceeded 2 MiB. The allocator now reuses such blocks.
- `at[T](0) == nil` is false: the compiler assumes that `unsafe.Add` never returns nil. Compare the address instead.

## Costs

Libraries that need generated code must precompile. A library that has a fallback for a missing part of `Intl` now fails instead of using it, since that fallback may differ from Node.js.

## A caught stack overflow

The engine throws an ordinary exception at about 4,000 frames, where Node.js allows over twice as many, so a library that caught it could give another result. The engine has no hook there.
But its stack slots are a slice that never shrinks, so the length after a run shows whether the limit was reached. Such a run now fails, and its VM is closed. An action continues until it returns.
