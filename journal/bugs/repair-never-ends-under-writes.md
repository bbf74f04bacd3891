# A repair did not end under sustained writes

**Found by.** An independent test of large data sets.

**How it showed.** A node lost its disk during inserts of 15 MiB/s. After 105 s its replica was still a learner, and the region had 2,058 MiB.

**Cause.** The leader truncated its log at 256 MiB even if a snapshot in transit needed it, so each snapshot was obsolete on arrival.
An operation also timed out after 10 s of catching up from the log.

**Fix.** The limit grows by twice the log that builds up during a transfer. A recipient that is as fast as the writes then always catches up, and one
that is stuck still cannot fill the disk. A learner whose match index rises extends its operation.

In one later run, with a slower snapshot rate, the learner was promoted after 33 s, but the cluster stayed unhealthy while its last region kept splitting.
By reading, each new region outgrew its log before the lagging voter had applied its split. That was not confirmed in the run. A split by size therefore
waits for a live follower that lags, until the region has four times its limit.

That wait first compared the follower's log with the leader's last checkpoint, and the same reproduction later stayed unhealthy for 100 s in 2 of 4 runs.
Of 14 shorter runs, 2 were still unhealthy after about a minute, one of them probably from a busy disk.
One log showed a split while `status` called the follower behind, and a second split 1.3 s later: a new region has no entries below its checkpoint, so nobody was ever behind in it.
The wait now uses the measurement that `status` uses. The reproduction then held in 7 of 7 runs: healthy after 22 to 33 s, and once after 61 s.

**Cost.** More log on the leader's disk during a repair. The region still does not split before the repair ends.

**Test.** `TestRepairEndsUnderSustainedWrites`, `TestOperationLastsWhileItsLearnerCatchesUp`, `TestSplitBySizeWaitsForALiveFollowerUpToALimit`, `TestSplitBySizeWaitsForAFollowerThatHasPassedTheLastCheckpoint`.
