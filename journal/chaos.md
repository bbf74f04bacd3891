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

## The last runs of the first commit path

Thirty minutes at `ab3f725` and scale 0.03, on 14 cores: 112 faults, 33 million results, no violation. Under a minority's faults the worst push
took 1.88 s (`pause-server`; 0.79 s for storage) and the worst outage was 2.03 s (`empty-disk`). It missed three bounds on a p99: delivery after two of five
overloads (127 and 185 ms against 100), and unaffected queries in one of five losses of a majority (261 ms against 202). With 1.3 of 8 cores spare at scale 0.07,
a failed server's subscriptions resumed in 4 to 5 s after a kill and 14 to 17 s after a pause.

### Separate machines

One run of `readset-bench chaos --urls ... --scale 0.02 --duration 6m --allow-late-updates` at `caef66a`, with 5 storage machines of 2 cores,
and 3 servers beside the generator. Power loss dropped all unsynced writes. It checked 4.2 million results and 425,000 replies, with no
violation, so no acknowledged commit was lost. [docs/fleet.md](../docs/fleet.md) has further runs on separate machines.

| Fault | Worst push delay | Mutation outage |
|---|---|---|
| The oracle's leader loses power for 7 s | 0.50 s | 0.56 s |
| A disk makes 40 operations a second, for 18 s | 0.23 s | 0.93 s |
| Each storage clock in turn steps +1 h, -61 min and +1 min | 0.06 s | 0.24 s |
| A storage node is cut off for 25 s | 0.12 s | 0.62 s |
| All storage nodes lose power for 4 s | 1.19 s | 7.72 s |

## First runs of the commit path with intents

All at scale 0.02 on six cores of a busy machine. The 23 default faults and the operations passed at once. The rest did not.

### A region in two zones

The second `kill-zone` of a run stalled one region for the whole fault: 12 late updates and an outage of 11.3 s. The first guess was the
moment in each move at which a region has four voters, but a later fault in the same run found another such region, which is too often. A log of
every operation showed three defects in a row:

1. A new system leader planned after 1.5 s, and a store counts as silent after 2 s. So it took the stores that had died with its predecessor for
   healthy and empty, and sent them 47 regions and leaderships. It now waits 2 s.
2. A move to one live and one dead store promoted the live learner early, because a voter was down. That adds no tolerance: three of four
   voters are needed instead of two of three.
3. Repair removed the surplus voter that was down, and not the one that shared a zone. Balance would have corrected that, but only 10 s after the zone returned.

Afterwards 15 zone failures in a row had a worst outage of 0.83 s. The moment with four voters remains; joint consensus would remove it.

### A slow node kept its regions

The slow faults met their bounds on pushes, but only because commits were slow too. A starved node still answers heartbeats, and only a slow disk made it
give up its regions. Its own queue delay is no signal, since every node has one under overload, and a slow link causes none. So stores measure round trips
to each other. One whose round trips to most peers are four times those of its peers hands over, which at most a minority can do at once.

| Fault | Outage before, s | After | p99 push delay before, ms | After |
|---|---|---|---|---|
| `slow-cpu-storage` | 2.55 | 1.75 | 158 | 80 |
| `slow-cpu-oracle` | 3.66 | 1.35 | 414 | 113 |
| `slow-link-storage` | 0.48 | 1.05 | 103 | 143 |
| `slow-link-oracle` | 0.45 | 0.37 | 118 | 96 |
| `lossy-link-storage` | 1.10 | 0.69 | 301 | 77 |
| `lossy-link-oracle` | 2.37 | 1.09 | 594 | 135 |

One run each, with different nodes chosen. No healthy node handed over. A relieved node looks healthy, so it gets regions again after about 22 s, and
loses them 2 s later; that is the second peak of `slow-link-storage`. `slow-link-oracle` stayed below the threshold.

The default faults are mild at this scale, so the run was repeated with a tenth of the CPU, 2 Mbit/s and 30% loss. The slow link then failed: pushes took 3.9 s
beside a storage node and 11.1 s beside the oracle. The node knew that it lagged, but its transfers waited in its own backlog, and the heartbeats that trickled out
kept its followers from campaigning. A batch whose round trip is 500 ms, and four times the recipient's own lag, now counts as silence. The same faults then took
1.2, 1.3 and 1.7 s. Twelve times the load on the same cores made no store lag or go down.

### Memory during an outage

With TypeScript functions and `lose-majority --hold 40s`, a server grew by 13 MB a second. Idle VMs were the suspect, and were half of it.

| | Largest server at the end of the outage, MB | After it | Late pushes |
|---|---|---|---|
| Before | 1,272 | 1,736 | 1, of 2.6 s |
| Idle VMs limited to 256 MiB | 1,137 | 1,138 | 0 |
| Mutations wait for a stalled key outside their function | 712 | 867 | 1, of 2.9 s |
| They are then admitted again | 701 | 808 | 0 |

A server had about 600 MB before the fault. A mutation that read a lost region kept its worker and its VM, 0.6 MB, for its whole timeout. Queries
were already abandoned and parked in that case. The late pushes came when the region returned, and thousands of waiting mutations ran at once, ahead of the re-runs.
The last run's storage nodes also restarted 3 s sooner than those of the third, so one run does not show that the late push cannot recur.

### A region of request records

From six stores on, `lose-request-region` takes the majority of one of four. Commits fell from 1,100 to 830 a second, so the other three quarters were not
held up, and the p99 push delay was 0.37 s. The stall cannot be removed: a retry must find the first attempt's record from its id alone, and may not run while that is
unknown. Keeping all records with the system region avoids it, but caps the cluster at what three stores can log.

### Found by reading

- A read's timestamp raised the node's clock, so one from tomorrow made it refuse commits. Ignoring these timestamps would let new locks starve a waiting
  read. One that is over a second ahead of the oracle's last stamp is now checked with the oracle.
- A read that is resent every 200, 400, 800 ms ran once for each copy. The leader drops copies of a read in progress.
- With 4,000 locks queued on a key, each new one walked over the others. The table now orders them by mode and priority. Locks on ranges are still a list.

### The last rounds

Eleven minutes of default faults at `215872d` had no violation and no missed bound in 48 faults. Two later rounds had no wrong result, and these misses:

| Commit | Fault | Miss | Cause |
|---|---|---|---|
| `c7f6120` | `isolate-server` | Outage of 3.44 s | It had nearly all clients, since another server had shed its own during a failover of storage. `470abd1` delays that shedding; the next round took 1.81 s |
| `c7f6120` | `isolate-zone` | 2,619 pushes of up to 3.19 s, outage of 3.74 s, resume p99 of 5.01 s | Not traced. The zone's server began to shed after 0.9 s, and never called itself isolated, as it still reached storage nodes |
| `9c0165a` | `isolate-zone` | 3 pushes of up to 2.19 s | Not traced |

`pause-server` has little margin: its worst push took 1.49 to 1.96 s in six injections. In docs/guarantees.md the default faults, `kill-zone` and `isolate-zone` are from
`9c0165a`, and the other rows from `c7f6120`.
