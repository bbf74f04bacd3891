# Some failures of the engine were retried without end, or panicked

**Found by** independent tests of the storage tier: by reading for compactions, and as a panic with status 2 on a node without free inodes.

**Cause.** Only errors of system calls ended a failed compaction, and a truncated table gives an end of file instead. Pebble panics if it cannot create a log.
A corrupt block was already fatal, also in a compaction.

**Fix.** Every background error, short read of a table and failed creation of a file logs its cause and exits with status 1. A new data directory's parents are synced too. No cost was measured.

**Tests.** `TestTableDamagedBeforeACompactionEndsTheProcess`, `TestIOErrorEndsTheProcess/log_create`, `TestCreatedDirectoriesOutlastAPowerLoss`.
