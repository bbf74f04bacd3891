# The branches of an `if` shared a scope

Found by an independent test that compared the TypeScript runtime with Node.js: `if (1) function rate() {} else { var rate; }` threw a `SyntaxError`.
Also, `if (0) function rate() {} else return typeof rate;` returned `"function"` instead of `"undefined"`. Strict mode forbids this syntax, so only code from `new Function` or `eval` can have it.

The language treats such a function as if it had its own block. The parser opens one scope for the whole `if` statement.

## Fix

The error comes from the first parse, so `quickjs/label.go` changes the source, as it does [for labels](labeled-function.md). It inserts `if(0);else ` before the function,
which gives it a scope and, unlike braces, does not need its end. The jumps in the output of a trial parse tell a branch from a declaration after a call and a line break.
The insertions are removed from the texts that `toString` returns, but shift the columns of that line in `Error.stack`.

It costs one more parse of a non-strict source in which a named function follows `)` or `else`, and another if a line break precedes such a name.

A first version also looked for an `else` branch by its jumps, and missed it after a `return`, where the parser omits one. The trial parse now has `if(1)` after the `else`.

Of 23,504 generated programs, 5,012 differed from Node.js 20 before the fix and 128 after it, each of which also differed before. The 25 shortest of one run
[redeclare a `catch` parameter in `eval`](eval-variables.md#open), or declare a function inside a block that has one of the same name, where
[Node.js departs from the language](block-function-before-let.md#check).

Test: `TestScopesOfDeclarationsOutsideStrictMode`.

## Open: a property named `else`

An independent test with generated programs found that `o. else`, at the end of the line before a function declaration, counts as the keyword. The trial source then does not parse,
and neither labels nor branches are corrected. Skipping white space after any dot would miss a real `else` after a comment that ends with one.
The fix stays, since this syntax is rarer than the one that it corrects. `TestKnownIssuePropertyNamedElseCausesASyntaxError` shows it.

**Since removed.** Now [all code is strict and `eval` throws](../unsupported-javascript.md), so the open cases cannot be written, and their tests are gone.
