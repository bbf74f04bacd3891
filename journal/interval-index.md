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

## First design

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

## Results of the first design at 100M intervals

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

## Its misses

- **Rate.** Only two shapes sustain 50,000 commits/s at 100M on one thread. Churn is the main cause: replacing 50 ranges takes
  0.5 to 1 ms, so the all-range shapes would need 4 to 6 threads for churn alone. With `--reruns`, dispatch reached 23,907/s at a
  load average of 50 to 157, and an earlier version 35,712/s on a quieter machine. A fleet server holds a twelfth of the intervals,
  and mixed sustains 50,000/s at 20M.
- **Memory goal.** An unshared point costs its key and 18 B, so 40 B holds only for keys of up to 22 bytes; the benchmark's
  average 27.5. Dispatch has 5.5 readers per distinct interval at about 9 B each, and so 14.1 B per registered interval.
  Long-keys is above 80 B because its keys average about 68 bytes.
- **Required latency.** Crossing misses 250 us. A commit there matches about 105 ranges, at about 0.9 us each.
- **Latency goal.** Shapes with many ranges miss 50 us, since each comparison in the tree reads a record.

## Second design

At 50,000 commits/s a commit has 20 us for 2.5 keys and 13.3 interval updates. The first design spent 5 to 10 us on one range
update, because every comparison read a record and waited for it. The benchmark was not the cause: its generator runs on
another thread, its check runs afterwards, and the timed thread spent over 95% of its busy time inside the index.

### A better roofline

Nanoseconds per random block of 4 GiB in huge pages, in batches of 50 unless single:

| Cache lines per block | Single | Loads | `PREFETCHT0`, then loads |
|---|---|---|---|
| 1 | 376 | 38 | 26 |
| 4 | 446 | 91 | 42 |
| 14 | 529 | 259 | 94 |

A set of 16 MiB already costs 182 ns per dependent read, so on this shared host only the 1 MiB L2 cache counts. In the index a
prefetch of a new page cost 85 to 210 ns rather than 26. The likely cause is the nested page walk; there are no hardware counters
to confirm it. An update touches three such pages: a node of height 1, a leaf and a record.

### What changed

| Part | Choice | Why |
|---|---|---|
| Keys in nodes | A prefix per node, and the next 8 bytes (4 in a leaf) of each bound as an integer | Only equal heads read a record |
| Leaves | Unordered, with a hash tag per range | An update compares no keys, and touches 3 or 4 cache lines |
| Inner nodes | 8 pivots in one line, then one line of heads and one of children | 4 or 5 lines per descent instead of 13 |
| Batches | The ranges of a read set, and up to 16 written keys, descend level by level | Their misses overlap |
| Wide ranges | A second tree for ranges whose bounds differ in the first 3 bytes | In `crossing`, 25 of a key's 42 matches cover a whole index, and each cost a descent |
| Readers | A range with one reader has its id in the leaf too | A certain match reads no record |
| Long keys | From 160 bytes on, all but the last 32 to 95 are interned | `long-keys` fell from 88.5 to 47 B. Keys with no common prefix gain nothing, and cost about 16 B more |
| Arena | A table of 2 MiB chunks before the table of pages | The page table was 1.4 MB, so each address cost a miss of its own |

Rejected by argument: lazy deletion (purging must read the records, and the dead ones break the memory bound), a leaf address in
each record (4 B too many), hashing ranges by their common prefix (`crossing` would scan hundreds per key), and several threads
(a server matches and registers under one lock, so the benchmark would no longer measure what runs in production).

### Steps

`crossing` at 100M intervals, medians in us, one run each on 3 cores of a machine with a load average of about 16. Several
changes share a step where they were not measured apart.

| Step | Match | Replacement | Commits/s | B per interval |
|---|---|---|---|---|
| First design | 96 to 101 | 500 to 1,000 | 4,100 | 57.1 |
| Heads, unordered leaves, batched updates; loads as prefetches | 49.5 | 182 | 12,043 | 70.5 |
| + prefetch instructions, batched keys, the wide tree, the chunk table | 14.6 | 114 | 30,227 | 70.2 |
| + readers in leaves, pivots, splits by heads alone | 12.0 | 110 | 33,131 | 76.6 |
| + prefetches in loops of their own | 12.0 | 94.5 | 34,829 | 76.6 |

- I expected 0.5 us per update and reached about 1. Pivots cut the lines of a descent by two thirds and gained almost nothing:
  the cost is per page, not per line.
- A prefetch issued between other work cost 210 ns, and in a loop of nothing else 85. It seems not to retire before its page walk
  ends, so only those within the reorder window overlap.
- Branch-free leaf scans, incremental leaf bounds and comparing long keys in place gained nothing measurable: on a second machine
  `overlapping` went from 33,795 to 33,382 commits/s, and `long-keys` from 40,985 to 40,981.
- Buckets with room for a multiple of 4 points move less often: a replacement in `long-keys` fell from 76.5 to 65.9 us, for 0.3 B.
- `&segment[index]` on an array pointer loads the array's first byte as its nil check, which made the prefetch of a bucket a
  blocking miss: 8% of the thread's time in `long-keys`. Segments are slices now.
- A fresh index flatters memory. After every read set had been replaced six times, `crossing` had grown from 76.1 to 80.9 B (10M
  intervals). Merging a sparse leaf with its smaller neighbor, up to 60 entries instead of 48, holds it at 79.0 (5M).

The two designs ran alternately at 10M intervals, three times each, with no wrong answer:

| Shape | Design | Match p99, us | Replacement p50, us | Commits/s |
|---|---|---|---|---|
| `mixed` | First | 27.5, 28.1, 30.1 | 110, 128, 122 | 50,000 |
| | Second | 15.8, 10.8, 14.0 | 64, 46, 61 | 50,000 |
| `crossing` | First | 108, 107, 107 | 789, 721, 663 | 18,324; 19,886; 20,876 |
| | Second | 16.9, 15.6, 15.6 | 88, 86, 90 | 50,000 |

The ranges cost 20 B more each than before. That is the price of the speed, and it leaves the memory goal further away.

### Its misses

At 100M, `overlapping` and `crossing` still missed 50,000 commits/s, at 29 to 31 us per commit
in their usual runs. One run each of `mixed`, `long-keys`, `overlapping` and `crossing` was slower than the others with the same or
better medians and, in three of them, a replacement p99 of 730 to 930 us instead of about 200; I suspect the host, but did not prove it.

Not tried: matching the keys of several due commits together in the benchmark. A server does that with each feed update, so the
benchmark, which matches one commit at a time, overlaps fewer cache misses than production.

## Third design

I had blamed the 85 us of a replacement on cache and TLB misses. That was half wrong: at the same churn rate a replacement also took
82 us in an index of 10,000 intervals, which fits the L2 cache, and 85 us at 10M (both under `perf`). A profile was flat: descents,
key comparisons and the parsing of records. So these changes removed work rather than overlapping more of it.

| Part | Choice | Why |
|---|---|---|
| Removal | The record of a range links to its leaf entry, and the entry holds the readers | No descent, unless the range bounds its leaf or the leaf is sparse. The second design rejected this as 4 B too many, but the readers were stored twice, and the link takes the place of one copy |
| Leaves | A removal leaves a hole | Moving another entry would need a miss on that entry's record. A split now pays about 32 such misses, together |
| Heads | Each node omits an infix: up to 7 bytes that its keys share after their first difference | In `overlapping`, a leaf's 4 bytes went to two digits, a terminator and a type tag, so a key tied with all 16 ranges of its id and read their records |
| Splits | A leaf whose heads tie gets a new prefix and infix | The wide tree's two leaves kept the empty prefix of the first leaf, so each key was compared with about 25 of their records |
| Prefetches | One assembly loop for a list of blocks | No call and no alignment-dependent branch between two page walks |

### Steps

Medians in us, with 6,667 replacements per second at every size, on 3 cores of a machine with a load average of about 100. The same
binary varied by 15% between runs, so a difference below that is noise. Single runs unless a range is given; those at 100M ran under
`perf`, except the one with 7.4 us.

| Change | Shape and size | Match | Replacement |
|---|---|---|---|
| Links (both under `perf`) | `crossing`, 10M | 7.4 to 7.8 | 85 to 66 |
| List prefetch, leaf scan into a bit mask, one pass over both bounds of a record (not measured apart) | `crossing`, 10M | 7.7 to 5.9 | 60 to 49 |
| Infix | `overlapping`, 5M | 5.3-5.5 to 3.0-3.1 | 59-61 to 53-58 |
| | `crossing`, 100M | 8.6 to 8.9 | 55 to 60 |
| A descent that finds each group once | `overlapping`, 5M | | 39-55 to 49-53 |
| An inlined varint decoder | `overlapping`, 5M | | 49-53 to 51-53 |
| List prefetch of buckets, and of the next free block | `mixed`, 10M | | 34-40 to 32-35 |
| A new infix when heads tie | `crossing`, 100M | 8.9 to 7.4 | 60 to 60 |
| Certain matches skip the list of candidates; the wide tree is searched while the narrow tree's leaves load | `crossing`, 100M | 7.4 to 6.4 | 60 to 60 |

- The shorter descent and the inlined decoder show no gain above the noise. Relative to the match time of the same run, each saves
  about 2%. They stayed.
- A leaf scan of 7 instructions per entry instead of 10 gained nothing (`crossing`, 5M, five runs each: 4.4-5.5 against 4.1-5.5 us),
  so the scan probably waits for the leaf's lines. `PREFETCHT1` instead of `T0` gained nothing either, and raised p99 from 12-13 to 15 us.
  Both were dropped.
- `perf record` at 4,000 samples/s raised the match p99 from 16 to 46 us in this virtual machine, and took about a tenth of the thread.
- A replacement p99 of 470 to 640 us appeared only when other work competed for the three cores. The slow runs of the second design
  look the same, so they were probably preempted too.
- The benchmark is unchanged. Its generator already ran on another thread. Its own code in the timed thread (reading the keys that the
  other core wrote, summing the readers) takes 0.3 to 0.8 us of each commit's 20, and counts as busy time.
- Memory is unchanged: after every read set had been replaced six times, `crossing` had 79.1 B (5M).

### Results at 100M intervals

One run of 10 s each, with seed 11, while the other cores were saturated (load average 98 to 300). Every shape held 50,000 commits/s,
and every answer was checked and right.

| Shape | Match p99, us | p99 with queueing, ms | Replacement p50, us | B per distinct | Thread busy |
|---|---|---|---|---|---|
| `dispatch` | 3.9 | 0.1 | 38 | 77.7 | 33% |
| `unshared` | 2.9 | 2.3 | 36 | 45.4 | 35% |
| `mixed` | 7.9 | 2.6 | 43 | 49.2 | 51% |
| `prefixes` | 6.6 | 6.2 | 58 | 64.7 | 59% |
| `long-keys` | 20.1 | 8.4 | 42 | 47.0 | 71% |
| `overlapping` | 8.3 | 8.7 | 65 | 72.8 | 71% |
| `crossing` | 14.4 | 8.1 | 64 | 76.8 | 82% |

The queueing probably comes from first touches of huge pages, by the growing arenas and by the benchmark's list of answers: the kernel's
clearing of pages is 1 to 2% of the thread's profile, and the longest match takes 10 ms. I did not prove that.

The two designs then ran alternately, three times each, without the check, at a load average of 28 to 89:

| Shape | Design | Commits/s | Thread busy | Match p50, us | Replacement p50, us |
|---|---|---|---|---|---|
| `crossing` | Second | 41,718; 42,644; 47,098 | 98% | 10.9, 10.3, 9.9 | 86, 85, 70 |
| | Third | 50,000 | 67%, 62%, 70% | 5.4, 4.9, 5.6 | 52, 47, 52 |
| `overlapping` | Second | 48,795; 50,000; 50,000 | 90%, 93%, 89% | 6.7, 7.0, 6.5 | 79, 80, 78 |
| | Third | 50,000 | 47%, 53%, 52% | 2.8, 3.1, 3.0 | 46, 51, 50 |

What is left of a replacement in `crossing`: a quarter is the descent of the insertions, and almost a third is the few updates that
split a leaf or change its bounds, which go from the root one at a time.
