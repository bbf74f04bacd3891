# `||` on stored conditions, and a field name from data, selected wrong rows

- **Found by:** an independent test of the [analysis of filters](../filter-operators.md).
- **Symptom:** `by.a || by.b`, `(hasA && a) || (hasB && b)` and `q.eq(args.name, "north")` selected wrong rows without an error. `helper(q) || true`, and a range function that builds a narrower range and returns
  the wider one, were refused although valid.
- **Cause:** Only an operand that could be nothing but an expression was checked, since each of the others has a valid twin.
- **Fix:** [A program with two meanings fails](../filter-operators.md#programs-with-two-meanings), and the error names both spellings. [Some forms remain](../filter-operators.md#what-remains). A literal default and a range that the function can return have one meaning, and are accepted.
- **Cost:** `condition || fallback` must become `condition ?? fallback`. Each `||` whose result is kept takes up to 80 ns more.
- **Test:** `TestAmbiguousExpressionFailsTheRunWhereverItsOperandsWereStored` and `TestExpressionWithOneMeaningIsAccepted`.
