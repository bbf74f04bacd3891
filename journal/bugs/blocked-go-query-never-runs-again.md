# A Go query that blocked never ran again

- **Found by** an independent test of the admitted limits of Go functions.
- **Symptom.** A query blocked on one value of its row, without a table call. After the next commit its subscribers stayed stale for good, and one-shot calls got no result.
- **Cause.** A query has one run at a time, and the time limit of a Go function acted only in a table call.
- **Fix.** The check that abandons the run of a job moved to package `watchdog`, and now also watches the Go runs of queries, of the Go subqueries of a TypeScript query, and at a group's barrier. A second
  after the limit, the refresh fails with `function_timeout`. The run keeps its worker, and its outcome is ignored. A run that is certainly blocked gives up its processor, unless it has reserved memory.
- **Rejected.** The usual retries alone: each would leave one more goroutine, and one looping query would take half of the cores within two minutes, and then stop its function for all arguments. So a query with an
  abandoned run is retried after a commit to its last read set or a deploy. Otherwise it is retried after 5 s for each of its abandoned runs, and not while one of its function computes. Its retries stop while the function has 128 abandoned
  runs, or two that compute (one, below four processors). The read set of the abandoned run would be a better trigger, but reading it needs a lock in every table call.
- **Two gaps,** found by an independent test of the fix. A first run that looped has no read set, so no commit caused its retry; it now gets the timed one. And the abandoned runs were part of the query, which ends with its
  last subscriber, so three single calls left three loops and stopped the function. The function now keeps them, by arguments and claims, until they end or a later run succeeds. A new caller thus [got the error without a run](repaired-row-keeps-function-timeout.md).
- **Remaining.** Go cannot stop a goroutine, so a query that has reached those bounds keeps its error until such a run ends or the server restarts.
- **Tried** for fewer than four processors: allowing a retry beside one looping run. It never starts, since the pool caps the long jobs of a caller at half of the processors. Lifting that cap would let a second loop take the
  last core of two, and so trade the error of one query for the latency of all.
- **Cost.** Two uncontended locks for each run of a Go query; not measured.
- **Test.** `TestBlockedGoQueryRunsAgain`, and the other tests of internal/server/scheduler/abandonment_test.go. `TestKnownIssueLoopingGoQueryIsNotRetried` is expected to fail.
