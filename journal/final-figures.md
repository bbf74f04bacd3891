# Latency, capacity and bulk jobs at `648f1272`

## Problem

The manual's figures came from many commits, and some from an earlier release. These runs repeat them on one commit, beside the previous release `d8c76a2`, the first version `b2b05ff` and the PostgreSQL service.
[fault-and-herd-figures.md](fault-and-herd-figures.md) has the faults and the herds of the same commit. [performance.md](../docs/performance.md) has the commands.

The machines had 32 AMD EPYC cores and ran nothing else. Pinned runs shared a machine and its disk in pairs. _Steal_ is the CPU time that the host took from the whole machine during a run, in seconds.
Only the run of [overload](#overload-at-five-times-the-capacity) reported violations.

## Targets

| Target | Required | Goal | Measured | Verdict |
|---|---|---|---|---|
| Capacity on 8 cores against `d8c76a2`, Go | 2x | 3x | 0.13 against at most 0.08: 1.6x | **Missed** |
| The same against the PostgreSQL service | 1.5x | 2.5x | 0.13 against 0.1: 1.3x | **Missed** |
| The same against `d8c76a2` with computed queries, Go | 1.4x | 2x | 0.12 against at most 0.08: 1.5x | Met |
| The same, TypeScript | 1.4x | 2x | 0.07 against under 0.06: over 1.17x | **Not shown.** It would hold if `d8c76a2` carried at most 0.05, which was not run |
| Capacity with TypeScript, against Go | 0.85x | 0.95x | 0.11 against 0.13: 0.846x | **Missed**, by less than the search's step |
| Claim p99 against the service at 0.01; 0.05; 0.1, median runs | 1x | 0.5x | 1.25x; 1.16x; 0.83x | **Missed** at 0.01 and 0.05, in noisy runs. Met at 0.1 |
| Claim p50 / p99 on 32 quiet cores at 0.1 | 7 / 20 ms | 4 / 10 ms | 8 / 18 in the quiet run; 15 / 46 and 15 / 35 | **Missed** |
| The same with a round trip of 2 ms, at 0.01 | 20 / 32 ms | 14 / 22 ms | 18 / 26 to 35 | Met in the median; one p99 of three **missed** |
| CPU per commit on saturated cores: storage; servers | 220; 500 µs | 120; 350 µs | 246; 741 at 0.15 | **Missed**; [saturated-cores.md](saturated-cores.md) has the servers' parts |
| Server memory per subscription | 18 KB | 12 KB | 15 to 17 KiB from scale 0.05 on | Met |
| Commits a second through the oracle and its relays | 500,000 | 1,000,000 | 520,000 in one run | Met |
| Goodput at 5 times the capacity, with pushes within 2 s | 85% | | 20%, with a push p99 of 29 s, in one run | **Missed** |
| The same at 2 times | 85% | | Both attempts reached my timeout | Not measured |
| Import, against 34,000 rows/s, in bounded memory | 4x | 10x | 129,000: 3.8x, in 207 MiB | **Missed** |
| Index build, against 88,000 rows/s | 5x | 12x | 127,000: 1.4x | **Missed** |
| Foreground p99 beside any bulk job | 3x | 1.5x | 3.6x beside the index build | **Missed** |
| Validating deploy; restore | 5x | 12x; 10x | | Not measured |
| Commits lost with the whole cluster | 10 s | 2 s | | Not measured |
| Claim p99 with data at 20 times the block cache | 2x | 1.2x | | Not measured |
| Commits a second on one row; bystanders beside any one caller | 10,000; 250 ms | | | Not measured |
| Commits with one participant, on 12 storage nodes | 85% | 96% | | Not measured |

The targets for the fleet need separate machines, and are in [fleet.md](fleet.md).

## Capacity on 8 cores

A staircase chose each next scale: down once most runs at a scale had missed a claim p99 of 100 ms, and up after three runs of which most had met it. Runs are in their order. Steal was 2 to 8 s in the first run of the rows marked *, and at most 2 s otherwise.

| Build | Functions, queries | Scale | Claim p50 / p99, ms | CPU per commit, storage + servers, µs | Busy cores | KiB per subscription |
|---|---|---|---|---|---|---|
| `648f1272` | Go, copied | 0.1 | 14.5 / 58; 14.8 / 47; 17.3 / 63 | 451 + 843; 498 + 828; 552 + 812 | 6.5 to 6.8 | 14.6 to 14.8 |
| | | 0.13 | 17.5 / 69; 21 / 99; 17.9 / 64 | 290 + 779; 313 + 795; 323 + 752 | 6.9 to 7.1 | 15.2 |
| | | 0.14 | 24 / 112; 27 / 82 | 281 + 749; 309 + 725 | 7.2 | 14.8 |
| | | 0.15* | 42 / 134 | 246 + 741 | 7.4 | 16.1 |
| | Go, computed | 0.12 | 23 / 87; 25 / 96; 30 / 86 | 260 + 949; 263 + 956; 312 + 922 | 7.3 to 7.4 | 15.9 to 16.1 |
| | | 0.13 | 31 / 113 | 232 + 920 | 7.5 | 15.4 |
| | TypeScript, copied | 0.11 | 22 / 67; 24 / 74; 17.8 / 50 | 290 + 1,006; 293 + 996; 310 + 953 | 7.0 to 7.1 | 17.2 to 17.3 |
| | | 0.12* | 37 / 145; 22 / 85 | 240 + 959; 293 + 896 | 7.1 to 7.2 | 16.6 to 16.8 |
| | TypeScript, computed | 0.07 | 29 / 77; 29 / 88; 21 / 60 | 306 + 1,896; 305 + 1,888; 358 + 1,725 | 7.2 to 7.7 | 14.7 to 14.8 |
| | | 0.08 | 44 / 115 | 240 + 1,728 | 7.9 | 17.2 |
| `d8c76a2` | Go, copied | 0.08* | 39 / 136; 31 / 126; 23 / 83 | 678 + 1,029; 708 + 1,002; 743 + 969 | 6.8 to 6.9 | 27 to 28 |
| | TypeScript, copied; on another machine | 0.06 | 52 / 136 | | | |
| | | 0.07 | 98 / 430 | | | |
| PostgreSQL service of `9c81c87` | | 0.1* | 17.3 / 70; 14.6 / 69; 14.5 / 77 | 796 + 542; 758 + 557; 745 + 560 | 6.5 to 6.7 | 13.9 to 15.2 |

`d8c76a2` missed 100 ms at 0.08 in two of three runs, and no lower load was run. The ratios take 0.08 as its capacity with Go and 0.06 with TypeScript, which favors it.
It has no computed queries and patches nothing, so its capacity with copied queries is an upper bound for computed ones.

## Low loads on 8 cores

Three runs shared the machine, and each generator had 2 cores at scale 0.01 and 3 at 0.05. The service is the current build. Cells are claim p50 / p99 in ms, with the steal in parentheses.

| Scale | `648f1272` | PostgreSQL service |
|---|---|---|
| 0.01 | 10.2 / 75 (0); 11.9 / 60 (38); 11.1 / 31 (1) | 15.7 / 48 (19); 16.9 / 63 (49); 7.5 / 14.6 (1) |
| 0.05 | 10.1 / 59 (3); 15 / 51 (54); 14 / 91 (49) | 11.5 / 43 (3); 16.2 / 51 (54); 14.2 / 108 (49) |

Both systems were much slower at 0.01 than in the [earlier runs](#against-postgresql) with 8 cores for each generator. The small generators, the setup of the other clusters on the same disk and the host may each have contributed; these runs do not separate them.
readset's servers took 42 to 44 KiB a subscription at 0.01, and 16 at 0.05.

## Idle cores

One run at a time, in this order, except the last three, which ran side by side.

| Build | Scale, cores | Claim p50 / p99, ms | Busy cores | Generator lag p99, ms | Steal |
|---|---|---|---|---|---|
| `648f1272` | 0.1, 32 | 8.0 / 18.3 | 10.6 | 2.1 | 18 |
| `d8c76a2` | 0.1, 32 | 29 / 90 | 15.5 | 11.1 | 187 |
| `648f1272` | 0.1, 32 | 14.5 / 46 | 11.8 | 4.6 | 124 |
| `648f1272` | 0.1, 32 | 14.6 / 35 | 11.7 | 4.2 | 150 |
| `b2b05ff` | 0.05, 32 | 15.5 / 81 | 8.0 | 2.9 | 23 |
| `648f1272`, `--round-trip 2ms` | 0.01, 10 or 11 | 17.8 / 35; 17.9 / 26; 17.9 / 30 | 1.6 | 1.3 | 10 |

The host took 3 to 4 cores during three of the runs at 0.1. The one quiet run also misses the required p50.

`oracle --duration 4s` carried 520,022 commits a second of 800,000 offered, with 1.1 cores in the oracle and a steal of 29 s in 9 s.

## Overload at five times the capacity

One run at scale 0.14, which is just above the capacity, with 24 cores for the generator, 20 s of load and a `--settle-timeout` of 30 s instead of a minute. The steal was 197 s in 129 s.

| Goodput | Push delay p99; maximum | Refusals | Late updates | Reconnects | Generator lag p99 | Violations |
|---|---|---|---|---|---|---|
| 1,390 a second, or 20% | 29 s; never delivered | 39,097 | 28,361 | 66,328 | 293 ms | 628,110, all `P6 outcome never known` |

Of about 700,000 offered mutations, few were refused, and most got no answer. The cause was not traced, and no logs were kept. A run at scale 0.1 before the last change to admission control had a goodput of 76%, with 61,464 reconnects.
The [earlier release](#from-the-releases-before) kept 98% or more at scale 0.1, and refused 40,000 to 51,000 a second, so this is probably a regression. The two did not run side by side.

## Thirty million rows

One run, with a steal of 572 s in 543 s. The import took 232 s and the index build 237 s, with a claim p99 of 15.1 ms against a steady 4.2. My timeout of 540 s ended it before the other jobs.
Neither is faster than [before](#bulk-jobs) the changes of [bulk-work.md](bulk-work.md#what-delays-the-foreground), where they took 230 and 189 s. I had extrapolated from ten million rows, whose index build ran at 650,000 rows a second.

## Runs without a result

- Two runs at 0.15 only touched the fresh machine's memory, and were ended after 25 s.
- `overload --scale 0.14 --factors 2,5 --duration 20s` reached my timeout of 170 s during its second factor. It reports only at its end, so the first was lost too. Setting up and checking a cluster of that scale takes about 45 s.
- On a second fresh machine, whose host took 3 to 5.5 cores at first, three runs reached their timeouts: `overload --factors 2` at 0.14 after 135 s, and the third runs of Go at 0.14 and of TypeScript at 0.12 after 90 s.
  Those two scales therefore have one run within 100 ms and one beyond it, and do not count as carried. A run at 0.01 beside them had a claim p50 / p99 of 12.8 / 26 ms, with a steal of 58 s.
- The time ran out before `contention` and the first `neighbor` had ended, and before `indexes`, `actions`, the job `loss` and an import beside claims had begun.

## Earlier figures

The manual had these before. The first parts are from builds between `d8c76a2` and `648f1272`.

### The steady workload

Three storage nodes and the subscription servers share 8 cores. _Claim to board_ is the time from the scheduled start of a contended claim until a subscriber holds its result.

```sh
make build
bin/readset-bench dispatch --preload 1 --storage-nodes 3 --server-cpus 0-7 --generator-cpus 8-15 --warmup 6s --duration 12s --scale 0.14
```

Each 0.01 of scale is 20,000 subscriptions and 500 commits a second. The latency column lists **every run**. Each ran beside another system on other cores.

| Scale | Functions, queries | Claim to board p50 / p99, ms | CPU per commit: storage; servers, µs | Server memory per subscription, KiB |
|---|---|---|---|---|
| 0.01 | Go, copied | 6 / 10; 6 / 12 | 1,673 to 1,717; 1,446 to 1,499 | 31 to 32 |
| 0.05 | Go, copied | 11 / 45; 10 / 30 | 735 to 757; 970 to 1,073 | 16 |
| 0.1 | Go, copied | 16 / 61; 13 / 37 | 383 to 411; 882 to 884 | 15 |
| 0.13 | Go, copied | 24 / 73 | 296; 778 | 15 |
| 0.14 | Go, copied | 59 / 285; 20 / 64; 25 / 97 | 250 to 295; 736 to 778 | 15 |
| 0.15 | Go, copied | 34 / 132 | 241; 745 | 16 |
| 0.12 | Go, computed | 29 / 104 | 270; 960 | 16 |
| 0.13 | TypeScript, copied | 44 / 170 | 241; 892 | 16 |
| 0.09 | TypeScript, computed | 44 / 311 | 219; 1,557 | 17 |
| 0.08 | Release `d8c76a2`, Go | 31 / 85 | 725; 1,001 | 27 |
| 0.09 | Release `d8c76a2`, Go | 54 / 138 | 586; 969 | 27 |

The _capacity_ is the highest scale at which the median run has a claim p99 of at most 100 ms. It is 0.14 with Go functions, with little margin, and 0.08 for `d8c76a2`.
It is just under 0.12 with computed queries. With TypeScript it is under 0.13, and under 0.09 with computed queries; no lower load was measured. [Alternatives](../docs/alternatives.md) compares it with PostgreSQL.

With all 32 cores for the nodes and the generator, scale 0.1 has a claim p50 of 8.6 ms and a p99 of 19 ms, in one run of `dispatch --preload 1 --scale 0.1 --warmup 3s --duration 15s`.

The app declares [request homes](../docs/functions.md#request-homes), and its queries only copy the fields that change, so [patching](../docs/subscriptions.md#patching) replaces 93% of their re-runs.
Queries that compute with those fields (`--queries computed`) run again for each change. The data is small enough to stay in memory.

A batch forms only when work has queued. A cluster with idle cores therefore uses more CPU for each commit than a full one, and answers sooner.
Size a cluster by the load at which its latency is still acceptable, and not by its busy cores.

### Against PostgreSQL

**readset misses its target of 1.5 times the capacity of the PostgreSQL service** on the same 8 cores.
It carries scale 0.14 and the service 0.1 to 0.11, which is 1.3 to 1.4 times. Its claim p99 is about the same at scales 0.01 and 0.05, and about half at 0.1.

| Scale | readset: claim p50 / p99, ms | Cores | PostgreSQL: claim p50 / p99, ms | Cores | Commit and round interval |
|---|---|---|---|---|---|
| 0.01 | 6 / 10; 6 / 12 | 1.5 to 1.6 | 6 / 10; 5 / 11* | 1.2 to 1.4 | 10 ms, 250 µs |
| 0.05 | 11 / 45; 10 / 30 | 4.3 to 4.6 | 14 / 49; 10 / 55; 10 / 31* | 3.1 to 3.8 | 25 ms, 1 ms |
| 0.1 | 16 / 61; 13 / 37 | 6.4 to 6.5 | 20 / 105; 12 / 66; 19 / 95* | 6.2 to 6.8 | 25 ms, 2 ms |
| 0.11 | Not measured | | 18 / 102 | 7.0 | 50 ms, 5 ms |
| 0.12 | Not measured | | 183 / 717, with 191 violations | 7.6 | 50 ms, 5 ms |
| 0.14 | 59 / 285; 20 / 64; 25 / 97 | 7.2 to 7.3 | 1,712 / 3,850, with violations* | 7.0 | 50 ms, 10 ms |

- A cell lists each run of 12 s. The two systems ran side by side on one virtual machine, and the runs marked * on another of the same kind. [performance.md](../docs/performance.md) has the machine, readset's command and its other runs.
  The service's command is `bin/alternatives postgresql` with the same load and number of cores.
- readset has Go functions on 3 storage nodes with default settings. PostgreSQL is 18.6.
- From scale 0.1 on, the service is the build of `9c81c87`, with that release's client, which takes less CPU. Below that it is the current build. The [journal](alternatives.md#after-the-work-on-the-collector) has the other build's runs.
- The service got one or two settings for each load, which is less tuning than `curve` does, so its best capacity may be higher.
- The etcd service has no current figures. The [journal](alternatives.md) has earlier ones.

### Indexes

Each workload has a million rows and 8 cores of an AMD EPYC virtual machine, shared by its five nodes and its load generator. [Benchmarks](../docs/benchmarks.md#indexes) describes them. Four workloads
ran side by side. The total has four runs, one of them of 52 s, and each other row has one.

```sh
taskset -c 0-7 bin/readset-bench indexes --duration 8s
```

| Workload | Re-runs a second | Delivery p99, ms | First result p99, ms | CPU that the index adds, µs: to a commit; to a row of a batch |
|---|---|---|---|---|
| 2,000 `in` boards, 100 posts a second | 2,560 | 20 | 8 | 63; 39 |
| One total, 5,000 commits a second | 1,110 to 1,220 | 18 to 24 | 13 to 18 | 158 to 220; 15 to 16 |
| 10,000 nearest 25, 2,000 moves a second | 1,900 | 20 | 14 | 103; 39 |
| 1,000 searches, 1,000 writes a second | 580 | 7 | 11 | 60; 116 |

No writer of the total retried. Without an index, a commit of one row takes about 1,330 µs of CPU on all nodes at 2,000 a second, and a row in a commit of 500 takes 24 to 31 µs.

### Actions

The server, three storage nodes, the mock service and the load generator share 8 cores. [Benchmarks](../docs/benchmarks.md#actions) describes the parts.

```sh
taskset -c 0-7 bin/readset-bench actions --parts rate,hanging --functions typescript --subscription-servers 1 --preload 1 --actions 10000
```

| | TypeScript | Go |
|---|---|---|
| Called actions a second; four runs, three in Go | 2,890 to 4,030 | 4,240 to 7,180 |
| Scheduled actions a second, which also run a mutation | 2,180 to 2,600 | 2,880 to 3,670 |
| Delivery p99 while 5,000 hanging actions start, against its steady value; three runs | 1.0 to 1.7 times | |
| The same while they wait | 0.8 to 1.8 times | |
| Resident memory of the server: steady; at most | 0.7; 4.0 GiB | |

### Bulk jobs

[`readset-bench large-data`](../docs/benchmarks.md#large-data) with 4 storage nodes and 2 servers on 32 idle cores of an AMD EPYC. One run of 30 million rows:

```sh
readset-bench large-data --import-alone --duration 8s --cache-size 128MiB --jobs cold,index,check,backup,restore
```

| Job | Time | Rows/s | Claim p99 | Memory of the command |
|---|---|---|---|---|
| None | | | 4.1 ms | |
| Claims of random rows without the page cache; a store has an estimated 22 times its block cache | | | 6.2 ms | |
| Import, without claims | 230 s | 131,000 | | 213 MiB |
| Index build | 189 s | 158,000 | 13.8 ms | 44 MiB |
| Schema check | 8.9 s | 3,360,000 | 18.2 ms | 45 MiB |
| Backup | 29 s | 1,020,000 | 17.5 ms | 636 MiB |
| Restore | 43 s | 695,000 | | 2,398 MiB |

That run was stopped before it had checked the restored rows; the smaller runs below checked theirs. Beside claims, an import of a million rows wrote 99,000 rows/s, and raised their p99 from 6.8 to 16.9 ms, in one run.

Rows a second with a million rows, in three alternating runs. The new restore spends much of its 3 s on fixed steps.

| | Previous release | This release |
|---|---|---|
| Import, without claims | 46,000 to 50,000 | 167,000 to 183,000 |
| Backup | 192,000 to 216,000 | 660,000 to 689,000 |
| Restore | 143,000 to 174,000 | 338,000 to 385,000 |

Three million rows were restored into 3, 6 and 12 nodes of 2 cores each in 4.7, 3.6 and 4.1 s, which is too short to show a gain from more nodes.

### From the releases before

[journal/measurements.md](measurements.md) has every run.

| Latency and capacity | Measured |
|---|---|
| Claim to board p50 / p99 on 32 cores, Go, scale 0.1 | 11 to 12 / 25 to 42 ms |
| Claim to board p50 / p99 on 8 cores, Go, scales 0.01 and 0.05 (median runs) | 6 / 9 ms on 2.3 busy cores; 12 / 39 ms on 6.0 |
| Capacity on 8 cores | Scale 0.1, at most that of PostgreSQL |
| Capacity with TypeScript | Scale 0.07 |
| Capacity with mutations over HTTP, or shared sockets (two runs) | Scale 0.1 |
| Commits a second on one row | 10,457 to 10,519, all that was offered, at a p99 of 18 to 35 ms |

| Overload | Measured |
|---|---|
| Goodput at 2 times the capacity for 60 s | 129%, 156%, 185% |
| Goodput at 5 times | 98%, 110%, 140% |
| Push delay p99 meanwhile | 0.38 to 0.81 s |
| Time to normal latency after a step from no load to 70% of the capacity | 0 s in each run |
| Delivery p99 from 5 s after that step | 88, 108, 75 ms |
| Worst bystander delay beside a commit of 100,000 rows | 49, 64, 49 ms |
| The same beside a queue with 2,000,000 deletes | 28, 29, 29 ms |
| Bystander p99 beside the worst single caller | 108, 108, 97 ms |
| A server's CPU when commits that it does not read grow from 500 to 5,000 a second (one run) | 0.96 times |
| Push delay p99 of queries that read no stalled region | 4, 4, 19 ms |

[Guarantees](../docs/guarantees.md#under-faults) lists each fault. Idle cost and the other shapes have [benchmarks](../docs/benchmarks.md), but no figures here.

#### Method

```sh
make build
PIN="--storage-nodes 3 --server-cpus 0-7 --generator-cpus 8-15"
bin/readset-bench dispatch --preload 1 --scale 0.1
bin/readset-bench dispatch --preload 1 --scale S $PIN --warmup 5s --duration 15s    # capacity, for each S
taskset -c 0-15 bin/readset-bench contention --preload 1 --warmup 3s --rates 2100,5000,10500
bin/readset-bench overload --preload 1 --scale 0.1 $PIN --factors 2,5 --settle-timeout 30s
bin/readset-bench step --preload 1 --scale 0.1 $PIN --warmup 5s --duration 20s
taskset -c 0-9 bin/readset-bench neighbor --preload 1 --warmup 3s --duration 20s
taskset -c 0-15 bin/readset-bench chaos --preload 1 --faults lose-majority
bin/readset-bench unread                                                            # on a machine of 8 cores
```

- Capacity is the highest scale at which the median of three runs has a claim p99 of at most 100 ms, with all nodes on 8 cores.
- The search for a capacity had steps of 0.02, or 0.01 with TypeScript, so its ratios are coarse.
- Unpinned runs had the machine to themselves. Pinned runs shared it, and its disk, with one or two others on disjoint cores.
- The data fits the storage nodes' block caches, so no figure includes reads from disk.
- The machines had 32 AMD EPYC cores (family 25).

#### Overload

![Goodput and push delay against offered load](overload.svg)

The points at 2 and 5 times are the medians of three runs of 60 s, and the others single runs of 30 s. Goodput exceeds the capacity because
that is defined by latency. It peaks near 9,000 commits a second, and at 5 times it is 53% to 76% of that peak, with 40,000 to 51,000 refusals a second.
In five of the six long runs some updates took over 2 s, and the worst took 8.8 s.

#### Beside one caller

Scale 0.01 on 10 cores. Without a neighbor the delivery p99 was 12 to 17 ms, and its maximum 13 to 36 ms.

| [Neighbor](../docs/benchmarks.md#neighbors) | Bystander p99, ms | Maximum, ms |
|---|---|---|
| `large-commit` | 31 to 33 | 49 to 64 |
| `queue-head` | 21 to 27 | 28 to 29 |
| `slow-mutations` | 23 to 29 | 32 to 35 |
| `looping-mutations` | 26 to 34 | 35 to 48 |
| `looping-subscriptions`, where one bystander's query itself takes 80 ms | 97 to 108 | 97 to 108 |
| `large-arguments` | 21 to 28 | 44 to 64 |
| `oversized-query` | 14 to 16 | 22 to 47 |
