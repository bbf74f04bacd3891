# The alternatives

## Problem

readset should carry 1.25 times the load per core of what a team would build instead. The only baseline was a throw-away
PostgreSQL service on a lighter workload, at 15,500 subscriptions per core. We expected a tuned one to land near that. That
guess was wrong: it carries about 34,000, and readset 20,100.

## Design

One service runs over either database and speaks the client protocol, so the generator, client and checker are unchanged.
The checker needs commit timestamps. etcd has revisions. In PostgreSQL a transaction cannot read its own commit LSN, so it
emits a token with `pg_logical_emit_message`, and the reply waits until the token appears in the decoded stream.

A decoded commit is not yet visible while it waits for a standby. Each round compares the decoded transaction ids with
`pg_current_snapshot()`, and re-runs only for the visible prefix.

Prepared statements, pipelining, one statement per batch of queries, `GOGC=400` and `GOMAXPROCS=4` were there from the start,
so their own gains are unknown.

## Tuning

Each figure is one run: claim-to-board p99 in ms, then subscriptions per core. "Busy" is a shared 32-core machine at a load
average near 100, where only the CPU figures of simultaneous runs are comparable.

| Change | Scale, machine | Before | After |
|---|---|---|---|
| PostgreSQL, rounds of 2 ms to 10 ms | 0.01, quiet | 11; 10,100 | 17; 16,200 |
| 10 ms to 25 ms (chosen) | 0.05, quiet | 34; 29,200 | 34; 32,000 |
| 25 ms to 40 ms. Rejected: the p99 of all deliveries rises from 67 to 100 ms | 0.05, quiet | 34; 32,000 | 49; 33,000 |
| 8 reader connections to 2. No gain | 0.01, busy | 15,800 | 15,700 |
| Hash indexes for lookups by id, `EXPLAIN ANALYZE` of one roster | 0.02, busy | 107 us | 64-82 us |
| The same, stops of one route | 0.02, busy | 48-53 us | 37-38 us |
| `= any(trucks)` instead of a join. Rejected: slower than the hash index, and unordered | 0.02, busy | 107 us | 87-89 us |
| etcd 3.4.16, conda-forge's newest, to 3.7.4 built from its Go module | 0.01, busy | 8,900 | 9,600 |
| etcd, rows by id from a cache that the watch fills | 0.01, quiet | 25; 5,700 | 24; 8,200 |
| etcd, rounds of 10 ms to 25 ms | 0.05, quiet | 44; 15,500 | 40; 21,700 |

Without the row cache, etcd reads 50 keys for each roster. With it, the service has rebuilt a small part of readset.

## Side by side

| Scale | readset | PostgreSQL | etcd |
|---|---|---|---|
| First machine, b08170d | | | |
| 0.01 | 20; 6,500 | see above | see above |
| 0.05 | 48; 18,100 | 34; 32,000 | 40; 21,700 |
| 0.1 | 55; 16,500 (14 s of host wait) | 62; 28,800 (3 violations) | |
| 0.2 | | 158; 25,800 (6 violations) | |
| Second machine, 596499b | | | |
| 0.01 | 21; 6,700 | 34; 19,500 | 36; 12,100 |
| 0.05 | 43; 20,100, 44; 20,000, 43; 20,400 | 35; 33,900, 33; 36,000, 46; 33,200 | 52; 17,100 |
| 0.1 | discarded | 38; 34,500 | void |

Two runs were discarded because their virtual CPUs waited for the host: PostgreSQL at 0.1 with 10 ms rounds (173 s; 54;
22,700), and readset at 0.1 (41 s; 63; 16,400). readset's runs at 0.05 waited 4 to 6 s of about 440 CPU seconds, and
PostgreSQL's 0.3 s.

At 0.05, 1.6 of the 2.0 cores between readset and PostgreSQL are in the subscription servers. That understates the gap in
storage, since PostgreSQL's 1.6 cores also run all queries. We did not profile the difference. The candidates are what the
service leaves out: a replicated request record for each mutation, read-set tracking, a multi-version cache, and 400 Raft
groups instead of one log. It also commits all checkpoints of a round as one transaction.

## What the checker found

- **PostgreSQL results run ahead of their labels.** With every result checked, 29 of 334,921 differed from the model at their
  label (0.02, busy, 10 ms rounds). A snapshot cannot be taken at an LSN, so this is expected.
- We first checked only the last result of each subscription, and still got 3 and 6 violations at 0.1 and 0.2, whose kind
  was not recorded. At five times the rates we reproduced 7. All were wrong results, and the 6 that were printed were boards and queues received
  mid-run, so their subscriptions were closed by churn. With `HasInexactLabels`, which skips those, three such runs and
  all later ones had no violation. So the checker does not vouch for PostgreSQL's intermediate results.
- **etcd at 0.1 had 873 wrong results** in its only run, whose examples were not kept. We guessed that a service's watch still
  lagged behind the initial load, so that first runs read a revision without some initial rows. Four more runs at 0.1 on 8
  cores, one of them overloaded, had no wrong result, and the three that logged the lag had none. Delaying the watch by 300 ms
  then gave 934 wrong results; the printed ones were the hub's board, from the first second of subscriptions. A
  service now accepts a socket only once its watch has reached a linearizable read, and the same delay gave 0. So the defect
  was real and fits the count, but that it caused the first run's is an inference.

## After batches of 20 ms

docs/alternatives.md has the runs at `b6ec3a1`. A first attempt at scale 0.1, at `6f0807c`, gave readset 42,400, 45,600 and 46,400 subscriptions per core, and PostgreSQL 26,500,
31,400 and 32,600. It does not count. readset's p99 was 99, 188 and 113 ms (batching.md has the cause), and I had passed `--sample` to PostgreSQL too, which found 25 to 83 of its
inexact labels per run.

## After patching and large regions

docs/alternatives.md has the runs. In the same series `d8c76a2` had a claim p50 / p99 of 32 / 96 ms at scale 0.09, so the capacity rose by about a third.
The service's other runs were 17 / 105 ms at 0.1 with intervals of 10 and 2 ms, and on another machine 16 / 81 ms at the same settings and 12 / 32 ms at 0.05, where `0ccb2b16` had 12 / 31 ms.
One run at 0.11 on a disturbed host, whose intervals changed every 6 s, had a p99 of 131 ms or more and 653 violations. Their kind was not recorded.

## After the work on the collector

[final-figures.md](final-figures.md#against-postgresql) has the runs, of `9493059e`. An earlier series had a readset without the heartbeat class, on a machine whose host took 0.3 to 1 of each 8 cores during the first runs, probably for the first touch of memory. Cells are claim p50 / p99 in ms, one run each.

| Scale | readset | Service, current build | Service, `9c81c87` |
|---|---|---|---|
| 0.01 | 5 / 8 | 5 / 11 | 6 / 12 |
| 0.05 | 9 / 56 | 10 / 31 | 10 / 48 |
| 0.1 | 11 / 46 | 114 / 1,425, with violations (disturbed) | 19 / 95 |
| 0.12 | | No report (disturbed) | 281 / 700, with violations (disturbed) |
| 0.14 | A client had no first result within a minute of connecting, also at 0.16 (disturbed) | | 1,712 / 3,850, with violations (disturbed) |

readset's two failed setups did not recur, in four local runs or in any run at 0.13 to 0.15 of the final series. The likely cause is a storm of reconnects after [late heartbeats](collector-cost.md); no logs were kept.

## Tuning above scale 0.1

Does any setting let the service carry more than 0.1 on 8 cores? None did. Each cell is one run, with the claim p50 / p99 in ms; the two builds ran side by side.

| Scale | Commit and round interval | Other flags | Service, `9c81c87` | Service, current build | Wait for the host, s |
|---|---|---|---|---|---|
| 0.11 | 50 ms, 10 ms | `--service-processors 2` | 71 / 774, with violations | 432 / 1,458, with violations | 59 |
| 0.12 | 100 ms, 20 ms | `--service-processors 2` | 164 / 549, with violations | 545 / 1,409, with violations | 47 |
| 0.12 | 100 ms, 5 ms | `--concurrency 4 --batch-size 512` | 39 / 200 | 84 / 545, with violations | 35 |
| 0.11 | 50 ms, 5 ms | `--concurrency 4` | 27 / 156 | 31 / 249 | 6 |

The first three pairs ran on a disturbed host, so they do not rule their settings out. An earlier run at 0.11 had a p99 of 102 ms, so the capacity may lie just under 0.11.
The build of `9c81c87` was faster in every pair, and the comparison uses it from scale 0.1 on. [final-figures.md](final-figures.md) has the runs beside `648f1272`.
