# One memory budget for each process

## Problem

A storage node took four to seven times its `--cache-size`, so the documented sizing of half the machine could not fit. Without cgo, Pebble's cache is on the
Go heap, and `GOGC=200` let the heap triple. On servers, nothing bounded the sum of the rows that runs in progress held ([earlier attempts](bugs/run-memory-not-charged.md)).

## The collector

| Option | Result |
|---|---|
| A fixed `GOMEMLIMIT` from the machine's size | Misses the heaps of QuickJS, which are mapped outside the runtime. On a large machine, a 2 GiB cache still takes 8 GB |
| A limit derived from `--cache-size` | Not built: a node with 15,000 replicas has more live data than any such formula allows, and would collect without pause on an empty machine |
| **Measure every 100 ms** | Chosen. The limit is 90% of `--memory`, less whatever is resident but unknown to the runtime. The block cache has no pointers, so it gets no headroom |

`SetGCPercent` and `SetMemoryLimit` stop the world, so the limit moves in steps of 1/64 of the budget, and an unchanged value is not set again.

## Runs

A run learns its size only while it reads. It reserves in steps of 512 KiB, and the first step is free, so an ordinary run takes no lock.

- Failing a run at the limit had been tried: the runs displaced each other, and none finished.
- Waiting alone deadlocks, since every run holds a part. So one run is exempt, and the oldest waiter is the next.
- A plain queue would put a 1 MB query behind a hundred 100 MB queries. A step is therefore granted while the run holds no more than remains free, as for [clients](client-memory.md).
- A prefetch of 1,024 keys could return 1 GB before the first check. `kv.ReadRange.CanSkip` ends a read at 1 MiB, where it needed another round trip anyway.
- The first version made a run exempt without blocking. That run could then wait for an admission permit that the waiters held. Found by reading; the exemption now follows `BeginBlocking`.

The estimate counts every row that was read, kept or not. It therefore delays runs, but never decides that one is too large.

## Measurements

One storage node with `--cache-size 2GiB` and 3 GB of incompressible rows; one TypeScript server with a cache of 64 MiB. The new build has `--memory 3GiB` and `1GiB`.
Peak resident MiB, one run each, side by side on a busy 32-core machine.

| Phase | Storage, d8c76a2 | Storage, new | Server, d8c76a2 | Server, new |
|---|---|---|---|---|
| Export | 7,975 | 2,726 | 435 | 446 |
| Backup beside 12,000 reads and writes | 7,999 (17 s) | 2,857 (50 s) | 567 | 516 |
| 20 scans of 100 rows of 1 MB | 8,529 | 2,675 | 2,404 (0.8 s) | 693 (5.3 s) |
| 100 such scans | 10,690 | 2,688 | 3,226 (all answered) | 862 (54 answered in 10 s) |
| 100 queries of 100 such point reads | 14,580 | 2,740 | 9,430 (1 answered) | 972 (1 answered) |

In the last phase the slowest small query beside them took 4.15 s before, and 0.29 s now.

## Cost

These are the tightest settings that are accepted, and they cost a factor of three in time. The manual recommends a cache of half the budget.
The limit is soft: if live data exceeds it, as from very many regions, the process slows down and still grows. An alert covers that.

## Small TypeScript heaps

A heap could grow by 4 MiB for free, so 4,096 runs that waited for storage could hold over 16 GiB that no part counted.

| Option | Result |
|---|---|
| Charge every run the whole 4 MiB | Not built: a server with 8 GB would refuse runs from about 170 in progress, near the smallest admission window |
| Charge growth in small steps | Not built: it changes the allocator's hot path, for runs that are few while they compute |
| **Charge the resident bytes at the start of a run, and again before a read** | Chosen. Only waiting runs can be many. The charge has a limit of its own, so large runs still cannot harm small ones |

## A repeatable test

`TestMemoryBudget` gives each process the least budget, 1 GiB, and the largest recommended cache. One run on 8 idle cores; peak resident MiB:

| After | Three stores | Server |
|---|---|---|
| Writing 1.25 GiB of incompressible rows | 903, 971, 966 | 886 |
| 1,024 subscriptions with subqueries, 8 writers and 8 scanners | 908, 971, 966 | 933 |
| A backup beside that load | 908, 971, 966 | 933 |

With twice the writers and scanners, on six cores of a machine at a load of 90, scans of 10 MB took 15 s, and the run was stopped during its backup after 400 s.
