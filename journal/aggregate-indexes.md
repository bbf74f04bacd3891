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

At 5,000 commits a second into one group, a read of the total took about 0.25 ms, most of it in the cache. [final-figures.md](final-figures.md#indexes) has the latencies.

One run on real processes added an index of each kind to 20,000 rows under writes. The deploying server and a storage node were killed during the backfill, and 16 kills and pauses followed. After 33,839 commits, all of 31
queries and every result of a subscription had equaled a full scan.

## Cost

- One key for each changed group in a commit, which may add a region to the commit, and later its deletion.
- A writer reads one more key, its slot; see below.
- The cache keeps recent history too. Directly after a burst of 33,000 deltas a second, a read of the root took 22 to 40 ms; 12 s later it took 0.5 ms.
- A fold runs the subscribers of its prefixes again.

## Generations

Storage keeps deleted deltas until garbage collection, and a scan must skip them. A server that started, or whose cache was reset, took 0.42 s after 500,000 deltas and 0.89 s after a million.
5,000 commits a second leave 1.5 million, and twelve times that behind a backup that holds the collection for an hour. The options were compared by argument.

| Option | Outcome |
|---|---|
| Load the deltas before the server is ready | Moves the delay, and does not cover a reset |
| A period of time at the start of the key | A read set must cover the future periods, so every subscriber of a quiet index would run again in each period |
| The time after the group | A read of a prefix still passes the deleted deltas of every group |
| Reuse the keys of folded deltas | Writers must avoid each other's keys, and many groups still leave many keys |
| One stored generation that writers read | Each change of it conflicts with all writers in progress |
| **Two stored generations, which writers use in turns of 25 s** | A slot changes only after 20 s without use, the longest life of a snapshot. Time prevents conflicts, and serializability alone keeps totals exact |

A slot advances after 16,384 folded deltas, so a quiet index never does. That takes two transactions: one that also read the old generation would make the leader scan its tombstones to validate it.

After 52 s at 5,000 commits a second, a restarted server answered 202 ms after the start of its process, and 111 to 161 ms after 8 s. The old format was not measured in the same way.

## Retries and first results

The benchmark had counted 1 to 5 retries in a run. They were folds of two servers that met, and are gone since the metric counts only called mutations.

On an idle machine the first-result p99 of the total was 15, 11 and 25 ms, but that was the second slowest of 200 subscriptions that start within 0.4 s. With 800 more, spread over the run, it is 13, 13 and 18 ms.
The same idle runs gave 10 ms for the nearest rows and 8 to 9 ms for searches, three times each, so their earlier misses came from the host.
