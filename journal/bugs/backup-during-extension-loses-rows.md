# A backup during the rewrite of a longer lifetime lacked rows

- **Found:** An independent test of the fixes of lifetimes and backups. The restored cluster had 333 and 379 of 1,000 rows. No release had this.
- **Cause:** A backup omitted expired values, among them those that awaited the rewrite.
- **Fix:** It copies the values that have expired since the extension. Both the backup and the restore keep storage from removing them.
- **Test:** `TestBackupKeepsTheRowsThatAwaitALongerLifetime`.
