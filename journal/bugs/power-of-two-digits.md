# 54 powers of two print with an extra digit (an assumption)

Found by an independent test that compared the TypeScript runtime with Node.js. `String(2 ** -24)` is `5.9604644775390625e-8` instead of `5.960464477539063e-8`.
Of the 2,098 powers of two, 54 differ. Each string parses to the same number, so only a stored or compared string shows it.
8,180 other numbers at every exponent, among them the neighbors of the powers of two, and 40,000 further ones print as in Node.js 20.

`js_dtoa` shortens the correctly rounded decimal until it no longer parses to the number. Below a power of two the gap between floats is half as wide,
so the nearest decimal of 16 digits can miss while the next one above still fits. The engine never tries that one.

| Option | Result |
|---|---|
| A hook in the engine | None: `JS_ToStringInternal` calls `js_dtoa` directly, and its tables only set the first precision to try |
| Defining `Xjs_dtoa` again with `go:linkname` | Built. The linker fails with `duplicated definition of symbol` |
| Defining it again in assembly, as `DUPOK` | Built. It links, and the engine keeps its own definition |
| A patched engine | Built: trying the next decimal above corrects 50 of the 54. A `replace` directive does not reach programs that import this module, so this repository would need a copy of the engine: 198,000 generated lines, 6 MB, for each platform |
| Replacing `Number.prototype.toString` and `String` | Not built. `+`, property keys, `join` and `JSON.stringify` would keep the long form, so one number would have two strings in one run |
| [Rewriting the parser's output](loop-closure.md) | Not built. It cannot reach the conversions inside built-in functions |
| The hooks that compiled code and classes call | Not built, after a reading of `js_dtoa` in libquickjs 0.14.0. Neither it nor its callers pass through one, so they reach only what rewritten code reaches |

The server's own encoder of plain data prints the shortest form. `TestPlainDataSerializesLikeStringify` compares it with the engine, and so failed for about one seed in 25, such as 15.
It now corrects exactly these 54 texts in the engine's output with the digits of `encoding/json`, and also compares every power of two.

Tests: that one, which fails if the count of 54 changes, and `TestTextOfEveryPowerOfTwoParsesToIt`.

**Now an assumption.** The [guarantees](../../docs/guarantees.md#assumptions) exclude it. The behavior is unchanged.
