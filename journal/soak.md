# What rose in the soak

## Problem

An hour of `readset-bench soak` at scale 0.02 was not flat: the disk rose by half, server memory by 7%, and p99 from 49 to
71 ms after minute 45. Only the request records were suspected. The runs below are at scale 0.01 on 8-core virtual machines,
sampled every minute, with a heap profile every ten. Sizes are those of one storage node or one server, in MB.

## Disk

Nothing showed what the disk held, so storage nodes now export their table bytes by kind.

| At minute 36 | Rows | Raft log | Request records |
|---|---|---|---|
| Before | 59 | 82 | 73 |
| After | 58 to 65 | 20 to 47, with no trend | the same |

Another 178 MB is Pebble's five recycled log files. Old versions and tombstones were suspects too, wrongly: rows are flat
from minute 10.

**The Raft log** was cut only by size, to between 1 and 2 MiB for each region. A region with a few commits a second takes
hours to reach that. While all replicas are live, nobody needs an entry a minute after it was applied, so it is now deleted
then. While one is down the size rule alone applies, so a restart still needs no snapshot.

**A request record** takes 57 bytes, of which the hash is 16. An hour of them is a third of this small store, but at 50,000
commits a second it is 10 GB beside 4 TB.

| Option | Why not |
|---|---|
| Keep records for 10 minutes | Flat within the hour, but it weakens a promise for the sake of a figure. A client that is offline for longer, or whose clock is that far behind, would get `request_expired` |
| Pack old records into blocks, at about 12 bytes each | A second format on the path that decides at-most-once, to save 0.2% of a large cluster's disk |
| Delete a record when the client confirms the reply | A delayed duplicate could then commit. It needs sessions with sequence numbers |
| Keep them, and let the soak last long enough | Chosen. The whole disk is judged after minute 75, and the rest of it after minute 20 |

Reading the sweep found two more causes that this workload lacks, each then reproduced in a test. A region was swept only
after an eighth of its size had been written, and a delete counts for 256 bytes, so deleted large rows stayed for good. So
did the versions that a backup had held during a region's last sweep.

Sweeps also started together in all regions. Each region now has its own phase; the effect of that alone was not measured.

## Server memory

The heap profiles differed only in cache entries.

| Build | Cache bytes at minute 10 | At 20 | At 33 | At 44 |
|---|---|---|---|---|
| Before | 52 | 55 | 58 | |
| Empty segments merge, and deleted keys expire | 48 | 52 | | |
| The idle sweep also folds history | 43 | 46 | 47 | 47 |

The first guess was queues. A scan from the head of a queue visited, and so kept cached, every empty segment that the queue
had passed through: a test with 10 rows in the queue had 502 segments after 500 steps. That was a real leak, and made re-runs
slower without bound, but fixing it left most of the slope. Dropping an emptied segment instead of merging it was
rejected, since each refill would scan minutes of tombstones in storage. The first merge was quadratic for a transaction
that deleted thousands of cached rows, and had to be fixed.

The cause was that a write keeps the version that it replaces, until the next write to the same entry. The workload
overwrites 12 of its 72,000 stops a second, so for over an hour ever more rows were cached twice. The heap is three times the
live data, which tripled the effect. What remains until minute 20 is dispatchers subscribing to trucks that their server has
not yet cached.

## Latency

We suspected the generator's growing history, and reads over tombstones. But the old build's commit-to-push time, as the
servers measure it, followed the CPU time that the hypervisor stole, and fell back when that did:

| Minutes | 2-7 | 9 | 26-29 | 30-33 |
|---|---|---|---|---|
| Stolen cores | 0.01 or less | 1.8 | 0.03 or less | 1.8 to 2.3 |
| Sum of commit-to-push seconds per minute | 313-364 | 788 | 338-363 | 603-913 |

The first run did not record stolen time, so that it caused that run's rise is an inference. The report now has the column.

## Result

Three runs of 42, 96 and 102 minutes met every bound that they were long enough for.
Request records grow at their full rate until about minute 65 and level off near minute 80, at 135 to 149 MB a node. Storage
memory rose by 2 to 3% in each run, whatever its length; we did not find why. The default of 135 minutes has not been run to its end.

## Two runs on a shared machine

A run of 135 minutes at `6f0807c` and one of 96 at `b6ec3a1` each had 4 cores of a machine whose other cores ran builds and fault tests. That was a mistake in the method: the three
earlier runs, on machines of their own, met every bound, with storage memory of 1,069 to 1,082 MiB and then 1,105 to 1,106. These two missed the bound on storage memory, by +13.6% and +7.7%, and the first
also that on p99, by +35%. Their memory ended below that of the earlier runs, so it is the first third that is low.

Samples over the last 20 minutes showed resident memory between 971 and 1,091 MiB, always 200 to 250 MiB above what the Go runtime held, and a collector's goal between 599 and 752 MiB.
I had guessed that the kernel's huge pages made the resident size swing, but it follows the runtime's own size. Why that swings is not known. The next run needs a quiet machine, and should record the live heap.
