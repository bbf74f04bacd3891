# An import batch committed twice

**Found by** an independent test of import and export.

**Symptom.** One storage node was killed during `import --merge`. Loads that had been claimed were open again, were claimed a second time, and the import exited with 0.

**Cause.** A batch had no identity beyond one HTTP request. After an unknown outcome the command sent it again, and the second copy overwrote whatever had committed in between.

**Fix.** The import of a file is a stored run (`bulk.Run`). Each batch reads its run, and commits together with a record keyed by the run and its lines. A copy finds the record, and gets the first answer.

**Rejected.** A request id for each batch stops the command's own retry, but not the copy that a second command sends, and it expires after a day.

**Cost.** A batch also writes to the catalog's region, and commits even if all its rows are unchanged. A file takes two more requests, and a command one more. The endpoint is `/admin/v3/import`.

**Test.** `TestRepeatedBatchUndoesNoLaterWrite`.
