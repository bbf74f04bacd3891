# A batch committed after its import had ended

**Found by** an independent check of recorded client histories.

**Symptom.** A server was paused while it held a batch. The operator finished the import through another server, and the app claimed the rows. The first server resumed, and all 50 claims were undone.

**Cause.** A server committed a batch whenever it got to read it.

**Fix.** A batch commits only while its run is stored, and finishing an import deletes the run before the batch records.

**Cost.** None beyond [the batch records](import-batch-applied-twice.md).

**Test.** The second half of `TestRepeatedBatchUndoesNoLaterWrite`.
