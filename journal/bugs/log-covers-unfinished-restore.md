# A log that ran across a restore offered half-restored times

- **Found:** An independent test of other tests' leads. `restore --at` a time during the first restore gave 100,000 of 150,000 rows.
- **Cause:** The first segment after the restore covered it, and any time in a segment was accepted.
- **Fix:** The writer starts a new log when the cluster has been restored since its last segment. A restore refuses the times of a segment of 7038974d that precede the restore record in it.
- **Test:** `TestRestoreIntoTheClusterStartsANewLog`, `TestTimeDuringALoggedRestoreIsRefused`.
