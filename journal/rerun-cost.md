# The cost of a re-run

## Problem

At scale 0.02 a subscription server spent 1,381 us of CPU per commit. Running queries took 334 of them, scheduling 107,
applying the feed 110 and garbage collection 51. A commit causes 4.5 re-runs of about 50 rows, which took four times as
long as in a hot loop.

## Roofline

A throw-away program read 50 random rows of 256 bytes from 512 MiB, on the 32-core VM:

| Reads | Quiet machine | Busy machine |
|---|---|---|
| One after another | 19.9 us | 24-32 us |
| Independent, one line of each | 0.8 us | 1.6-2.1 us |
| Independent, four lines of each | 1.6 us | 2.2-3.5 us |

One of the six busy runs was several times slower, and is left out of the last two rows. A miss that something waits for
costs 400-600 ns, and one that overlaps others about a twentieth of that. So a re-run's cost is its number of *dependent*
misses, and fresh heap memory is a miss too. A join of 50 rows in the processor's cache takes 8-14 us, and the two rounds of
misses that find its rows add about 4 us.

## Method

`BenchmarkDispatch` in `internal/server/scheduler` runs the dispatch app's Go functions from the feed to the sinks, on 18,000
queries. `recordCheckpoint` re-runs one `routeView`, and `setStatus` mostly `fleetRoster`s.

The speed of a core varied by a factor of two with its neighbors' load, and the first comparison, on different cores, showed the
first change 30% *slower*. So the versions ran at the same time on the same core, which also evicts each other's cache lines as
a real server's other work does, and reported CPU time. The table gives the median of the ratios on six cores, and their range.

## Changes

| Change, against the row above | `recordCheckpoint` | `setStatus` |
|---|---|---|
| Look up the previous read set's points in one batch, before the function starts | 0.98 (0.93-1.01) | 0.96 (0.89-0.97) |
| Encode a `Join`'s keys once, and scan strings by words | 0.98 (0.91-1.02) | 0.89 (0.86-0.94) |
| Leave the time limit's timer armed between runs | 1.01 (0.98-1.04) | 0.97 (0.93-1.05) |
| Reuse the memory of a query's rows | 0.99 (0.94-1.01) | 0.92 (0.83-1.00) |
| Find segments in a tree with truncated keys | 0.89 (0.86-0.91) | 1.00 (0.98-1.09) |
| Do not register a range that only narrowed | 0.77 (0.76-0.80) | 1.00 (0.95-1.02) |
| Prefetch the state of marked queries | 0.95 (0.91-1.00) | 0.92 (0.84-0.98) |
| Decode rows straight into structs, and answer a predicted read with one comparison | 0.98 (0.92-1.02) | 0.95 (0.82-1.03) |

All of them together, in a separate comparison on five cores: 0.52 (0.46-0.56) and 0.63 (0.62-0.69).

**Replay.** A re-run mostly reads what the last run read, in the same order. The previous read set is therefore a prediction: its
points are looked up together, and a read that equals the next prediction takes that value. The lookups are ordinary ones, made
after the frontiers were seen, so nothing has to be invalidated. The gain is small because batches already overlapped most misses.

**Rows.** They were the largest allocation of a run. Reuse has a cost: a row is valid only until its query returns, like the
context. A query is a pure function and has nowhere to keep one. Mutations, which are likelier to hand a row to other code, still
allocate theirs.

**The tree.** The general B-tree held 16 bytes of each key, but the keys of one table share more than that, so each comparison
followed a pointer. A node now holds its keys' common prefix and the next 8 bytes of each.

**Narrowed ranges.** "The newest row of this truck" reads a range that shrinks with each insert, and each re-run replaced its read set
in the index. The index now keeps the wider range. The price is at most one needless run, for a write in the difference: a run that
leaves the result unchanged registers the exact range.

These changes need real frontiers or several threads, so they were measured with `perf` on `readset-bench dispatch`, in us per
commit, alternately:

| Change | Measure | Before | After |
|---|---|---|---|
| A filter of held keys answers a point's frontier check once every node has passed the label (not alternated) | Frontier checks | 23 | 14, 16 |
| The frames of one storage batch become one feed update, which adds 2-3 ms to the median latency | The whole feed | 49, 50 | 38, 40 |
| Another worker starts at 4 ms of queued work instead of at four jobs | Runs and scheduling, on 6 cores | 179, 183, 196 | 156, 210, 190 |

The last is within the noise. It was kept because it adapts to the cost of a job: four jobs are 0.1 ms of Go and 1 ms of TypeScript.

## Result

`readset-bench dispatch --scale 0.05 --warmup 8s --duration 12s --preload 2` on an otherwise idle 32-core VM, alternately, in us per
commit from the servers' CPU profiles. The later commit also has huge pages, longer storage batches, a faster index and the gateway's
rounds, which all contribute. 12 s hold at most one collection, so that row is coarse.

| | 189d4d3 | 6222a66 |
|---|---|---|
| Running queries, first runs included | 371, 289, 305 | 155, 143, 164 |
| Scheduling and registration | 94, 82, 91 | 32, 29, 29 |
| Applying and matching the feed | 53, 54, 61 | 10, 7, 10 |
| Garbage collection, whole process | 50, 46, 44 | 0, 10, 24 |
| The Go scheduler, whole process | 90, 84, 89 | 17, 14, 17 |

A run still takes about 32 us, against a roofline of 12-18.

## What failed

| Attempt | `recordCheckpoint` | `setStatus` |
|---|---|---|
| Prefetch 128 bytes of an entry instead of 256 | 1.00 (0.94-1.02) | 1.01 (0.97-1.03) |
| Prefetch into the second-level cache only | 1.37 (1.30-1.49) | 1.17 (1.04-1.31) |
| Copy JSON labels as 16-byte blocks, and check strings while copying them | 1.01 (0.97-1.05) | 0.99 (0.96-1.02) |
| Segments of 2 KiB instead of 4 (the benchmark's are mostly smaller than either) | 1.01 (0.98-1.06) | 0.99 (0.97-1.01) |

So the remaining stalls follow the number of *pages* that a run touches, not of lines, and the encoder's instructions are not the limit.

Hiding those stalls behind the previous run was tried in the throw-away program. With 3.1-3.4 us of computation, prefetching 100 random
lines beforehand took 3.7-4.1 us in all, and spreading them through the computation took 4.7-5.3 us.

These were rejected by arithmetic:

| Option | Why not |
|---|---|
| Keep pointers to the entries in each query, and skip the hash table | Saves about 20 us per commit, but triples the pointers that the collector follows, and keeps evicted rows alive |
| Keep a contiguous copy of its rows in each query | Three pages instead of a hundred, but 12 KB per query, which is three times its read set and result together |
| Decode each row once and share it | A function may modify its rows, so each would still be copied. A decoded row has pointers, and its strings are in the entry anyway |
| Reuse the JSON of unchanged rows | A Go function returns its own structs, and nothing says which row each came from |

## Resets

A reset visits every cached point (220-285 ms per million in `BenchmarkReset`) and every read set, and all frontiers waited for it. It
now runs in the background, while the published frontier of the reset spans alone stays where it was. That also removed the queue
of feed updates that waited for the reset's timestamp. The visit itself is no faster, so the readers of those spans wait as long as before.

## Left

A cold subscription costs about 200 us on its server and 95 us in storage, with no dominant part. Results are the largest remaining
allocation. They are not recycled, because a connection keeps an old one as the base of its next delta.
