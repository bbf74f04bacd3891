# A comparison of a negative bigint and a negative float is reversed

Found by an independent test that compared the TypeScript runtime with Node.js.
`-500n < -99.5` is false: `js_bigint_float64_cmp` ignores the sign when the exponents differ.

Open. libquickjs v0.14.0 is the newest version. No fix was tried. An untested design rewrites the bytecode between
`js_parse_program` and `js_create_function`, where labels are symbolic and source positions are instructions: call a function that negates and swaps such operands.

Test: `TestKnownIssueNegativeBigIntComparisonIsReversed`.
