# `for await` does not await `return()`

Found by an independent test that compared the TypeScript runtime with Node.js.
`js_parse_for_in_of` and `emit_break` emit the synchronous `iterator_close` for async iterators too.

Open. libquickjs v0.14.0 is the newest version. No fix was tried. An untested design rewrites the bytecode between
`js_parse_program` and `js_create_function`, where labels are symbolic and source positions are instructions: await `return()` on each exit, with a handler for exceptions.

Test: `TestKnownIssueForAwaitDoesNotAwaitReturn`.
