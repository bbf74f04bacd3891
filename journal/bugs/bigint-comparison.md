# A comparison of a negative bigint and a negative float was reversed

Found by an independent test that compared the TypeScript runtime with Node.js.
`-500n < -99.5` was false: `js_bigint_float64_cmp` ignores the sign when the exponents differ.

The interpreter has no hook for an operator, so the [rewrite of the parser's output](loop-closure.md) replaces `<`, `<=`, `>` and `>=` with a call
(`quickjs/comparison.go`), unless the right operand is a 32-bit integer literal. The call converts the operands to primitives, and negates and swaps
a bigint and a negative float. An inline check of the types would miss an object whose `valueOf` returns a bigint.
The first version was an ordinary native function, with which an empty counting loop took 3.6 times as long. The call handler of a class needs no frame.

Cost: an independent test measured that a tight loop which compares with a variable, such as `index < count`, takes about twice as long as at 9c81c87.
One of 50 million iterations took 3.2 to 3.9 s, and now times out. Filtering, sorting and mapping 40,000 objects showed no difference.

Tests: `TestComparisonsFollowTheOrderOfValues`, `TestComparisonConvertsEachOperandOnceFromLeftToRight`.
