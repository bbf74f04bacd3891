# A scheduled Go mutation could end every server, or stop all jobs

- **Found by** an independent test of the admitted limits of Go functions.
- **Symptom.** A job that overflowed its stack ended each server again after every restart. A job that blocked without a table call kept its server from exiting, and 150 of
  them stopped all other jobs.
- **Cause.** A mutation's attempt stored nothing before it ran, and its runner waited for it without a limit.
- **Fix.** The first 128 Go mutations that were due when a server starts or takes over run under a lease, whose expiries count as those of an action do. An attempt that
  ends undecided returns its lease, so an outage counts for nothing. A run that is a second past its time limit is abandoned with its snapshot, and a successor stores the failure.
  Once a function has an abandoned run, its runs give up their processors whenever no goroutine computes, which shows that they do not loop.
- **Failed attempt.** Giving up the processor of every run that sleeps let a burst of long jobs exceed the processors, which `TestBurstOfLongJobsCommits` noticed.
- **Remaining.** Runs that loop keep their function's share of the processors, so its further jobs wait for a restart. They wait in the function's [backlog](slow-job-backlog-outlasts-snapshots.md).
- **Cost.** One more commit for up to 128 jobs at each takeover. If that server dies too, those in progress wait for a lease of 10 s. A goroutine for each attempt.
- **Test.** `TestMutationThatEndsItsServersIsKeptAsFailed`, `TestUndecidedAttemptOfAnOverdueMutationIsNoExpiredLease`, `TestBlockedMutationFailsAndHoldsUpNeitherJobsNorTheShutdown` and
  `TestLoopingMutationsLeaveSlotsToOtherJobs`.
