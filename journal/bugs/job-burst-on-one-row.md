# A burst of jobs on one row collapsed, and stopped all other jobs

- **Found by** an independent test of the core, without a fault. 10,000 jobs were due together, and each added 1 to the same row.
- **Symptom.** They committed 11 to 25 times a second, and the jobs of other functions did not run.
- **Cause.** A job that waited for its [turn](slow-jobs-delay-writes.md) at the row had given up its admission, and lost its slot after 500 ms. So 256 further jobs started each second, whatever the row's rate, until each turn began at its deadline. The scan advanced only at that rate.
- **Fix.** A waiting job releases its slot at once, and counts against its function's admission, by its expected computation and up to 128 jobs. The rest go to that function's backlog, which the scan passes.
  With three stores and two servers on two cores, one run each: the 10,000 took 36 s and the other jobs at most 0.1 s, where 1,753 and none had run after 42 s.
- **Failed attempts.** With jobs that compute for about 200 ms, the count alone gave 0.5 commits a second, since first runs took the processors from the job that had the turn. Ending each wait at half the timeout gave 0.2. Counting the computation gave 5.
- **Cost.** Jobs of the same function on other rows wait in that backlog too. 20,000 jobs on 30 rows took 15 and 17 s, against 15 and 18 s before.
- **Test.** `TestBurstOfJobsOnOneRowKeepsItsRateAndDelaysNoOtherFunction`.
- **Open.** An independent test measured that cost: behind 1,500 jobs on one row, a job on its own row waited 2.7 to 4.0 s. The row of a job is unknown until it has run, so passing the backlog means running all of it,
  which is the collapse above. `TestKnownIssueBurstOnOneRowDelaysItsFunctionOnOtherRows` shows it.
