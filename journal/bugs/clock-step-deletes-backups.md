# A step of the storage clocks deleted the history of a continuous backup

- **Found:** An independent test of other tests' leads. A step of 8 days deleted 4 of 5 full backups.
- **Cause:** The retention was subtracted from the cluster's timestamp alone.
- **Fix:** A file must be old by the backup machine's clock too. A full backup is also due by that machine's monotonic clock, since timestamps stand still after the clocks are corrected.
- **Test:** `TestStepOfTheStorageClocksExpiresNoBackup`.
