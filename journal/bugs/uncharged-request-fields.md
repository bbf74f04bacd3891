# One socket held gigabytes outside the memory budget

**Found by** an independent test of the gateway.

**Cause.** A call was charged for its arguments, but kept its whole request, whose other fields had no bound.

**Fix.** Decoding drops the fields of other line types, and shortens a hash or request id that is too long to be valid. The function's name is charged.

**Cost.** None.

**Test.** `TestRequestKeepsNoMoreThanItIsChargedFor`.
