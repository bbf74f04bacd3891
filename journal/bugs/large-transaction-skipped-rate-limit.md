# A mutation above the transaction limit had no rate limit

- **Found by** a review of [a similar bug](large-result-skipped-rate-limit.md).
- **Cause.** The size of a transaction is known only after the run. Its error was a refusal, whose commit writes no key, and so dropped the charge.
- **Fix.** Any refusal after a charged run is confirmed by a run at a fresh stamp, since its reads may be too large to validate. The next attempt skips the function, and commits the error with the charge.
- **Cost.** Such a call can run twice.
- **Slow runs.** The first fix stored the error without the charge if the runs had outlasted the timeout. The attempt that stores both now gets a second beyond the deadline. If that run was not at a fresh stamp, nothing is
  stored, as for any run that outlasts its timeout, and the function's next calls start at a fresh stamp.
- **Test.** `TestMutationThatExceedsTheTransactionLimitIsCharged` and `TestOversizedMutationThatOutlastsItsTimeoutIsCharged`.
