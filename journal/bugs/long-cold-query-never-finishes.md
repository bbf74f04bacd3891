# A query with over 10 s of storage reads got neither a result nor an error

- **Found by** an independent test of the subscription server.
- **Symptom.** With a cache of 256 KiB, a subscription of 12,000 serial reads got only `stale` in 90 s.
- **Cause.** The read timeout ran from the start of the run. It looked like an outage, so the run began again, and kept only what the cache held.
- **Fix.** Each answer of storage restarts the timeout while the query has a subscriber. The same subscription got its result after 54 s. A run that outlasts
  its snapshot gets `limit_exceeded`.
- **Cost.** Such a run keeps its VM until it ends, or for 10 s after its last subscriber leaves.
- **Tests.** `TestRunContinuesWhileStorageAnswersAndItHasASubscriber` in `internal/server/scheduler`.
