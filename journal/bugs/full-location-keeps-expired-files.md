# A continuous backup whose location was full never removed its expired files

- **Found:** An independent test of backups.
- **Cause:** The removal followed the full backup, which failed. The chunks of each failed attempt stayed too.
- **Fix:** The removal comes first, and a failed attempt removes its files.
- **Test:** `TestFullLocationLosesItsExpiredFilesAndFailedAttempts`.
