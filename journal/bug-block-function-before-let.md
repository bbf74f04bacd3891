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

The parser also treats a labeled function as lexical, so a `var` or function of the same name is a `SyntaxError`, as in 9c81c87. That happens before any rewrite.
