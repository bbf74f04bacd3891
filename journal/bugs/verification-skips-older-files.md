# `restore --verify-only` read only the newest state of an archive

- **Found:** An independent test of backups. It called an archive intact whose older full backup lacked a chunk.
- **Cause:** It verified one restore point.
- **Fix:** Without `--at` it reads each full backup and the log up to the next, and prints the times that can be restored. A full backup that expires meanwhile is no damage.
- **Cost:** With the defaults it reads seven full backups instead of one.
- **Test:** `TestVerificationReadsEveryFileOfAnArchive`.
