# A late batch undid writes after the import of an edited file

**Found by** an independent test of the fixes to import and export.

**Cause.** [A batch was fenced](interrupted-import-commits-later.md) only by its own run, which an import of other content leaves stored.

**Fix.** Each command raises an epoch of its tables, and a batch commits only with the current one. A live command sends its batch again with the new epoch.

**Cost.** One more read for each batch. A concurrent import resends the batches that it has in flight.

**Test.** `TestLaterImportVoidsOnlyTheBatchesOfEndedCommands`.
