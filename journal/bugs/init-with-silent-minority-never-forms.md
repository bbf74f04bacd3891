# A new cluster did not form while two of five seeds were silent

**Found by.** An independent test of the fixes to the operator's tools.

**How it showed.** `cluster init` created the cluster on its first seed, and timed out with 1 of 3 storage nodes.

**Cause.** The vote of the seeds introduced it. Empty nodes had no vote, so the two silent seeds outvoted the founder, although `cluster init` had reserved a majority.

**Fix.** An empty node that an initialization has reserved counts for the cluster of its founder.

**Cost.** None known.

**Test.** `TestClusterFormsWhileAMinorityOfTheSeedsIsSilent`, and the cases with reserved seeds in `TestWinnerDoesNotDependOnWhichSeedAnswersFirst`.
