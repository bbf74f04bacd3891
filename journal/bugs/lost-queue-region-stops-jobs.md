# A lost region of the job queue stopped all later jobs

**Found by** an independent test of jobs.

**Symptom.** The queue had two regions, and the earlier lost its majority. A job in the later one did not run until it returned.

**Cause.** The scan has one cursor, and repeated the read that failed.

**Fix.** The scan passes a region without a reachable leader, and returns when its route changes. It abandons a read whose region loses its leader.

**Cost.** During an election, jobs of a later region can start first. The scan resumes up to 20 ms after it.

**Test.** `TestLostRegionOfTheQueueDelaysNoLaterJob`, `TestClientKnowsTheEndOfALeaderlessRegion`.
