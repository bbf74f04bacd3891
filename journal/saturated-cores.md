# Where a claim waits on saturated cores

## Problem

On 8 cores the claim p99 passes 100 ms above scale 0.14, and 0.16 is required. Servers take about 750 µs a commit, and 500 are required. **Nothing below improved either beyond the spread of the runs, so the product is unchanged.**

## Counts

`dispatch --scale 0.04` with 2 servers on 4 cores of a busy AMD EPYC machine, one run, in which the servers took 910 µs a commit under two profilers.

| For each commit | Count | Needed |
|---|---|---|
| Writes to clients | 17.5 | 11.6 pushes, 1 reply, and 4.9 heartbeats. A socket that got a frame within the interval already gets no heartbeat |
| TCP segments of all processes | 57 | About half are pure acknowledgments, which loopback handles within the write |
| Envelopes to storage | 2 | |
| System calls; context switches of servers | 34; 3.8 | |
| Allocations | 143, with 27.6 KB | A third of the bytes are the texts of patched results |
| First runs | 0.06 | |

| Part | µs |
|---|---|
| Writes to clients, in the kernel | 285, of which waking the generator about 40 |
| Patches, runs and delivery | 97 |
| Feed, without its writes | 62 |
| Frames from storage; to storage | 60; 44 |
| Reading a request; running the mutation, without its function | 45; 33 |
| Mutation and query functions | 52 |
| Go scheduler | 74, of which 20 are its sleep before it steals a goroutine |
| Marking and sweeping | 23 |

Heartbeats are 28% of the writes. They come after 800 ms of silence, and a client reacts after 1,000, which the failover bound needs. By arithmetic 900 ms would save 13 µs, and halve that margin.
A reply precedes the push of its own commit by a round trip to storage, so one write for both would delay every reply.

## The tail

At scale 0.15 the benchmark runs 5 servers and 3 storage nodes on the 8 cores. Six clusters ran for 32 s each, two at a time on an otherwise idle machine, with the settings changing every 5 s.
Their claim p99 was 159 to 223 ms. The table has a sample of checkpoint deliveries in the periods without yields, by what each overlapped. Three of the clusters had the early collections described below.

| Overlaps | Share | p50, ms | p99, ms |
|---|---|---|---|
| Nothing below | 29 to 58% | 21 to 27 | 65 to 104 |
| A flush or compaction only | 4 to 20% | 31 to 56 | 72 to 134 |
| A collection of a server, and no fan-out | 23 to 44% | 39 to 55 | 120 to 358 |
| The hub's fan-out | 3 to 26% | 54 to 64 | 119 to 337 |

Each server collects every 7 s, for about 0.5 s. The servers have equal loads, so all five mostly start within 2 to 3 s. Their extra work exceeds the 0.7 idle cores, and the backlog is the tail.

## Options

The first three ran in those clusters.

| Option | Result by itself |
|---|---|
| The socket writes of a herd call `sched_yield` after every 16, for at most 300 ms (`f6d41552`) | Claim p99 of 116, 121, 142, 165, 177 and 289 ms, against 108, 136, 150, 153, 160 and 189. Deliveries beside the fan-out had a p50 of 26 to 60 ms, and the fan-out took 0.37 to 0.56 s instead of 0.26 to 0.38. On 32 idle cores, one run each: bystanders of `hot` had 52 and 10 ms instead of 59 and 18, and the last delivery was the same |
| With that, flushes and compactions yield too (`339fc6ab`) | 128, 140, 157, 191, 199 and 292 ms. More compactions fell into these periods |
| A collection starts from 70% of the headroom, at a random time with 0.3 to 2 idle cores (`3e68f353`) | Whole runs, in simultaneous pairs: 186, 167 and 159 ms, against 162, 187 and 223. Peak memory was 2 to 4% lower, with 16% more collections. It spread them in only one of the three runs |

The others ran at scale 0.04 or 0.05 on 3 or 4 cores of a busy machine, in alternating periods. They were throw-away changes.

| Option | Result |
|---|---|
| 2 processors for a server instead of 8, and 4 during a collection | Servers 734 µs against 806, but storage 539 against 505, and a claim p99 of 103 against 59 ms. Seven periods each |
| A second worker starts after 4 ms instead of 200 µs | 816 against 806 µs |
| With that, a worker yields its core before it sleeps | 784 against 806 µs, within the spread |
| Goroutines that sleep in raw system calls hold the idle processors during a collection, so that one thread marks | `gctrace` shows no idle marking. Claims beside a collection had a p50 of 23 against 48 ms in one run, and deliveries 31 against 29 and 40 against 37 in two others |
| Heartbeats start on one processor, and yield | No difference |
| A herd's writes yield as a blocked job, or pause for a multiple of their time | No better than the plain yield. The pauses also delay an idle machine |

## Wrong guesses, and what went wrong

I expected the yields to remove the hub from the tail, as they seemed to in one local run with two servers. With five servers the collections cover a third of the time, and hide any such gain.

The first experiment on 8 cores gave no data. It measured for 176 s at scale 0.16, and had not read its data back 160 s later. I do not know whether the cluster was overloaded.
Keep such runs under a minute: the generator then collects, which probably caused the stalls of seconds in one local run. A generator with less than twice the cores that it uses also inflates the effect of the hub.

## What is left

A better tail needs fewer or cheaper collections. A server could build the text of a patched result only when a client needs the whole value, which removes a third of the garbage.
The early start may pay together with that, but needs more than three pairs to show it.
