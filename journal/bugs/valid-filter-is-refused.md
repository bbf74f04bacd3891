# Valid filters were refused, some only for certain data

- **Found by** an independent test of the [checks of filters](../filter-operators.md), which caused it. No release had it.
- **Symptom.** `q.eq(role, "admin")` failed once `role` equalled the name of a field. `(depot && isNorth(q)) || all`, `by[view] || fail()`, `Boolean(a || b)` and `fields[name] ?? null` failed although they have one meaning.
- **Cause.** The check of `||` and `??` saw only the instructions next to the operator, and the check of names did not look at the rows.
- **Fix.** Both use what the code and the rows show: see [forms with one meaning](../filter-operators.md#forms-with-one-meaning). [Some forms remain](../filter-operators.md#what-remains).
- **Cost.** A mistaken `q.eq(name, value)` now succeeds while it selects the rows that it was meant to, and if `value` equals `name`.
- **Tests.** `TestDefaultThatIsConstantOrOnlyTestedIsAccepted`, `TestConstantThatEqualsTheNameOfAFieldIsAccepted` and `TestAlternativeThatResemblesAConstantFailsTheRun`.

## Regression

An independent test of that fix found three mistakes that had been refused, and now selected wrong rows. A wrong answer is worse than a refusal, so those three rules are undone.

| Mistake | Valid twin, which is refused again |
|---|---|
| `const truck = by.truck ?? null`, and then `q.or(truck === null, ...)` | `const field = fields[name] ?? null` before a test of `field`, at a row without that field |
| `by.a \|\| SHOW_ALL`, or a function that returns `true` or throws, meant as `q.or` | `(depot && a) \|\| MATCH_ALL` |
| `q.eq(name, "x")`, where `name` is that of an array or object field | `q.eq(role, "admin")`, where `role` is |

Five cases of `TestDefaultThatIsConstantOrOnlyTestedIsAccepted` are expected failures again. The mistakes are in `TestAlternativeThatResemblesAConstantFailsTheRun` and `TestNameOfAnArrayFieldWithoutTheBuilderFailsTheRun`.
