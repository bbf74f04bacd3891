# The first limits of a large cluster's commit rate

## Problem

The target is 150,000 commits a second without subscriptions, and the goal 500,000. One machine cannot show what limits that: on 26 cores, `readset-bench commits` carried 50,000 to 62,000 a second, at 3,100 to 3,200 for each core of storage and servers.
A commit took about 200 µs of storage, 105 of servers and 55 to 75 of the generator.

## Runs

On separate machines of 8 cores, one run each, with no violation. The second has the first four changes below.

| Storage nodes; servers | Commits/s of offered | Answer p50 / p99, ms | Cores of storage; servers | The oracle sends |
|---|---|---|---|---|
| 17; 8 | 180,000 of 180,000 | 46 / 222 | 48; 27 | 60 bytes for each commit and server |
| 41; 18 | 489,000 of 500,000 | 80 / over 1% refused | 109; 53 | 12 bytes |

The bytes are half of the machine's counter, which counts a packet again in its tunnel. At 500,000, one server made nearly all refusals. Hosts took up to 3.8 cores from a machine.

## What the first run showed

| Limit | Change | Effect |
|---|---|---|
| [No intent was omitted](unread-commits.md). The inserts of the initial rows had cached absent keys, so every server followed the checkpoints | In an index that is not followed, a transaction caches an absent key only if it does not write it | A fifth of the bytes |
| The oracle copied each frame for each server, to omit a few keys: a quarter of a core under its mutex | Servers with the same unread indexes share one filtered copy of a chunk | 0.07 cores at 500,000 |
| The oracle's store led a full share of regions. The spreading of hot leaders ignored the rule for 16 stores | It counts that store as the hottest | 8 commits a second there, instead of 11,000 |
| 75% of a server's waits for mutexes were for the storage client's, over half of them behind workers that planned their commits | `StartCommit` only queues, and the flush plans all queued commits | **No gain shown.** That mutex is still 74% of the waits, now behind answers, reads and reservations. Three local pairs were within their noise |
| A grant took 1.1 µs under the oracle's mutex, half of it in the maps of issued timestamps. In the second run that mutex was busy for 62% of the time | A transaction with one participant is remembered in a fixed array, by its nonce | `BenchmarkGrant`, three alternating runs: 477 to 503 ns before, 191 to 213 after. With two participants, 761 to 832 before and 911 to 959 after. Not run on a cluster |

The oracle may forget a grant at any time: the transaction then gets a second timestamp with its own intent. With an array of one slot, 240 runs of four scenarios of the simulation passed. Without the partitions of the remaining maps, two participants took 1.5 to 2.1 µs, so those stay.

## What is left

- The storage client's one mutex. A server carried up to 37,000 commits a second on 4 of its 8 cores. On the server that refused, most waits were behind blocked reservations, which every change of a route [woke](#wake-ups-at-a-change-of-routes).
- A server follows an index for good once it has cached or registered one key of it. With subscriptions, the oracle sends the full 50 to 60 bytes.

## Wake-ups at a change of routes

Reservations, reads and requests for stamps now sleep through a change of routes that leaves their leaders alone, as started commits did. A unit test shows that none of the three wakes; no cluster has measured the gain.
In a profile at 1,250 commits a second and server, planning, answers and requests for values held the mutex for about 20 µs a commit, with cold caches.
