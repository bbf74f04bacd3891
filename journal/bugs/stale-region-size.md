# An empty region kept its size, and never merged

**Found by** an independent test of merges and snapshots on processes.

**Symptom.** After a rolling restart during their sweeps, regions without rows were listed with 6.0 to 7.5 MiB.

**Cause.** Only the memory of the leader that had deleted the garbage said that a bucket needed a measurement. A restart, an election, a merge or a division of the bucket lost that.

**Fix.** The start of a sweep clears a flag in the replicated bucket. A leader measures such a bucket once its own sweep has passed it, and only that measurement sets the flag.
The buckets of 7038974d lack the flag, so each region that was ever swept is measured once when the cluster version has risen.

**Cost.** A new cluster version, below which no measurement follows a sweep. And the leader also measures after a sweep that deleted nothing, which it cannot tell from a sweep that a restart repeated.
For a table of inserts that is one more scan beside the three of the replicas.

**Tests.** `TestSweptBucketIsMeasuredByALeaderThatSweptAsAFollower`, `TestSizeThatAnEarlierReleaseLeftIsMeasuredAfterTheUpgrade`, `TestOnlyAMeasurementAfterTheLastSweepCounts`.
