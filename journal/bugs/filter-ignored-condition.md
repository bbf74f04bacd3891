# A filter expression or a range silently dropped a condition

- **Found by:** a trial of the TypeScript API by a new user, and an independent test of the clients.
- **Symptom:** `q.eq(...) && q.eq(...)` ignored its first condition and `||` its second. `q.eq("state", "open")` compared two constants. An array or a
  function in `and` and `or` was true, `not` ignored a second argument, and a range ignored a condition whose result was not assigned.
- **Cause:** A condition is an object, which JavaScript takes as true, and nothing checked operands.
- **Fix:** Each fails the run. To find the operators, the runtime calls the predicate again with false for the conditions that it left unused, and
  then for those that it used. A correct predicate gives the same expression in the first case, and no other condition in the second.
- **Rejected:** Refusing every unused condition would refuse a predicate that builds two and chooses one, and would miss `||`.
- **Cost:** One or two more calls of the predicate in each run, not for each row.
- **Corrections,** after an independent review: The first version refused `q.eq(argument, "all")` if the caller's argument named a field, and any range that was built
  but not chosen. The name must now be a literal, unless the filter has no `q.field`, and an unused range is refused only if it could have been
  added to the result. Most operators on a field fail at the conversion; [filter-operator-on-field.md](filter-operator-on-field.md) has the others.
- **Replaced:** Most of these probes refused valid programs, and gave way to [an analysis of the code](../filter-operators.md).
- **Test:** `TestQueryThatWouldIgnoreAConditionFailsTheRun`.
