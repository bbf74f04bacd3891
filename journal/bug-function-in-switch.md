# A function declared in one `case` is missing in another (open)

Found by the developer's comparison of 2,000 bundled programs with Node.js, of which one differed.
`switch (1) { case 0: function check() {} case 1: check(); }` throws a `ReferenceError`. It is correct when QuickJS gets its source.

esbuild turns a function in a block into a `let`, and moves it to the start of its own `case` only.

| Attempt, with esbuild 0.28.2, the newest release | Result |
|---|---|
| `KeepNames`, `MinifyIdentifiers`, the targets ES2021 and ESNext, the JavaScript loader, no bundling | It still throws with each |
| A direct `eval` in the `switch` | esbuild keeps the declaration, and the result is right. It reports no position for this construct, so inserting one would need a second TypeScript parser |
| Initializing the `let` early in the engine | Not built. The output is the same as for a `let` in the source, which must throw |

Test: `TestKnownIssueBundlerCausesAReferenceError`.
