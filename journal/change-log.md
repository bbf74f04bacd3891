# One change log, for streams and continuous backup

## Problem

No change could reach a warehouse: following `_id` skipped 219 of 14,870 rows. A daily backup lost up to 31 hours. The feed of the servers may reset a span, and keeps 10 s.

## The log

| Option | Verdict, by argument |
|---|---|
| A subscription in each leader, with a catch-up scan and resolved timestamps | The lowest latency. But it needs its own rules for splits, merges, elections and slow consumers, which is where other systems lost events |
| A second copy of each write, keyed by time | Catch-up reads only the backlog, but every commit pays for it |
| **An ordinary read of all versions in (from, to]** | Chosen. It reuses routing, locks, confirmation and the collection bound, and leaders keep no state. It polls, so a line is up to 100 ms late |

A leader answers from its commits in memory if they reach back far enough. Otherwise it scans, and a Pebble block property with the range of timestamps skips the other blocks: one change among 50,000 keys takes one page, where a page examines at most 10,000 keys.
A page can end inside a key, since a hot key has any number of versions.

A stream must be in timestamp order, and a scan is in key order. The server sorts a window of up to 16 MiB. When a scan exceeds that, it drops the newer half and lowers its end, so it never starts again. The cost is one scan for each window.
A backup needs no order, and reads any backlog in one scan.

A reader holds versions with a snapshot protection that expires an hour after its *position*, and not after its last renewal. A stalled consumer therefore cannot hold more than an absent consumer.

## The backup

A segment covers the whole key space. Files for each span would let one region lag, but a restore can only reach the slowest span anyway, and would have to check a tiling in two dimensions.

The first plan named a segment by its start and created it exclusively, as a lock between writers. A writer that is killed while it creates a file leaves that name taken. Segments are now named by both ends, and may overlap.

A restore of the log writes keys again, so a delayed attempt of an earlier batch would be wrong. Each batch reads its own first key, which makes such an attempt conflict, and each run of the restore has its own catalog version.

Storage does not keep when a catalog version was activated. Any time after the commit of its record is equivalent, so the log stores that time.

## What it lacks

The log has no request records. Finding the few whose ids are dated ahead takes a seek for each home, which is too much for every second. Each region reports its latest id instead, and a restore refuses until that time or needs a flag. The log has since got [the records of ids that are well ahead](bugs/request-ahead-blocks-restore.md).

## Evidence

The simulation compares each window with the model, under overlapping faults, splits and merges: 120 runs passed. It catches a read below the collection bound at seed 1, and an answer from an incomplete history at seed 2.
`TestStreamAndLogEqualTheHistoryUnderFaults` kills the consumer, its server, both backups and storage nodes, and compares the stream and ten restores with the acknowledged mutations.

Beside the workload at 500 commits a second, on a loaded machine, in single runs:

| | |
|---|---|
| From a commit's timestamp to its line | Median 54 ms, p99 103 ms |
| A backlog of 4 minutes, or 121,000 transactions | 1.9 s |
| CPU use of the cluster with a consumer | Within the noise |
| Lag of a continuous backup to a directory, 40 samples | At most 1.0 s |
