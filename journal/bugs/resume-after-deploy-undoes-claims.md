# A resumed import rewrote its rows after a deploy

**Found by** an independent test of the fixes to import and export.

**Cause.** A batch ended at 1 MiB of encoded rows, whose size depends on the schema. With other boundaries, no batch record matched.

**Fix.** A batch ends by the bytes of the file.

**Cost.** None.

**Test.** `TestBatchesDoNotDependOnTheSchema`.
