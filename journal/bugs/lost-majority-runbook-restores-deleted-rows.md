# The runbook for a lost majority brought back deleted rows

**Found by** an independent test of the runbooks. It destroyed two of a region's three disks, exported the healthy tables, restored a backup and imported the exports.
The import failed as printed for a row that had lost an optional field. Once it ran, a deleted row was back, and a job and a retried mutation had each taken effect twice.

**Cause.** An import only adds and overwrites, and an export has no jobs or request records. The runbook said only that other commits are lost.

**Fix.** The runbook passes `--erase-omitted`, keeps clients away until the end, and has a step that removes the deleted rows.

An independent test of those steps showed that they erased the writes of a job that became due during the recovery. The runbook now saves the list of jobs, and schedules such jobs again.

**Limit.** A job can still take effect twice. The records that could prevent it may be in the lost region, and the promises end at the loss of a minority. The README says so.

**Cost and test.** No code changed, so there is neither.
