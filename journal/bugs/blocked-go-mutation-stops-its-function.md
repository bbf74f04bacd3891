# A Go mutation that blocked stopped its function for all callers

- **Found by** a search for the mistake of [the blocked query](blocked-go-query-never-runs-again.md) elsewhere.
- **Symptom.** The caller got `unavailable` at its deadline, and retried. Each retry left another blocked run. With two such callers, every call of the function got `overloaded` until the server restarted.
- **Cause.** A blocked run counts as a long job, and a function gets only one more of those than half of the processors.
- **Fix.** The watchdog also watches the mutations of clients, and frees the processor of a run that is certainly blocked. A request with two abandoned runs on a server gets a final `function_timeout` at its next retry there.
  One run does not suffice, since its snapshot may be older than the request. Those runs are past their deadlines, so they commit nothing if they end.
- **Remaining.** Runs that loop keep their processors, and so do blocked runs beyond 1,024 of a function.
- **Cost.** Two uncontended locks for each run of a Go mutation; not measured.
- **Test.** `TestBlockedGoMutationGetsAFinalErrorAndStopsNoOtherCall`.
