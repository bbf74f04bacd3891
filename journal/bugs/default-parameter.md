# Default values and the body used separate copies of a parameter

Found by an independent test that compared the TypeScript runtime with Node.js. `(rate, read = () => rate) => { rate *= 2; return read(); }` returned the old
rate, and a mutation stored it. The body also missed the assignment in `(next, first = next++)`. 9c81c87 does the same.

## Cause

If a parameter list contains `=`, QuickJS declares the parameters in a scope that the body cannot see, and copies each value to the body.
The language makes a copy only for a name that the body declares again with `var` or `function`. Without `=` there is no such scope, so a
computed key in a pattern saw the variables of the body.

## Fix

`quickjs/parameters.go` [rewrites the parser's output](loop-closure.md). If the parameters contain a closure or, without `=`, read a variable, or if the
function calls `eval`, it nests the body's scope in that of the parameters, and moves the body's declarations there. Other functions with default values
copy their parameters again after the last one.

The parser leaves no trace of a `var` that has a parameter's name. The fix finds those by parsing the function again with the engine's parser, without declaring the parameters.
A first attempt searched the text for `var`, which cannot tell a redeclaration from another variable, a string or a nested function.

It costs a second parse of the first kind of function, two instructions per parameter in a call of the second kind, and five more unexported functions of the engine.

## Check

The script that showed the bug passes. The generator of that test was extended with closures and assignments in defaults, patterns, rest parameters, redeclarations,
`arguments`, `eval`, generators, async functions, methods and constructors.
Before the fix 85 of 500 of its programs differed from Node.js 20, and after it 0 of 19,500, and 0 of 10,000 from a second generator. Those counts have `eval` only in strict
code that the bundler does not see. In bundled code 11 of 2,500 programs with `eval` differed; the four shortest show the renaming described below.

Tests: `TestParameterExpressionsShareTheParametersWithTheBody` and `TestParameterScopesOutsideStrictMode`.

## Outside strict mode

Code from `new Function` or an indirect `eval` need not be strict, and at first kept the copy in two cases.

- The function calls `eval`, which may declare a `var` that hides a parameter. The engine looks up such variables after all scopes, and refuses the declaration
  if a scope has the name. `addEvalScope` now puts a second variable object in a scope between the body and the parameters.
  So `eval("var rate")` hides the parameter with `undefined`, as in Node.js. The test had expected the parameter's value.
- A block declares a function with a parameter's name, which the second parse counted as a `var`. It now [tells the two apart](block-function-before-let.md).

## Open

Two constructs throw a `ReferenceError` because of esbuild's output, and are correct when QuickJS gets their source (`TestKnownIssueBundlerCausesAReferenceError`).
esbuild replaces the name of a class in a computed key with a call that throws, even inside a closure. It also renames a parameter that the body redeclares,
although `eval` in a default value names it. The information is lost before the engine's parser runs.

| Attempt, with esbuild 0.28.2 | Result |
|---|---|
| `KeepNames`, `MinifyIdentifiers`, the targets ES2021 and ESNext, the JavaScript loader, no bundling | Both constructs still throw with each |
| Building again with `eval("Item")` at the position of the warning `class-name-will-throw` | Right for a class in a function. If an imported module has a top-level class of the same name, the closure returns that class, which is worse than an error |

**Since refused.** `eval` [throws](../unsupported-javascript.md), and the warning `class-name-will-throw` fails the build. That test is gone.
