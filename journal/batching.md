# Batching on a storage node

## Problem

The baseline spent 5 ms of storage CPU per commit at one district, and 1.8 ms at scale 0.1, where the estimate
from the costs of single operations is 0.4 ms. A profile at 1,500 commits/s (1.34 ms each) had no single peak:
socket writes 15%, reads and polling 10%, the Go scheduler 13%, memtable inserts 11%, the write-ahead log and its
syncs 11%, the lookup of the request record 4%. A node made 5,400 to 6,800 writes and 9,000 context switches a
second for 500 commits. Nothing was batched, because at these rates messages rarely arrive together: each commit
was 12 envelopes (request, 6 for its timestamp, 2 appends, 2 acknowledgements, reply) and 3 syncs.

## What was tried

Runs on 8-core VMs at scale 0.03 (3 storage nodes), one or two each, with noisy neighbours:

| Change | Storage cores |
|---|---|
| Before | 2.30, 2.33 |
| Skip the record lookup for a request later than every record | 2.13, 2.14 |
| + ask the oracle once per 4 ms, aligned on the wall clock | 2.11, 2.20 |
| The same with transparent huge pages | 2.11, 2.12, 2.12 (without: 2.10, 2.14, 2.15) |
| The same with GOMAXPROCS=2 | 2.33 |
| The same with GOGC=400 | 2.22 |
| The same with the data on tmpfs | 2.14 |
| With a lower threshold for pacing | 2.00 |
| + the loop locked to one thread | 2.04 |
| + a 4 MiB memtable | 2.19 |
| + 10 ms between batches | 1.91 |

I expected pacing the oracle request alone to halve the cost, since every later step follows it. At this scale it
gained nothing. Even at 10 ms a node still made 8,500 context switches a second: every arriving prepare woke the
loop although it could only wait, and resolves, progress requests and the servers' own timestamp requests were not
paced at all. Huge pages, a cache-sized memtable and a pinned thread were guesses that memory latency was the cost.
The profile supports that (200 ns to look at one idle region), but none of them helped.

Runs on a 32-core machine at scale 0.1 (6 storage nodes), one each:

| Change | Storage cores | Claim to board p50 / p99 / max, ms |
|---|---|---|
| No pacing | 9.04 | 22 / 522 / 532 |
| Oracle request once per 4 ms | 7.30 | 19 / 54 / 395 |
| + sleep 0.5 ms after every turn (1.1 ms in effect) | 5.87 | 34 / 135 / 406 |
| 4 ms, GOMAXPROCS=4 | 7.48 | 18 / 113 / 519 |
| Chosen design, with the three fixes below | 5.23 | 26 / 70 / 97 |
| The same, GOMAXPROCS=3 | 4.80, 4.83 | 24 / 50 / 60, 25 / 57 / 75 |
| The same as the chosen design, on 3 storage nodes | 3.18 | 30 / 62 / 69 |

The chosen design keeps prepares, commit resolves and servers' requests out of the loop until the next 10 ms batch,
and has the oracle answer all busy nodes together. All nodes then resolve the same stamp, so a server gets a commit
and the frontiers that it needs in one step, where it would otherwise wait for the next batch. Its gain was measured
only together with these three fixes:

- The 500 ms stalls were leadership transfers to a replica that had not yet applied its promotion. Raft sends
  `MsgTimeoutNow` once, the target ignored it, and proposals stayed blocked until the transfer timed out.
- Leaders moved about twice a second in a steady state, because a new leader reported no writes for its first window.
- Compactions took 12 to 19% of the CPU, since each flush spans all regions and level 0 was compacted after every one.

A last step pauses the loop for a twelfth of the interval between turns, except during the oracle's exchange. Three
alternating pairs: storage 5.35, 4.52, 4.72 cores before and 5.11, 4.07, 4.54 after, for 2 to 4 ms more median latency.
In the same pairs GOGC=200 took the subscription servers from 7.43, 6.58, 6.51 to 7.07, 6.34, 6.35 cores, and their
peak memory from 4.4 to 6.4 GiB.

## The trade-off

Batches cost latency: the median claim went from about 19 ms to 26 ms, which puts the 20 ms goal out of reach at the
default. Load per core was further from its required figure than latency from its own, so the default became 10 ms, and 20 ms
in the second pass. `--batch-interval` chooses otherwise. The 4 ms design is the commit "Batch the commits of a busy node at the
timestamp request".

A node batches only while transactions overlap, so one caller that waits for each commit is never slowed, and a batch
starts early when its usual size has arrived, for closed loops of several callers. That rule is reasoned, not measured.
One contended row on an otherwise busy node commits at most once per batch and server.

## Second pass: from 900 to 400 µs per commit

A hand-built PostgreSQL service carried 1.7 times our load per core, so storage had to halve again. A throw-away load of 5,000 commits a
second, 18% of them in two regions, ran against 800 regions on 7 cores of a busy machine. That machine makes everything about 1.5 times
as expensive as a quiet one, and single runs differ by 10%.

| Change | Storage CPU per commit on 6 nodes, µs | Context switches per commit |
|---|---|---|
| Before | 935 | 8.2 |
| 20 ms between batches | 842, 942 | 8.5, 6.8 |
| + servers send their prepares once per batch; huge pages | 740, 816 | 8.0, 8.2 |
| + lazy commit index, resolves that share the appends, one sync per batch, validation in memory | 748, 828, 663, 711 | 7.4 to 8.7 |
| The same with `GOMAXPROCS` 1, or 2 | 697, 733 | 6.3, 8.3 |
| + timer slack ([process-settings.md](process-settings.md)) | 516 to 620 | 5.7 to 7.4 |
| + all nodes batch once half are busy | 580 | 5.9 |
| The same on 3 nodes | 431 | 2.5 |

On a quiet machine `dispatch --scale 0.1` went from 4.5 storage cores to 2.1 to 2.6. I expected the fourth row to gain most, and it is within
the noise there; its parts were not measured apart. A trace of one node's turns showed what each removes:

- Half of all Raft messages only spread the commit index. Followers now learn it with an append at most twice a second.
- Resolves were proposed at the start of a batch and prepares after the oracle's answer, which made two waves of appends and syncs.
- A node with few leaders did not batch, and each of its commits cost its busy peers a sync and the oracle a round.
- Batches were aligned on each machine's own clock, and those of separate machines differ by tens of milliseconds. They now follow the oracle's.

### Winning back the latency

At 20 ms a claim took 48 ms to reach its boards, of which one batch was the wait for its resolves.

| Option | Result |
|---|---|
| Send and apply resolves at once | Not built: nearly every batch has one, so it doubles the frames and the servers' rounds |
| Frames carry the prepares, and each server derives the commit when it has seen all of them | Chosen. The median went from 48 to 58 ms to 41 to 44 ms, between commits that differ in more than this |

A successor then arrives in the same batch as the resolve, and would die on its locks. So a transaction whose snapshot is at or above a known
commit ignores that commit's locks. A review found the hole in that: the successor can delete a key, and garbage collection can drop the
tombstone, before a stalled resolve writes the older version. The version floor now stays below every prepare.

Taking a batch's prepares oldest first should let one contender win in every region at once. On separate machines the median claim was 90 ms
before and 95 ms after, so it shows no gain there: contenders first read from storage, and miss each other's batch.

One contended row now commits 47 times a second on a busy cluster, against 200 on an idle one.

### Compaction

Compactions were 15% of a node's profile, and 37% in the first 20 s after a bulk load. 1.2 million commits on a Pebble with 1.2 million rows:

| Setting | CPU per commit and replica, µs | Bytes compacted per commit |
|---|---|---|
| As configured | 36.6 | 995 |
| Without the Raft log | 19.0 | 317 |
| Base level of 512 MiB | 42.9 | 1,400 |
| + 64 MiB memtables | 33.4 | 617 |
| + 16 KiB blocks, or faster compression, or files split at the log | 33.8 to 34.4 | 569 to 626 |
| Base level of 512 MiB, and 8 flushes per compaction of level 0 | 29.9 | 513 |

Nothing was changed: the best setting saves 2% of the total, and doubles the tables that each read must seek. A Raft log outside Pebble would
save 5%, and needs its own recovery and truncation.

## What is left

Storage costs 0.4 to 0.45 ms per commit, and its profile is flat: allocation 16% (mostly Raft's messages), the Go scheduler 14%, socket writes 11%.
Not tried: polling the sockets from the loop itself, and sending appends promptly to only one follower.

## Smaller changes of the first pass

Two small changes in the servers came last, and were not measured by themselves: decoding lists of plain strings without the JSON library
(4% of a server's profile) and reusing request goroutines (3%). Scale 0.1 gave 17,500 to 18,000 subscriptions per core with them and with
other changes, against 16,400 to 19,200 before, so any gain is within the noise.

## Runs above scale 0.1 that failed

One run each, on one 32-core machine:

| Run | What happened | What was found |
|---|---|---|
| Scale 0.2, 3 storage nodes | Did not finish | 52 of 150 s of server CPU went to frontier lookups, which scanned every held region. They now use binary search |
| Scale 0.2, 6 storage nodes, much stolen CPU | Did not finish | 32 of 80 s of server CPU went to reading and refusing requests. Retries are now paced more slowly |
| Scale 0.15, GOMAXPROCS 5 for servers and 3 for storage | Claim p99 7 s, 5,200 storage reads a second | Feed resets blocked the receiver, which caused further resets. `first-result-timeout.md` has the likely cause of the first |

None of these was repeated after its fix.

The hot write with 200,000 different results on 12 servers took 1.1 s to its last delivery with GOMAXPROCS 2 per server, and
bystanders had a p99 of 74 to 92 ms. On a later commit with the default, the repeated writes took 3.5 s, bystanders had 360 to 999 ms,
and 5 pushes were later than 2 s. The setting and the commit were not varied separately.

## Stalls every 10 seconds

At scale 0.1 on 3 storage nodes, the claim-to-board p99 of nine runs ranged from 88 to 188 ms. In each run that kept a timeline, one or
two seconds had answers of 190 to 320 ms.

| Guess | Test | Result |
|---|---|---|
| The collector of a server | `gctrace` beside the timeline | No. The generators' collections do coincide with the hub's fan-outs, at 115 to 160 ms |
| Compactions delay the log's sync | Log every sync and write over 25 ms | None in six runs |
| Deleting tables stalls a disk that is mounted with `discard` | `TargetByteDeletionRate` of 32 MiB/s, alternating | p99 of 104, 111 and 176 ms, against 102, 121 and 93 |
| The event loop | Log every turn over 25 ms | One node had turns of 44 to 121 ms, 11 s apart |

That is the period of outcome collection. Each client's first mutation has no home, so one region holds the outcomes of about 30,000
commits, and its leader started up to 16,384 checks in one turn. The same cap let a region with over 1,600 multi-region commits a second keep
outcomes faster than it dropped them. A node now queues the checks, starts 128 per tick or more if the queue is long, and drops 512 per log entry.
Alternating with `6f0807c`, and with unrelated changes, the claim-to-board p99 went from 169, 94 and 115 ms to 90, 88 and 87, and the slowest answer from 365, 300 and
297 ms to 193, 169 and 180. Subscriptions per core were 36,200, 46,000 and 43,200 before, and 42,800, 43,400 and 39,700 after. The first version scanned all outcomes for each entry, which
a review found to be quadratic.
