# Valid filters were refused, some only for certain data

- **Found by** an independent test of the [checks of filters](../filter-operators.md), which caused it. No release had it.
- **Symptom.** `q.eq(role, "admin")` failed once `role` equalled the name of a field. `(depot && isNorth(q)) || all`, `by[view] || fail()`, `Boolean(a || b)` and `fields[name] ?? null` failed although they have one meaning.
- **Cause.** The check of `||` and `??` saw only the instructions next to the operator, and the check of names did not look at the rows.
- **Fix.** Both use what the code and the rows show: see [forms with one meaning](../filter-operators.md#forms-with-one-meaning). [Some forms remain](../filter-operators.md#what-remains).
- **Cost.** A mistaken `q.eq(name, value)` now succeeds while it selects the rows that it was meant to, and if `value` equals `name`.
- **Tests.** `TestDefaultThatIsConstantOrOnlyTestedIsAccepted`, `TestConstantThatEqualsTheNameOfAFieldIsAccepted` and `TestAlternativeThatResemblesAConstantFailsTheRun`.
