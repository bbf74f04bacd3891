# The range cache

All times are from a shared 32-core VM whose load average was between 7 and 280, so only large ratios mean anything. Where
three values are given, old and new were run alternately.

## Problem

A re-run reads about 50 keys at a label a few milliseconds old, on any core, while the feed writes out of order and
sometimes twice. Millions of rows must not burden the collector.

## Layout

These were argued, not built:

| Option | Why not |
|---|---|
| One ordered tree for points and ranges | A dozen dependent cache misses for each of 50 reads |
| Cache each scan under its exact span | Overlapping scans share nothing, and a write needs a second interval index |
| Maps under a read-write lock | A herd makes every core write the same lock words |
| Newest version in the entry, older ones in a linked chain | Two objects per row, with pointers |

Chosen: a hash table for points and a B-tree of disjoint segments of 4 KiB for ranges. An entry is one immutable,
pointer-free allocation: the exact content at a base timestamp, plus all writes above it. A write copies the entry.

The first sketch dropped old versions by age alone. That is wrong: a repeated delivery of an old put would revive a row whose
tombstone had been dropped. The base now rises only to the frontier, and writes at or below it are ignored.

## Lookups were memory latency

In the first profile of `readset-bench dispatch`, a lookup took about 1 us and lookups were 11% of the server. The herd
benchmark had hidden this, since its rows stay in the processor's cache. `BenchmarkJoin` reads 50 random rows of a million:

| Change | us per 50 rows |
|---|---|
| One lookup after another | 48.9, 49.9, 51.5 |
| `Prefetch` loads all slots, then all entries, then all row lines | 14.1, 11.4, 12.3 |
| The same, with the Go heap on huge pages through `madvise` | 14.3, 13.7, 8.6 |
| A re-run without `Prefetch`: touch the next 32 keys of its previous read set (one run) | 50.1 to 18.8 |

Huge pages were the first guess, given nested paging. Their effect was within the noise, and they were not kept. The roofline
for a join of 50 rows already in the processor's cache is 8-14 us, so the memory latency is now mostly overlapped. In a later
profile at four times the load, `Prefetch` fell from 10% of the server to 5%.

Keeping the first 16 bytes of each segment's start in the tree node took `BenchmarkFindSegment` from 2.9, 3.4, 3.2 us to 2.1,
1.9, 2.2 us.

## The commit log

Fills and new read sets are checked against the writes above their timestamp. A hashed filter answers most points, but a range
scanned them all, under the cache's lock. That is harmless at 500 commits/s. At the fleet's rate, with a snapshot held back by
a failover, it would have blocked the feed. The log is now chunks of 512 writes, each sorted when it is first searched.
`BenchmarkFindChange`, at 100,000 writes a second, in us for one check and ten writes:

| Age of the label | Linear scan | Sorted chunks |
|---|---|---|
| 5 ms | 28, 26, 30 | 15, 14, 15 |
| 50 ms | 178, 171, 130 | 17, 18, 19 |
| 500 ms | 1,530, 1,576, 1,667 | 81, 54, 121 |

A filter on fixed-length key prefixes was rejected by arithmetic: about half of the checks would be false positives.

## Shapes that the benchmark lacks

`BenchmarkShapes`, since replaced by `readset-bench shapes`, used a WebSocket and three storage nodes. One run each, in ms:

| Shape | Before | After | Change |
|---|---|---|---|
| Insert 10,000 rows with ascending keys | 1,074-1,504 | 160-320 | Read-ahead |
| 5,000 dependent gets of ascending keys, cold | 535 | 28 | Read-ahead |
| 50,000 of them | 5,442 | 163 | Read-ahead |
| Re-run of 5,000 gets, cache a third of the working set | 194 | 40 | Both of these: read-ahead, and loading the previous read set at each miss instead of only the first |
| Scan of 5,000 and 50,000 rows: cold; write to push | 24, 116; 7, 22 | | |
| The same through an index | 72, 502; 9, 50 | | |
| 50,000 rows with a 4 MiB cache, write to push: scan; index | 113; 486 | | |

Each insert reads its key to see that it is absent, which was one round trip each. At the 2-3 ms between separate machines,
10,000 would have exceeded a mutation's timeout. After eight single misses a run now reads a range from the missed key. The
range doubles while it is used, and attempts become exponentially rarer while it is not. Random keys in a large table still
cost a round trip each then; [shapes.md](shapes.md) has the fix.

Read-ahead exposed a quadratic cost: some inserts now took 2.1 s, and the storage link went down meanwhile. The transport was
the first suspect, wrongly. For each of 10,000 writes into one cached range, the cache asked for the range's frontier, which
visits that same transaction's 10,000 locks. It now asks only when there is history to fold. The slowest of 15 inserts then
took 320 ms.

## Resets

An overloaded run at scale 0.15 spent 8 of 128 CPU seconds uncaching reset spans. That visits every point, and did so under the lock
that the storage client's receiving goroutine also needed, so one reset could break the link and cause the next. The receiving
goroutine now has its own lock, and the scan releases the cache's after each shard. Loading the entries of a shard first took
`BenchmarkReset`, a million rows, from 424, 460, 453 ms to 209, 254, 237 ms. The effect on a whole run was not measured.

## Not done

- Misses are batched within a run and shared between runs, but different runs' misses are separate requests.
- A feed reset still scans every point and every read set, now in the background (`rerun-cost.md`).
