# A closure in a loop sees the next iteration's variable

Found by an independent test that compared the TypeScript runtime with Node.js.
QuickJS emits `leave_scope` before a `for` loop's `continue` label, and none on the path of an exception.

Open. libquickjs v0.14.0 is the newest version. No fix was tried. An untested design rewrites the bytecode between
`js_parse_program` and `js_create_function`, where labels are symbolic and source positions are instructions: move `leave_scope` after that label, and also emit it on entry to a scope.

Test: `TestKnownIssueLoopClosureSeesTheNextIteration`.
