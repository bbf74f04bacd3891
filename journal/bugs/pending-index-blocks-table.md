# A failed deploy of an index stopped the inserts into an available table

**Status:** fixed for a region that is lost before the deploy. Open for one that is lost during the backfill.

**Found by** an independent test of disks and restarts.

**Symptom.** The last region, which held only another table, had no majority. A deploy added an index and failed. Inserts into the indexed table then got `unavailable` until another deploy.

**Cause.** A new index gets the next id, so its keys are usually in the last region. The deploy published its target without a look at that region, and mutations write the indexes of a target.
The queue in which old servers leave values during a Go upgrade had the same fault.

**Fix.** A deploy reads each such index and queue before it publishes anything, and treats a failure like any other outage of storage.

**Open.** If the region is lost after that read, the writes stall as before. The error of `deploy` now says so. Withdrawing the target after a timeout was not built:
the writes would still stall until then, and an outage would discard a long backfill that now continues by itself.

**Cost.** One read for each new index. An index on an empty table now also waits for its region.

**Tests.** `TestDeployDoesNotBeginWhileTheRegionOfANewIndexIsLost`, `TestGoUpgradeDoesNotBeginWhileTheRegionOfItsQueueIsLost`, `TestKnownIssueRegionLostDuringABackfillBlocksItsTable`.
On five storage processes, inserts during the deploy succeeded in 2 of 2 runs (0 of 3 before).

**New tables** are not read first, since only functions that use such a table need its region. A read would make the whole deploy wait for that region.
`TestNewTableInALostRegionBlocksNeitherItsDeployNorOtherTables` checks that.
