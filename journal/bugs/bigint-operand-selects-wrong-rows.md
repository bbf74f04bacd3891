# A bigint in a filter expression selected wrong rows

- **Found by** an independent test of filters.
- **Symptom.** `q.gt(q.field("rate"), BigInt("2"))` selected every row, and `q.eq` none. So did a function or a symbol as an operand. The types reject those, but a deploy does not check types.
- **Cause.** A type that the order of values lacks had the rank -1, and so sorted below everything.
- **Fix.** Comparing such a value with one of another type fails the run, as it does in a range.
- **Test.** `TestOperandThatNoRowCanHoldFailsTheRun`.
