# A function declared in one `case` was missing in another

Found by the developer's comparison of 2,000 bundled programs with Node.js, of which one differed.
`switch (1) { case 0: function check() {} case 1: check(); }` threw a `ReferenceError`. It is correct when QuickJS gets its source.

esbuild turns a function in a block into a `let`, and moves it to the start of its own `case` only.

| Attempt, with esbuild 0.28.2, the newest release | Result |
|---|---|
| `KeepNames`, `MinifyIdentifiers`, the targets ES2021 and ESNext, the JavaScript loader, no bundling | It still throws with each |
| A direct `eval` in the `switch` | esbuild keeps the declaration, and the result is right. It reports no position for this construct, so inserting one would need a second TypeScript parser |
| Initializing the `let` early in the engine | Not built. The output is the same as for a `let` in the source, which must throw |

## Fix

The source map tells the two kinds of `let` apart: in a declaration, the keyword `function` precedes the name. `switch.go` turns such a `let` at the start of
a `case` back into declarations of the same length. Stored bundles are unchanged, and so is the bundle of an app without this construct.

The source map of a minified dependency can make only some variables of a `let` look like declarations. The result then does not parse, and the whole module stays as esbuild wrote it.

An independent test showed that the first version changed the text of a template literal in such a dependency, since it took a substitution for a name. A name is now only an identifier.

It costs one scan of each module's lines in a build, and for a module with this construct, one parse of its code and of its source map.

Of 3,000 generated functions with this construct, in `.ts`, `.mjs` and `.cjs` files, 2,588 differed from Node.js 20 before the fix, and none after it.

Tests: `TestFunctionOfOneCaseIsInitializedInTheOthers`, `TestTemplateThatResemblesASwitchFunctionKeepsItsText` and `TestMinifiedSwitchFunctionWithASourceMapLoads`.
