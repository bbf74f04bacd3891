# A mutation of the oldest rows of an expiring table never ended

- **Found by** an independent test of the admitted limits. With 2,000 rows expiring each second, a mutation that patched the oldest 500 got `unavailable` after 10 s, which clients retry without end.
- **Cause.** A mutation commits only before the first expiry among the rows that it read, and each retry reads rows that are as close to theirs.
- **Fix.** It now gets a final `function_timeout` that names the cause, once at least three attempts, and most of its failed ones, were too late, over a third of its remaining time. The error is stored like any refusal, so no
  other attempt commits, and it counts against a rate limit. The attempt of a job fails with it too. The script now ends after 3.4 s.
- **Rejected.** Running the retry at a future timestamp, or hiding the rows that are about to expire. The commit would then have to fall between two expiries, 0.5 ms apart, to be serializable.
- **Cost.** A mutation that would have committed by chance after more than 3 s of late attempts now fails.
- **Slow runs.** Three attempts that each take over a third of the timeout never fit into one call, so such a mutation stayed retryable. The server now keeps the counts of a call that times out for five minutes, and a retry of the request or the job continues them.
  The attempt that stores the error gets a second beyond the deadline. Deciding after one slow attempt was rejected, since an overload would then fail healthy mutations.
- **A regression,** found by an independent test of the fix. A pause of 4.5 s supplied the third of the timeout, so three late attempts around it ended a healthy mutation: 6 of 928 with a paused server, and 7 of 820 with paused storage.
  An attempt now counts for at most a sixteenth of the required time. The same script then had 0 of 2,042 and 0 of 2,183. A mutation with runs of over half its timeout thus needs 16 calls.
- **Test.** `TestMutationOfTheOldestExpiringRowGetsAFinalError`, `TestSlowMutationThatIsAlwaysLateGetsAFinalErrorInARetry`, `TestMutationThatIsLateAFewTimesCommits`, `TestPauseDoesNotEndAMutationThatIsLateAFewTimes`, `TestMutationThatIsLateOnceInEachOutageGetsNoFinalError` and `TestAttemptOfAJobThatIsAlwaysLateFails`.
