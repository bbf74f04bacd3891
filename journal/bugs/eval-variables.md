# Functions that call `eval` used the wrong variable

Found by the developer's [comparison with Node.js](block-function-before-let.md#check).

| Error | Cause | Fix |
|---|---|---|
| `eval("var rate = 1"); eval("var rate")` left `undefined` | The engine defines the property of the variable object unconditionally | `quickjs/evalvariable.go` tests for it first |
| In the expression `function rate(rate) { eval(""); }`, `rate` was the function, also in strict mode. A default value that named the function hid a `var rate` likewise | The engine adds a variable for the function's name last, and finds it first | No such variable if the name is redeclared in the same scope. With default values, the body gets its own scope |
| In `function (arguments) { eval(""); }`, `arguments` was the arguments object | The same | No arguments object if a parameter has the name |
| The name of a function expression hid `eval("var rate = 1")`, and a nested function that calls `eval` could assign to it | The engine declares the name inside the function, and `add_eval_variables` captures it without its `is_const` flag | `quickjs/functionname.go` declares it in a scope around a function that contains `eval` |
| In a non-strict function with `eval` and no default values, a computed key in a pattern saw the body's `var` | Such a function kept one scope | The body gets its own scope if a key reads a variable or has a closure |

The first fix costs one property test per `var` in a direct `eval`.

For the last two, 20,150 generated programs were compared with Node.js 20. 585 differed before and 79 after, each of which also differed before. The ten shortest of two of the four runs show the last two errors below,
or a rule in which [Node.js departs from the language](block-function-before-let.md#check).

Test: `TestScopesOfDeclarationsOutsideStrictMode`.

## Open

- A declaration in `eval` with the name of a `catch` parameter refers to that parameter (`TestKnownIssueEvalUsesTheWrongVariable`).
  An attempt skipped `catch` parameters in `findEvalTarget` and stored declared functions itself. Of 1,077 programs with such a `catch`, 792 differed from Node.js before and 580 after.
  The engine's check for a conflicting `let` also stops at the parameter, and so does the assignment of a function in a block,
  whose variable then was `undefined` instead of missing. That turned an error into a wrong value, so the attempt was dropped.
- With a computed key and no default values, what `eval` declares shares the scope of the parameters (the same test). `addEvalScope` needs a scope around
  that of the body, which then has index 1, and `js_create_function` links only scopes from index 2 to their parents.
- Strict code that assigns to the name of an enclosing non-strict function expression gets no `TypeError`, also without `eval`
  (`TestKnownIssueAssignmentToAFunctionNameIsIgnored`). `add_func_var` uses the mode of the function, not that of the assignment. No fix was attempted.

**Since removed.** Now [all code is strict and `eval` throws](../unsupported-javascript.md), so the open cases cannot be written, and their tests are gone.
