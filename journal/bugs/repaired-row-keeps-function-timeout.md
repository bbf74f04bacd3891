# A new call of a Go query got an old timeout after its row had been repaired

- **Found by** an independent test of the [fix for blocked Go queries](blocked-go-query-never-runs-again.md), which caused it. No release had it.
- **Symptom.** A client polled a query that blocked on its row, and a mutation repaired the row. New calls still got the final error `function_timeout`, without a run: for 9.6 s after 20 s of polling, and longer after more.
- **Cause.** A refresh that must not start a run reported the failure of the last abandoned run, although its snapshot was newer. A new query has no read set that would show the repair, so only the timed retry ended that.
- **Fix.** The old failure is reported only at the timestamp of its run. At any other, a single call gets the retryable `overloaded`, a new subscriber is stale, and one that has the error keeps it until the next run.
  The first 16 abandoned runs do not delay the first attempt of a new query, so after a short incident the first call succeeds. The bounds of 128 runs and two loops still apply.
- **Beside a subscriber,** as another independent test showed, calls were still refused for up to 80 s: the subscriber kept the failed query, so no call was a new query. A caller that joins after the last abandoned run now
  gets the same allowance, and its result also reaches the subscriber. A subscriber alone still waits 5 s for each abandoned run, those of earlier callers included (`TestKnownIssueRepairedGoQueryWithoutAResultRecoversLate`).
  Each retry leaves a goroutine, so one every 10 s would use up the function's 128 runs within about half an hour, and then none could follow a repair. No fix of that wait was attempted.
- **Rejected.** A run for every new call: one polling client would use up the 128 runs within a quarter of an hour. The read set of the abandoned run would be exact, but needs a lock in every table call.
- **Cost.** Polling leaves up to 16 more blocked goroutines for each set of arguments and claims, so a function reaches its 128 sooner. Beyond those 16, calls get `overloaded` for up to 5 s for each further run, even after a repair.
- **Test.** `TestSingleQueryRunsAfterACommitHasEndedTheCauseOfBlockedRuns` and `TestSingleQueryThatCannotRunGetsARetryableError`. Two older tests expected `function_timeout` without a run, and now expect `overloaded`.
