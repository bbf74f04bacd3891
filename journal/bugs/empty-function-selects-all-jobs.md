# `job cancel --failed --function ""` selected every failed job

- **Found:** An independent test of the operator's tools, by reading.
- **Cause:** An empty value meant that the flag was absent.
- **Fix:** It is refused.
- **Test:** `TestEmptyFunctionDoesNotSelectAllFailedJobs`.
