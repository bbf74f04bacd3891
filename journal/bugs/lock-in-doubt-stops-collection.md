# One lock in doubt stopped collection in a healthy region

**Found by.** An independent test of regions.

**How it showed.** While another region had no majority, none of 137,900 versions of unlocked rows was collected. The outcomes of later commits stayed in memory too.

**Cause.** The oldest prepare held back the whole region's floor of versions, and its watermark.

**Fix.** The floor passes prepares, and a sweep skips only the keys that they write. A region with transactions older than the retention also reports a
partial watermark, for the snapshots above theirs, by which later chunks of outcomes are dropped. The model checks a watermark per transaction.

**Cost.** None was measured.

**Test.** `TestLockInDoubtKeepsNoOtherVersionsOrOutcomes`, `TestRecentLowerBoundExcludesOnlyTransactionsBeyondTheRetention`,
`TestLateResolveDoesNotUndoACollectedDelete`.
