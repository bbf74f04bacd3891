# Cold reads made the commits of their region time out

**Found by** the first measurement of reads beyond the block cache with an injected delay.

**How it showed.** At 12,000 reads of 0.5 ms a second in one region, inserts of cached keys failed after 1 s, and cached reads took 2 s, with idle cores.

**Cause.** A region ran five slow jobs at a time, and the checks of its commits queued behind its reads.

**Fix, cost and failed attempts.** See [reads beyond the block cache](../cold-reads.md).

**Tests.** `TestReadsThatWaitForTheDiskDelayNoReadOfTheirRegion`, `TestInsertDoesNotWaitForTheQueuedReadsOfItsRegion`, `TestChecksOfANewCommitReadNoBlockOfOlderTables`, `TestColdRangesOfOneCallAreReadConcurrently`.
