# The test harness ordered ids and jobs randomly, and listed no recurring job

- **Found by:** an independent trial of the manual.
- **Symptom:** Rows without a primary key, and jobs with one due time, had another order in each run. `listJobs` had no recurring job before the first `advanceTime`.
- **Cause:** An id starts with the wall clock, which the sandbox stops, so its random bytes decided. A job's key ends with such an id. Only `RunNextJobs` stored recurring jobs.
- **Fix:** An id starts with the later of the wall clock and the snapshot's timestamp, which advances with each commit. This holds on a cluster too. The sandbox advances by 0 at its start.
- **Test:** `TestGeneratedIDsAndJobsKeepTheOrderOfTheirMutations`, `TestRecurringJobIsListedAtTheStart`.
