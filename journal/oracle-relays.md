# Relays between a large cluster and its oracle

## Problem

Every store sends each batch of timestamp requests to the oracle and two witnesses, and every server gets its own copy of the intent log from the oracle. At 600 stores
and 120 servers that is 720 packets in each direction for every round trip, and 3 GB/s at 500,000 commits/s. The packets, not the timestamps, limit one process.

## Design

A **timestamp relay** is the ordinary client of a storage node, which adds other processes' requests to its next batch. That batch leaves after their callers asked,
so the rule for accepting a timestamp holds unchanged, and the requester needs no witnesses. An **intent relay** follows the oracle like a server, and serves
its copy with the oracle's own log type. Neither stores or repeats anything for its requesters: a retry goes to the oracle itself.

The system leader publishes only the number of relays, so the cluster version and the size threshold are each tested in one place.

| Question | Chosen | Rejected |
|---|---|---|
| Who checks the quorum | The relay | The requester, from forwarded reports. It adds bytes, and no safety against faults that only crash or delay |
| A follower behind the relay's copy | It is referred to the oracle | A gap. The server would query every region because of a relay's restart |
| After a failure | A random other relay, for good | Returning to a home relay, which costs a retry each time while that is down. Staying with the oracle, which keeps an overloaded oracle overloaded |
| Witnesses as relays | Last | First. They already answer every relay |

## Results

`readset-bench oracle --duration 3s`: 600 stores, 120 servers and one participant, all on one otherwise idle 32-core AMD EPYC VM. Three alternating runs of each build, in
thousands of commits/s. No run had a violation.

| Configuration | Relays alone (0b23a7d) | With the next section | Oracle's cores | Gaps in feeds |
|---|---|---|---|---|
| No relays, 500 offered | 83, 126, 145 | 130, 135, 131 | 0.7 to 2.0 | 0 to 240 |
| 24 relays | 372, 390, 414 | 416, 428, 442 | 1.4 to 1.6 | 0 |
| 24 relays, one killed | 407, 358, 423 | 315, 433, 461 | 1.3 to 1.6 | 0 |
| 24 relays, 1,200 offered | 323, 299, 328 | 351, 335, 307 | 1.8 to 2.4 | 553 to 1,545 |

The host took 96 s of CPU from the round with 315. The target of 500,000 is missed. A grant took 44 to 50 ms at p50, which is the benchmark's bound on pending commits, so
something is saturated; I have not found whether that is the oracle's one flushing task or the process that emulates 720 others. In the last row servers fall off the log, probably
because a follower gets 1 MiB for each round trip.

With 100 stores, 20 servers and 100,000 commits/s on four busy cores, ten relays took the oracle from 0.92 to 0.51 cores, and a grant's p50 from 5.4 to 8.3 ms (one run). So
the threshold of 100 stores buys headroom with latency, and has not been tested on separate machines.

## Work under the oracle's lock

With few requesters, the lock was the next limit: 1.2 µs for each commit, almost half of it cache misses in the tables of issued timestamps. `BenchmarkGrant`, three alternating runs, in ns:

| Change | One participant | Two |
|---|---|---|
| None | 1,183 to 1,356 | 1,458 to 1,592 |
| A single participant skips the table of waiting transactions | 1,046 to 1,182 | 1,424 to 1,501 |
| Also, issued timestamps are partitioned by snapshot | 623 to 655 | 1,011 to 1,230 |

## Checks

The timestamp model has 281,010 states with a relay that restarts and delivers any answer late, and the feed model 45,656. Their nine variants each break a property.
The simulation passed 240 runs of its random faults with one or two relays; the worst push took 804 ms. On five real nodes with two relays, `chaos` at scale 0.01 killed and
paused the oracle and another node, and restarted all: 600,850 results had no violation, and the worst push took 401 ms.

## What failed

The first version retried and changed its relay after a fixed 100 ms. With 600 stores, 24 relays and everything on four cores, it carried 1,542 commits/s where the
oracle alone carried 266,905. A slow oracle made every requester dial the voters and another relay, again and again, and the cluster never left that state. I had
expected the retry to be harmless because it is rare. A requester now times its retry: it leaves a relay only if the oracle answered four times faster than the timeout, and
otherwise raises the timeout. The same run then carried 169,691.

The oracle also kept the first address of a waiting participant, so a grant would have gone to a dead relay once more. It now keeps the last.

## Frames that share their chunk

A profile showed what was saturated. A frame that spanned chunks of 64 KiB was copied for each follower, under the lock and on the task that also sends grants: 20% of the oracle's time, and an intent relay used 0.91 cores. A chunk is now up to
1 MiB, and a frame is a slice of one chunk. In thousands of commits/s:

| Machine | Offered | Before | After |
|---|---|---|---|
| Busy with other work, one run, this change alone | 800 | 394 | 576 |
| A host that took about 12 of the 32 cores, three runs | 600 | 215, 45, 47 | 308, 180, 322 |
| The same | 1,200 | 256, 57, 165 | 108, 400, 328 |
| The same, one relay killed | 1,200 | 147, 70, 224 | 137, 464, 408 |
| A quiet host, three runs | 800 | 408, 438, 465 | 658, 702, 692 |

The last four rows compare builds with other changes too. No run had a violation. On the slow host, servers fell off the log in all nine runs before, and in two afterwards; on the quiet host in two, and in none.

On an idle machine, three alternating runs of `oracle --duration 4s --rate 800000` gave 706,000, 660,000 and 739,000 commits/s at bd852bb6, against 665,000, 707,000 and 709,000 at 736d1cde. The oracle took 1.3 cores instead of 1.6.
So the overlap of requests costs nothing there, although it was slower on starved cores.
