# An interrupted import could not be repeated

**Found by** an independent test of import and export.

**Symptom.** The app changed a row of an interrupted import. The repetition that the error message advises then failed for good, or with `--merge` undid the change.

**Cause.** A repetition recognized its own rows only by their values.

**Fix.** The run and its batch records stay stored until the command has written all its files, so a repetition skips the committed rows, in the check too. A record holds a count of rows, since a batch may be split differently the second time.

**Cost.** That of [the batch records](import-batch-applied-twice.md). An import that is never resumed keeps one record for each batch.

**Tests.** `TestInterruptedImportResumesWithoutUndoingWrites`, `TestFinishedImportLeavesNoProgress`.
