# A node on its disk from before a restore made servers hang

**Found by.** An independent test of the operator's tools.

**How it showed.** 5 of 12 servers never answered, and 3 of 12 backups failed.

**Cause.** The first seed to answer decided, even if its cluster no longer ran. That node also failed requests of the new cluster with a final error.

**Fix.** The [vote of the seeds](foreign-disk-captures-servers.md). A cluster without most seeds must show a running system region, since the old
disk lists the same addresses. The old node exits, and until then its refusal is retryable.

**Cost.** None beyond the vote.

**Test.** `TestWinnerDoesNotDependOnWhichSeedAnswersFirst`.
