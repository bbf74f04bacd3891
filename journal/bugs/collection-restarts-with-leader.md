# Frequent changes of leader stopped the collection of versions

**Found by.** An independent test of regions.

**How it showed.** With 9 changes of leader in 8 retention periods, none of 168,900 versions was collected.

**Cause.** The progress of collection was in the leader's memory, and a sweep needed two periods of one term. A region that a split created also
never swept the versions that it inherited, unless it was written again.

**Fix.** The start of the period and its byte counts are replicated state. The age of the floor replaces the count of skipped sweeps.

**Cost.** One small log entry per period for a region that was written.

**Test.** `TestCollectionOutlastsLeaders`, `TestVersionsFromBeforeASplitAreCollected`.
