# A resumed import skipped rows that an operator had undone

**Found by** an independent test of the fixes to import and export.

**Symptom.** An import was interrupted, and its rows deleted or replaced by another file's. The next import of the file skipped 10,000 rows, and exited with 0.

**Cause.** [Resuming](interrupted-import-cannot-resume.md) skipped committed batches without reading them, and nothing ended an abandoned run.

**Fix.** The check counts the skipped rows that differ from the file. If all do, or some do after another import into the table, the command asks for `--resume` or `--restart`. Otherwise it resumes, and prints the count.

**Rejected.** Asking whenever any row differs. One claim would then make the advised repetition fail again.

**Cost.** The check of a resumed import reads the skipped rows too. An undo by hand that leaves some of the rows equal to the file is only reported in the summary.

**Test.** `TestInterruptedImportResumesByItselfUnlessItMayBeUndone`.
