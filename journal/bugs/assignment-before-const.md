# An assignment before `const` threw a `TypeError`

Found by an independent test that compared the TypeScript runtime with Node.js, where `rate = 2; const rate = 1;` throws a `ReferenceError`.
The bundler rejects such an assignment, except in the source of `eval` or `new Function`.

The engine compiles every assignment to a constant to a `TypeError`. `quickjs/constant.go` inserts a read before it, which throws while the constant is uninitialized.
It costs one lookup per assignment at compile time.

Test: `TestAssignmentBeforeConstThrowsAReferenceError`. See also the [comparison with Node.js](block-function-before-let.md#check).

## Open

Inside `with` the parser emits `scope_make_ref` (`TestKnownIssueAssignmentBeforeConstThrowsATypeError`). A read before that instruction was built, and gave the right error.
It was dropped because it breaks valid code: if the object has an accessor of that name, the assignment also calls its getter.

**Since removed.** Now [all code is strict and `eval` throws](../unsupported-javascript.md), so the open cases cannot be written, and their tests are gone.
