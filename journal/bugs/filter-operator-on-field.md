# Filters that the check missed gave wrong rows

- **Found by:** an independent review of [the check for ignored conditions](filter-ignored-condition.md).
- **Symptom:** `q.eq("status", "open")` on several lines, in a helper function or destructured; `q.field("priority") ?? 0` and `|| 0`; `!==` on a field
  in a variable or a helper function; and `&&` between two whole ranges. None failed, and each selected wrong rows.
- **Cause:** The check searched only the predicate's own source for exact text, and its probes did not compare constants.
- **Fix:**
  - For a comparison of two constants whose first names a field, the server reads the source at the position of that call, in whichever function it is.
  - An expression must not change when `q.field()` returns the values of a row. The runtime tests that only after a sign: a field that is unused, or that
    is replaced when it is undefined. A program whose default never applies keeps running.
  - A range function that leaves a range unused is called again with false for that range, and must still return a range.
- **Rejected:**
  - A probe for every row of a filter with an unused field made a scan of 500 rows about ten times slower, and valid predicates have unused fields. It now covers 16 distinct values.
  - A separate probe with undefined fields for every filter; the probe for `a || b` now does both.
  - Letting `q.field()` return the row's value would make the operators work, but silently change `byName[name] ?? q.field("id")`.
- **Left open:** Four wrong forms that make the same calls as a valid program, so that no rule at run time separates them.
- **Cost:** In CPU time on a shared machine, medians of five alternating runs: a query that filters one row went from 112 to 117 µs, and a scan of 500 rows showed no change beyond noise.
  With an unused field of distinct values, that scan went from 2.5 to 3.6 ms.
- **Test:** `TestQueryThatWouldIgnoreAConditionFailsTheRun`.

An independent test of this fix found valid filters that it refused or slowed. An unused field may now lead into an array, and rows are probed once for each combination of
falsy values (`TestUnusedFieldMayLeadIntoAnArray`, `TestFilterThatMemoizesFieldsIsNotCalledForEachRow`). [An analysis of the code](../filter-operators.md) has since replaced these checks.
