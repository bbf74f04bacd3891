# A subscription without a first result could wait 3 s for its stale notice

- **Found by** a review of the code (lost-regions.md).
- **Symptom.** No result and no `stale` within 2 s while timestamps were slow.
- **Cause.** The waits for an earlier timestamp request, for its own, for validation and for the query were each timed from their own start, or not at all.
- **Fix.** Each of those queues compares the time since the subscription began.
- **Cost.** The staleness monitor also visits the subscriptions that wait for a timestamp.
- **Tests.** `TestSubscriptionWithoutAResultIsStaleWithinTheDeadline` and `TestLargeArgumentsDelayNoOtherSubscription` in `internal/server/scheduler`.
