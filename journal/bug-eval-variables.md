# Functions that call `eval` used the wrong variable

Found by the developer's [comparison with Node.js](bug-block-function-before-let.md#check).

| Error | Cause | Fix |
|---|---|---|
| `eval("var rate = 1"); eval("var rate")` left `undefined` | The engine defines the property of the variable object unconditionally | `quickjs/evalvariable.go` tests for it first |
| In the expression `function rate(rate) { eval(""); }`, `rate` was the function, also in strict mode. A default value that named the function hid a `var rate` likewise | The engine adds a variable for the function's name last, and finds it first | No such variable if the name is redeclared in the same scope. With default values, the body gets its own scope |
| In `function (arguments) { eval(""); }`, `arguments` was the arguments object | The same | No arguments object if a parameter has the name |

The first fix costs one property test per `var` in a direct `eval`.

Test: `TestScopesOfDeclarationsOutsideStrictMode`.

## Open

`TestKnownIssueEvalUsesTheWrongVariable` shows four more errors. No fix was attempted.

- `eval("var rate = 1")` in the function expression `rate`: the engine finds the function's name before the variable object.
- A function that calls `eval` can assign to the name of an enclosing function expression: `add_eval_variables` captures it without its `is_const` flag.
- A declaration in `eval` with the name of a `catch` parameter refers to that parameter.
- A non-strict function that calls `eval` and has no default values keeps one scope, so a computed key in a pattern sees the body's `var`.
