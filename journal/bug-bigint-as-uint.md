# `BigInt.asUintN` returned negative values

Found by an independent test that compared the TypeScript runtime with Node.js.
`BigInt.asUintN(64, -1n)` was `-1n`: `js_bigint_asUintN` can return the signed value.

Open. A wrapper that adds 2 ** bits to a negative result passes the comparison with a bit mask, but has had no independent test and is not merged.

Test: `TestKnownIssueAsUintNIsNegative`.
