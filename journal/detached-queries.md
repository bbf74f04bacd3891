# Keeping the queries of a lost socket

## Problem

After a reset of all sockets at 70% load, a server removed, ran and registered every query again, although it had held each a moment before. The resumes took 12 to 18 s ([overload.md](overload.md)).

## Options

| Option | Verdict |
|---|---|
| Remove the closed subscriptions later | No new state, but their queries keep running for nobody, beyond the limits of their caller. Rejected by argument |
| Keep a query until its first change | By the workload's rates, about half of the queries change within 3 s, and would be removed and registered again. Rejected by argument |
| **Keep it in the index, and refresh it only for a new member** (chosen) | An unchanged query needs a label, and a changed query a patch or a run |

A *detached* query is like one that waits for a worker: commits mark it as before, and the refresh for its next member checks the marks, the code and the time. So the argument for exact labels is unchanged.
`TestRandomHistoriesWithDetachedQueries` checks every result against the store.

- Only a socket that ends without a close frame detaches its queries. A client that moves sends one, so a server that sheds clients frees their memory at once.
- A query that is running, has failed or has a minimum interval is removed as before.
- Detached queries are charged to no caller, and so refuse nobody. They may take what clients leave free of `--client-memory`, which is checked every 100 ms, and last 20 s.

## Result

`chaos --scale 0.05 --faults busy-reset-sockets --hold 3s`, with four servers and three storage nodes on 3 cores. Three clusters ran side by side on 32 EPYC cores, alternately with each commit. The later commit also has
other changes. No finished run had a violation. The first three clusters of 135b38f5 timed out, while their cores waited 1,637 s for the host.

| | 135b38f5 | With detached queries |
|---|---|---|
| Resume p99, s | 15.5, 14.2, 18.0, 18.1, 15.1, 12.1 | 7.8, 3.7, 5.4, 10.0, 4.9, 7.5, 4.7, 5.1, 4.3 |
| Time to normal latency, s | 23, 19, **over 30, over 30**, 24, **over 30** | 21, 10, 13, **over 30**, 18, 23, 14, 12, 11 |
| Slowest answer, s | 24, 20, 40, 35, 24, 49 | 22, 10, 18, 30, 19, 27, 13, 12, 11 |
| Dials of 17,000 clients, thousands | 25, 18, 31, 47, 23, 30 | 30, 20, 43, 35, 22, 41, 25, 26, 18 |

On 3 cores of a busy Xeon, this change by itself gave a resume p99 of 5.2 s and a time to normal of 24 s, in one run. Three runs without it had 27, 14 and 17 s, and over 30, over 30 and 17 s.
Four with later changes had 3.3 to 5.5 s, and 30, 5, over 30 and over 30 s; the last of them had a backlog before the reset.

At the fleet's size, a server relabeled up to 133,000 detached queries a second, and latency was normal 6 s after the reset, in one run.

## What stands in the way

The reconnects take more than the 30% of the processors that are spare, so mutations queue for those seconds, and drain with that 30%. The slowest answer takes about as long as the whole backlog.
`TestKnownIssueMassReconnectLeavesABacklogOfMutations` shows it. What remains of a reconnect is mostly its handshakes and its writes.

Longer turns for mutations only move the wait. In that test's model, with refused mutations retried after a second and the load continued:

| Turn of mutations | Refusals | Last resume, s | Time to normal latency, s |
|---|---|---|---|
| 2 ms, as it is | 13,494 | 16.0 | 26.4 |
| 4 ms | 1,079 | 24.0 | 26.4 |
| 8 ms | 0 | 26.7 | 26.7 |

The last row would pass the test, but it leaves subscriptions stale for 11 s longer, and ends the backlog no sooner. No order of the jobs can: the time is the work of the reconnects, divided by the spare processors.
