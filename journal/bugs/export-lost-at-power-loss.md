# A finished export was gone after a power loss

**Found by** an independent test of disk faults.

**Cause.** The files were synced, but not the directory with their names, nor the parents of new directories.

**Fix.** Both are synced before the command reports success.

**Cost.** One sync, and one for each new directory.

**Test.** `TestExportSyncsTheNamesOfItsFiles`.
