# A failed deploy of an index stopped the inserts into an available table

**Found by** an independent test of disks and restarts.

**Symptom.** The last region, which held only another table, had no majority. A deploy added an index and failed. Inserts into the indexed table then got `unavailable` until another deploy.

**Cause.** A new index gets the next id, so its keys are usually in the last region. The deploy published its target without a look at that region, and mutations write the indexes of a target.
The queue in which old servers leave values during a Go upgrade had the same fault.

**Fix.** A deploy reads each such index and queue before it publishes anything, and treats a failure like any other outage of storage.

**A region that is lost later** at first stalled the writes until it returned, even after `deploy` had failed. A timeout was rejected, since any outage would have discarded a long backfill.
Now a step that fails for an outage reads every region of the new indexes, at a fresh timestamp. Only if that fails too is the target abandoned: an index can be built again, and writes cannot wait.
They stall for two timeouts of 10 s, and such a loss discards the progress. An outage of the oracle or of the rows discards nothing.
On five storage processes with 300,000 rows, the deploy was canceled 20 s after the loss in 2 of 2 runs. An insert that had been sent before that got `outcome_unknown` after 30 s; later inserts, and writes to 50 sampled rows, succeeded.

**Cost.** One read for each new index. An index on an empty table now also waits for its region.

**Tests.** `TestDeployDoesNotBeginWhileTheRegionOfANewIndexIsLost`, `TestGoUpgradeDoesNotBeginWhileTheRegionOfItsQueueIsLost`, `TestBackfillIsAbandonedWhenTheRegionOfItsIndexIsLost`, `TestBackfillOutlastsAnOutageOfItsRows`.
On five storage processes, inserts during the deploy succeeded in 2 of 2 runs (0 of 3 before).

**New tables** are not read first, since only functions that use such a table need its region. A read would make the whole deploy wait for that region.
`TestNewTableInALostRegionBlocksNeitherItsDeployNorOtherTables` checks that.
