# A restore that was resumed after 10 minutes had lost its expired rows

- **Found:** An independent test of the operator's tools. `restore` said that the rows could be exported, and the export failed.
- **Cause:** Only the lease of the running command protected the restored state until the end.
- **Fix:** One protection lasts from the first write, and the end of the restore shortens it to `--removal-pause`.
- **Test:** `TestRepeatedRestoreWritesOnlyTheRest`.
