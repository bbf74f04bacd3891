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
default. Load per core was further from its required figure than latency from its own, so the default is 10 ms and
`--batch-interval` chooses otherwise. The 4 ms design is the commit "Batch the commits of a busy node at the
timestamp request".

A node batches only while transactions overlap, so one caller that waits for each commit is never slowed, and a batch
starts early when its usual size has arrived, for closed loops of several callers. That rule is reasoned, not measured.
One contended row on an otherwise busy node commits at most once per batch and server.

## What is left

Storage costs about 0.9 ms per commit. The largest remaining parts are system calls (25%), the Go scheduler (14%) and
memtable inserts (10%). Not tried: polling the sockets from the loop itself, a Raft log outside Pebble, and sending
appends promptly to only one follower.

Two small changes in the servers came last, and were not measured by themselves: decoding lists of plain strings without the JSON library
(4% of a server's profile) and reusing request goroutines (3%). Scale 0.1 gave 17,500 to 18,000 subscriptions per core with them and with
other changes, against 16,400 to 19,200 before, so any gain is within the noise.

## Runs above scale 0.1 that failed

One run each, on one 32-core machine:

| Run | What happened | What was found |
|---|---|---|
| Scale 0.2, 3 storage nodes | Did not finish | 52 of 150 s of server CPU went to frontier lookups, which scanned every held region. They now use binary search |
| Scale 0.2, 6 storage nodes, much stolen CPU | Did not finish | 32 of 80 s of server CPU went to reading and refusing requests. Retries are now paced more slowly |
| Scale 0.15, GOMAXPROCS 5 for servers and 3 for storage | Claim p99 7 s, 5,200 storage reads a second | Feed resets blocked the receiver, which caused further resets. The first reset is unexplained |

None of these was repeated after its fix.

The hot write with 200,000 different results on 12 servers took 1.1 s to its last delivery with GOMAXPROCS 2 per server, and
bystanders had a p99 of 74 to 92 ms. On a later commit with the default, the repeated writes took 3.5 s, bystanders had 360 to 999 ms,
and 5 pushes were later than 2 s. The setting and the commit were not varied separately.
