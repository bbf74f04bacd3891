# A backlog of jobs kept the key of every due job

- **Found by** an independent test of [the backlogs](slow-job-backlog-outlasts-snapshots.md), as a lead from the code.
- **Symptom.** A server held two copies of the key of each due job that waited for its function's capacity, or for `job resume`, without a bound and outside its memory budget.
- **Fix.** A backlog keeps about 4,096 keys. Of later jobs it keeps only the span, and reads that again as it drains. If it cannot, the scan returns to the span.
- **Rejected.** Always moving the scan back: it would pass the whole backlog again for every 4,096 jobs, and delay the jobs of other functions each time.
- **Cost.** Each function with such a backlog reads the span once more.
- **Remaining.** The jobs that a lost region or a lock blocks still keep a key each, from their first attempt until the outage ends.
- **Test.** `TestLongBacklogKeepsABoundedNumberOfKeys`.
