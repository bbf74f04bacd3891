# Overlapping large commits kept a region from splitting

**Found by.** An independent test of regions.

**How it showed.** Four clients with mutations of 30,000 rows left one region of 594 MiB, at a limit of 32 MiB.

**Cause.** A split waited 100 ms for the transactions on the leaving keys, and one always took longer. The later parts of such a transaction also
waited for the split.

**Fix.** A transaction that the split awaits may lock its other parts. After one timeout, which is logged, the next attempt waits until they end. It gives
up if one has been in doubt for a second or awaits a lock, whose holder may await the split. The largest region during the same load had 99 to 151 MiB (three runs).

**Cost.** During that attempt, new writes of the leaving keys wait as long as the large commits take.

**Test.** `TestRegionSplitsDuringOverlappingSlowCommits`, `TestSplitLetsATransactionThatItAwaitsLockItsOtherParts`, `TestSplitIsStalledByAWaitCycle`.
