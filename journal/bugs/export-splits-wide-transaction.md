# An export beside a lost region held half of a wide transaction

**Found by** an independent test of the operator's tools.

**Symptom.** Two nodes were killed under mutations that set one row in each of 20 regions. The export exited with 0, and its rows alternated between two values.

**Cause.** [The export](export-blocked-by-lost-region.md) assumed that a lock stays only if no available region has applied its transaction. But
[above 16 participants](wide-transaction-recovery.md), a region asks only the first for the outcome. With that one lost, a new leader stayed in doubt beside regions that had committed.

**Fix.** A read that ignores locks names their transactions. The export asks every region with a leader whether it has committed them, sends each commit to the locked region, and reads the page again. It asks once more at its end.

**Rejected.** Listing a few neighbors in each prepare, which fails when those are lost too. A search by every region in doubt, which is quadratic again. Failing the export, which may be the only rescue.

**Second cause.** A region with a partial list forgot a commit after 20 s, once the first participant had logged it. If another region was cut off for that long, and the first was then lost, no available region knew the outcome.

**Second fix.** Each leader also reports a *settled* watermark, below which every participant that it lists has resolved. A region with a partial list keeps a commit until that of the first has passed it.
Outcomes that stay unsettled are excluded by a partial watermark, so a lost region keeps only those of its own time.
Waiting for every region of the cluster was rejected: outcomes would grow without bound while any region is lost. So was waiting until the first has dropped the outcome:
two regions that are each the first of one transaction in a chunk would wait for each other.

**Third cause.** A second independent test split a region after it had committed, and then stopped the part that kept the id. The new region served the rows, but had not got the outcome, so the export had half of the transaction.

**Third fix.** A split copies the outcomes to each new region that can have rows. That drops them by the same watermarks as its parent. A replica of an earlier release makes no copy.

**Limit.** The first version copied without a limit. In a third independent test, a split of a busy region at 500 keys then took 2.2 GiB on each node and stopped commits for 12 s.
A limit of 524,288 copies ended that, and caused [another bug](split-omits-outcomes.md).

**Cost.** One message to each region for each page with new transactions in doubt. The messages and the field are new; a node without them names no transaction, as before. Until an export runs, queries of those rows still wait for the first participant.
The answers with watermarks are twice as large, and the outcome of a wide commit stays for one or two more checkpoints. A split writes 24 bytes for each recent outcome to each such region.

**Tests.** `TestExportIncludesATransactionThatAnyRegionHasCommitted`, `TestCommitOfAWideTransactionIsFoundWithoutItsFirstParticipant`, `TestLostParticipantOfAWideCommitKeepsNoLaterOutcomes`,
`TestCommitIsFoundInTheChildOfALostParticipant`, `TestChildOfASplitDropsTheOutcomesOfItsParent`, `TestSplitCopiesABoundedNumberOfOutcomes`, and the model `internal/testing/model/outcome`.
