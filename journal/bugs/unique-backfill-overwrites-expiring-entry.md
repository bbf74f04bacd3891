# A unique index went live over a duplicate that was about to expire

**Found by.** An independent test of indexes.

**How it showed.** During the build of a unique index, a mutation inserted a row with 1.9 s to live and the value of a row that the backfill had not reached. The deploy
succeeded. After a renewal the table had both rows for good, and the index only one.

**Cause.** A batch moved the clock of its whole snapshot 2 s ahead, to skip the rows that were about to expire. So it also read the live entry of the other row as absent, and overwrote it.

**Fix.** A batch has the clock of its snapshot. It leaves those rows out of the keys that it reads.

Stored indexes may be damaged. When the cluster version reaches `LifetimeExtensions`, one rewrite passes over each table with a unique index, and restores the missing entries. It cannot
choose between duplicates, so the catalog keeps one example for each such index. Servers log it and every deploy prints it, until the index is dropped.

**Cost.** One scan of those tables after the upgrade, during which a mutation writes all entries of its row, and a backfill waits. A batch that skips a row uses point reads.

**Tests.** `TestUniqueBackfillFindsADuplicateThatIsAboutToExpire`, `TestUpgradeRepairsUniqueIndexesAndReportsTheirDuplicates`, `TestIndexesMatchRowsThatLiveForSecondsThroughDeploys`.
The catalog's tests now end with `catalogtest.AuditIndexes`, which rebuilds each index from its rows.
