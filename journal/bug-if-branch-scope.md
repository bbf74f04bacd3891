# The branches of an `if` share a scope

Open. Found by an independent test that compared the TypeScript runtime with Node.js: `if (1) function rate() {} else { var rate; }` throws a `SyntaxError`.
Also, `if (0) function rate() {} else return typeof rate;` returns `"function"` instead of `"undefined"`. Strict mode forbids this syntax, so only code from `new Function` or `eval` can have it.

The language treats such a function as if it had its own block. The parser opens one scope for the whole `if` statement.

No fix was attempted. The error comes from the first parse, so a fix must insert braces into the source. Unlike the [fix of labels](bug-labeled-function.md),
it needs the end of the function, and must tell `if (a) function` from a call that a line break and a declaration follow.

Test: `TestKnownIssueIfBranchesShareAScope`.
