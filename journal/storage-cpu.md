# What a commit costs a storage node

The target is 220 µs of storage CPU for a commit of `dispatch` on saturated cores, summed over all nodes.

## Budget

Three nodes at 4,000 commits a second, on 8 cores of a busy machine, took 650 µs a commit. By `perf`, with the kernel:

| Item | Share | What was done |
|---|---|---|
| Go's scheduler: threads that wake, search for work and sleep; its monitor thread | 28% | [One receiving thread](#one-receiving-thread) |
| Socket writes; reads | 13%; 5% | The output of one round shares its frames |
| The log: write, sync and tail record | 14% | Nothing; see [options](#options-that-lost) |
| Inserts into Pebble's memory table, two keys on each replica | 7%, and 13% on saturated cores | [Sorted batches](#sorted-batches-on-followers) |
| Raft and applying entries | 9% | |
| Decoding frames | 5% | |
| Locks, validation and requests for values | 5% | |

Most of this is paid for each frame and sync, and batches form only when work has queued. So a saving first makes the batches smaller, and shows as latency.
A commit costs 2,000 µs at 300 a second, with 13 frames and 2.5 syncs, and about 200 at 8,000 a second, with 2.4 frames and 0.09 syncs.
Followers already learn the commit index only with the next append, so no frame was left to remove there.

## One receiving thread

A frame woke the thread that waited in the runtime's poller. That woke a second to take over the poller, and the connection's goroutine then woke a third for the region's job.

| Option | Result |
|---|---|
| `GOMAXPROCS=1` | 380 µs against 494, but a claim p99 of 274 ms against 112 |
| `SCHED_BATCH` | 397 against 400 |
| A goroutine that keeps the monitor thread from its deep sleep, after which it polls every 20 µs | 458 against 448. I had taken all time outside Go's profile for that thread; it was 3.6% |
| Jobs on the connection's goroutine | Not built. It leaves two of the three wake-ups |
| Reads of sockets as jobs of the pool | Not built. Heartbeats and the oracle would wait behind a backlog of regions |
| **One goroutine waits in `epoll_wait` itself, reads all connections, and runs the jobs** | Chosen: 385 against 430 |

Each row is one pair of clusters at 2,500 commits a second, at the same time on the same cores. Two equal builds differ by 2 to 7% in such a pair.

The sockets leave the runtime's poller, which would otherwise wake a thread for each packet. The code that reads frames is unchanged, and runs as a coroutine, also above TLS. The log's task waits in `futex` for the same reason.
Leaving the flush to the end of a round gained another 7% (295 against 318).

**Costs.** A long job now delays the node's other connections, until the pool's check replaces the thread, within 6 ms. The first version waited on its thread after any two close events, which woke the monitor thread: an idle
node used 6.8% of a core instead of 4.0. With a mean of the waits, and polls that bypass the runtime, it uses 4.4% against 4.2.

## Sorted batches on followers

An insert into the memory table is a dozen cache misses. Hundreds in key order share most of them: flushes fell from 13.1% of the profile to 5.6%, with the sort. That was with leaders deferring too. They no longer do, because their
reads flush anyway and then wait for it, and because the simulation's final check reads the leader's engine. Deferring until the next checkpoint would gain more, but needs a background task, and delays a failover.

## Together

On a machine that ran nothing else, two clusters side by side with 8 cores each, one of them with both changes switched off. One pair each, at 2ec89663:

| Scale | Storage CPU a commit, µs | Claim p50 / p99, ms |
|---|---|---|
| 0.1 | 496, then 399 | 16.6 / 79, then 13.8 / 47 |
| 0.14, while the host withheld 2 cores | 263, then 233 | Both overloaded |
| 0.16 | Then 228, of which compactions were 19% | 45 / 131 |

The servers took 700 to 800 µs in those runs, so they decide the capacity.

## Options that lost

| Option | Result | Why not |
|---|---|---|
| A leader is not woken by its own sync until a follower has acknowledged (a23ff008) | 2,517, 2,260 and 2,020 µs against 2,534, 2,152 and 2,059, at 300 commits a second | No gain, so it was removed |
| A server sends prepares in waves of 6 ms | At scale 0.16: 196 µs against 228, servers 718 against 702, claim p99 176 ms against 131 | No gain in capacity, and compactions, which came at other times, may explain the 32 µs. Waves of 3 ms at the leader or the server had been within the spread |
| All leaders on the oracle's node | 403 µs against 500, and 8% less on the servers | It helps only nodes that share cores. On machines of their own, one node would serve all reads |
| All data in one region | 194 against 269 | One leader bounds the cluster |
| A log with `O_DIRECT` and `O_DSYNC` | Six writers on one disk: 324 µs and 62 µs of CPU a sync, against 330 and 80 | 1 to 3% does not justify a second write path |
| Prompt appends to one follower only | Not built | It would save two frames of an entry, but a commit then waits for that follower, and not for the faster of two |
| One request for timestamps in flight instead of four, and no compression in level 0 | At scale 0.14: 272 µs and a claim p99 of 218 ms, between controls of 253 and 267 µs, with 1,417 and 74 ms. Another cluster shared the disk | No gain |
| A timer slack of 1 ms for the runtime's monitor thread alone | Not built. That thread has 8% of a node's CPU, and 29% of its context switches, at 4,000 commits a second on 3 cores | Setting another thread's slack needs `CAP_SYS_NICE`, and the threads that it starts inherit the value |

## Stalls

| Stall | Cause | Change |
|---|---|---|
| All regions of a node, for 32 to 47 ms with each full memory table | Pebble syncs its log before it starts the next, and the kernel still held all 26 MB | `WALBytesPerSync`: 10 to 19 ms. The rest was not traced |
| All calls of a server, beside a commit of 100,000 rows | The plan copied every value under the storage client's mutex | A part is packed when it is sent. Worst bystander on a busy machine, in two pairs: 272 and 191 ms, then 161 and 156 |

## Request homes by themselves

Three alternating runs at `--rate-factor 6` on a busy machine, with and without the app's `RequestHome` options. With three nodes the gain in CPU is within the spread.

| | Storage CPU a commit, µs | Storage allocations a commit | Frames with a resolve, a commit |
|---|---|---|---|
| Without | 269, 331, 300 | 286 to 326 | 0.17 to 0.25 |
| With | 290, 290, 279 | 226 to 232 | 0.05 |

## What is left

On saturated cores: compactions and flushes 13 to 22%, frames 19%, Raft and applying 8%, the log 8%, prepares 7%, the scheduler 8%. Allocation, with 165 objects a commit, is 8% across those.
Reads and lookups still run on a second pool, at the cost of a wake-up each.

At 4,000 commits a second on 3 saturated cores, a commit took 265 to 303 µs of storage, with 1.2 frames from storage nodes and 0.7 from servers, 0.18 syncs, 3.1 context switches and 156 allocations. No caller has over 8% of the allocation time.
The storage client, the mesh and the transport were about 13% of a server's CPU, a third of that in writes to sockets.
