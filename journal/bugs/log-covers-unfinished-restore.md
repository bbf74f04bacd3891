# A log that ran across a restore offered half-restored times

- **Found:** An independent test of other tests' leads. `restore --at` a time during the first restore gave 100,000 of 150,000 rows.
- **Cause:** The first segment after the restore covered it, and any time in a segment was accepted.
- **Fix:** A restore refuses the times of a segment that precede the restore record in it, which also covers archives of 7038974d. After such a segment, request ids from before that record are expired.
- **Failed attempt:** Starting a new log after a restore. The commits between the restore and the next full backup could then not be restored, while the metric still said that they could.
- **Test:** `TestTimeDuringALoggedRestoreIsRefused`.
