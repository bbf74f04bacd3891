# A function in a block assigned to a later `let`

Found by an independent test of [the fix of default parameters](bug-default-parameter.md), which caused it. Outside strict mode,
`function (read = () => 1) { { function rate() {} } let rate = 5; return rate; }` threw a `ReferenceError`. Node.js and 9c81c87 return 5.

## Cause

Outside strict mode, a function in a block also declares and assigns a `var`, unless an enclosing scope has a `let`, `const` or `class` of that name.
QuickJS parses in one pass, so it misses a declaration that follows the block. The body's `let` used to hide the extra `var`. The rewrite moved the
assignment into the scope of the body, where it found the uninitialized `let`.

## Fix

For such a name, `separateBodyScope` drops the assignment and removes the name from the `var`, which would otherwise hide an outer variable from the default values.
It has no cost at run time. The script that showed the bug passes.

The same fix covers a labeled function with a parameter's name, which the rewrite had hidden behind a copy of the parameter.

Test: `TestParameterScopesOutsideStrictMode`.

## Open

If the later `let` is in a block and not in the body, nothing hides the extra `var`, as in 9c81c87 (`TestKnownIssueNonStrictFunctionHasTheWrongScope`). Bundles are strict, and not affected.
Dropping the assignment is not enough, since the `var` still hides an outer variable. It can be removed only if no `var` statement declares the same name, and the parser leaves
no trace of one that follows the function. A second parse with `is_global_var` set would list each declaration. That was not tried, and would not cover the top level of an `eval`.

The parser also treats a labeled function as lexical, so a `var` or function of the same name is a `SyntaxError`. In part this is a regression:
`function (rate, read = () => rate) { var rate; label: function rate() {} }` runs in 9c81c87, as it does with `function rate() {}` in place of the `var`.
9c81c87 also throws if the `var` follows the label. An independent test compared 36,000 random non-strict functions with Node.js.
It found 38 to 55 regressions per 12,000, each with a labeled function.

That test found three more errors, which 9c81c87 has too. No fix was attempted.

- A function in a block named `arguments` is not assigned to the enclosing function's `arguments` (`TestKnownIssueNonStrictFunctionHasTheWrongScope`).
- A function in a block overwrites a parameter of the same name in a destructuring pattern (the same test).
- An assignment to a `const` before its declaration throws a `TypeError` instead of a `ReferenceError`, also in strict mode (`TestKnownIssueAssignmentBeforeConstThrowsATypeError`).
  The bundler rejects such an assignment, except in the source of `eval` or `new Function`.
