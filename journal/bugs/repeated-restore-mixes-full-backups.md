# A repeated `restore --at` mixed two full backups

- **Found:** An independent test of backups. A full backup finished between two runs. The second exited with 0, and 61 of 120 updates were lost.
- **Cause:** An unfinished restore was identified by its time alone. Each run chose the newest full backup before that time, and skipped the chunks whose last key existed.
- **Fix:** The first write of a restore stores the timestamp of its full backup, a checksum of its chunk list, and whether it writes variables. A later run uses that full backup, or refuses. An unfinished restore of an archive by 7038974d has no such record, and is refused.
- **Test:** `TestRepeatedRestoreKeepsItsFullBackupAndItsVariables`.
