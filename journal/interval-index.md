# The interval index

## Problem

Every written key must find the queries that read it, among up to 100M intervals that change all the time. Required: 250 us
at p99 per commit and 80 B per distinct interval. Goals: 50 us and 40 B. Ranges may overlap in any way, keys reach 8 KiB,
and one interval may have 200,000 readers.

All figures are from `readset-bench match` on a 32-core AMD EPYC virtual machine that ran other work, with load averages
from 4 to above 200. Medians were stable between runs. Tails include preemption, and most figures are single runs. No run had
a wrong answer.

## Roofline

Random 8-byte reads from one thread, on the loaded machine:

| Memory | Dependent | Independent |
|---|---|---|
| 256 MiB, small pages | 423 ns | 24 ns |
| 256 MiB, huge pages | 236 ns | 12 ns |
| 4 GiB, small pages | 615 ns | 102 ns |
| 4 GiB, huge pages | 362 ns | 21 ns |

So the cost of an operation is its number of dependent misses. A point needs three (directory, bucket, record), about 1.1 us.
The measured median for commits of 2.5 point keys is 4.0 us. A range search needs about four for each cold level of the tree.

## Design

| Part | Choice | Rejected, by argument only |
|---|---|---|
| Memory | Size-class arenas with 32-bit addresses | Go maps, which the first version used: every key is a pointer for the collector |
| Points | Linear hashing, with buckets of exactly their length: about 6 B per point, and a split moves about 32 records | A doubling table pauses for its rehash and is half empty after it |
| Ranges | A B+tree by start key. Each node has one more byte per entry that orders its entries by end key, so a search reads one record per match | Hashing by common prefix costs a probe per prefix length, up to 8,192, and still needs a tree inside each bucket |
| Readers | One id inline, then a sorted list, then a directory of lists of up to 512 | A hash set rehashes 200,000 ids at once. Back pointers double the cost of each reference |
| Read sets | A list of record addresses in the order read | A compressed copy of the keys per query is smaller without sharing, and larger with it |

`Replace` first compares each old record with the new span at the expected position. With warm caches, an unchanged read set
of 50 points takes about 1 us, and building the `ReadSet`, outside the lock, about 2 us.

## Changes, one at a time

Median microseconds. These runs had a re-run after each commit (`--reruns`).

| Version | Shape and size | Match | Re-run | Replacement |
|---|---|---|---|---|
| First packed version | mixed, 5M | 12.2 | 15.5 | 195 |
| + prefetch in tree searches and of the old read set | | 11.0 | 13.1 | 180 |
| + prefetch of hash buckets, in batches | | 11.6 | 13.4 | 148 |
| First packed version | dispatch, 100M | 9.2 | 16.1 | 176 |
| + both kinds of prefetch | | 7.2 | 12.2 | 94 |
| + huge pages (an experiment with `mmap`) | | 5.6 | 10.6 | 76 |
| Both kinds of prefetch | dispatch, 20M | 4.1 | 9.2 | 87 |
| + huge pages (chunks of the Go heap, as committed) | | 3.9 | 9.4 | 85 |
| + prefetch of whole reader lists | | 3.9 | 8.8 | 58 |

- I expected two-round tree searches to halve the match time. They gave 10% at 5M and at 100M (mixed: 25.2 to 22.8 us).
- Huge pages pay only at the largest size. At 20M the gain is within noise, and they cost 1.6 B per distinct interval in
  unused chunk space.
- Prefetching the end keys of a node's candidates four at a time gained nothing (mixed, 20M: 11.2 and 11.2 us before, 11.4
  and 12.0 after). It was dropped.
- Not prefetching whole nodes to the left of the key's path was within noise (crossing, 100M, side by side: p50 101.1 us and
  p99 321 us before, 95.5 and 317 after; the unchanged code had 95.8 in another run). It was dropped.

## Results at 100M intervals

One thread, 50,000 commits/s offered, 6,667 read sets replaced per 50,000 commits, no `--reruns`.

| Shape | Distinct | B per distinct | Matches per commit | p50 us | p99 us | Commits/s reached |
|---|---|---|---|---|---|---|
| dispatch (two runs) | 18.3M | 77.1 | 4.6, 8.5 | 5.2 | 15.8, 16.3 | 50,000 |
| unshared (two runs) | 100M | 45.5 | 2.1 | 4.0 | 11.2, 11.6 | 50,000 |
| mixed | 86.2M | 47.2 | 18.7 | 15.6 | 57.2 | 26,025 |
| long-keys | 100M | 88.5 | 2.1 | 19.9 | 73.4 | 26,572 |
| prefixes | 63.2M | 45.6 | 4.2 | 22.0 | 79.6 | 9,612 |
| overlapping | 100M | 53.0 | 6.0 | 25.9 | 79.1 | 6,423 |
| crossing (two runs) | 100M | 57.1 | 105.6 | 95.8, 101.1 | 269.3, 320.8 | 4,291, 3,952 |

A full garbage collection takes 3 to 10 ms.

## Misses

- **Rate.** Only two shapes sustain 50,000 commits/s at 100M on one thread. Churn is the main cause: replacing 50 ranges takes
  0.5 to 1 ms, so the all-range shapes would need 4 to 6 threads for churn alone. With `--reruns`, dispatch reached 23,907/s at a
  load average of 50 to 157, and an earlier version 35,712/s on a quieter machine. A fleet server holds a twelfth of the intervals,
  and mixed sustains 50,000/s at 20M.
- **Memory goal.** An unshared point costs its key and 18 B, so 40 B holds only for keys of up to 22 bytes; the benchmark's
  average 27.5. Dispatch has 5.5 readers per distinct interval at about 9 B each, and so 14.1 B per registered interval.
  Long-keys is above 80 B because its keys average about 68 bytes.
- **Required latency.** Crossing misses 250 us. A commit there matches about 105 ranges, at about 0.9 us each.
- **Latency goal.** Shapes with many ranges miss 50 us, since each comparison in the tree reads a record.

Not tried: key prefixes stored inside tree nodes, interleaving the searches of several keys, and compressing keys by a shared
prefix.
