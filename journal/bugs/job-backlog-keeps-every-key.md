# A backlog of jobs kept the key of every due job

- **Found by** an independent test of [the backlogs](slow-job-backlog-outlasts-snapshots.md), as a lead from the code.
- **Symptom.** A server held two copies of the key of each due job that waited for its function's capacity, or for `job resume`, without a bound and outside its memory budget.
- **Fix.** A backlog keeps about 4,096 keys. Of later jobs it keeps only the span, and reads that again as it drains. If it cannot, the scan returns to the span.
- **Rejected.** Always moving the scan back: it would pass the whole backlog again for every 4,096 jobs, and delay the jobs of other functions each time.
- **Cost.** Each function with such a backlog reads the span once more.
- **Blocked jobs.** Those that a lost region or a lock blocks kept a key each too. A server now keeps 65,536. Of further jobs it keeps the lowest key for each region without a leader, or else for each blocked key, and moves the scan
  back when that cause ends. One key for all causes was rejected, since the jobs of a short outage would wait for a long one. Those further jobs get no periodic recheck, and one more attempt whenever the scan returns below them.
  With five real nodes and 90,000 jobs of a lost region, each ran once within 25 s of its return. A job of a healthy table that was scheduled right behind them waited 6.8 s for their first attempts, and a later one 0.06 s.
- **Test.** `TestLongBacklogKeepsABoundedNumberOfKeys` and `TestBlockedJobsKeepABoundedNumberOfKeys`.
