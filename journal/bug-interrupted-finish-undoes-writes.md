# An import that was killed while it removed its progress looked interrupted

**Found by** an independent test of the fixes to import.

**Symptom.** The repetition of `import --replace` wrote every row again, and undid a claim that the app had made since.

**Cause.** The command printed its summary after the request that removes the progress.

**Fix.** It prints the summary first, so a command without one can always be resumed.

**Open.** A kill between that request and the exit leaves a summary and a failure status. A script that repeats on the status alone starts a new import. A process cannot exit atomically with a commit, and progress that is kept would make a deliberate second import skip every row.

**Cost.** None.

**Tests.** `TestImportPrintsItsSummaryBeforeItRemovesItsProgress`, `TestKnownIssueImportRepeatedAfterItsSummaryUndoesWrites`.
