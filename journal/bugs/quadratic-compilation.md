# Compilation took quadratic time

Found by an independent test of the fixes of [constants](assignment-before-const.md) and [labels](labeled-function.md). Valid generated code ended with `function_timeout`.

| Input | Cause | Fix | Before | After |
|---|---|---|---|---|
| A deploy of 20,000 functions in one closure | Each assignment scanned all variables of the enclosing functions | A map of the constants, by function, scope and name | 6.8 and 7.9 s | 2.5 and 2.6 s |
| `new Function` on one line with 2,000 URLs and named functions | The `//` of each URL looked like a comment, which the regular expression scanned to the end of the line | One backward scan finds the next token for every offset | 2.8 and 3.0 s | 38 and 91 ms |
| `new Function` on 44 KB inside 20 functions, in each of which a `let` hides a parameter | `parseDeclarations` parsed a statement again for each enclosing function | A body that it has parsed is replaced with spaces, in a copy of the source | 359 and 388 ms | 41 and 44 ms |

The times are two runs each of `readset dev`, on three cores of a shared machine. 4,000 URLs and 100 levels exceeded the 5 s limit, and now take 94 and 227 ms.

The scan needs four bytes for each byte of a non-strict source. The parser still skips the spaces once for each enclosing function.

The test's generator produced 90,000 programs, with and without `eval`, some of them invalid. Each had the same result or error message before and after.

`BenchmarkFunctionConstructor` has the three kinds of input. `TestParsesOfAStatementDoNotGrowWithItsDepth` counts allocated bytes, and fails without the third fix.
No test fails without the first two, since only time changes. `TestLabelCandidatesEqualTheMatchesOfARegularExpression` and
`TestScopesOfDeclarationsOutsideStrictMode` check the results.
