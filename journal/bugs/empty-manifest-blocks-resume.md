# A backup that was killed at its manifest counted as finished

- **Found:** An independent test of backups.
- **Cause:** An empty file reserves each name in a directory, and only some readers knew that.
- **Fix:** Reading an empty file is reading a missing one, and a backup frees the name when it starts.
- **Test:** `TestBackupThatWasKilledAtItsManifestResumes`.
