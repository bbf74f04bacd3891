# The second of two equal files resumed the import of the first

**Found by** an independent test of imports.

**Symptom.** An import of two equal files into a table with generated ids was killed in the second. Importing only the second then succeeded, and left 35,000 of 60,000 rows.

**Cause.** The runs of equal files were told apart by their position in the command.

**Fix.** A file searches those runs for the one with its own generated keys, and only without one takes the first that is free. The modification time cannot
be part of a run's digest, since a copy of the file or standard input must still resume it.

An independent test of the fix showed that a copy then took the finished run of the first file over the unfinished one of the second. It now prefers an unfinished run.
While both are unfinished, nothing says which file was copied, and it resumes the first.

**Cost.** One more request for each stored run of the same content with other keys.

**Test.** `TestSecondOfTwoEqualFilesResumesItsOwnRun`.

**Open.** Files choose their runs in the order of the command. A copy that is listed first takes the run and the keys of its original, which then generates the same keys.
The check refuses both, so nothing is lost: `TestKnownIssueCopyBeforeItsOriginalIsRefused`. A fix must choose the runs of all files before it checks the first; it was not built.

**Since fixed.** `TestCopyBeforeItsOriginalLeavesItTheUnfinishedRun`.
