# An export replaced a file that appeared while it ran

**Found by** an independent test of import and export.

**Cause.** It tested for the file at its start, and renamed over it at its end.

**Fix.** Without `--force`, it creates every name exclusively before the first rename.

**Rejected.** A hard link, which FAT and some network file systems lack.

**Cost.** One more file creation for each table. A process that is killed between the two steps leaves an empty file.

**Test.** `TestExportKeepsAFileThatAppearsWhileItRuns`.
