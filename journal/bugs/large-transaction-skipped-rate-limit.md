# A mutation above the transaction limit had no rate limit

- **Found by** a review of [a similar bug](large-result-skipped-rate-limit.md).
- **Cause.** The size of a transaction is known only after the run. Its error was a refusal, whose commit writes no key, and so dropped the charge.
- **Fix.** Any refusal after a charged run is confirmed by a run at a fresh stamp, since its reads may be too large to validate. The next attempt skips the function, and commits the error with the charge.
- **Cost.** Such a call can run twice. If those runs outlast its timeout, the error is stored without the charge, as before; the function's next calls then start at a fresh stamp.
- **Test.** `TestMutationThatExceedsTheTransactionLimitIsCharged`.
