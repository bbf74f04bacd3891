# An attempt of a mutation took far longer than 10 s

**Found by** an independent test under overload, in which one took 28.6 s. That run was not repeated; 1,200 writers of contended rows gave hundreds of attempts of up to 13.5 s.

**Cause.** A deadline was checked only when a request got its turn.

| Wait | Fix | Test |
|---|---|---|
| In the queue of a key | Each transfer of the key fails the waiters with under 500 ms left | `TestWaiterOfAKeyIsAnsweredWithinTheTimeout` |
| Of a retry for a worker, behind its caller's other jobs | It ends at the deadline | `TestRetryWaitsForAWorkerOnlyUntilTheTimeout` |
| For a retry that is running | As for a first run, below | `TestRetryThatRunsPastTheTimeoutIsAnsweredAndDoesNotCommit` |

The same loads then had one answer each above 10.3 s, at 10.35 s, as measured by a client on the same saturated cores.

A read-and-patch of 100,000 rows, which [once took 98 s](../rows-and-go-api.md), took 1.0 to 2.2 s in three runs of `shapes --shapes large-transaction`.

**Cost.** A waiter of a key has 9.5 s.

## A run in progress

A run is not interrupted, and its time limit does not count waits for a CPU. It was awaited however long it took, since an earlier answer is retryable, and a function that times out that late would never get its final error.

**Fix.** The caller gets `unavailable` at the deadline, and the run commits no write. If it ends with a final error, that error is recorded as before. A run that is still in progress 1 s before its deadline
looks for the record of its request, so the next retry gets the final error.

**Cost.** One timer for each run. A retry that arrives while its earlier run still uses the caller's share of the processors may get `overloaded`. Three tests had relied on the late answer, and now wait for that run's end.

**Tests.** `TestFirstRunThatOutlastsTheTimeoutIsAnsweredAndDoesNotCommit`, `TestRetryGetsTheFinalErrorOfARunThatOutlastedItsTimeout`.
