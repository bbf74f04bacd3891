# A labeled function caused a `SyntaxError`

Found by an independent test that compared 36,000 non-strict functions with Node.js. `label: function rate() {} var rate;` threw, as in 9c81c87.
`function (rate, read = () => rate) { var rate; label: function rate() {} }` ran in 9c81c87, and threw in the second parse that [the fix of default values](default-parameter.md) added.

## Cause

The parser treats a labeled function at the top level of a body as one in a block. So it is lexical, and conflicts with a `var` or function of that name.

## Fix

A first attempt turned the lexical variable into a `var` after the parse. That removed the regression, but not the errors of the first parse.

`quickjs/label.go` inserts a semicolon after the label, which nothing can jump to. A scan of the text finds the candidates. A parse of a copy in which each has
a unique name tells labels from strings, object literals and conditional expressions. That costs one more parse of a non-strict source with a named function after a colon,
and shifts the rest of the label's line by one column in stack traces. A line comment that ends in `: function` can make the copy invalid. A second copy then renames only the functions whose name is on the line of their keyword; any others stay lexical.

The false error had hidden that the parser accepts some invalid declarations, so a few generated programs that Node.js rejects began to run. `quickjs/redeclaration.go` now rejects,
outside modules, a `let` that conflicts with a pattern, with a repeated `var` or with a function of an `eval`, and a class named `arguments` or `eval`.

Test: `TestScopesOfDeclarationsOutsideStrictMode`. See also the [comparison with Node.js](block-function-before-let.md#check).
