# Aggregate indexes

## Problem

A count over 500,000 rows exceeded the limits of a run. A counter row that the app kept made all its writers conflict, and drifted after an import.

## Options

They were compared by their reads, writes and conflicts. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a writer add? | It inserts a delta under a random key, and reads nothing | Striped counters: a stripe must be read, so two writers of one stripe conflict. An increment in storage: the order of the log is not the order of the timestamps, and the feed and the cache would need merges |
| How is a prefix read? | One delta for each group, and a total for each prefix, which the fold maintains | Totals of whole groups only: a read of the root grows with the groups. A delta for each prefix: n+1 keys in every commit |
| How is a sum kept? | A big integer and a binary exponent, without trailing zeros: a few bytes for prices, at most 270 | `float64`: the result would depend on the order of the folds, so two labels with the same rows could differ |
| Who folds? | Any server. One that finds its deltas gone pauses for 1 to 2 s | A lease: more state, and nothing depends on there being one folder |
| When? | At 64 deltas in the index | After each write: that doubles the commits and re-runs of a quiet table |
| How does a backfill avoid counting a row twice? | A marker for each counted row, deleted after the deploy | Writers read the backfill's progress: every batch would conflict with every writer. One snapshot plus later deltas: it must outlive garbage collection, and a restore loses it |

A marker also makes a batch idempotent, so a takeover or a restore in the middle of a backfill needs no special case.

The fold lists the deltas outside its transaction, and then reads only their keys. So it conflicts with no writer.

## Evidence

At 5,000 commits a second into one group, a read of the total took about 0.25 ms, most of it in the cache. docs/performance.md has the latencies.

One run on real processes added an index of each kind to 20,000 rows under writes. The deploying server and a storage node were killed during the backfill, and 16 kills and pauses followed. After 33,839 commits, all of 31
queries and every result of a subscription had equaled a full scan.

## Cost

- One key for each changed group in a commit, which may add a region to the commit, and later its deletion.
- Storage keeps deleted deltas until garbage collection, and a scan must skip them. Every server's folder keeps the deltas in its cache, so only a server that starts, or whose cache is reset, pays for that.
  That took 0.42 s after 500,000 deltas and 0.89 s after a million; 5,000 commits a second leave 1.5 million. Deltas keyed by a period of time would let a scan start after the folded periods, if a commit could not outlast its period. That is not built.
- The cache keeps recent history too. Directly after a burst of 33,000 deltas a second, a read of the root took 22 to 40 ms; 12 s later it took 0.5 ms.
- A fold runs the subscribers of its prefixes again.
