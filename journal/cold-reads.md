# Reads beyond the block cache

## Problem

A node of the fleet holds 200 GB, beside 192 MiB for blocks, and no run had been near that ratio. Two questions were open: how many reads a commit and a first run need, and what else waits for such a read.

**`dispatch --preload` does not show it.** I ran one district with 6 million checkpoints (1 GB), `--cache-size 16MiB`, and the tables dropped from the page cache each second, and recorded the stack of every file read.
The 20,000 first runs made 16,400 reads, and 15,000 commits then made about 100. No read ran on a region's actor or on the thread of the connections. But the preload is sorted by truck, so it lands in one level,
and it has almost no request records. A real history is written in the order of time, so every level has the newest rows of every truck, and a day of records.

## Reads for each commit

So I built that shape directly, at a sixteenth of the part that one node leads: 312 trucks, 4.1 GB in five levels, two days of request records, and a sixteenth of the cache. Each commit checks one new row and one new request.
Tables are a sixteenth too, which overstates the reads that open them. One run each:

| File reads for each commit | Steady | Beside a sweep | The first 5 s of a new leader |
|---|---|---|---|
| Before | 0.77 | 0.72 | 10.8 |
| Before, with five times the cache | 0.03 | 0.09 | 10.5 |
| **Tables record the times of their requests** | 0.02 | 0.07 | 8.7 |

I expected the rows' filters to be the problem, and had planned to drop those of the fifth level or to raise the default cache. The rows fit; the filters and last blocks of the request records displaced them. A new request is later than
every stored record, so a block property of request times skips their tables without a read. The two checks also fell from 23 to 11 µs. A client whose clock is ahead widens the range of its tables, which then cost what they did.
Validation uses the existing property of timestamps in the same way, which matters because it holds locks. A random old row costs 2.0 reads.

## What waits for a read

One node on 4 cores with a million rows of 400 bytes and a cache of 16 MiB. Each cache miss sleeps for 0.5 ms in a system call. A *cold request* reads 50 random rows. The bystanders are 800 inserts and 500 reads a second
of cached keys in the same region. p50 / p99 in ms, three alternating runs on a busy machine:

| Cold requests a second | Bystander | Before | Workers follow disk waits; commits have their own queue |
|---|---|---|---|
| 100 (4,700 reads) | Read | 0.6 / 21; 1.1 / 35; 0.6 / 21 | 0.4 / 1.9; 0.3 / 2.4; 0.4 / 2.4 |
| 250 (12,000 reads) | Read | 1,049 / 2,120; 1,026 / 2,066; 787 / 1,819 | 0.6 / 8.6; 0.4 / 6.5; 0.5 / 5.4 |
| | Insert | Timeouts after 1 s in all three | 1.3 / 8.6; 1.0 / 9.0; 1.2 / 28 |

There were four causes:

1. **The cap on long jobs.** A cold request is long, so its region ran five jobs at a time, with idle cores and an idle disk. A read now tries the page cache first, with `RWF_NOWAIT`. If that fails, the pool gets one more processor for its duration.
   Counting every miss of the block cache would need no system call of Linux, but scans of the page cache would then raise their own cap.
2. **Commits queued behind reads,** in one flow of their region. They have their own now, which matters once the disk itself is saturated.
3. **A read kept its Go processor.** The runtime's monitor takes processors from system calls one at a time. A read that is known to wait now releases its processor first.
4. **The ranges of one request were read in turn,** and one request carries the loads of many first runs. After a range has waited, up to 16 tasks load the later ranges.

The last two, on 2 cores with 250 cold requests a second, one run each:

| | Cached read | Insert | Cold request | A cold request at 20 a second |
|---|---|---|---|---|
| Neither | 81 / 415 | 12 / 48 | 191 / 517 | 33 / 47 |
| Releasing the processor | 4.7 / 16 | 5.3 / 97 | 63 / 101 | 32 / 50 |
| Prefetching | 378 / 843 | 16 / 50 | 480 / 972 | 7.3 / 22 |
| **Both** | 3.7 / 15 | 4.3 / 17 | 12 / 36 | 6.7 / 14 |

I built the prefetch first, and nearly dropped it: alone it makes everything worse, since more reads hold processors. This harness had the kernel's default timer slack; a real node lowers that, so its monitor is faster.

## Cost

The lookup of a request takes 2.4 µs instead of 1.5 while a store has no tables, and 3.2 instead of 4.2 with three.
The release of a processor links to two functions of the Go runtime, which it promises to keep. A file system without `RWF_NOWAIT` behaves as before, at one more failed system call for each read.
About 70 reads can be in flight, and a disk with a limited rate delays the log's syncs by that queue.

## What is left

- Followers read nothing, so a new leader is cold: about 8 reads for each commit in the model, 7,000 a second on a node of the fleet.
- Once 32 jobs wait for the disk, the cached reads of a region queue behind its cold reads again.
- No store of 200 GB was run. The largest run on really cold files was `large-data --rows 4000000 --order time --cache-size 8MiB --jobs cold,check`, with three nodes on 4 cores and 80 times the cache in each: the claim p99 was 21 ms, against 11 with the page cache.
