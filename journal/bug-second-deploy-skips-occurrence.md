# A second deploy skips the first occurrence of a job (open)

**Found by** an independent test of the [fix for changed schedules](bug-changed-schedule-skips-occurrence.md).

**Symptom.** A deploy changed a schedule, and the only server stopped at once. It restarted after the occurrence, and got an unrelated deploy at once. The job did not run, in 5 of 5 runs.

**Cause.** A schedule starts at the timestamp of the catalog version under which a server first stores it. No server had stored it under the first version.

**Attempt (519911f, reverted).** A server compared the jobs with the code when it started, instead of a second later. The same case then ran its job in 3 of 3 runs.
That was chance: an independent test saw the skip in 19 of 20 rounds on one core, and 3 of 6 on four. By reading, the comparison preceded the first stamp, and found no new version.
No earlier comparison helps if the second version is current before any server has run.

**What remains.** The catalog would have to record the version that introduced each schedule, which changes its stored format. That was not built.

**Test.** `TestKnownIssueSecondDeploySkipsTheFirstOccurrence`.
