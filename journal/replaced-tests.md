# Replaced tests

Tests that asserted a mechanism which no longer exists, or that were wrong, and what replaced them.

## The pool and the scheduler

| Test | Why | Now |
|---|---|---|
| `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd` | It was written for two herd workers. The pool gives a herd half of the processors | Four processors; the same herd, writes and bound |
| `TestWritesThatInvalidateVeryManyQueriesArePaced` | A query no longer runs twice in a pass | At most 3 pushes instead of 6 |
| `TestCommitBetweenSnapshotAndRegistration` | Its run of 5 s ended at the instant of a staleness check, which could rightly put `stale` between the two results | The run takes 5.125 s; the same assertion |
| `TestSubscriptionsAreStaleWhileStampsAreLate` | Its probes and the staleness checks fell on one instant | The oracle recovers to 1 µs instead of 0 |
| `TestSlowQueryIsThrottledButMeetsThePushDeadline` | It read the sink's results without their lock | It counts the function's runs, with the same tolerance |
| `TestLoopingQueriesDoNotDelayHealthyOnes` | One caller's ten loops now share a processor, and had not all timed out within 10 s | 500 writes instead of 200, each with the same bound |
| The stand-ins for a mutation in the tests of `batch` and `scheduler` | `IsOverdue` now means that a job skipped admission | They refuse by their wait, as a mutation does |
| The simulation's `overload` | Its 90 shared queries coalesced, and computing used no processor, so nothing was overloaded | Functions share the processors, and 100 distinct subscriptions arrive each second. A refusal is still required |
