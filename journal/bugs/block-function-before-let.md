# A function in a block assigned to a later `let`

Found by an independent test of [the fix of default parameters](default-parameter.md), which caused it. Outside strict mode,
`function (read = () => 1) { { function rate() {} } let rate = 5; return rate; }` threw a `ReferenceError`. Node.js and 9c81c87 return 5.

## Cause

Outside strict mode, a function in a block also declares and assigns a `var`, unless an enclosing scope has a `let`, `const` or `class` of that name.
QuickJS parses in one pass, so it misses a declaration that follows the block. The body's `let` used to hide the extra `var`. The rewrite moved the
assignment into the scope of the body, where it found the uninitialized `let`.

The same test found errors that 9c81c87 has too. If the later `let` is in a block, nothing hides the extra `var`. A function in a block overwrites
a parameter in a pattern, and one named `arguments` is not assigned. [Labeled functions](labeled-function.md) have their own entry.

## Fix

A first fix, in `separateBodyScope`, covered only a `let` of the body. The `var` can be removed only if no `var` statement declares the name, and the parser leaves no trace of
one that follows the function.

`quickjs/blockfunction.go` now decides each assignment after the parse, in every non-strict function and `eval`. A second parse with `is_global_var` set lists each declaration,
so it can remove a `var` that nothing needs. It assigns the block's variable, where the engine created a second function object.
It costs that parse for a non-strict function with a function in a block. Bundles are strict, and not affected.

## Check

A generator combined parameters, closures, `var`, `let`, `const`, classes, functions in blocks, labels, `arguments`, `eval` and `with`. It also checked the fixes of
[labels](labeled-function.md), [default values](default-parameter.md), [variables of `eval`](eval-variables.md) and [constants](assignment-before-const.md).

| Programs | Differ from Node.js 20 before | After | Only after |
|---|---|---|---|
| 40,000 strict | 280 | 0 | 0 |
| 40,000 strict, with `eval` | 324 | 5 | 0 |
| 40,000 non-strict | 5,320 | 37 | 0 |
| 120,000 non-strict, with `eval` | 18,398 | 1,116 | 0 |

Only the shortest of the remaining programs were read. They show the [open errors of `eval`](eval-variables.md#open), or one of three rules in which QuickJS keeps
to the language and Node.js does not:

- A function in a block is not assigned to a `var` if an enclosing block has declared a function of that name.
- `eval("var arguments")` in a default value is a `SyntaxError`.
- If a parameter list has patterns but no expressions, `eval("var rate")` refers to the parameter.

Of the 1,116, 44 have a `SyntaxError` in the result of Node.js, so the engine may still accept some invalid programs.
2,851 scripts from `node_modules` compile through `new Function`, in 3.9 to 4.0 s instead of 2.6 to 3.2 s (two runs each on a shared machine).

Tests: `TestScopesOfDeclarationsOutsideStrictMode` and `TestParameterScopesOutsideStrictMode`.
