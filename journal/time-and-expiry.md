# Time in the read set, and expiry

## Problem

Checkpoints add about 1 TB a day. Deleting them by hand took all 7 cores of a test cluster at 44,000 rows a second, and the obvious job needed 9.8 s to find nothing among its own tombstones.
"Loads that are late now" needed a job that wrote a flag.

## Design

A run has a clock, which records the first timestamp at which the outcome may differ. The lower end of that range is not needed: labels rise, and a commit is above its snapshot.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Where is the expiry? | In a header of each stored row and entry, which the snapshot strips. Index kinds know nothing of it | In the row's field only. Storage knows no schema, and an index entry would need its row |
| Who hides expired values? | Storage, the snapshot and the patcher | Only the snapshot. The patcher compares rows by position, so it would take an expired first row for the row that the query saw |
| How does a query learn of its boundary? | One timer for each query in a tree, checked after each answer of the oracle. A run moves it only to an earlier time | A scan of all queries, ten times a second |
| A boundary of many queries | The background class | The herd classes, where the herd of a commit would wait behind it |
| Bound of a group of mutations | The least of all members, against the last timestamp | One for each member, which gains at most 256 µs |
| When is a bucket swept? | Each bucket keeps the range of its expiries, and is swept when an eighth of that has passed | By writes only. A bucket of old times gets none |
| Pause after a restore | An ordinary snapshot protection | A second floor for expiry. It was built and deleted: a later overwrite would have hidden the restored row anyway |

A longer lifetime was at first backfilled before its activation, and a shorter lifetime after it. [Both now follow it](bugs/longer-lifetime-precedes-its-deploy.md).

## What failed

- A backfill batch must commit before its first row expires, which never happens at the old end of a busy table. Its clock now runs 2 s ahead. It skips the rows that expire meanwhile, and ends after they have.
  A user's mutation has no such remedy, and fails with `conflict`.
- No write removes an expired pair from a server's cache, so a query for the oldest rows would scan ever more of them. A scan that passes 256 expired pairs, and no more live pairs, drops its range from the cache.
- The first merge of two buckets forgot the expiries of the right bucket, whose rows then stayed for good.
- The simulation's last check read the disks at a stamp from before a wait of several seconds, below the collection bound. Without expiry nothing could change there.

## Evidence

The commit model shows that every participant must check the bound: with grants of two oracles, a check by the first participant alone commits too late. The simulation's scenarios `expiry-under-minority` and
`expiry-under-changes` catch five deliberate bugs, at seeds 2, 2, 4, 12 and 4: an unchecked bound, a relabeled result, a patch that ignores expiries, no run at an expiry, and an early removal.

## The cost of removal

`readset-bench expiry` removes 1.5 million rows from three replicas. These runs had 4 cores of a machine with a load average near 100.

| Run | Insertion in batches, us a row | Of that on storage | Removal, us a row | Share |
|---|---|---|---|---|
| With profiles | 84 | 45 | 12.6 | 15% |
| Without | 78 | 41 | 13.9 | 18% |

**The target of 10% is missed** against insertion in batches, and the benchmark fails. The workload inserts each checkpoint by a mutation of its own, which costs many times more.
Of the removal, Pebble's flushes and compactions take two thirds, the scan a fifth, and the deletions a tenth. A sweep writes no log entry and no version, but it does write one Pebble tombstone for each row.

- Range deletions would save the tombstones, but not the compactions, since each truck's expired rows lie between live rows. A sweep also reads off the actor, so a range could cover a later write.
- A compaction filter would make removal almost free. Pebble has none.

### Range deletions

The first of those arguments was half wrong. A sweep now deletes 256 or more adjacent versions as one range, unless the region has written into it since the scan began. On 8 busy cores, one run each:

| Ranges | Removal, us a row | Rows on disk, MiB |
|---|---|---|
| From the first to the last version of each step | Not measurable | 271, then 271 after 60 s |
| **Up to the bounds of the step, so that successive ranges touch** | 5.0, or 7.1% of 71.5 | 655, then 81 after 120 s |

Pebble drops a file only if touching ranges cover it. The first run was also too short for the flush of its deletions, so the rows do not show the gain of touching by itself. The scan now takes four fifths of the profiled work, and compactions 0.5 us.

**This is the best case.** In the benchmark every row expires. Where expired rows lie between live rows, compactions still rewrite those, and runs below 256 keys cost what they did. Neither was measured.
The simulation did not catch a range that covers a later write, so a test with a slow scan does.

## Soaks

Both ran at scale 0.01 with few sockets, on 4 cores that other tests shared.

| Lifetime, retention | Result |
|---|---|
| 5 min, 5 min, for 40 min | No violation in 1.9 million results. After minute 20, memory rose by under 2%. **Two bounds were missed:** delivery p99 rose by 65% along with the generator's lag, and the disk by 12% |
| 1 min, 1 min, for 24 min | From minute 6 on, the rows of one node took 28 to 52 MB with no trend, while it removed 567,000 versions |

The first says little about the disk. From minute 28 on, a stream that had been refused as too old held all versions. That was a bug, and such a stream now releases its hold.
The target of a flat soak with a lifetime of 5 minutes was therefore not shown then.

Two later runs of 41 and 40 minutes, on 8 shared cores, met every bound that they judged, with no violation in 1.9 million results each. The second had range deletions.

| After minute 20 | Delivery p99, ms | Storage memory, MiB | Server memory, MiB | Disk without request records, MiB |
|---|---|---|---|---|
| First | 48.6, then 29.1 | 2,182, then 2,053 | 1,104, then 1,127 | 749, then 706 |
| Second | 25.0, then 24.7 | 2,213, then 1,825 | 902, then 902 | 670, then 697 |

Their latency followed the other work on those cores, and one minute of the second had a p99 of 1,032 ms. Storage memory swings by a third in a cycle of about ten minutes, whose cause was not traced.
