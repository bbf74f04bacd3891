# The repetition of an import that was killed at its end undid writes

**Found by** an independent test of the fixes to import.

**Symptom.** The repetition of `import --replace` wrote every row again, and undid a claim that the app had made since.

**Cause.** The command removed every trace of its import before it exited. A process cannot exit atomically with a commit, and its status can be lost on the way to a script. So a retry and a deliberate second import look the same.

**First attempt.** The command prints its summary before it removes the progress. That helps an operator, but not a script that sees only the status. The order stays: a command without a summary resumes without a flag.

**Fix.** A finished run stays stored. A repetition only compares the file with the table. If they differ, it asks for `--resume` or `--restart`. This also covers rows that the app deleted, and the rows of a stream, which got new `_id`s.

**Rejected.** Skipping every row with status 0, which would silently drop a deliberate second import. Remembering only a table's last import, or telling imports apart by the modification time: a script that downloads its file again would still undo writes.

**Cost.** A deliberate second import of the same content with the same flags needs `--restart`. Each distinct import leaves one small record in the catalog's region.

**Also fixed.** The summary of a resumed import always said that 0 of the skipped rows had changed, since it took that count from the pass that writes.

**Tests.** `TestImportRepeatedAfterItsSummaryUndoesNoWrite`, `TestRepetitionOfAFinishedImportWritesOnlyWithRestart`, `TestImportPrintsItsSummaryBeforeItRemovesItsProgress`, `TestInterruptedImportResumesWithoutUndoingWrites`.
