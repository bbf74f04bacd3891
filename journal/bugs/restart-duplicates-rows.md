# `import --restart` duplicated rows after a resumed import

**Found by** an independent test of the operator's tools.

**Symptom.** An import with generated ids was interrupted, and resumed from a second download of the file. `--restart` of that unchanged file
then turned 100,000 rows into 200,000. So did an import with other flags, such as `--replace`, and without a warning.

**Cause.** The resumed run kept the first file's modification time in its ids, but a new run took that of the second file.

**Fix.** A command that resumes a run under another modification time stores the run's time under the file's content and its own time. Every new run of that file starts from it.
A test of that fix found the same duplicates after `--resume` of a finished import, which now counts too.

**Rejected.** Storing the time in the finished run misses an import with other flags, which is another run. Deriving ids from the content alone would drop a deliberate second import of a stream.

**Cost.** One small record for each such resumption, which is kept like a finished run.

**Test.** `TestFileKeepsTheGeneratedKeysOfTheImportThatItResumed`.
