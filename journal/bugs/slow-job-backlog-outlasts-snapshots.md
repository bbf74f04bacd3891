# A backlog of slow jobs outlasted its snapshots and leases

- **Found by** an independent test of the leases of Go jobs.
- **Symptom.** Of 128 Go jobs of 3 s on two processors, 14 committed in the first minute and one in the next 140 s, while the server kept running them. With jobs of 0.5 s
  that were due at a start, up to 38 were stored as having ended their servers, though none had ended. The second symptom came with [those leases](go-job-ends-or-blocks-servers.md).
- **Cause.** Up to 128 attempts took a snapshot, and perhaps a lease, and then waited for a CPU. The wait exceeded the 10 s of a lease, and then the 20 s in which a snapshot can commit.
- **Fix.** A function is admitted as many runs as its share of the processors computes in 2 s, by the mean of its recent runs. A function that has not run yet gets one run for each
  of those processors, and all slow functions together get two shares. Further jobs wait as keys in the function's backlog, as actions do, so they also leave the slots to other
  functions. An attempt whose transaction times out needs a new admission. A server does not count the expiry of a lease whose attempt it is still making.
- **Rejected.** Taking the snapshot once the job has a processor. A run gives up its processor at each read that misses the cache, so all 128 would start and then wait with their snapshots.
- **Failed attempt.** Starting all admissible jobs of a backlog at once lost their order, which `TestLongJobsStartInTheOrderOfTheirTimes` noticed. Counting a blocked Go run
  until it was abandoned made a healthy job wait for more than a minute behind 150 blocked ones. A run that gives up its processor now gives up its admission.
- **Found in the fix** by another independent test. After one fast run, all 128 slow jobs were admitted, waited for a CPU after their first read, and committed nothing for 121 s.
  The unit test had missed that, since its reads took no time. A run that resumes after the timeout of its transaction now fails before it computes. And 5,000 canceled jobs
  left their backlog at the rate of its checks, which delayed a new job by 60 s. A standby, which a server becomes after losing a few jobs, now releases its whole backlog.
- **Found later** in the narrow margin of the first test below. With 32 slow functions that have not run yet, the wait for a CPU still exceeds 20 s. Such a run now takes a new snapshot before it computes
  (`TestJobDoesNotComputeAtASnapshotThatCannotCommit`), which lowered the repeated runs of 256 jobs from about 28 to 12. Without admission, all five cases of that test still fail.
- **Cost.** The first burst of a function on a server waits for the backlog's next check, which is every 20 ms.
- **Test.** `TestBacklogOfSlowJobsRunsAtRecentSnapshots`, `TestBacklogOfSlowJobsLeavesSlotsToOtherFunctions`, `TestCanceledBacklogDelaysNoLaterJob`,
  `TestOverdueMutationsAreLeasedOnlyOnceTheyCanRun` and
  `TestServerDoesNotCountTheExpiryOfItsOwnLease`.
