# Faults, herds and large data at `648f1272`

The manual's figures came from many commits. These runs repeat them on one. The last part keeps the figures that they replace, and those that were not measured again.

The manual has every figure of the runs below, unless this file gives it. No run had a wrong result.

## On 32 cores

One AMD EPYC (family 25) ran these in turn, and nothing else. Its cores waited 0.5 to 11 s a run for the host, against 13 to 331 s in the earlier runs, so the gains over those are partly the host's.
Every violation was a late update.

| Run | Late updates | Other missed bounds | Dials for each reconnect |
|---|---|---|---|
| Server faults 1, seed 1570479224547858 | 21,328 | | 1.0, 1.1, 1.6, 2.6 |
| Server faults 2, seed 405104682406768 | 46,132 | `isolate-zone`: outage, and a resume p99 of 5.7 s | 1.0, 1.1, 1.6, 2.0 |
| Server faults 3, seed 1967782447768917 | 98,305 | `isolate-zone`: outage, a resume p99 of 6.6 s and a failback p99 of 5.8 s | 1.0, 1.1, 1.5, 2.4 |
| HAProxy 1, seed 4409624607934797 | 12,018 | | 1.6, 1.7, 3.2 |
| HAProxy 2, seed 2504655919358355 | 4,081 | | 1.8, 1.3, 2.8 |
| Slow faults 1, seed 7958769859231002 | 0 | `slow-link-server`: push | 1.9, 2.5 |
| Slow faults 2, seed 7719114979163984 | 0 | | 1.7, 2.4 |
| Storage faults and `kill-zone`, seed 1687120022734430 | 0 | | 1.0 |

- After its first late period, a slow server's worst push was 0.19 and 0.09 s for the CPU, and 0.78 and 0.23 s for the link.
- `kill-zone` took 1.19 s instead of 3.99, but it moved 9,100 clients instead of 19,500, so the two are not comparable. The 0.08 s of `pause-storage` suggests that its node led no busy region.
- The three `mobile-clients` runs had 18, 16 and 16 reconnects, and worst pushes of 1.65, 1.56 and 2.01 s. They ran side by side with `TestMemoryBudget`.
- A first run of `hot`, to warm the machine, had only TypeScript's personalized `single`: 381 ms, with bystanders at 83 ms.
- In `cold`, the last delivery took 4.1 and 4.3 s. With the subquery it took 3.7 s in the second run, and **was infinite in the first.** That run had no violation, so the subscription was
  probably closed before it resumed, as [before](failover-runs.md); the breakdown was not kept. Bystanders had a p99 of 3.4 to 4.0 s.

The 30 minutes of `chaos` had ten infinite deliveries, all of subscriptions that were closed during a fault that allows late updates.

## On shared cores

These ran on an AMD EPYC of family 26, whose load average was 25 to 150.

- **`TestMemoryBudget` first hung,** with peaks of 900, 1,001 and 898 MiB in the stores and 920 in the server. Its writers shared the connection of its 1,024 subscriptions, of which 792 filled that connection's 64 MiB.
  Every write then got `overloaded`, and the client retried it without end, while other connections committed. That may also be the [run that was stopped during its backup](memory-budget.md). Each writer now has its own connection,
  which is the only difference from `648f1272` in the manual's two runs. The second of those **failed,** with 882, 1,029, 901, 921 MiB.
- **`TestUpgradeMergesManyRegions` first failed in its setup,** on four cores at a load average of 150. All nodes were still `d8c76a2`, which made under 1,000 of the 20,000 regions in ten minutes, and answered no request for minutes.
  The second run, on six nearly idle cores, checked 42,998 mutations. Its longest gaps were 1.3, 0.7 and 1.8 s at the upgrades of the stores, and 0.5 and 0.9 s at the deaths.
- `TestLargeDataBalance` ended with 24 regions, and with 7,153, 7,100, 6,717 and 7,178 MiB of files.
- `match` fell behind its rate in the first run of three shapes, so those and `prefixes` were started again. The second runs of `overlapping` and `crossing` were stopped after about five minutes, without a report. `prefixes` takes 82 bytes an interval in both runs, against 65 below. The cause was not traced.
- Eight more runs of `match`, side by side on four cores each of a nearly idle machine: `dispatch`, `unshared`, `mixed`, `long-keys` and `crossing` held the rate, at a p99 of 6, 29, 11, 22 and 17 µs. `prefixes` and `overlapping` were stopped after 130 s. `prefixes` at `d8c76a2` ended in that time with 65 bytes, so this is a regression. Since that release, only 7416305e has changed the package.
- The phone figures come from a script outside the repository. The manual describes its method.

Not measured again: `resume`, `soak`, the variants `repeated`, `deploy` and `reconnect` of `hot`, its shared result, and the previous release's repair.
These figures left the known issues for the same reason: uncached queries waited 400 to 650 ms for a lost region, mutations took up to 6 s on a link of 12 to 20 KB/s,
pushes took 7 s behind `leastconn` with slow checks, and resumes took a minute on saturated cores.

## Earlier figures

### Faults

[benchmarks.md](../docs/benchmarks.md#faults) describes each fault. These runs have 34,000 clients with 200,000 subscriptions, 4 servers and Go functions, on 32 cores of an AMD EPYC that also run the generator.
They checked 4.8 million results. None was wrong, and no outdated one was fresh. **The figures in bold miss their bounds.** Each figure is one run, in seconds.

```sh
readset-bench chaos --preload 1 --scale 0.1 --sample 0.125 --warmup 3s --regions grown --faults pause-server,isolate-server,kill-server,isolate-zone
```

| Fault | Worst push delay | Mutation outage | Departure, p99 | Resubscription, p99 | Reconnects |
|---|---|---|---|---|---|
| `pause-server` | **2.42, 2.11,** 1.75 | 1.87, 1.38, 1.43 | 1.52, 1.28, 1.27 | 1.04, 0.83, 0.54 | 8,500 |
| `isolate-server` | **2.77, 2.83, 2.49** | 1.75, 1.85, 1.64 | 1.73, 1.48, 1.29 | 1.18, 1.76, 1.23 | 12,000 |
| `kill-server` | **3.08, 3.16, 3.16** | 1.87, 1.70, 1.40 | 1.20, 0.88, 0.52 | 2.62, 2.87, 2.69 | 15,000 |
| `kill-zone` | **3.99** | 1.62 | 0.58 | 4.19 | 19,500 |
| `isolate-zone` | **10.45, 10.16, 10.15** | **10.24, 5.86, 7.15** | 1.79, 1.74, 1.81 | 2.57, 2.82, 3.24 | 15,000 to 17,000 |
| `pause-server`, `--haproxy roundrobin` | **3.34** | **3.51** | 2.92 | 0.88 | 8,500 |
| `isolate-server`, the same | **8.65** | **6.65** | 6.62 | 1.08 | 11,300 |
| `kill-server`, the same | **5.93** | **5.87** | 0.65 | 4.62 | 15,000 |
| `slow-cpu-server` | **5.48** | 4.97 | | 0.24 | 8,700 |
| `slow-link-server` | **6.70** | 4.99 | | 4.69 | 16,500 |
| `kill-storage`; `kill-oracle` | 0.18; 0.11 | 0.42; 0.56 | | | |
| `pause-storage`; `pause-oracle` | 0.41; 0.41 | 0.47; 0.76 | | | |
| `isolate-storage`; `isolate-oracle` | 0.14; 0.41 | 0.44; 0.70 | | | |
| `cut-server-from-oracle` | 0.87 | 0.41 | | 0.04 | 400 |

The faults of a run follow each other before clients have returned, and each takes the busiest server, so the later ones move more clients.

One run of all default faults at a tenth of that size, on 8 cores that other work shared, checked 2.0 million results, with no violation and no missed bound.

```sh
readset-bench chaos --preload 1 --scale 0.01 --warmup 2s
```

*Unaffected queries* read nothing that the failed node led or, for `lose-majority`, nothing of the lost regions. *Resume* runs from a server's failure, or else from the loss of a socket, to the first label on a new one.
Faults marked * go beyond a minority or beyond capacity, so the bounds do not apply, and their delays include the fault itself.

| Fault | Worst push delay | Mutation outage | Unaffected queries, p99 | Resume, p99 |
|---|---|---|---|---|
| `kill-storage` | 0.32 | 0.55 | 0.02 |  |
| `kill-oracle` | 0.04 | 0.40 |  |  |
| `kill-server` | 0.56 | 0.46 |  | 0.61 |
| `kill-all` * | 2.84 | 8.92 |  | 8.78 |
| `pause-storage` | 0.05 | 0.49 | 0.03 |  |
| `pause-oracle` | 0.42 | 0.61 |  |  |
| `pause-server` | 1.30 | 1.20 |  | 1.33 |
| `pause-all` * | 1.38 | 6.47 |  | 3.65 |
| `empty-disk` | 0.04 | 0.46 |  |  |
| `old-disk` | 0.05 | 0.45 |  |  |
| `corrupt-file` | 0.14 | 0.38 | 0.02 |  |
| `full-disk` | 0.03 | 0.42 |  |  |
| `isolate-storage` | 0.12 | 0.39 | 0.03 |  |
| `isolate-oracle` | 0.04 | 0.61 |  |  |
| `isolate-server` | 0.77 | 0.74 |  | 0.80 |
| `drop-inbound` | 0.05 | 0.42 |  |  |
| `drop-outbound` | 0.22 | 0.61 | 0.01 |  |
| `cut-storage-pair` | 0.02 | 0.04 |  |  |
| `cut-server-from-oracle` | 0.51 | 0.43 |  | 0.00 |
| `lose-majority` * | 7.54 | 7.98 | 0.02 |  |
| `split-and-move` | 0.01 | 0.02 |  |  |
| `rolling-restart` | 0.24 | 0.08 |  | 0.08 |
| `overload` * | 0.04 | 0.10 |  |  |

### Hot writes

Each write changes the results of 200,000 subscriptions, on 30,000 sockets. _Bystanders_ are the subscriptions of the steady workload, which runs beside them at scale 0.01.
The nodes and the load generator share all 32 cores.

```sh
bin/readset-bench hot --results personalized,composed --variants single,claim,cold --subscription-servers 3 --preload 1 --warmup 2s --functions typescript
```

| Herd | Write | Functions | Last delivery, ms | Bystander p99, ms |
|---|---|---|---|---|
| Different results (`personalized`) | A change of one row (`single`) | Go | 367, 616, 467 | 90, 165, 71 |
| | | TypeScript | 752, 859, 461 | **385**, **270**, 47 |
| The same with a subquery (`composed`) | A claim, which changes the list | Go | 799, 886, 795 | 134, 142, 145 |
| | | TypeScript | 2,136, 1,303, 827 | **412**, **428**, 139 |

The runs left out the variants that the table lacks. The host was busy: the virtual cores waited 63 to 276 s for it in each Go run, and 316, 331 and 160 s in the TypeScript runs. **Bold figures miss the bystanders' bound of 250 ms.** So did the arrival of the
second herd in every run, with 453 to 1,270 ms, and that of the first once, with 272 ms. In five of the six runs, 4 to 613 subscriptions moved to another server while the second herd arrived.

Ten writes a second (`repeated`) and one shared result (`shared`) are in the [journal](herd-passes.md).

### Resumes

| Failure | Resume p99, s | Runs |
|---|---|---|
| All three servers restart under 200,000 different TypeScript results (`hot --variants cold`) | 9.8, 9.4, 9.2 | The three above |
| | 7.1 | One, in which the cores waited 16 s for the host |
| The same with a subquery | 6.8, 6.9, 5.9 | The three above |
| A server is killed, and its 99,000 Go subscriptions on 17,000 sockets move to one server of 8 cores with an empty cache | 3.3, 3.5 | Two kills in one run |
| The same with `--round-trip 2ms` | 4.2, 3.7 | Two kills in one run |

```sh
bin/readset-bench resume --scale 0.05 --preload 1 --server-cpus 0-7 --storage-cpus 8-16 --workers 6
```

Each time runs from the kill, and the processors limit it. The rows with one run predate the loading of predicted keys. A resumed Go subscription costs its server about 150 µs, of which the new socket is almost a third. The herd's TypeScript functions alone need 55 to 65 s of CPU.
The [journal](first-runs.md) has the parts.

### Phones

| Phones | Method | Measured | Target |
|---|---|---|---|
| Packets an hour of an idle client with `maxStalenessMs` 60,000 | 20 TypeScript clients and a paused one for 600 s, without TLS | 324 | 400 |
| Time marked stale at a round trip of 1 s | One idle client for 600 s | 0 of 28,524 samples | 1% |
| Reconnects for each client and hour, at a round trip of 120 to 320 ms with 2% loss | `chaos --scale 0.01 --faults mobile-clients` on 8 cores, three runs | **0.64, 0.78, 0.88** | 0.5 |

### Memory

One run each of [`TestMemoryBudget` and `TestOversizedResultCostsOnlyItsCaller`](../docs/testing.md), on 8 cores.

| Case | Result |
|---|---|
| `--memory 1GiB` with caches of half of it in storage and a quarter in the server; 1.25 GiB of rows, under writes, scans, subscriptions and a backup | At most 971 MiB in storage, and 933 MiB in the server |
| A query returns 500,000 uncached rows of 200 bytes | `limit_exceeded` after 1.2 s, or 6.7 s through a secondary index. Other queries took at most 29 ms |

### Removal and soak

On 8 cores that other work shared, `readset-bench expiry --lifetime 130s` removed a row in 5.0 us, or 7% of the CPU time that inserted it, in one run. Two runs of `soak --checkpoint-lifetime 5m --sockets 200`, of 40 minutes, met every bound that
a run of that length judges, without a violation. After minute 20 their disks without request records changed by -5.7% and +4.0%, and their servers' memory by +2.1% and 0.0%. The memory of all storage nodes swings between 1.4 and 2.3 GiB.

### Large data and many regions

[Tests](../docs/testing.md) with real processes on one machine. The first ran on 32 quiet cores of an AMD EPYC, the others on four busy cores of an Intel Xeon. The first two kept their stores in memory.

| Test | Setup | Result |
|---|---|---|
| `TestLargeDataRepair` | Three nodes with 9 GiB each, a region of 4.2 GiB, `--snapshot-rate 128MiB`. One node is erased; it and then a sender are killed for 3 s | Repaired in 43 to 55 s in three runs; the previous release took 63 to 72 s |
| `TestLargeDataBalance` | A fourth node joins those three | The nodes' files end within 4% of each other |
| `TestUpgradeMergesManyRegions` | Five nodes of the previous release with 20,008 regions are upgraded under load, and two die for 10 s in turn | They merge into 2 in about two minutes; commits were at most 1.2 s apart |

### The interval index

`readset-bench match --intervals 100000000 --shape SHAPE`: one thread matches 50,000 offered commits a second while read
sets churn.
Each row is one run, three at a time on 10 cores of a newer AMD EPYC (family 26; the machine above is of family 25). All held the rate.

| Shape | Match p99, µs | Bytes per distinct interval | Thread busy | p99 with queueing, ms |
|---|---|---|---|---|
| `dispatch` | 3 | 78 | 26% | 0.04 |
| `unshared` | 2 | 45 | 27% | 6 |
| `mixed` | 7 | 49 | 61% | 16 |
| `prefixes` | 7 | 65 | 59% | 5 |
| `long-keys` | 17 | 47 | 59% | 0.2 |
| `overlapping` | 7 | 73 | 57% | 0.1 |
| `crossing` | 12 | 77 | 61% | 6 |

Most of the thread's time is churn: replacing 50 intervals takes
25 to 57 µs. The queueing follows single pauses of up to 19 ms, whose cause is not known.
The keys of `long-keys` share their prefixes; long keys that do not cost their full length. Long churn adds about 3 B to `crossing`.
