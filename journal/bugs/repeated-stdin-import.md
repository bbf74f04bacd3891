# Repeating an interrupted import from standard input duplicated rows

**Found by** a review of the promises, and reproduced by an independent test of import and export.

**Cause.** Generated ids derive from the file's modification time, which for a stream was the time of the command.

**Fix.** The stored run holds that time, and a resumed import takes it from there and skips the committed batches. After a finished import the same stream adds new rows, as before.

**Cost.** None beyond [the batch records](import-batch-applied-twice.md).

**Test.** `TestInterruptedImportResumesWithoutUndoingWrites/generated_keys`.
