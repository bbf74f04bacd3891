# Long runs under faults

## Problem

One round of faults takes five minutes and passes easily. The question is what repeated faults in random order find, and
whether anything grows over an hour. All runs below are `readset-bench chaos --scale 0.02` with every result checked.

## Runs

No run found a wrong result, a wrong reply, a label out of order, a missed update or a lost commit. Every violation was a
push later than 2 s.

| Commit | Machine | Length | Results, replies | Late pushes | Missed bounds |
|---|---|---|---|---|---|
| `fd394cb` | 8 cores, saturated by the run; steady p99 127 ms | 30 min, 112 faults | 21.5M, 2.18M | 1 | 12 |
| shortly after `9b9ae78` | 32 cores, shared, load average 40 to 210; steady p99 184 ms | 30 min, 101 faults | 20.6M, 2.15M | 2,780 | 24 |
| `2de5cd2`, TypeScript | 32 cores, shared, load average 70 to 90 | one round | 4.3M, 419k | 0 | 1 |
| `402ee44` | 32 cores, shared, load average 35 to 70 | one round | 4.0M, 395k | 0 | 0 |

Neither 30-minute run passed:

- **Rebuilding a disk stalled mutations.** On 8 cores, 9 of 15 empty, old or corrupt disks gave an outage of 3.9 to 7.0 s,
  with thousands of refusals. On the shared machine one reached 115 s, and the backlog of refused mutations outlasted the next
  several faults. Since then snapshots, the placement of request records and the pacing of retries have changed. In the two
  later rounds these faults gave 0.4 to 2.0 s.
- **After a kill of all processes,** mutations took up to 27 s on 8 cores, of which 5 s were the fault.
- **One push took 2.48 s** on 8 cores, during a rolling restart. Its cause was not found.
- **Resuming from a paused server** took 3.7 to 6.7 s at p99, against a bound of 5 s. Clients wait up to 3.5 s before they give
  up on a silent server, which leaves little for the rest.

A fault that hits nothing passes every bound. One `pause-server` in the first run had no resume sample, since that server had
lost its clients in an earlier fault. Server faults now pick the busiest server.

A factor of 3 on scale 0.02 does not overload 32 cores, so the `overload` rows of those runs show only headroom.

## Soak

`readset-bench soak --scale 0.01 --duration 1h` at `2536479`, on the shared machine, checked 2.8M results and 2.0M replies with
no violation. Sizes are sums over a tier:

| Minute | Delivery p99 | Storage memory | Server memory | Disk |
|---|---|---|---|---|
| 6 | 48 ms | 522 MiB | 615 MiB | 859 MiB |
| 15 | 78 ms | 861 MiB | 633 MiB | 1,134 MiB |
| 30 | 76 ms | 1,035 MiB | 652 MiB | 1,041 MiB |
| 45 | 63 ms | 1,115 MiB | 660 MiB | 1,242 MiB |
| 60 | 76 ms | 1,154 MiB | 672 MiB | 1,224 MiB |

Latency followed the machine's other load and had no trend. Memory and disk were still rising slowly. The likely causes are
the three block caches of 256 MiB filling up, and request records, which are kept for an hour. That is a guess: only a run
well over an hour can show a plateau. [soak.md](soak.md) has the causes.

## After the fixes

Thirty minutes at `95dd022` on 8-core VMs had no violation at scale 0.01 (127 faults, no missed bound) or 0.02 (117 faults). The second
missed 18 bounds: 8 outages of 3.8 to 19.3 s, 6 resume p99s of 5.3 to 8.0 s and 4 latencies after an overload. That machine has little
spare CPU at that scale, but the misses were not traced one by one. The later changes to admission control have had only single rounds:
one at each scale on the same VMs, with one missed bound, and six faults on 32 idle cores, with none.

The scenario `held-lock` failed 2 of 10,000 simulation seeds because it dropped the resolve of an earlier transaction. It now lets that one
finish first. A second reader confirmed that no check changed.

## After waiting mutations and slower snapshots

`admission-control.md` traces the outages above. The run was repeated for 23 minutes at `caef66a`, at scale 0.02 on an 8-core VM, with 92 faults and
17.1M results. That build also needs about half the CPU, so the gain is not that of the fixes alone. Nothing was refused, and the longest outage under
a minority fault was 2.42 s instead of 19.3 s. One p99 after an overload was 111 ms, and one `pause-server` had five late updates (`silent-servers.md`).
The 2.48 s push of a rolling restart remains unexplained, and did not recur: the worst of four was 0.18 s.

A review of the change that lets a successor pass a committed prepare found a defect that no run had: the successor could delete a key, and garbage
collection could drop that tombstone, before the prepare was resolved and wrote the key again. The version floor now stays below every prepare.

The final run, 30 minutes at scale 0.03 on 21 cores (`f9c8d5f`), had no violation and no missed bound in 104 faults. One of its 13 disk replacements took
117 s to replicate, against at most 27 s at scale 0.02 before snapshots were slowed. Another benchmark had shared some of its cores shortly before; the
cause was not traced. Of 10,000 simulation seeds at that commit, one failed (9340, in `simulation-findings.md`). All pass with its fix.

## Overload on a busy machine

Three overload runs at `ab3f725` shared their machine and disk with two soaks and another chaos run. Two missed the 100 ms after the overload, with 178 and 185 ms. Their
steady p99 before it was 289 and 159 ms, and they were back at that level after 4 s. To tell a regression from the machine, `6f0807c` and `ab3f725` then ran alternately on a quiet one.
All six runs met the bound, with a steady p99 of 117, 95 and 86 ms before and 78, 93 and 74 ms after.

The 30-minute run at `ab3f725` had the seed of the one that led to returning clients (silent-servers.md). The worst resume p99 went from 5.54 to 3.96 s after an isolation, from 3.78
to 2.64 s after a pause, and from 3.75 to 1.65 s after a kill. It missed three bounds on a p99, which docs/guarantees.md lists. Other benchmarks shared the machine and its disk, and its steady p99 was 203 ms.
That this caused the misses is likely but not shown.
A run of six faults at `03c5486`, beside the whole test suite, had 56 ms for unaffected queries, and again missed the bound after the overload, with 139 ms against a steady 101.

## Runs during the changes to resuming

`chaos --scale 0.1 --storage-nodes 6 --faults kill-oracle,kill-server,pause-server` ran alternately on `6f0807c` and `046f89d`. The latter marked every subscription stale, a bug that
`b097edd` fixed, so the comparison says nothing about the queue of resumes. No run had a violation.

| Resume p99, s | `6f0807c` | `046f89d` |
|---|---|---|
| `kill-server` | 1.44, 1.36, 1.84 | 3.96, 2.18, 2.15 |
| `pause-server` | 4.39, 2.80, 3.47 | 7.27 (over the bound), 3.46, 3.87 |

The same faults at scale 0.01 and `286bc2c`, on cores that other tests saturated, had two late updates of up to 2.03 s during `pause-server`. The steady p99 of that run was 500 ms.
