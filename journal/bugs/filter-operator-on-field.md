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
- **Open:** These make the same calls as a valid program, so no rule at run time separates them. Each has a `TestKnownIssue...` in `refusal_test.go`.
  - `q.eq(name, value)` with a computed name, beside another `q.field()`, looks like `q.eq(role, "admin")` with a caller's argument.
  - `field ? q.eq(field, value) : false` looks like a test of whether a field was chosen, and `a || b` on ranges like a default range.
  - `chosenField ?? constant` is valid, but looks like a default for an absent value, and is refused at a row without that field.
- **Open, for its cost:** `===` through a variable or a helper function, if the field is also used correctly, or the value is not among the first 16.
- **Cost:** In CPU time on a shared machine, medians of five alternating runs: a query that filters one row went from 112 to 117 µs, and a scan of 500 rows showed no change beyond noise.
  With an unused field of distinct values, that scan went from 2.5 to 3.6 ms.
- **Test:** `TestQueryThatWouldIgnoreAConditionFailsTheRun`.

An independent test of this fix found valid filters that it refused or slowed. An unused field may now lead into an array, and rows are probed once for each combination of
falsy values (`TestUnusedFieldMayLeadIntoAnArray`, `TestFilterThatMemoizesFieldsIsNotCalledForEachRow`). The forms of `TestKnownIssueValidFilterIsRefused` stay refused. The checks
are kept, since an error is better than wrong rows.
