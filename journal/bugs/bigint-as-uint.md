# `BigInt.asUintN` returned negative values

Found by an independent test that compared the TypeScript runtime with Node.js.
`BigInt.asUintN(64, -1n)` was `-1n`: `js_bigint_asUintN` can return the signed value.

The runtime now wraps it and adds 2 ** bits to a negative result. This reaches stored bundles. The cost, one more call, was not measured.

Test: `TestAsUintNEqualsABitMask`.
