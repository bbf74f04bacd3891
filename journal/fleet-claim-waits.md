# What a claim of the fleet waits for

## Problem

On 60 stores and 12 servers, a claim reached its boards in 94 ms at the median, and a checkpoint its subscribers in 60. The network's round trip was 8.4 ms from servers and 5.3 from stores.
I expected requests that wait for an earlier request: the poll of the feed, the window of timestamp requests, and the mutex of the storage client.

**Those were small.** On one machine, `dispatch --scale 0.01 --round-trip 10ms` had a claim of 5.1 round trips and a checkpoint of 4.1, against the 4.5 and 4 that the protocol needs. The large waits appear only
with the fleet's amount of data, or with uneven delays, and that run has neither.

| Hop, of half a round trip each | Checkpoint | Claim | Before, in a claim of the fleet |
|---|---|---|---|
| From the client, and the push | 2 | 2 | |
| The run reads storage | 0 | 0 | 2 in most claims |
| To the leaders | 1 | 1 | |
| A younger contender releases its lock | 0 | 1, if it locked first | 2, through its server |
| Timestamp | 2, and a wait for the batch | 2 | The longest wait for the batch of three stores |
| Replication | 2 | 2 | |
| Notices | 0 | 1 | |
| The value | 1 | 1 | |

`internal/storage/round_trips_test.go` counts the hops from the prepare to the value.

## The model

A throw-away test on the storage tier's simulation: 60 stores, three regions with 800 single commits a second each, and every 16 ms four contenders for keys in all three, within 5 ms, from four servers. It has no clients and no pacer.

- *Even:* a hop takes 1.7 ms on average.
- *Stalls:* a hop takes 2.1 ms, and 3.1 to or from a server. Each machine also stands still for 7% of the time, in stalls of 8 ms on average.

Each cell is the time from the first contender's start to the winner's values on a server, in ms, for three seeds.

| Change | Even, p50 | Stalls, p50 | Stalls, p90 | Cost |
|---|---|---|---|---|
| None | 16.1 to 16.3 | 31.4 to 31.6 | 48.6 to 49.2 | |
| Notices of conflicts | 16.0 to 16.1 | 28.9 to 29.2 | 45.3 to 46.2 | 10 to 12 frames between stores for each contest |
| Early requests for shared grants | 13.7 to 13.9 | 29.1 to 29.6 | 46.5 to 48.3 | 13 to 18% more timestamp requests of those three stores |
| **Both** (chosen) | 13.7 to 13.8 | 27.1 to 27.3 | 43.4 to 43.9 | |
| Both, and a frame of intents every 3 ms without a poll | 13.6 to 13.8 | 26.0 to 26.3 | 41.6 to 43.3 | With stalls, 18% more frames that ask for values |

## Changes

**Reads of gaps.** A claim checks that its truck has no booking. [A read of gaps](claim-round-trips.md#what-went) ended at the next cached range, and every miss caches a range. At one district that is harmless. The fleet has 10,000 bookings, and a server
misses 67 times a second, against four reads of gaps, so the gaps multiplied faster than they were loaded. A read now ends only at a range that a query has read. A write that arrives during the read shortens the
fill, which it used to invalidate. Misses in a test with those figures, of 1,000 scans:

| | First 15 s | Second | Third |
|---|---|---|---|
| Before | 853 | 776 | 695 |
| After | 461 | 80 | 24 |

**Notices of conflicts.** With uneven delays, contenders lock two regions in different orders. The younger is refused in one region, and the oldest waits in the other for its abort. The refusing leader now sends that abort itself. It is the
coordinator's message, and the commit model already delivers it from the moment of any refusal, so there is no new rule and no new cluster version. Only a conflict causes it: after another failure, the coordinator needs to see that failure first.

**Early requests.** A store sends a timestamp request every 4.8 ms, and a shared grant waits for the last of its participants. Its request now leaves up to one interval early, and the next request as much later. The bound on overlapping requests is unchanged, and so is the
latency of single commits in the model.

**Rows that nobody reads any more.** A row that a query had read stayed cached until memory ran out, and each split of an append-only range renewed it. A server fetches every write to what it caches, so its fetches rose with each ended subscription,
which no run of 30 s shows. A write now leaves its entry to the idle sweep, unless a re-run reads it. In a test with the checkpoints' rate and size, an abandoned range cost 137 fetches in 30 minutes, and now costs 16.

Real processes gain less, since a server soon abandons the same ranges again. One pair of runs of `dispatch --scale 0.01 --subscription-servers 8 --warmup 480s --duration 40s`, side by side and without a violation:

| A second, all servers | Values fetched | Frames that ask for values | Ranges read from storage |
|---|---|---|---|
| Before | 2,190 | 917 | 355 |
| After | 1,910 | 899 | 384 |

So after eight minutes it saves 13% of the values and hardly any frames, and costs 8% more reads, because a new subscription finds fewer abandoned rows. It stays because it bounds the fetches by the recent subscriptions. A longer run was not made.

## What lost

The rows on timestamps are from one seed of the model.

| Option | Result |
|---|---|
| A stream of intents instead of the poll | 1 ms of 27, above. It needs credits, a position at the oracle, a recovery from reordering and a cluster version. `TestKnownIssueValueWaitsForTheNextPollOfABusyFeed` shows the wait |
| 16 timestamp requests in flight instead of 4 | Within 0.2 ms at the median, also when the oracle stalls for 35% of the time |
| A witness's answer also confirms the earlier requests, with or without alternating between the witnesses | Within 0.4 ms, also when both stall for 35% of the time |
| Always ask both witnesses | 1.4 ms when both stall that much, and up to 0.7 otherwise, for half as many timestamp frames more |
| A finer mutex in the storage client | Not built. By the fleet's profiles it is held for about 6% of the time, and about two goroutines wait for it, which is about 0.1 ms for each acquisition |
| Fewer TCP acknowledgements | Not built. They are about 13% of a store's packets on the fleet, and 20% on one machine. Linux sends one when a read empties the queue after two small segments, so avoiding it means leaving bytes unread |
| Leaders remember which servers read a range, and send values unasked | Not built. By arithmetic it saves 3,400 requests a second and server, and adds 1,500 answers, among 46,000 packets |

## What stands in the way

I found no frame that a commit does not need. A server sends 8,500 frames a second to stores, 80% of them prepares and requests for values, against 17,900 writes to its clients. With 60 peers, few messages find a frame to share unless they wait.

The next run of the fleet had the first three changes, others of that day, and quieter hosts. A claim took 42 ms and a checkpoint 34, so their difference fell from 34 ms to 9. No run compared one of these changes by itself.

The timestamp was then the longest stage, with a mean of 9.3 ms where a store's round trip was 2.9. About 2.4 ms is the wait for the batch, and 5.4 the round trip to the oracle. I take the rest for the wait for the witness and for the next flush.

| Machine of four cores, at times when its host took at most 0.2 cores | Packets a second | Round trip, ms |
|---|---|---|
| The oracle, without load | 4,000 | 2.2 to 2.8 |
| A witness | 25,000 to 31,000 | 2.6 to 3.5 |
| The oracle, which also sends about 30 MB of intents a second | 36,000 to 40,000 | 4.1 to 5.8 |

Half of the oracle's own profile is system calls, and 5% the grants. A store sends its next request when the last returns, so a faster oracle gets more requests. A longer interval would add to the wait about what it takes off the round trip, by arithmetic, and
would only cost time on a kernel's network. I did not separate the packets from the bytes; an oracle on eight cores would show whether either matters. A claim also waits for the slowest of three leaders, twice, so each stall of a machine reaches it.
