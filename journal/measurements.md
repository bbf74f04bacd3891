# Measuring the commit path without timed batches

## Problem

The intent feed and the run queue were built and tuned on busy cores, where figures decide nothing. These are the runs on quiet machines, the worse
ones too. Each benchmark had a fresh virtual machine with 32 AMD EPYC cores and 125 GiB. All runs have `--preload 1`, and times are in ms.
docs/performance.md has the commands. No run of readset had a violation.

## How the time was spent

`curve` with its own tuning takes about 40 runs for PostgreSQL alone, and everything had to fit into 80 minutes. So two pinned runs shared a machine,
each with 8 cores for the system and 8 for its generator, the service got two or three candidate settings for each load, and capacity was searched in
steps of up to 0.02. Runs that share a machine share its disk and memory bandwidth. That cost was not measured by itself.

## `a97cea8` and `355b545`, alternately

| | Claim p50 / p99 | Delivery p99 | Checkpoint answer p50 / p99 | Cores, storage + servers | Peak MiB, storage; servers |
|---|---|---|---|---|---|
| `a97cea8` Go 0.1 | 45.3/93.2, 44.8/82.4, 41.2/81.4 | 103, 100, 96 | 33/59, 32/55, 32/56 | 2.45+3.38, 2.22+2.95, 2.03+2.83 | 2467-2775, 5801-5881 |
| `355b545` Go 0.1 | 10.8/84.0, 9.4/32.1, 9.4/30.2 | 98, 48, 47 | 5.1/57, 4.9/21, 4.8/21 | 9.38+6.91, 9.55+7.02, 9.66+6.95 | 4467-4801, 5952-6024 |
| `a97cea8` TS 0.05 | 44.8/85.5, 45.3/75.8, 43.8/77.3 | 117, 96, 95 | 34/62, 34/62, 33/60 | 1.22+3.25, 1.15+3.20, 1.16+3.15 | 1699-1710, 3080-3188 |
| `355b545` TS 0.05 | 9.1/23.6, 9.3/16.5, 9.9/17.0 | 29, 30, 31 | 4.4/13, 4.4/11, 4.7/13 | 3.70+5.24, 3.62+5.16, 3.93+5.52 | 2539-2654, 3228-3239 |

The median fell to a fifth, for three times the CPU with Go and twice with TypeScript. The Go p99 missed 30 ms in all three runs. In the first, the generator's lag
p99 was 6.9 ms, against 2.6 to 3.8 in the other Go runs.

One run of 10 s for each load on 8 cores put the capacity of `355b545` near 0.1, which the overload runs then used:

| Scale | 0.06 | 0.08 | 0.10 | 0.12 | 0.14 | 0.16 |
|---|---|---|---|---|---|---|
| Claim p50 / p99 | 13 / 50 | 29 / 84 | 28 / 89 | 75 / 181 | 48 / 153 | 244 / 1,180 |
| Cores, storage + servers | 3.3 + 3.0 | 3.4 + 3.5 | 2.8 + 4.1 | 2.5 + 5.0 | 2.7 + 4.7 | 2.7 + 5.2 |

## Overload, at `c7f6120`

| Offered, of 5,000/s | Goodput/s | Push delay p99 | Maximum | Refusals | Reconnects | Updates over 2 s |
|---|---|---|---|---|---|---|
| 0.5x, 30 s | 2,492 | 75 | 96 | 0 | 0 | 0 |
| 1x, 30 s | 4,975 | 103 | 173 | 0 | 0 | 0 |
| 1.5x, 30 s | 7,467 | 181 | 260 | 0 | 0 | 0 |
| 2x, 60 s | 6,447 | 700 | 8,784 | 1,030,482 | 1,353 | 362 |
| | 7,778 | 465 | 2,096 | 547,055 | 334 | 288 |
| | 9,236 | 379 | 820 | 172,646 | 1,381 | 0 |
| 3x, 30 s | 8,989 | 352 | 1,738 | 522,093 | 48 | 0 |
| 5x, 60 s | 4,901 | 799 | 5,878 | 3,082,385 | 433 | 633 |
| | 5,515 | 811 | 3,881 | 2,930,252 | 359 | 5,769 |
| | 7,021 | 522 | 2,069 | 2,378,950 | 3 | 103 |

The three pairs of long runs waited 44, 15 and 1 s for their host's processors, and their goodput is in that order.

After a step to 3,500 commits/s, latency was normal from the first second in three runs. The delivery p99 was 78, 68 and 79 in the first 5 s, and 88, 108 and 75 later.
The second run so failed its bound of 100. Most seconds have a p99 of 18 to 46, and one to four in ten have 73 to 141. Garbage collection in the servers is the
suspect, but no profile was taken.

`lose-majority` at scale 0.02: unaffected queries had a push delay p99 of 3.8, 3.8 and 19.2, and a maximum of 9.8, 7.6 and 19.9. The steady p99 was 22.7, 26 and 21.

| Neighbor | Bystander p99 | Maximum | Steady delivery p99 | Steady maximum |
|---|---|---|---|---|
| `large-commit` | 31, 33, 31 | 49, 64, 49 | 13, 15, 14 | 35, 36, 28 |
| `queue-head` | 25, 21, 27 | 28, 29, 29 | 12, 14, 16 | 13, 15, 17 |
| `slow-mutations` | 29, 26, 23 | 35, 33, 32 | 13, 16, 17 | 15, 18, 19 |
| `looping-mutations` | 26, 34, 27 | 35, 48, 39 | 12, 14, 17 | 13, 20, 18 |
| `looping-subscriptions` | 108, 108, 97 | 108, 108, 97 | 13, 14, 15 | 14, 18, 18 |
| `large-arguments` | 21, 28, 21 | 58, 64, 44 | 13, 13, 17 | 18, 17, 19 |
| `oversized-query` | 14, 16, 14 | 22, 42, 47 | 12, 12, 15 | 13, 24, 22 |

## Latency and capacity, at `3fc9233`

On the whole machine, the claim p50 / p99 was 31.6 / 121, 14.2 / 63.2 and 21 / 60.7 with Go at 0.1, on 14.3 to 15.3 cores. With TypeScript at 0.05 it was 45.3 / 440,
13 / 58.1 and 9.5 / 20.2. **The processors waited 1,735 s for their host during these 327 s,** against under 10 s in each round of `355b545`, and the generator's lag p99
reached 16. These runs neither show nor exclude a regression. The later runs waited under 20 s in each group.

Go at 0.1 again, at `39ab4de` on another machine: 16 / 46.9, 10.7 / 32 and 10.9 / 39.2, on 9.9 to 10.0 + 7.5 to 7.6 cores. These runs waited 28, 15 and 14 s for their host.
That is a little slower than `355b545`, but the two did not alternate.

Claim p50 / p99 on 8 cores, with 5 s of warm-up and 15 s measured. The service's setting is its commit interval, round interval and processors.

| System | Scale | Runs |
|---|---|---|
| readset | 0.01 | 6.4 / 16.9, 5.8 / 9.0, 6.2 / 9.1 |
| | 0.05 | 10.6 / 62.2, 11.5 / 39.4, 11.7 / 38.4 |
| | 0.10 | 25.1 / 83.5, 25.1 / 76.3, 26.8 / 74.2 |
| | 0.12 | 56.8 / 163, 48.6 / 139 |
| | 0.20 | 2,540 / 24,248, 9,175 / 32,113, 5,505 / 28,967 |
| TypeScript | 0.06 | 23.2 / 74.2, 23 / 76.3, 24.7 / 57.6 |
| | 0.07 | 34.8 / 89.1, 27.5 / 92.2, 27.9 / 99.3 |
| | 0.08 | 55.8 / 144, 64.3 / 185 |
| HTTP | 0.08 | 21.4 / 61.2, 23.4 / 72.2, 23.6 / 77.8 |
| | 0.10 | 29.8 / 108, 24.7 / 65, 25.3 / 87.6 |
| | 0.12 | 56.3 / 141, 53.8 / 131 |
| Shared sockets | 0.08 | 14.7 / 49.2, 15.4 / 59.7, 15.6 / 49.9 |
| | 0.10 | 21.6 / 65.3, 15.6 / 42.5 |
| PostgreSQL, 10 ms, 250 us, 4 | 0.01 | 6.5 / 11.6, 7.2 / 22.5, 5.5 / 10.8 |
| 25 ms, 1 ms, 4 | 0.05 | 8.4 / 32.4, 8.3 / 20.5, 7.7 / 19.6 |
| 10 ms, 2 ms, 4 | 0.10 | 12.5 / 55.3, 14 / 43, 12.4 / 41.7 |
| 10 ms, 2 ms, 4 | 0.12 | 21.8 / 94.2, 21.1 / 102, 19.7 / 104 |
| 25 ms, 5 ms, 4 | 0.14 | 41.7 / 240, 50.9 / 236 |
| 50 ms, 25 ms, 4 | 0.20 | 4,751 / 11,076, 5,079 / 10,355, 3,621 / 10,027 |

At 0.2 readset made about 300,000 refusals in each run, and two runs failed with 61,695 and 35,922 mutations unanswered 15 s after the traffic; the default wait is a minute.
The service's runs at 0.2 are void, with 64,000 to 161,000 violations: repeated labels, database errors, and one wrong result.

| Tuning the service: one run of 8 or 10 s each | Setting: claim p50 / p99 |
|---|---|
| 0.01 | 10 ms, 250 us, 4: 5.8 / 11.2; 2 ms, 1 ms, 4: 6.7 / 12.5 |
| 0.05 | 10 ms, 2 ms, 4: 9.5 / 47; 25 ms, 1 ms, 4: 9.6 / 38 and 7.8 / 17; 25 ms, 1 ms, 8: 7.7 / 27; 10 ms, 250 us, 8: 9.4 / 37 |
| 0.10 | 25 ms, 10 ms, 4: 15.6 / 73; 10 ms, 2 ms, 4: 11.7 / 53 and 11.1 / 44; 25 ms, 2 ms, 8: 12.2 / 63; 25 ms, 2 ms, 4: 15.9 / 166 |
| 0.14 | 50 ms, 25 ms, 4: 24.6 / 98; 25 ms, 5 ms, 4: 47 / 237; 50 ms, 10 ms, 8: 134 / 811, void |
| 0.20 | 50 ms, 25 ms, 4: 2,900 / 5,603, void; 50 ms, 10 ms, 8: 3,146 / 6,750, void |

A mistake: the best setting at 0.14 came from an earlier benchmark and was not among the final candidates, and 0.12 was not tuned. The service's capacity is therefore understated.

`contention` on 16 cores carried the highest offered rate in each run: 10,457, 10,457 and 10,519 commits/s on one row, with a p99 of 35, 28 and 18. The races had a p99 of 20, 19 and 20.

## Minority faults at scale 0.1

Worst push delay / mutation outage. Both runs met every bound, and checked 2.8 and 2.9 million results. There was no time for a third.

| Fault | `c7f6120` | `3fc9233` |
|---|---|---|
| `kill-storage` | 60 / 466 | 189 / 458 |
| `kill-oracle` | 200 / 766 | 74 / 607 |
| `kill-server` | 587 / 379, resume p99 1,696 | 346 / 426, resume p99 1,786 |
| `pause-storage` | 429 / 633 | 396 / 431 |
| `pause-oracle` | 569 / 488 | 68 / 608 |
| `pause-server` | 1,486 / 1,520, resume p99 2,605 | 1,481 / 1,505, resume p99 2,998 |
| `empty-disk` | 343 / 593 | 561 / 564 |
| `old-disk` | 439 / 482 | 430 / 481 |
| `corrupt-file` | 712 / 658 | 436 / 547 |
| `full-disk` | 197 / 611 | 293 / 776 |
| `isolate-storage` | 72 / 73 | 193 / 579 |
| `isolate-oracle` | 457 / 564 | 409 / 766 |
| `isolate-server` | 1,232 / 1,341, resume p99 2,966 | 1,134 / 1,250, resume p99 2,023 |
| `drop-inbound` | 1,690 / 1,456 | 659 / 855 |
| `drop-outbound` | 468 / 535 | 425 / 583 |
| `cut-storage-pair` | 170 / 346 | 70 / 363 |
| `cut-server-from-oracle` | 789 / 447 | 910 / 465 |
| `split-and-move` | 96 / 61 | 55 / 44 |
| `rolling-restart` | 283 / 114 | 135 / 177 |

## At `9c918ed`

Alternately on 32 cores, on a host that was oversubscribed again: the processors waited 78 to 932 s in each pair of runs, and more for the new code, which wakes them more often.
So these show the gain on a busy host, and not the target. Claim p50 / p99:

| | `a97cea8` | `9c918ed` |
|---|---|---|
| Go, 0.1 | 105 / 2,130, 55 / 109, 54 / 94 | 35 / 194, 23 / 68, 16 / 56 |
| TypeScript, 0.05 | 57 / 116, 53 / 139, 53 / 110 | 12 / 36, 15 / 44, 11 / 31 |

`GOGC=200` on storage nodes raised their memory at scale 0.1 from 4.5 to 6.4 GiB. It has no measured gain yet, and neither has anything else since `355b545` on one machine.

A third run of `minority` at scale 0.1 met every bound, with a worst push of 1.48 s. On machines of 8 cores each, at scale 0.02, with no violation:

| Run | Result |
|---|---|
| `slow-node`, twice | Every bound met. Worst push 3.04 and 3.24 s, both with `slow-cpu-server`; slowest answer 3.9 s |
| `mobile-clients` for 2 minutes, twice | 3 and 1 reconnects |
| The default faults | Every bound met |
| The same with `kill-zone` and `isolate-zone` | **One missed bound:** 10 s after `overload`, the delivery p99 was 213 ms against 100. That machine's steady p99 was 109 ms. Not traced. `isolate-zone` took 1.01 s |

With the nodes on 4 of those cores, at scale 0.04. I took its 2,000 commits a second as the capacity without measuring that, and it is too high: a steady 1,400 had a claim p99 of
89 to 136 ms, and a delivery p99 of 161 to 172.

| Run | Result |
|---|---|
| 4,000 offered for 60 s | Goodput 3,937, 3,989, 3,572; push p99 279, 191, 586 ms; 0, 0 and 1,022 reconnects |
| 10,000 offered | Goodput 3,700, 3,757, 3,132; push p99 504, 518, 614 ms; 0, 0 and 8 reconnects |
| A step to 1,400, six runs | **All failed** the later delivery p99 of 100 ms, with 122 to 204, as the steady load does. Normal after 0, 2, 0, 0, **8** and 0 s |
| `lose-majority`, on all 8 cores | Unaffected push p99 11, 8, 14 ms |
| `neighbor`, on all 8 cores | One run met every bound, with at most 119 ms. My time limit ended two others |

## The cost of the correctness fixes, at `c6e6cdd`

`dispatch --preload 1 --scale 0.1 --duration 20s` on 32 idle cores, alternately with `9c81c87`. No run had a violation, and the ratio of
the median CPU times was 0.99. The runs of one commit differ more than the commits do.

| Commit | Claim p50 / p99 in ms |
|---|---|
| `9c81c87` | 12.3 / 60.7, 8.5 / 15.7, 9.1 / 28.8 |
| `c6e6cdd` | 10.0 / 49.2, 8.8 / 37.4, 8.8 / 22.4 |

## The cost of the correctness fixes, at `d308ac9`

`dispatch --preload 1 --scale 0.1` on 32 idle AMD EPYC cores, alternately with `9c81c87`, in the order below. No run had a violation, a refusal or a late update.
The last two columns cover the whole run, with its setup and generator.

| Commit | Claim p50 / p99 | Delivery p99 | Checkpoint answer p50 / p99 | Cores: storage, servers, generator | Peak MiB: storage, servers | CPU time, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|
| `9c81c87` | 28.8 / 122.9 | 144 | 16.8 / 78 | 7.70, 6.78, 4.55 | 6,719, 6,005 | 1,117 | 277 |
| `d308ac9` | 12.4 / 65.5 | 92 | 6.7 / 44 | 9.48, 7.60, 4.59 | 6,700, 5,852 | 1,145 | 15 |
| `9c81c87` | 9.3 / 25.7 | 65 | 4.9 / 24 | 9.57, 7.14, 3.94 | 6,560, 5,951 | 1,081 | 4 |
| `d308ac9` | 12.6 / 46.6 | 63 | 6.9 / 36 | 9.31, 7.72, 4.63 | 6,675, 5,962 | 1,139 | 14 |
| `9c81c87` | 8.9 / 28.8 | 48 | 4.6 / 22 | 9.14, 6.92, 3.81 | 6,878, 6,032 | 1,071 | 6 |
| `d308ac9` | 11.3 / 28.7 | 69 | 6.3 / 35 | 9.13, 7.54, 4.51 | 6,914, 5,862 | 1,118 | 6 |

The host was oversubscribed during the first run. Against the other two of `9c81c87`, **the claim p50 is about 3 ms, or a third, higher**, and two of three runs
miss the required 12 / 30 ms. Those two also waited longer for the host; the last pair waited equally, and differs by 2.4 ms. The servers use about 0.6 more cores,
and the generator 0.7. The ratio of the median CPU times is 1.05, and memory is unchanged.

The likely causes are the second sync of each log write, and clients that ping up to once a second. Neither was measured by itself.

## The cost of the correctness fixes, at `584dbfd`

The same command and method. The verdicts of these runs were not kept.

| Commit | Claim p50 / p99 | Delivery p99 | CPU time, s | Wait for the host, s |
|---|---|---|---|---|
| `9c81c87` | 14.9 / 66.6 | 99 | 1,135 | 116 |
| `584dbfd` | 11.3 / 34.1 | 68 | 1,107 | 5 |
| `9c81c87` | 8.4 / 25.5 | 43 | 1,017 | 1 |
| `584dbfd` | 10.8 / 42.0 | 66 | 1,097 | 2 |
| `9c81c87` | 8.4 / 34.6 | 47 | 1,032 | 1 |
| `584dbfd` | 10.9 / 44.5 | 67 | not separated | 2 |

Against the two quiet runs of `9c81c87`, the claim p50 is 2.5 ms higher, and **all three runs miss the required p99 of 30 ms**.

## The cost of the correctness fixes, at `4c43c50`

The same command and method. No run had a violation, a refusal or a late update.

| Commit | Claim p50 / p99 | Cores: storage, servers, generator | CPU time, s | Wait for the host, s |
|---|---|---|---|---|
| `9c81c87` | 12.7 / 84.5 | 9.54, 7.15, 4.81 | 1,201 | 21 |
| `4c43c50` | 11.6 / 32.4 | 9.25, 7.52, 4.78 | 1,117 | 1 |
| `9c81c87` | 8.6 / 27.7 | 9.56, 6.82, 3.71 | 1,061 | 1 |
| `4c43c50` | 10.8 / 24.8 | 9.40, 7.38, 4.50 | 1,105 | 2 |
| `9c81c87` | 8.3 / 24.8 | 9.29, 6.78, 3.69 | 1,034 | 1 |
| `4c43c50` | 11.8 / 42.5 | 9.04, 7.64, 4.68 | 1,111 | 2 |

Against the two quiet runs of `9c81c87`, the claim p50 is 3 ms higher, and **two of three runs miss the required p99 of 30 ms**. The ratio of the median CPU times is 1.05.
On noisier hosts, `84be8d7` had 18.3 / 58, 12.1 / 52 and 11.1 / 51, beside 15.3 / 74, 10.6 / 32 and 8.7 / 24 for `9c81c87`.

## Not measured again

These figures left the manual, because their code has changed since `b6ec3a1`. The pages at `a97cea8` have their full tables.

| At `b6ec3a1` | |
|---|---|
| Hot write to 200,000 subscribers of one result | Last delivery 180 ms; 0.6 s at 10 writes a second |
| To 200,000 different results on 12 servers | Go 0.6 to 0.9 s, and 1.0 to 2.4 s at 10 a second; TypeScript 2.3 to 4.3 s |
| Subscriptions per busy core at scale 0.05 | 40,700; PostgreSQL with rounds of 25 ms 32,400; etcd 19,400; `baseline` 13,100 |
| etcd service at scale 0.05 | Claim 28 / 45, on 5.1 cores |
| `shapes`: a scan of 5,000 rows; an insert of 10,000 | 17 to 39 cold and 8 to 12 after a change; 107 to 184 |
