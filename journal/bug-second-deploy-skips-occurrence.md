# A second deploy skips the first occurrence of a job (open)

**Found by** an independent test of the [fix for changed schedules](bug-changed-schedule-skips-occurrence.md).

**Symptom.** A deploy changed a schedule, and the only server stopped at once. It restarted after the occurrence, and got an unrelated deploy at once. The job did not run, in 5 of 5 runs.

**Cause.** A schedule starts at the timestamp of the catalog version under which a server first stores it. No server had stored it under the first version.

**Attempt.** A server now compares the jobs with the code when it starts, instead of a second later. The same case then ran its job in 3 of 3 runs.
That does not help if the second version is current before any server has run.

**What remains.** The catalog would have to record the version that introduced each schedule, which changes its stored format. That was not built.

**Test.** `TestDeployRightAfterARestartSkipsNoOccurrence`, `TestKnownIssueSecondDeploySkipsTheFirstOccurrence`.
