# Slow jobs on one row delay the writes of clients to it

**Found by** an independent test of jobs, in which a write took 8 s.

**Symptom.** Go jobs that are due together increment one row, and a client increments it too. One server and one storage node share three cores; one run each.

| Jobs | Slowest write of the client | All jobs committed after |
|---|---|---|
| 20 of 100 ms | 4.7 s | 5.1 s |
| 80 of 100 ms | `unavailable` after 10 s | 36.8 s |
| 400 of 50 ms | `unavailable` after 10 s | 129 were left after 57 s |

**Cause**, read from the code. Up to 128 jobs are in progress, each in a transaction of its own. Storage grants the row to the oldest, so a new write waits for all of them.
It refuses a reservation after 500 ms, and that job then runs unprotected and conflicts. Those runs take the processors from the one that can commit.

**Fix.** Jobs that conflict take [turns](../contended-mutations.md#turns-and-predictions) on their server, so only one is in storage's queue.

**Rejected.** A lower priority for jobs would let the clients of a hot row starve them. Fewer concurrent jobs would let one row delay the jobs of all others.

**Tests.** `TestWriteDoesNotWaitForAllSlowJobsOfItsRow`, `TestSlowTransactionsOfOneRowRunAtMostTwice`.
