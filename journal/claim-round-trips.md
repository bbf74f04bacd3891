# The round trips of a contended claim

## Problem

At a 2 ms round trip, a claim takes 26 to 34 ms to reach the boards. The target is 20, and then 14.

## Trace

Throw-away log lines in the servers of one run of `dispatch --round-trip 2ms --rate-factor 0.5 --sockets 300`, on 4 cores of a busy machine: 27 loads with 4 contenders each.
The run's claim p50 was 27.8 ms. A round trip through the emulator and both processes took about 3 ms. The medians below sum to 23 ms with the client's round trip.

| Step | Round trips | Median, ms | Needed? |
|---|---|---|---|
| Client to server, and the push back | 1 | Not traced | Yes |
| The run reads the truck's bookings, an uncached range | 1 | 3.2 | No, if the range is empty |
| Prepare to the leaders; timestamp; replication with two syncs; answers to the coordinator | 0.5 + 1 + 1 + 0.5 | 13.1 | The last 0.5 is not, for the boards |
| Resolve to the leaders, which answer the waiting requests for values | 0.5 + 0.5 | 3.7 | Only the second half |
| The board runs | 0 | 0.1 | It read storage in 3 of 54 runs |

The winner never retried. So 6 round trips are on the path, and neither the losers' retries nor the board's new last load is usually among them, as I had assumed.

## What went

`dispatch --scale 0.01 --round-trip 2ms --sockets 200` on 4 cores of a busy machine, each change added to the last. Runs in which other programs slowed the disk's syncs to over 4 ms are left out.

| Change | Saves | Claim p50, ms |
|---|---|---|
| Before, with [one sync](one-sync.md) | | 26.6, 27.3, 28.4 |
| The [pacer](transport.md#the-base-round-trip) follows a longer route | Up to 2 ms a hop | 19.8, 20.1, 21.9, 22.7 |
| Prepare notices | 0.5 round trips, or 1 on one node | 20.2; the wait for a resolve fell from 4.1-4.4 to 2.7 |
| Reads of gaps | 1 round trip | 15.8 |

On an idle machine, in three alternating runs, all four together took claim p50 / p99 from 26.2-27.4 / 35-41 ms to 17.0-18.1 / 22-30 ms.

**Prepare notices.** Each participant sends the others the answer that it would give to a recovery, once its prepare is durable. The rule for committing is that of recovery, so the model needed no new step,
only two defects that it catches. The coordinator's resolve now waits for its next message to that node, so a commit of two regions needs no more frames. Above four participants there are no notices,
since their number is quadratic. A lost notice costs up to 25 ms. Stores that share no region send notices without monitoring their link, or all pairs would ping each other.

**Reads of gaps.** The plan was to assume that an uncached range is empty, and have the leader check that. But a discarded run is promised a consistent snapshot, and it would see a truck without its bookings.
An insert can assume, because its own write hides the key. Instead, after a mutation's scan of an index has missed the cache and found nothing, the next miss there reads on to the next cached segment,
for up to 256 rows and at most four times a second. A district's 100 bookings are then cached after a few claims. It changes no protocol. It does not help an index with many more rows than the scans in a minute
can load, and the server fetches the values of later writes to those gaps.

## What is left

| Change | Saves | Why not |
|---|---|---|
| The oracle in the data's own Raft group | 1 round trip | Small clusters only, and a change of format |
| Followers report the oracle's term with their acknowledgements | 1 round trip | Unsafe: an entry with the timestamp of a deposed oracle stays in the leader's log, and a successor would commit it |

## The losers

A loser gets its answer a median of 23 ms after the winner. It waits for the value (1), after a conflict also for a reservation (1 to 2), and then commits
a transaction without writes (3), whose shared locks and reservations conflict with the other losers': one traced loser needed two such attempts.

Not built: an attempt that writes nothing needs no validation if its snapshot was issued after its request arrived, as a refusal already shows. It would commit only its record,
with one participant and no lock on the load. But a reply, unlike a refusal, carries its commit timestamp, and must be explained by the state at that timestamp. The load could be
posted again between the snapshot and the record. The fresh snapshot also costs the round trip that it would save.

## On quiet cores

At scale 0.1 on 32 cores the claim took 8.3 to 8.8 ms at p50, and 33 to 43 ms at p99. Throw-away traces in all processes recorded collections, syncs, checkpoints and late timers, beside each delivery.
These are three runs with 300 to 430 claims each. A claim counts in the first row that it overlaps.

| The claim overlapped | Deliveries | p50, ms | p99, ms |
|---|---|---|---|
| A write to the hub, whose fan-out takes 60 to 105 ms | 2 to 7% | 19 to 35 | 52 to 78 |
| A collection on a server, of about 150 ms | 3 to 6% | 10 to 11 | 22 to 43 |
| A collection on a storage node | 1 to 5% | 7 to 10 | 14 to 22 |
| A checkpoint, or a sync of over 4 ms | 15 to 20% | 8 to 10 | 10 to 20 |
| Nothing | 65 to 74% | 7.7 to 8.4 | 15 to 18 |

I had suspected syncs and the losers' locks. But the p99 is the hub: three servers wrote its 20,000 pushes, each with all processors, and timers then ran late by 20 to 30 ms in the generator, and by 5 to 17 ms in the nodes.
The writes of a large fan-out now start on one worker (936e367a).

The median is 5.5 ms until the winner's answer, 0.4 until the first board, and 2.4 for the fan-out. Six nodes share one disk there, on which a sync takes 0.57 ms, and replication 1.6.
With the data in memory, one run had an answer of 3.6 ms and a claim of 6.4. On a busy machine, the generator took three times as long to receive a fan-out of 830 as the servers took to write it.

At a9375014, with that change and gentler collections, one run with 12 claims on the hub had 8.6 / 18.8 ms. The host withheld 1.3 cores.

Three runs of that commit at a 2 ms round trip had 24 / 45, 28 / 56 and 23 / 39 ms, against the earlier 17 to 18 / 22 to 30. They shared their disk with `chaos` and `neighbor`, and the host withheld 2.4 cores.
So they neither show the target, nor rule out a regression. That needs a run by itself.

## One claim on quiet cores, step by step

Throw-away traces of 283 claims at scale 0.1 on 32 idle cores. Times are from the winner's scheduled send, as medians weighted by the claim's boards, of which there are 813. The run had a claim p50 / p99 of 7.5 / 20.6 ms.

| Event | ms |
|---|---|
| The generator sends | 0.23 |
| The server starts the function | 0.62 |
| It sends the prepares, to three regions | 0.98 |
| The last region has its locks | 1.49 |
| The last has its timestamp | 2.35 |
| The last is durable; a sync takes 0.52 | 3.99 |
| The server has all answers | 4.35 |
| The first board is written; the median; the last | 4.95; 6.09; 8.10 |
| The generator has the first board; the median; the last | 5.59; 7.50; 9.37 |

No step waits for a timer or a tick. The path has about ten hops, each a wake-up of 0.15 to 0.4 ms, and most steps wait for the slowest of three regions. A third of the time follows the commit: 1.1 ms of writes, and 1.4 ms in
the generator. At scale 0.01 on 5 cores the server answered after about 2 ms, and the rest of the 9 ms was the fan-out. So the floor of two syncs is not that of this measure.

That run started a second worker after 30 µs instead of 200. Its control, on the same machine while the host withheld 6 cores, had 19 / 63 ms. So the gain is not shown, and the setting stays.
