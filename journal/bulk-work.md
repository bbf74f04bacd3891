# Backup, restore and import across key ranges

## Problem

Each bulk job was serial somewhere. A restore wrote 25 MB/s through transactions, into one region at a time. An import parsed every row twice on one goroutine, kept a hash of every key, and raised the p99 of other mutations up to 37 times.
A backup had one task for each region, and [large regions](large-regions.md) had just cut their number to a few. By extrapolation, 4 TB took 45 hours to restore and 5 to 9 days to import.

## Dividing a span

| Option | Verdict, by argument |
|---|---|
| Regions, or buckets | A table of 2 GB may be one region and four buckets |
| Bisect by probing reads | It needs no protocol, but gives no sizes, so no time left, and skewed keys take many probes |
| **The bounds of Pebble's tables** | Chosen. They cost no read of rows, and Pebble estimates the bytes between them. It is a flag of an ordinary read, so it inherits routing and retries |

## Restore

| Option | Verdict, by argument |
|---|---|
| More transactions at once | Each pair would still pass a lock, two log entries, a memtable, a flush and the compactions |
| Send files to each replica, beside Raft | It halves the bytes written, but needs its own rules for a replica that is down, moves or splits |
| Build the file in the command | Replicas would trust another binary's table format, and the simulated engine could not read it |
| **Pairs in a Raft entry; each replica builds the file** | Chosen. Logs, snapshots and crashes need no new rule |

The first design gave all pairs the backup's timestamp, so that a repetition would be identical. A restore that resumes after the collection bound has passed that timestamp would then be refused for good. And a copy that arrives after the log's
delete of a key, and after the sweep of that tombstone, brings the row back. Each attempt now has a fresh stamp, and a leader refuses it if a later write may be in its log. That check cannot be made when the entry is applied, since a leader writes
some commits ahead of its log, and replicas would differ. The simulation catches its absence at seed 2 (`late-ingestion-accepted`).

Only the keys of tables are ingested. A server that was started too early has cached the absence of jobs and variables, and only a transaction tells it otherwise.

A restore keeps no record of its progress: a chunk is done if its last key exists.

**Costs.** A region's actor builds each file, which takes it out of service for that time, so ingestion suits only a cluster that serves nothing. Files are about 2 MB, where compactions would write larger ones. The whole backup is still read twice, by one process.

## Import

The sequential part is now only the search for record ends. It took 1.6 us a row, and 0.66 us once lines without quotes were copied whole. Conversion, 6 us a row, runs in parallel. What depends on order, the generated keys and the end of a table, is a short step that each batch takes
after its predecessor. One rule depended on order without need: the decimal separator in fields that also hold text. It is now found with the file's own separator.

A sorted file writes into one region at a time, however many batches are in flight.

| Option | Verdict, by argument |
|---|---|
| Spool the converted batches, and write them in any order | It saves the second parse, but needs scratch space of the file's size |
| **Remember up to 32 positions during the check, and read on from each** | Chosen. A hash of the first batch shows that the file has not shifted, since half a line can be a valid row |

Batches keep their bounds, so an import that an earlier release began still resumes. Duplicate keys are found by an external sort of 32 bytes a key. The keys of an import also filled the server's cache with absent rows; they now bypass it.

121 variants of a CSV and a JSON Lines file, as spreadsheets and people save them, were each read correctly or refused with their cause.

## Yielding

A fixed rate or priority cannot know what a cluster bears, and the delay arises in many places: a region's actor, the shared log, Pebble's commit queue, and the collector. So the throttle measures the one thing that is promised, the latency of mutations, and adapts the number of batches.
Its floor is one batch, so that a slow foreground cannot stop a job.

**Cost.** It is as strict when latency is low: with a steady p99 of 6 ms, it slows an import several times to save a few milliseconds. It sees only the mutations of its own server. A backup passes no server, so it has only a lower class in the stores' read queues.

## Measurements

[final-figures.md](final-figures.md#bulk-jobs) has the figures that the targets below refer to. These are single runs on 32 idle cores, with 500 claims a second unless noted:

| Import | Rows/s | Claim p99, against steady |
|---|---|---|
| 4 million rows, transactions of 1,000 rows, one claim a second | 132,000 | 62 ms, in 30 claims |
| 2 million rows, transactions of 1,000 rows | 36,000 | 2.5x |
| 1 million rows, transactions of 250 rows | 99,000 | 2.5x |
| 3 million rows, transactions of 250 rows, no claims | 185,000 | |

The throttle held the p99 in both cases, and smaller transactions let it admit more. The last two rows also have the faster reader, 48 requests in place of 32, and shorter stalls of Pebble's log, so no change was measured by itself.

| Target | Result |
|---|---|
| Import 4x | **Missed narrowly:** 3.8x in the medians of alternating runs. The previous release does 47,000 rows/s on this machine, where the target assumed 34,000. At 30 million rows, with half the block cache, the rate fell to 131,000 |
| Restore 5x | **Not shown:** 2.4x at a million rows, with a third of the storage CPU. 30 million rows went at 4.7 times the previous release's rate for a million; that release was not run on so many |
| Restore rising with nodes | **Not shown.** The runs took 4 s |
| Foreground p99 3x | Met by import and export, and by backups of up to 3 million rows. **Missed** at 30 million rows: index build 3.3x, backup 4.2x, schema check 4.4x, of a steady p99 of 4.1 ms that was sampled for 8 s |
| Claims on cold data 2x | 1.5x, for 8 s. The benchmark drops the virtual machine's page cache, and not its host's |

A backup has no feedback from the foreground, which is the likely cause of its miss. The throttle watches a mutation's answer and not its push. The index build ran at 367,000 rows/s on 3 million rows, and was not profiled on 30 million.

`chaos --follow-changes`, with a bucket of SeaweedFS, passed twice at scale 0.01: 12 faults in all, 30 kills of the consumer and the backup, 20 restores, and no violation in 1.9 million results.

## What delays the foreground

The misses above were blamed on the throttle and on the backup's lack of one. Temporary timers showed where the time went. They counted every wait for a worker, flush of output, Pebble batch, sync and pause of the collector.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| One task at a time sends a node's messages, and a reply of 1 MiB held it | On 4 cores, 104 replies added 380 ms of flushes that took over 1 ms | The worker of a bulk read sends its reply | 115 ms. A mutation beside a backup of one range took 0.07 ms longer than alone, instead of 0.77. One run each |
| A pool starts a second worker only when another job arrives, or after 5 ms. Long jobs also ran on the thread that reads the connections | Bulk reads waited 1.7 ms for a worker | A third pool, which starts workers at once | They wait 0.19 ms, and a schema check took 10.6 s instead of 13.0. **The claim p99 did not change** beside a backup or a check. Not measured apart for index builds |
| Pebble publishes batches in order, so a small batch waits for a large one | Beside an index build, batches of about 750 entries took 2.3 ms, and small batches 0.6 ms instead of 0.02 | Deferred rows go in batches of 128 | Not measured apart. With 64, a commit behind a large transaction in its own region waited 39 ms in the mean of 8 simulated seeds; with 128, 37 ms; before, 34 ms |
| Pebble commits nothing while it replaces its log, which took seven syncs, five of them for the inventory | 12 to 16 ms for each full memory table on 4 cores; 10 to 19 ms [earlier](storage-cpu.md#stalls) | The inventory is saved in the background, and the next log is written after that | 4 to 7 ms on 32 cores, in five jobs |
| A server with a small heap collected 9 times a second | The world stood still for 1.5% of an index build | The full headroom while it allocates over 240 MiB/s | Not measured apart |
| Pebble charges its memory tables to the block cache | With `--cache-size 64MiB` no block stayed cached, and 29% of an import's storage CPU reloaded Bloom filters | A cache of up to 128 MiB gets room for two of them | The storage CPU of 2 million rows was 187 s, and 127 s with room for the filters. The run of 30 million rows above had half of its cache at most |

An ingestion no longer syncs Pebble's log if no batch has committed since the last. An export encodes four pages at once.

Ten million rows on 32 idle cores, before the changes of the first, third, fifth and sixth rows. One run each; the steady p99 was 4.7 to 8.8 ms, in 4 s.

| Job | Variant | Rows/s | Claim p99, ms | Storage CPU, s |
|---|---|---|---|---|
| Import, without claims | | 160,000 | | 744 |
| Schema check | Throttled, to 2.5 batches | 940,000 | 11.0 | 31 |
| | 16 batches | 3,100,000 | 20.1 | 23 |
| Export | | 760,000 | 11.7 | 38 |
| Backup | To the disk of the stores | 1,200,000 | 17.9 | 38 |
| | To memory | 1,200,000 | 17.2 | 40 |
| Index build | Throttled, by the latency beside a backup | 650,000 | 31.1 | 256 |
| | 16 batches | 645,000 | 30.6 | 272 |
| | 8 batches, memory tables of 128 MiB | 550,000 | 24.3 | 265 |
| | 16 batches of 500 rows | 405,000 | 19.8 | 409 |
| Restore | Files of 4 MiB | 1,120,000 | | 123 |
| | Files of 12 MiB | 1,230,000 | | 122 |

Larger memory tables, smaller batches and larger files were not adopted: they cost memory, half as much CPU again, and pauses of a region of 0.5 s.

**Wrong guesses.** I blamed the backup's writes to the shared disk, which the backup to memory refuted. Then the kernel's scheduler, but a spinning thread on one of 4 cores left the median at 3.1 ms.

**Not built.**

- A throttle for backups. A probe from the command would be compared with a read of 0.3 ms, and would slow a backup of an idle cluster. A throttle in each store would need a limit below one read.
- An index build that sorts its entries before it writes them. Compactions and inserts into the memory table are half of its storage CPU, and sorted runs would avoid most of that. It needs scratch space on a server, and another proof for concurrent writes.

**Open.** The throttle takes the latency beside a backup or an export for the steady one, so a job that starts right after one yields less.

`TestMemoryBudget` fails on 4 cores of a busy machine, with and without these changes: while it writes, one store of three peaks at 1,151 MiB with them and at 1,181 MiB without, against 1,024. One run each. With room for the memory tables
beside a cache of any size, it was 1,214 MiB, so only small caches get that room. The cause is [a build with cgo](bugs/cgo-exceeds-memory-budget.md).
